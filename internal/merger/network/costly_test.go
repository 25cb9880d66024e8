package network

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/merger/source"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads/tally"
)

func TestADenseMapIsChargedAndNoOtherWaitsForItsBlocks(t *testing.T) {
	newSeries := func() *series {
		s := &series{query: &query{Query: &view.Query{Spec: view.Spec{Window: 10, Refresh: 1}}, step: 1, chargedFrom: 100}, region: &tally.Region{Atlas: new(tally.Atlas)}, until: lastSecond}
		s.query.series = []*series{s}
		return s
	}
	ordinary, dense := newSeries(), newSeries()
	all, costs, tenSeconds := []*series{ordinary, dense}, matchingCosts{}, &arrival{block: &past.Block{Extent: past.Extent{To: 10}}}
	costs.add(tenSeconds, ordinary.region, 200*time.Millisecond, 1_000_000)
	costs.add(tenSeconds, dense.region, 4400*time.Millisecond, 1_000_000)
	costs.book(all)
	scheduler := budget.New(4, 1<<30)
	for second := reading.Second(100); second <= 120; second++ { // in which no other job ends
		for _, s := range all {
			s.query.settle(second)
			scheduler.Plan(second, []budget.Review{{Account: &s.query.account}})
		}
	}
	if ordinary.query.account.Work() != 0 || dense.query.account.Work() != 400*time.Millisecond {
		t.Errorf("the queries take %v and %v", ordinary.query.account.Work(), dense.query.account.Work())
	}

	territory, s := new(Territory), &shard{series: all}
	s.open(10)
	for lane, want := range []*series{liveLane: ordinary, costlyLane: dense} {
		if want == nil {
			continue
		}
		if r := s.take(node.Now{}, lane); r == nil || !slices.Equal(r.series, []*series{want}) || r.to != 10 {
			t.Fatalf("lane %d reads %+v", lane, r)
		}
		territory.receive(s, lane, source.Result{Block: tenSeconds.block})
		if len(territory.uncounted[lane]) != 1 {
			t.Errorf("lane %d has %d blocks to count", lane, len(territory.uncounted[lane]))
		}
	}
}
