package coordinator

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/publish"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// partialCluster has 90 stations with partial views, and three territories.
func partialCluster(t *testing.T) *simCluster {
	w := newSimCluster(t, 90)
	w.leader.coordinator.config.Neighbourhood = 3
	w.startAll()
	for i := 2; i < 6; i++ {
		w.start(view.Node{Name: fmt.Sprint("merger-", i), Role: view.Merger}, "")
	}
	w.Run(8 * time.Second)
	return w
}

// transfer commits a plan for one of a home's cells, as the planner would, or removes it if to is the home.
func (w *simCluster) transfer(home, to city.StationID) {
	for w.leader.coordinator.leader.committing {
		w.Run(time.Millisecond)
	}
	w.leader.Do(func(now node.Now) {
		l := w.leader.coordinator.leader
		b := l.state.NewBatch()
		if cell := w.city.CellsOf(home)[0]; to == home {
			state.Drop(&b.Plan, cell)
		} else {
			state.Put(&b.Plan, cell, view.CellPlan{Transfers: []view.Transfer{{To: to, Slots: 1}}})
		}
		l.epochs.Decide(now, b, false)
		l.commit(now, b)
	})
	w.Run(20 * time.Millisecond)
}

// expectPartialViewsInSync checks that every station has the rows that it needs, and that all its groups and plans are current.
func (w *simCluster) expectPartialViewsInSync() {
	w.Helper()
	all := w.view()
	for _, s := range w.city.Stations {
		h := w.hosts[s.ID.Name()]
		if !h.Running() {
			continue
		}
		seen := h.role.seen
		needed := w.city.Nearest(s.ID, 3)
		for id, g := range all.Groups {
			own := func(id city.StationID) bool { return slices.Contains(all.Groups[id].Stations(), s.ID) }
			if own(id) {
				needed = append(needed, g.Destinations...)
			}
			if !own(id) && !slices.ContainsFunc(g.Destinations, own) {
				continue
			}
			needed = append(needed, id)
			for cell, row := range all.Plan {
				if w.city.Shard(cell) == id && !reflect.DeepEqual(seen.Plan[cell], row) {
					w.Fatalf("%s has the plan %v for group %d, and not %v", h.Name, seen.Plan[cell], id, row)
				}
			}
		}
		for id := range seen.Groups {
			needed = append(needed, id)
		}
		for _, id := range needed {
			got, want := seen.Groups[id], all.Groups[id]
			if !reflect.DeepEqual(got, want) {
				w.Fatalf("%s has group %d as %+v, and not %+v", h.Name, id, got, want)
			}
			for _, member := range want.Stations() {
				if seen.Nodes[member.Name()] != all.Nodes[member.Name()] {
					w.Fatalf("%s has %+v, and not %+v", h.Name, seen.Nodes[member.Name()], all.Nodes[member.Name()])
				}
			}
		}
		for cell, row := range seen.Plan {
			if !reflect.DeepEqual(row, all.Plan[cell]) {
				w.Fatalf("%s has an old plan for cell %d", h.Name, cell)
			}
		}
		if newest := w.leader.coordinator.leader.state.PartialNewest(); seen.Revision != newest {
			w.Fatalf("%s is at revision %d of %d", h.Name, seen.Revision, newest)
		}
	}
}

func TestPartialViewsStayCurrentThroughLossesRepairsAndFailovers(t *testing.T) {
	w := partialCluster(t)
	anyStation := func() city.StationID { return city.StationID(w.Random.IntN(len(w.city.Stations))) }
	w.startStation(1000)
	heal := w.Impair(sim.Everywhere, sim.Conditions{Loses: 0.1})
	for step := range 120 {
		switch id := anyStation(); step % 12 {
		case 0:
			w.leader.ask(control.Request{Drain: new(id.Name())})
		case 1, 2:
			w.startStation(id)
		case 3:
			w.elect(coordinatorNames[step/12%3])
		case 4:
			w.transfer(id, id)
		default:
			w.transfer(id, anyStation())
		}
		w.Run(time.Duration(w.Random.IntN(600)) * time.Millisecond)
		if step%12 == 11 {
			w.Run(6 * time.Second)
		}
	}
	heal()
	w.Run(time.Minute)
	for range 10 { // the planner has taken back the earlier transfers by now
		w.transfer(anyStation(), anyStation())
	}
	w.Run(3 * time.Second)
	w.expectPartialViewsInSync()
	if len(w.view().Groups[1000].Members) == 0 || len(w.view().Plan) == 0 {
		t.Errorf("the added station has the group %+v, and %d cells have a plan", w.view().Groups[1000], len(w.view().Plan))
	}
	if !slices.ContainsFunc(w.city.Stations, func(s city.Station) bool {
		return !slices.Equal(w.view().Groups[s.ID].Members, w.view().Groups[s.ID].InitialMembers)
	}) {
		t.Error("no group has changed")
	}
}

func TestAPlanReachesTheGroupsThatItConcernsAtOnceAndFewOthers(t *testing.T) {
	w := partialCluster(t)
	w.transfer(5, 60)
	knowing := 0
	for _, s := range w.city.Stations {
		seen := w.hosts[s.ID.Name()].role.seen
		concerned := slices.Contains(slices.Concat(w.view().Groups[5].Members, w.view().Groups[60].Members), s.ID)
		knowing += len(seen.Plan)
		if concerned && len(seen.Plan) == 0 || len(seen.Groups) > 30 {
			t.Errorf("%s has %d plans and %d groups", s.ID.Name(), len(seen.Plan), len(seen.Groups))
		}
	}
	if knowing > 15 {
		t.Errorf("%d stations have the plan", knowing)
	}
}

// Any station can forward readings to any group, so its ban concerns all.
func TestEveryPartialViewHasABanUntilItIsLifted(t *testing.T) {
	w := partialCluster(t)
	const thief = "station-40"
	expectBan := func(want bool) {
		t.Helper()
		w.Run(5 * time.Second)
		var wrong []city.StationID
		for _, s := range w.city.Stations {
			if name := s.ID.Name(); name != thief && w.hosts[name].role.seen.Bans(thief) != want {
				wrong = append(wrong, s.ID)
			}
		}
		if len(wrong) > 0 {
			t.Fatalf("the ban should be %v, and is not at %d stations: %v", want, len(wrong), wrong)
		}
	}
	w.expect(nil, control.Request{Ban: &control.Ban{Node: thief}})
	expectBan(true)

	w.elect("coordinator-1")
	w.startStation(89)
	expectBan(true)

	heal := w.cut(sim.To("station-0"))
	w.expect(nil, control.Request{Ban: &control.Ban{Node: thief, Undo: true}})
	w.elect("coordinator-2")
	heal()
	expectBan(false)
}

func TestAMergerHasTheQueriesOfItsTerritoriesAndFewOthers(t *testing.T) {
	w := partialCluster(t)
	box := w.city.Grid.Box
	somewhere := func(id int) view.Query {
		q := testQuery(fmt.Sprint(id))
		p := grid.Point{X: box.Min.X - 1e5 + w.Random.Int32N(box.Max.X-box.Min.X+2e5), Y: box.Min.Y + w.Random.Int32N(box.Max.Y-box.Min.Y)}
		q.Area = [][][]grid.Point{{{p, {X: p.X + 1e4, Y: p.Y}, {X: p.X, Y: p.Y + 1e4}}}}
		return q
	}
	check := func() {
		t.Helper()
		for i := range 6 {
			h := w.hosts[fmt.Sprint("merger-", i)]
			seen, homes := h.role.seen, publish.HomesOf(w.view(), h.Name)
			for id, q := range w.queries() {
				cell, _, _ := w.city.Grid.Locate(box.Clamp(q.Area[0][0][0]))
				if got, has := seen.Queries[id]; has && got.Key != q.Key || !has && slices.Contains(homes, w.city.Shard(cell)) {
					t.Fatalf("%s has query %s as %+v, and not with key %d", h.Name, id, got, q.Key)
				}
			}
			if len(seen.Queries) > len(w.queries())*4/5 || seen.LastKey != w.leader.coordinator.leader.state.LastKey() {
				t.Fatalf("%s has %d queries, and knows of key %d", h.Name, len(seen.Queries), seen.LastKey)
			}
		}
	}
	for id := range 60 {
		w.put(somewhere(id))
	}
	heal := w.cut(sim.To("merger-0"))
	for id := range 30 { // made again in another place, while a merger hears nothing
		w.remove(fmt.Sprint(id))
		w.put(somewhere(id))
	}
	heal()
	w.Run(5 * time.Second)
	check()
	w.leader.ask(control.Request{Drain: new("merger-5")})
	w.elect("coordinator-1")
	w.Run(40 * time.Second)
	if len(publish.HomesOf(w.view(), "merger-5")) > 0 {
		t.Fatal("the layout has not changed")
	}
	check()
}
