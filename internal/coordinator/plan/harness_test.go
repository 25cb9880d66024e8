package plan

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func testCity(t testing.TB, stations int) (*city.City, []city.StationID) {
	side := 0.01
	for side*side*1e4 < float64(stations) {
		side *= 1.1
	}
	f := city.File{BBox: []float64{0, 0, side, side}}
	random := rand.New(rand.NewPCG(1, 1))
	var ids []city.StationID
	for i := range city.StationID(stations) {
		f.Stations = append(f.Stations, city.Station{ID: i, Lon: side * random.Float64(), Lat: side * random.Float64()})
		ids = append(ids, i)
	}
	c, err := city.New(f)
	if err != nil {
		t.Fatal(err)
	}
	return c, ids
}

const (
	tick          = 100 * time.Millisecond
	transferDelay = time.Second // from a plan to its being in force
	// baseRate is the readings a second in a cell that is not hot.
	baseRate = 100
)

// A simCluster models stations under a planner. To keep the planner honest, their costs differ from unitCosts, their
// heartbeats are staggered, averaged over a second and noisy, and a plan takes effect only after a delay.
type simCluster struct {
	testing.TB
	*Planner
	view   *view.View
	ids    []city.StationID
	cells  [][]grid.Cell
	random *rand.Rand
	now    time.Duration

	hot         map[grid.Cell]float64
	cpuLimit    []float64
	uplinkLimit []float64

	dead map[city.StationID]bool

	plans   []map[grid.Cell]view.CellPlan // one for each tick
	history []demand
	edits   int
}

// demand is one tick's rates.
type demand struct {
	work  []work
	cells []map[grid.Cell]float64 // by group, for cells that are hot or have a plan
}

func newSimCluster(t testing.TB, stations int, mode Mode, cores, uplink float64) *simCluster {
	c, ids := testCity(t, stations)
	f := &simCluster{
		TB: t, view: &view.View{City: c, Plan: map[grid.Cell]view.CellPlan{}}, ids: ids, cells: make([][]grid.Cell, stations),
		random: rand.New(rand.NewPCG(3, 3)), hot: map[grid.Cell]float64{}, dead: map[city.StationID]bool{},
	}
	for cell := range grid.Cell(c.Grid.Cells()) {
		f.cells[c.Shard(cell)] = append(f.cells[c.Shard(cell)], cell)
	}
	for range ids {
		f.cpuLimit = append(f.cpuLimit, cores)
		f.uplinkLimit = append(f.uplinkLimit, uplink)
	}
	f.view.Groups = map[city.StationID]view.Group{}
	for id, seats := range NewTopology(c).FirstSeats(ids) {
		f.view.Groups[id] = view.Group{Members: seats}
	}
	f.newLeader(mode)
	return f
}

func (f *simCluster) newLeader(mode Mode) {
	f.Planner = NewPlanner(Settings{Mode: mode, ErrorBudget: 0.5}, f.view.City, NewTopology(f.view.City), f.view)
	f.ApplyView(f.view.Snapshot())
}

// heat gives some cells of a station the given readings a second between them.
func (f *simCluster) heat(id city.StationID, cells int, readings float64) {
	cells = min(cells, len(f.cells[id]))
	for _, cell := range f.cells[id][:cells] {
		f.hot[cell] = max(baseRate, readings/float64(cells))
	}
}

func (f *simCluster) inForce() map[grid.Cell]view.CellPlan {
	return f.plans[max(0, len(f.plans)-1-int(transferDelay/tick))]
}

func (f *simCluster) owners(cell grid.Cell) map[city.StationID]reading.Slots {
	home := f.view.City.Shard(cell)
	owners := map[city.StationID]reading.Slots{home: reading.AllSlots}
	for _, transfer := range f.inForce()[cell].Transfers {
		if owners[home]&transfer.Slots != transfer.Slots || owners[transfer.To] != 0 {
			f.Fatalf("cell %d is transferred twice: %+v", cell, f.inForce()[cell])
		}
		owners[home] = owners[home] &^ transfer.Slots
		owners[transfer.To] = transfer.Slots
	}
	return owners
}

func (f *simCluster) demand() demand {
	d := demand{make([]work, len(f.ids)), make([]map[grid.Cell]float64, len(f.ids))}
	for id, cells := range f.cells {
		d.work[id] = work{received: baseRate * float64(len(cells)), owned: baseRate * float64(len(cells))}
	}
	special := maps.Clone(f.hot)
	for cell := range f.inForce() {
		special[cell] = max(special[cell], baseRate)
	}
	for cell, rate := range special {
		home := &d.work[f.view.City.Shard(cell)]
		home.received = home.received + rate - baseRate
		home.owned -= baseRate
		for id, slots := range f.owners(cell) {
			d.work[id].owned += rate * slots.Fraction()
			if &d.work[id] != home {
				home.forwarded += rate * slots.Fraction()
			}
			if d.cells[id] == nil {
				d.cells[id] = map[grid.Cell]float64{}
			}
			d.cells[id][cell] = rate * slots.Fraction()
		}
	}
	for _, id := range f.ids {
		for _, m := range f.view.Groups[id].Members[1:] {
			d.work[m].replicated += d.work[id].owned
		}
	}
	return d
}

func cores(w work) float64 {
	return 0.01 + 1e-7*(0.8*w.received+0.5*w.forwarded+2*w.owned+w.replicated)
}

func uplinkBytes(w work) float64 { return 2000 + 18*w.forwarded + 35*w.owned }

// utilization is the largest part of a limit that any station now needs.
func (f *simCluster) utilization() (worst float64) {
	for id, w := range f.history[len(f.history)-1].work {
		worst = max(worst, cores(w)/f.cpuLimit[id])
		if f.uplinkLimit[id] > 0 {
			worst = max(worst, uplinkBytes(w)/f.uplinkLimit[id])
		}
	}
	return worst
}

func (f *simCluster) load(id city.StationID) *wire.StationLoad {
	var w work
	cells := map[grid.Cell]float64{}
	second := f.history[max(0, len(f.history)-int(time.Second/tick)):]
	for _, d := range second {
		w = w.plus(d.work[id], 1/float64(len(second)))
		for cell, rate := range d.cells[id] {
			cells[cell] += rate / float64(len(second))
		}
	}
	g := wire.GroupLoad{Group: id, Leading: true, Voting: true, Members: f.view.Groups[id].Members, Readings: int(w.owned)}
	for _, cell := range f.cells[id][:min(32, len(f.cells[id]))] {
		if _, special := cells[cell]; !special {
			cells[cell] = baseRate
		}
	}
	for cell, rate := range cells {
		g.Cells = append(g.Cells, wire.CellLoad{Cell: cell, Slots: f.owners(cell)[id], Readings: int(rate)})
	}
	load := &wire.StationLoad{
		CPU: min(cores(w)*(0.93+0.14*f.random.Float64()), f.cpuLimit[id]), CPULimit: f.cpuLimit[id],
		Uplink: uplinkBytes(w), UplinkLimit: f.uplinkLimit[id],
		Received: int(w.received), Replicated: int(w.replicated), Groups: []wire.GroupLoad{g},
	}
	if load.UplinkLimit > 0 {
		load.Uplink = min(load.Uplink, load.UplinkLimit)
	}
	return load
}

// run returns the worst utilization that it saw.
func (f *simCluster) run(d time.Duration) (worst float64) {
	for end := f.now + d; f.now < end; f.now += tick {
		f.plans = append(f.plans, maps.Clone(f.view.Plan))
		f.history = append(f.history, f.demand())
		worst = max(worst, f.utilization())
		for _, id := range f.ids {
			if int(id)%10 == int(f.now/tick)%10 && !f.dead[id] {
				f.RecordLoad(f.now, id, f.load(id))
			}
		}
		if f.now%time.Second == 0 {
			f.view.Apply(&view.Update{Since: 1, Deliveries: f.ChooseDeliveries(f.now)})
		}
		if f.Due() <= f.now {
			u := &view.Update{Since: 1, Plan: f.Replan(f.now)}
			if len(u.Plan.Put)+len(u.Plan.Drop) > 0 {
				f.edits++
			}
			f.view.Apply(u)
			f.ApplyView(u)
		}
	}
	return worst
}

// surge takes stations to 250,000 readings a second each within 5 s, and returns the worst utilization meanwhile.
func (f *simCluster) surge(ids ...city.StationID) (worst float64) {
	for step := range 50 {
		for _, id := range ids {
			f.heat(id, 20, 5000*float64(step+1))
		}
		worst = max(worst, f.run(tick))
	}
	return worst
}

// transferredIn is the readings a second that the plan gives each destination.
func (f *simCluster) transferredIn() map[city.StationID]float64 {
	transferredIn := map[city.StationID]float64{}
	for cell, row := range f.view.Plan {
		for _, transfer := range row.Transfers {
			transferredIn[transfer.To] += max(f.hot[cell], baseRate) * transfer.Slots.Fraction()
		}
	}
	return transferredIn
}
