package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

const founded reading.Second = 1_800_000_000

// testCity has three stations, and cells in two blocks.
func testCity(t testing.TB) *city.City {
	c, err := city.New(city.File{
		BBox:     []float64{0, 0, 0.018, 0.001},
		Stations: []city.Station{{ID: 0, Lon: 0.002}, {ID: 1, Lon: 0.009}, {ID: 2, Lon: 0.016}},
		CellM:    112, ResendHorizonS: 5, RetentionS: 1000,
	})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// A world is some groups, and a record of all that they have said, which is checked against a model:
// the saved readings are those that were told so, with the speed that they had the first time.
type world struct {
	t      testing.TB
	city   *city.City
	groups []*group // the last has no cells of its own

	saved  map[reading.Reading]reading.Speed // by identity
	late   map[reading.Reading]bool
	frames [][]byte
}

// A group is a log and the ledger of one member.
type group struct {
	*Ledger
	world       *world
	log         [][]byte
	checkpoints []checkpoint
	frames      [][]byte
	statuses    []reading.Status // of the last parcel
}

type checkpoint struct {
	entries   int
	untouched reading.Second
	snapshot  []byte
}

func newWorld(t testing.TB) *world {
	w := &world{t: t, city: testCity(t), saved: map[reading.Reading]reading.Speed{}, late: map[reading.Reading]bool{}}
	for id := range city.StationID(4) {
		w.groups = append(w.groups, w.newGroup(ownership.GroupEpoch{Group: id}))
	}
	return w
}

func (w *world) newGroup(p ownership.GroupEpoch) *group {
	return &group{world: w, Ledger: New(Config{City: w.city, ClusterStart: founded, Self: p})}
}

// replace loses a group for good.
func (w *world) replace(id city.StationID, first reading.Second) *group {
	w.groups[id] = w.newGroup(ownership.GroupEpoch{Group: id, Epoch: w.groups[id].Self.Epoch + 1, First: first})
	return w.groups[id]
}

func (w *world) reading(vehicle uint64, cell grid.Cell, second reading.Second, speed reading.Speed) reading.Reading {
	return reading.Reading{Vehicle: vehicle, Time: second.Millis() + 7, Position: w.city.Grid.Bounds(cell).Min, Speed: speed}
}

func (g *group) Accepted(p packed.Batch, statuses []reading.Status) {
	if g.statuses = statuses; statuses == nil {
		g.statuses = make([]reading.Status, p.Len())
	}
}
func (g *group) Missed(p packed.Batch)             { g.statuses = g.Lookup(p) }
func (g *group) Framed(_ reading.Second, b []byte) { g.frames = append(g.frames, b) }
func (g *group) Moved(grid.Cell)                   {}

func (g *group) commit(entry []byte) {
	g.world.t.Helper()
	before := len(g.frames)
	if err := g.Apply(entry, g); err != nil {
		g.world.t.Fatal(err)
	}
	g.log = append(g.log, entry)
	g.world.frames = append(g.world.frames, g.frames[before:]...)
	g.checkpoints = append(g.checkpoints, checkpoint{len(g.log), g.Untouched(), g.Snapshot()})
}

func (g *group) seal(through reading.Second) { g.commit(SealEntry(through)) }

func (g *group) give(to *group, cell grid.Cell, slots reading.Slots) {
	g.commit(TransferOut{To: to.Self, Parts: []CellSlots{{Cell: cell, Slots: slots}}}.Entry())
}

func parcelOf(g *grid.Grid, readings ...reading.Reading) (p packed.Batch) {
	for _, r := range readings {
		_, block, record := packed.Pack(g, &r, r.Second())
		if p == nil {
			p = packed.NewBatch(nil, r.Second(), block)
		}
		p = p.Append(record)
	}
	return p
}

// offer commits readings of one second and block, and returns the status of the last.
func (g *group) offer(readings ...reading.Reading) reading.Status {
	w := g.world
	w.t.Helper()
	g.commit(append(BatchesEntry(nil), parcelOf(&w.city.Grid, readings...)...))
	for i, r := range readings {
		speed := r.Speed
		r.Speed = 0
		if _, before := w.saved[r]; !before && g.statuses[i] == reading.Saved {
			w.saved[r] = speed
		}
		w.late[r] = w.late[r] || g.statuses[i] == reading.Late
		if _, saved := w.saved[r]; saved && w.late[r] {
			w.t.Fatalf("%+v was called both saved and late", r)
		}
	}
	return g.statuses[len(readings)-1]
}

// restart replays the log from a checkpoint, and checks that the same state and frames come of it.
func (g *group) restart(from checkpoint) {
	t := g.world.t
	restored, err := Restore(g.Config, from.snapshot)
	if err != nil {
		t.Fatal(err)
	}
	restored.Salt++
	again := &group{Ledger: restored}
	for _, entry := range g.log[from.entries:] {
		if err := again.Apply(entry, again); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(again.Snapshot(), g.Snapshot()) {
		t.Fatalf("group %d differs after a restart from entry %d", g.Self.Group, from.entries)
	}
	for _, f := range again.frames {
		if !slices.ContainsFunc(g.frames, func(made []byte) bool { return bytes.Equal(made, f) }) {
			t.Fatalf("group %d makes another frame after a restart from entry %d", g.Self.Group, from.entries)
		}
	}
	g.Ledger = restored
}

// handOver carries an offer to a group, and its receipt back.
func (w *world) handOver(o ownership.TransferOffer) *ownership.TransferAck {
	taker := w.groups[o.To.Group]
	if _, commit := taker.Consider(o); commit {
		taker.commit(OfferEntry(o))
	}
	receipt, _ := taker.Consider(o)
	if giver := w.groups[o.From.Group]; receipt != nil && giver.Awaits(*receipt) {
		giver.commit(AckEntry(*receipt))
	}
	return receipt
}

// begin does what the leader of a new epoch does.
func (g *group) begin() {
	var begin Begin
	for _, other := range g.world.groups {
		if other != g {
			begin.From = max(begin.From, g.world.handOver(ownership.TransferOffer{From: g.Self, To: other.Self}).Clear)
		}
	}
	g.commit(begin.Entry())
}

// settle finishes all hand-overs, and seals everywhere.
func (w *world) settle(through reading.Second) {
	for _, g := range w.groups {
		for _, other := range w.groups {
			g.commit(TransferOut{To: other.Self}.Entry())
		}
		if !g.Begun() {
			g.begin()
		}
	}
	for _, g := range w.groups {
		for _, o := range g.Offers() {
			w.handOver(o)
		}
		if left := g.Offers(); len(left) > 0 {
			w.t.Fatalf("offers are left: %+v", left)
		}
	}
	for _, g := range w.groups {
		g.seal(through)
	}
}

type cellSecond struct {
	cell   grid.Cell
	second reading.Second
}

type point struct {
	speed reading.Speed
	x, y  uint16
}

// audit fails if a slot is accounted for twice, or an account differs from the model.
// It returns the first second from which everything is accounted for.
func (w *world) audit(through reading.Second) (whole reading.Second) {
	w.t.Helper()
	covered, got, want := map[cellSecond]reading.Slots{}, map[cellSecond][]point{}, map[cellSecond][]point{}
	for _, b := range w.frames {
		f, err := frame.Decode(b)
		if err != nil {
			w.t.Fatal(err)
		}
		for _, share := range f.Shares {
			at := cellSecond{share.Cell, f.Second}
			if covered[at]&share.Slots != 0 {
				w.t.Fatalf("slots %x of %+v are accounted for twice", covered[at]&share.Slots, at)
			}
			covered[at] |= share.Slots
			for i, speed := range share.Speeds {
				got[at] = append(got[at], point{speed, share.X[i], share.Y[i]})
			}
		}
	}
	for r, speed := range w.saved {
		cell, x, y := w.city.Grid.Locate(r.Position)
		if at := (cellSecond{cell, r.Second()}); covered[at]&reading.SlotOf(r.Vehicle) != 0 {
			want[at] = append(want[at], point{speed, x, y})
		}
	}
	order := func(a, b point) int {
		return cmp.Or(cmp.Compare(a.speed, b.speed), cmp.Compare(a.x, b.x), cmp.Compare(a.y, b.y))
	}
	whole = founded
	for second := founded; second <= through; second++ {
		for cell := range grid.Cell(w.city.Grid.Cells()) {
			at := cellSecond{cell, second}
			slices.SortFunc(got[at], order)
			slices.SortFunc(want[at], order)
			if !slices.Equal(got[at], want[at]) {
				w.t.Fatalf("%+v has %v, but %v were saved", at, got[at], want[at])
			}
			if covered[at] != reading.AllSlots {
				whole = second + 1
			}
		}
	}
	return whole
}

func (w *world) mustBeWholeFrom(first, through reading.Second) {
	w.t.Helper()
	w.settle(through)
	if whole := w.audit(through); whole > first {
		w.t.Fatalf("whole from second %d, want %d", whole-founded, first-founded)
	}
}
