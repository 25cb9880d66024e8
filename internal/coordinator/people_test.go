package coordinator

import (
	"fmt"
	"testing"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
)

func TestRevokingAPersonEndsTheTokensThatTheyMakeMeanwhile(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	token := func(name, rights string) int64 {
		record := fmt.Appendf(nil, `{"name":%q,"made_by":"user:ann","rights":[%s],"digest":"d"}`, name, rights)
		return w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: access.RecordPrefix + name, Value: record}}).Revision
	}
	revoke := control.Request{Origin: control.Origin{Seen: token("child", `"administer"`)}, RevokePerson: "user:ann"}
	token("grandchild", `"send","administer"`)
	w.expect(nil, revoke)

	w.elect("coordinator-1")
	for _, name := range []string{"child", "grandchild"} {
		w.expect(control.ErrRevoked, control.Request{Origin: control.Origin{Token: control.Token{Name: name, Digest: "d"}}, PutQueries: testQueries("a", 1)})
	}
	entries, err := control.DecodeAudit(w.expect(nil, control.Request{ReadAudit: &control.AuditStart{}}).Audit)
	if len(entries) != 4 || entries[2].Action != "token.delete" || entries[3].Detail != "may send" {
		t.Errorf("the audit log has %v: %v", entries, err)
	}
	if w.expect(nil, revoke).Stale {
		t.Error("a second try is refused")
	}
	token("after-her-return", `"read"`)
	if !w.expect(nil, revoke).Stale {
		t.Error("a late try has revoked her again")
	}
}
