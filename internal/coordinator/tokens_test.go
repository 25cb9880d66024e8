package coordinator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/notary"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestATokensQueriesNeverCostMoreThanItsLimitUnderAnyLeader(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: "token/t", Value: []byte(`{"name": "t", "limits": {"query_cost": 10}}`)}})
	put := func(owner string, cost int, ids ...string) (made int) {
		var queries []view.Query
		for _, id := range ids {
			q := testQuery(id)
			q.Owner, q.Cost = owner, cost
			queries = append(queries, q)
		}
		for _, p := range w.put(queries...) {
			if p.Failure == nil {
				made++
			} else if !errors.Is(p.Failure, control.ErrOverLimit) {
				t.Error(p.Failure)
			}
		}
		return made
	}
	inOneBatch := put("t", 4, "a", "b", "c")
	w.kill("coordinator-0")
	w.elect("coordinator-1")
	w.Run(2 * time.Second)
	got := [...]int{inOneBatch, put("t", 4, "c"), put("t", 4, "a"), put("", 1000, "the root's")}
	if want := [...]int{2, 0, 1, 1}; got != want {
		t.Errorf("made %v, want %v", got, want)
	}
	if w.remove("a"); put("t", 6, "c", "d") != 1 {
		t.Error("deleting a query did not free exactly its cost")
	}
}

func TestANodeCannotTakeAnotherRoleThanItsNameSays(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.start(view.Node{Name: "station-99", Role: view.Merger}, "")
	w.Run(3 * time.Second)
	if n, joined := w.view().Nodes["station-99"]; joined {
		t.Errorf("it joined as a %s", n.Role)
	}
}

func TestTheLargeRowsOfAllTokensAreLimitedTogetherAndSmallOnesPass(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	query := func(i, bytes int) view.Query {
		q := testQuery(fmt.Sprint(i))
		q.Owner, q.Request = fmt.Sprint("token-", i), make([]byte, bytes)
		return q
	}
	made := 0
	for ; w.put(query(made, 1e6))[0].Failure == nil; made++ {
		if w.remove(fmt.Sprint(made)); made == 300 {
			t.Fatal("300 MB were written at once")
		}
	}
	w.expect(control.ErrOverLimit, control.Request{WriteRecord: &control.RecordWrite{Key: "rule/large", Value: make([]byte, 1_040_000)}})
	if failure := w.put(query(made, 100))[0].Failure; failure != nil {
		t.Errorf("a small query: %v", failure)
	}
	w.Run(time.Second)
	if failure := w.put(query(made+1, 1e6))[0].Failure; failure != nil {
		t.Errorf("a second later: %v", failure)
	}
}

func TestStationsGetASignedListOfTheTokensWithEachChange(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.leader.coordinator.config.Notary = notary.Of("coordinator-0")
	var record []byte
	w.Tap = func(_, to string, m wire.Message) {
		if m, ok := m.(*wire.ViewUpdate); ok && to == "station-1" && m.Update != nil && m.Update.Records.Put[access.ListRecord] != nil {
			record = m.Update.Records.Put[access.ListRecord]
		}
	}
	for _, value := range []string{"{}", ""} {
		before := w.view().Revision
		w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: "token/t", Value: []byte(value)}})
		w.Run(2 * time.Second)
		m, err := wire.Decode(record)
		if err != nil {
			t.Fatal(err)
		}
		list := m.(*wire.TokensReply)
		signer := notary.Of("station-1").Signer(list.Statement(w.view().Cluster.ID), list.Signature)
		if signer != "coordinator-0" || list.Revision <= before || (len(list.Hashes) == 0) != (value == "") {
			t.Errorf("after writing %q, the list is %+v, signed by %q", value, list, signer)
		}
	}
}

func TestACoordinatorKnowsTheTokensBeforeItHasOpenedItsStore(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	restart := func() *tokenList {
		list := new(tokenList)
		list.load(path)
		return list
	}
	want := &wire.TokensReply{Revision: 20, Hashes: []uint64{1, 2}}
	restart().set(want)
	if got := restart().reply.Load(); !reflect.DeepEqual(got, want) {
		t.Errorf("it has %+v", got)
	}
	text, _ := os.ReadFile(path)
	text[len(text)-5]++ // the last hash
	if os.WriteFile(path, text, 0o600); restart().reply.Load() != nil {
		t.Error("it believes a damaged file")
	}
}

// storedRows is a backend that can only be read.
type storedRows struct {
	etcd.Backend
	rows []etcd.Row
}

func (s storedRows) ReadLocal(_ context.Context, prefix string) ([]etcd.Row, error) {
	return slices.DeleteFunc(slices.Clone(s.rows), func(row etcd.Row) bool { return !strings.HasPrefix(row.Key, prefix) }), nil
}

func TestACoordinatorsListOfTokensNamesItsCluster(t *testing.T) {
	var b state.Batch
	b.Revision, b.Cluster = 20, &view.Cluster{ID: "city"}
	state.Put(&b.Records, "token/t", []byte("{}"))
	var list tokenList
	list.load(filepath.Join(t.TempDir(), "tokens"))
	once, cancel := context.WithCancel(t.Context())
	cancel()
	followTokens(once, storedRows{rows: b.Rows()}, access.NewKeyring(access.DigestOf("root")), &list)
	if got := list.reply.Load(); got == nil || got.Cluster != "city" || got.Revision != 20 || len(got.Hashes) != 1 {
		t.Errorf("it has %+v", got)
	}
}
