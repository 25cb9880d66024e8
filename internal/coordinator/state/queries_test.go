package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/querylog"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memstore"
	"github.com/gridline/gridline/internal/model/view"
)

// A queryStore is a state over a store, and the keys that its queries should have.
type queryStore struct {
	*testing.T
	*State
	store  memstore.Store
	term   *memstore.Term
	random *rand.Rand
	want   map[string]uint64
}

func (s *queryStore) elect() {
	var rows []etcd.Row
	var err error
	s.term, rows = s.store.Elect()
	if s.State, err = Load(rows); err != nil {
		s.Fatal(err)
	}
}

func queryWith(id string, key uint64) *view.Query {
	return &view.Query{ID: id, Key: key, Owner: "token", Cost: 2, Name: fmt.Sprint(id, key), Request: make([]byte, key%3*1000)}
}

// replay applies the pieces after a revision to the keys as of then.
func (s *queryStore) replay(keys map[string]uint64, since, began int64) map[string]uint64 {
	for since < s.View.Revision {
		pages, through := s.Queries.Piece(querylog.Selection{AsOf: s.View.Revision, Began: began}, since)
		for _, page := range pages {
			queries, _ := page.Unpack()
			for _, q := range queries {
				if q != nil && q.IsTombstone() {
					delete(keys, q.ID)
				} else if q != nil && q.Name == fmt.Sprint(q.ID, q.Key) {
					keys[q.ID] = q.Key
				}
			}
		}
		since = through
	}
	return keys
}

// commit makes random changes. If it is cut short, each query must be as before or as after, also one that is deleted and made again.
func (s *queryStore) commit(changes int, deleting float64, torn bool) {
	b, after := s.NewBatch(), maps.Clone(s.want)
	b.Queries.Clean()
	for range changes {
		if id := fmt.Sprint(s.random.IntN(3000)); s.random.Float64() > deleting {
			after[id] = b.NextKey()
			b.Queries.Put(queryWith(id, after[id]))
		} else if after[id] != 0 {
			b.Queries.Drop(id)
			delete(after, id)
		}
	}
	rows, written := b.Rows(), map[string]bool{}
	for _, row := range rows {
		written[row.Key] = true
	}
	if len(written) < len(rows) || b.Queries.Usage.Queries != len(after) || b.Queries.CostOf("token") != 2*len(after) {
		s.Fatalf("%d keys in %d rows; %+v for %d queries", len(written), len(rows), b.Queries.Usage, len(after))
	}
	if torn {
		s.term.Tear(s.random.IntN(1 + s.random.IntN(len(rows)+1)))
	}
	if s.term.Commit(rows) != nil {
		s.elect()
	} else if err := s.Apply(b); err != nil {
		s.Fatal(err)
	}
	got := s.replay(map[string]uint64{}, 0, s.View.Revision)
	for n := range 3000 {
		id := fmt.Sprint(n)
		if key := got[id]; key != after[id] && !(torn && key == s.want[id]) {
			s.Fatalf("query %s has key %d, between %d and %d", id, key, s.want[id], after[id])
		} else if q := s.Queries.Peek(id); (q == nil) != (key == 0) || q != nil && q.Key != key {
			s.Fatalf("query %s has key %d, and is found as %+v", id, key, q)
		}
	}
	s.want = got
}

func TestQueriesSurviveTheirUpgradeAndCleaningWhereverACommitIsCutShort(t *testing.T) {
	for seed := range long.Choose[uint64](1, 6) {
		s := &queryStore{T: t, random: rand.New(rand.NewPCG(seed, 1)), want: map[string]uint64{}}
		s.elect()
		rows := []etcd.Row{encodeRow(headKey, 50, head{Format: 2, LastKey: 500}), encodeRow("query/gone", 7, nil)}
		for key := uint64(1); key <= 500; key++ {
			s.want[fmt.Sprint(key)] = key
			rows = append(rows, encodeRow(fmt.Sprint("query/", key), 1+int64(key%50), queryWith(fmt.Sprint(key), key)))
		}
		_ = s.term.Commit(rows)
		for range 6 { // each term gets one row further
			s.elect()
			s.term.Tear(2)
			_ = s.term.Commit(s.NewBatch().Rows())
		}
		s.elect()
		behind, since := map[string]uint64{}, int64(0)
		for step := range 300 {
			s.commit([]int{1, 600, 5}[step/20%3], 0.5, s.random.IntN(4) == 0)
			if step%10 > 0 {
				continue
			}
			if since >= s.OldestBase(Gateways) && !maps.Equal(s.replay(behind, since, since), s.want) {
				t.Fatalf("the changes since revision %d are wrong", since)
			}
			behind, since = maps.Clone(s.want), s.View.Revision
		}
		for range 5 {
			s.commit(20_000, 1, false)
		}
		if s.OldestBase(Gateways) == 0 || len(s.store.Rows) > 15 {
			t.Errorf("%d queries leave %d rows, with the horizon at %d", len(s.want), len(s.store.Rows), s.OldestBase(Gateways))
		}
	}
}
