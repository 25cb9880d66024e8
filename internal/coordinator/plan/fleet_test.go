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
		f.Stations, ids = append(f.Stations, city.Station{ID: i, Lon: side * random.Float64(), Lat: side * random.Float64()}), append(ids, i)
	}
	c, err := city.New(f)
	if err != nil {
		t.Fatal(err)
	}
	return c, ids
}

const (
	tick     = 100 * time.Millisecond
	handOver = time.Second // from a plan to its being in force
	// usualRate is the readings a second in a cell that is not hot.
	usualRate = 100
)

// A fleet is a model of stations under a planner. Their costs are not the planner's prices, they report at
// different times and of the whole last second, what they measure is noisy, and they obey a plan only after a delay.
type fleet struct {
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
	hidden      map[city.StationID]float64 // cores beyond which it refuses readings, whatever its limit
	dead        map[city.StationID]bool

	plans   []map[grid.Cell]view.CellPlan // one for each tick
	history []demand
	edits   int
}

// demand is one tick's rates.
type demand struct {
	work  []work
	cells []map[grid.Cell]float64 // by group, for cells that are hot or have a plan
}

func newFleet(t testing.TB, stations int, mode Mode, cores, uplink float64) *fleet {
	c, ids := testCity(t, stations)
	f := &fleet{
		TB: t, view: &view.View{City: c, Plan: map[grid.Cell]view.CellPlan{}}, ids: ids, cells: make([][]grid.Cell, stations),
		random: rand.New(rand.NewPCG(3, 3)), hot: map[grid.Cell]float64{}, hidden: map[city.StationID]float64{}, dead: map[city.StationID]bool{},
	}
	for cell := range grid.Cell(c.Grid.Cells()) {
		f.cells[c.Home(cell)] = append(f.cells[c.Home(cell)], cell)
	}
	for range ids {
		f.cpuLimit, f.uplinkLimit = append(f.cpuLimit, cores), append(f.uplinkLimit, uplink)
	}
	f.view.Groups = NewTopology(c).Place(ids, 0)
	f.newLeader(mode)
	return f
}

func (f *fleet) newLeader(mode Mode) {
	f.Planner = NewPlanner(Settings{mode, 0.5}, f.view.City, NewTopology(f.view.City), f.view)
	f.ApplyView(f.view.Snapshot())
}

// heat gives some cells of a station the given readings a second between them.
func (f *fleet) heat(id city.StationID, cells int, readings float64) {
	cells = min(cells, len(f.cells[id]))
	for _, cell := range f.cells[id][:cells] {
		f.hot[cell] = max(usualRate, readings/float64(cells))
	}
}

func (f *fleet) ask(id string, cell grid.Cell, epsilon float64) {
	b := f.view.City.Grid.Bounds(cell)
	u := &view.Update{Since: 1}
	u.Queries.Put = map[string]view.Query{id: {Area: [][][]grid.Point{{{b.Min, {X: b.Max.X, Y: b.Min.Y}, b.Max}}}, Epsilon: epsilon}}
	f.view.Apply(u)
	f.ApplyView(u)
}

func (f *fleet) inForce() map[grid.Cell]view.CellPlan {
	return f.plans[max(0, len(f.plans)-1-int(handOver/tick))]
}

func (f *fleet) owners(cell grid.Cell) map[city.StationID]reading.Slots {
	home := f.view.City.Home(cell)
	owners := map[city.StationID]reading.Slots{home: reading.AllSlots}
	for _, loan := range f.inForce()[cell].Transfers {
		if owners[home]&loan.Slots != loan.Slots || owners[loan.To] != 0 {
			f.Fatalf("cell %d is lent twice: %+v", cell, f.inForce()[cell])
		}
		owners[home], owners[loan.To] = owners[home]&^loan.Slots, loan.Slots
	}
	return owners
}

func (f *fleet) demand() demand {
	d := demand{make([]work, len(f.ids)), make([]map[grid.Cell]float64, len(f.ids))}
	for id, cells := range f.cells {
		d.work[id] = work{heard: usualRate * float64(len(cells)), owned: usualRate * float64(len(cells))}
	}
	special := maps.Clone(f.hot)
	for cell := range f.inForce() {
		special[cell] = max(special[cell], usualRate)
	}
	for cell, rate := range special {
		home := &d.work[f.view.City.Home(cell)]
		home.heard, home.owned = home.heard+rate-usualRate, home.owned-usualRate
		for id, slots := range f.owners(cell) {
			if d.work[id].owned += rate * slots.Fraction(); &d.work[id] != home {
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
			d.work[m].followed += d.work[id].owned
		}
	}
	return d
}

func cores(w work) float64 {
	return 0.01 + 1e-7*(0.8*w.heard+0.5*w.forwarded+2*w.owned+w.followed)
}

func uplinkBytes(w work) float64 { return 2000 + 18*w.forwarded + 50*w.owned }

// strain is the largest part of a limit that any station now needs.
func (f *fleet) strain() (worst float64) {
	for id, w := range f.history[len(f.history)-1].work {
		if worst = max(worst, cores(w)/f.cpuLimit[id]); f.uplinkLimit[id] > 0 {
			worst = max(worst, uplinkBytes(w)/f.uplinkLimit[id])
		}
	}
	return worst
}

func (f *fleet) load(id city.StationID) *wire.StationLoad {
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
			cells[cell] = usualRate
		}
	}
	for cell, rate := range cells {
		g.Cells = append(g.Cells, wire.CellLoad{Cell: cell, Slots: f.owners(cell)[id], Readings: int(rate)})
	}
	load := &wire.StationLoad{
		CPU: min(cores(w)*(0.93+0.14*f.random.Float64()), f.cpuLimit[id]), CPULimit: f.cpuLimit[id],
		Uplink: uplinkBytes(w), UplinkLimit: f.uplinkLimit[id],
		Received: int(w.heard), Replicated: int(w.followed), Groups: []wire.GroupLoad{g},
	}
	if load.UplinkLimit > 0 {
		load.Uplink = min(load.Uplink, load.UplinkLimit)
	}
	if most := f.hidden[id]; most > 0 && load.CPU > most {
		load.CPU, load.Refused = most, int(w.heard*(1-most/load.CPU))
	}
	return load
}

// run returns the worst strain that it saw.
func (f *fleet) run(d time.Duration) (worst float64) {
	for end := f.now + d; f.now < end; f.now += tick {
		f.plans = append(f.plans, maps.Clone(f.view.Plan))
		f.history = append(f.history, f.demand())
		worst = max(worst, f.strain())
		for _, id := range f.ids {
			if int(id)%10 == int(f.now/tick)%10 && !f.dead[id] {
				f.RecordLoad(f.now, id, f.load(id))
			}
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

// surge takes stations to 250,000 readings a second each within 5 s, and returns the worst strain meanwhile.
func (f *fleet) surge(ids ...city.StationID) (worst float64) {
	for step := range 50 {
		for _, id := range ids {
			f.heat(id, 20, 5000*float64(step+1))
		}
		worst = max(worst, f.run(tick))
	}
	return worst
}

// borrowed is the readings a second that the plan gives each taker.
func (f *fleet) borrowed() map[city.StationID]float64 {
	borrowed := map[city.StationID]float64{}
	for cell, row := range f.view.Plan {
		for _, loan := range row.Transfers {
			borrowed[loan.To] += max(f.hot[cell], usualRate) * loan.Slots.Fraction()
		}
	}
	return borrowed
}
