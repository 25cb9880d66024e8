package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
)

func TestEachChangeIsAuditedOnceAndNothingElseIs(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	record := func(key, value string) control.Request {
		return control.Request{WriteRecord: &control.RecordWrite{Key: key, Value: []byte(value)}}
	}
	ann := control.Origin{Token: control.Token{Name: "user:ann", Digest: "d"}}
	twice := func(r control.Request) *control.Reply {
		r.Origin = ann
		w.expect(nil, r)
		return w.expect(nil, r)
	}
	w.expect(nil, record(access.SessionPrefix+"d", `{"name":"user:ann","rights":["read"],"digest":"d"}`))
	q, once, costly := testQuery("a"), testQuery("once"), testQuery("costly")
	q.Request, once.Once, costly.Cost = []byte(`{"limit_mps":8,"window_s":10}`), true, 5001
	q.Owner, costly.Owner = "user:ann", "user:ann"
	key := twice(control.Request{PutQueries: []view.Query{q, once, costly, testQuery("b")}}).Puts[0].Key
	q.Request, q.Changed = []byte(`{"name":"A","limit_mps":5,"window_s":10}`), &view.Change{Replaces: key, FirstKey: key}
	twice(control.Request{PutQueries: []view.Query{q}})
	twice(record(control.RulePrefix+"jam", `{"webhook":"secret"}`))
	twice(record("rule-state/jam", "firing"))

	w.elect("coordinator-1")
	twice(control.Request{DeleteQueries: []control.QueryRef{{ID: "a", Key: key}, {ID: "b", Key: key}, {ID: "absent"}}})
	w.expect(nil, control.Request{Origin: ann, Audit: &api.AuditEntry{By: "another", Action: "history.import", Subjects: []string{"b"}}})
	w.expect(control.ErrNotFound, control.Request{Drain: new("station-99")})
	w.expect(nil, control.Request{Drain: new("station-1")})
	w.expect(nil, record(access.SessionPrefix+"d", ""))
	w.expect(control.ErrRevoked, control.Request{Origin: ann, PutQueries: testQueries("late", 1)})

	w.elect("coordinator-0")
	entries, err := control.DecodeAudit(w.expect(nil, control.Request{ReadAudit: &control.AuditStart{}}).Audit)
	got := ""
	for _, e := range entries {
		got += fmt.Sprintf("%d %s %s %s%s\n", e.Number, e.By, e.Action, e.Subjects, e.Detail)
	}
	if got != `1 (root) session.create [user:ann]may read
2 user:ann query.create [a b]
3 user:ann query.change [a]limit_mps from 8 to 5; name from none to "A"
4 user:ann alert.create [jam]
5 user:ann query.delete [a]
6 user:ann history.import [b]
7 (root) node.drain [station-1]
8 (root) session.delete [user:ann]
` {
		t.Errorf("%v:\n%s", err, got)
	}
}

func TestTheChangesOfAQueryWithADetailedAreaAreListed(t *testing.T) {
	request := func(limit, window int) []byte {
		return fmt.Appendf(nil, `{"limit_mps":%d,"labels":{"area":"}"},"area":{"type":"LineString","coordinates":[%s[0,0]]},"window_s":%d}`,
			limit, strings.Repeat("[1,1],", 20_000), window)
	}
	if got := differences(request(8, 10), request(5, 60)); got != "limit_mps from 8 to 5; window_s from 10 to 60" {
		t.Errorf("got %q", got)
	}
}

func TestATokenThatHasFilledItsPartOfTheAuditLogAddsNoMore(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	token := func(name, right string) control.Origin {
		record := fmt.Appendf(nil, `{"name":%q,"rights":[%q],"digest":"d"}`, name, right)
		w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: access.RecordPrefix + name, Value: record}})
		return control.Origin{Token: control.Token{Name: name, Digest: "d"}}
	}
	intern, roads, admin := token("intern", "manage"), token("roads", "manage"), token("admin", "administer")
	megabytes := func(n int) *api.AuditEntry {
		return &api.AuditEntry{Action: "history.import", Subjects: slices.Repeat([]string{strings.Repeat("x", 1000)}, 1000*n)}
	}
	w.expect(nil, control.Request{Origin: intern, Audit: megabytes(68)})
	w.expect(nil, control.Request{Origin: admin, Audit: megabytes(34)})

	w.elect("coordinator-1")
	w.expect(control.ErrOverLimit, control.Request{Origin: intern, Audit: megabytes(0)})
	w.expect(control.ErrOverLimit, control.Request{Origin: intern, PutQueries: testQueries("a", 1)})
	w.expect(control.ErrOverLimit, control.Request{Origin: intern, WriteRecord: &control.RecordWrite{Key: control.RulePrefix + "a", Value: []byte("{}")}})
	w.expect(nil, control.Request{Origin: intern, DeleteQueries: []control.QueryRef{{ID: "a"}}})
	w.expect(nil, control.Request{Origin: roads, PutQueries: testQueries("b", 1)})
	w.expect(nil, control.Request{Origin: admin, PutQueries: testQueries("c", 1)})
	if entries, err := control.DecodeAudit(w.expect(nil, control.Request{ReadAudit: &control.AuditStart{}}).Audit); err != nil || entries[0].Number != 1 {
		t.Errorf("the log has lost its first entry: %v", err)
	}
}

func TestATokenThatIsLeftOnlyToSendChangesNothingThroughAGatewayThatHasNotHeard(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: access.RecordPrefix + "fleet", Value: []byte(`{"rights":["send"],"digest":"d"}`)}})
	w.expect(control.ErrRevoked, control.Request{Origin: control.Origin{Token: control.Token{Name: "fleet", Digest: "d"}}, PutQueries: testQueries("a", 1)})
}

// expectAfterAuditFlood has ten tokens take all the room that the audit log has while nothing is stored, and expects another's request to succeed.
func expectAfterAuditFlood(t *testing.T, r control.Request) {
	w := bootstrappedCluster(t, 6)
	for i := range 10 {
		entry := &api.AuditEntry{Subjects: slices.Repeat([]string{strings.Repeat("x", 1000)}, 68_000>>i+1000)}
		w.leader.ask(control.Request{Origin: control.Origin{Token: control.Token{Name: fmt.Sprint("intern", i)}}, Audit: entry})
	}
	r.Origin.Token.Name = "user:ann"
	w.expect(nil, r)
}

func TestAFloodOfTheAuditLogStopsNobodyElsesSignIn(t *testing.T) {
	session := &control.RecordWrite{Key: access.SessionPrefix + "d", Value: []byte(`{"name":"user:ann","rights":["read"],"digest":"d"}`)}
	expectAfterAuditFlood(t, control.Request{WriteRecord: session})
}

func TestAFloodOfTheAuditLogStopsNobodyElsesChanges(t *testing.T) {
	expectAfterAuditFlood(t, control.Request{PutQueries: testQueries("a", 1)})
}

func TestTheRoomOfAFloodedAuditLogComesBackOnceItIsStored(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	large := func(author string) control.Request {
		entry := &api.AuditEntry{Subjects: slices.Repeat([]string{strings.Repeat("x", 1000)}, 34_000)}
		return control.Request{Origin: control.Origin{Token: control.Token{Name: author}}, Audit: entry}
	}
	for _, author := range []string{"a", "b", "c", "d", "", ""} {
		w.expect(nil, large(author))
	}
	w.expect(control.ErrOverLimit, large("ann"))
	w.expect(control.ErrOverLimit, large(""))
	w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: access.RecordPrefix + "new", Value: []byte("{}")}})
	w.elect("coordinator-1")
	w.expect(nil, control.Request{GetRecord: new(control.AuditDueKey)})

	for stored := int64(0); ; {
		batch, _ := control.DecodeAudit(w.expect(nil, control.Request{StoredAudit: &stored}).Audit)
		if len(batch) == 0 {
			break
		} else if batch[0].Number != stored+1 {
			t.Fatalf("entry %d is to be stored after %d", batch[0].Number, stored)
		}
		stored = batch[len(batch)-1].Number
	}
	w.elect("coordinator-0")
	w.Run(time.Second)
	w.expect(control.ErrNotFound, control.Request{GetRecord: new(control.AuditDueKey)})
	w.expect(nil, large("ann"))
}
