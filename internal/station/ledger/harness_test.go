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

const firstSecond reading.Second = 1_800_000_000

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

// A harness is some groups, and a record of all their statuses and frames, which is checked against a model:
// the saved readings are those that were told so, with the speed and attributes that they had the first time.
type harness struct {
	t            testing.TB
	city         *city.City
	groups       []*group // the last has no cells of its own
	predecessors []*group

	saved  map[reading.Reading]reading.Reading // by identity
	late   map[reading.Reading]bool
	frames [][]byte
}

// A group is a log and the ledger of one member.
type group struct {
	*Ledger
	harness     *harness
	log         [][]byte
	encoder     *packed.Encoder
	checkpoints []checkpoint
	frames      [][]byte
	statuses    []reading.Status // of the last batch
}

type checkpoint struct {
	entries   int
	untouched reading.Second
	snapshot  []byte
}

func newHarness(t testing.TB) *harness {
	w := &harness{t: t, city: testCity(t), saved: map[reading.Reading]reading.Reading{}, late: map[reading.Reading]bool{}}
	for id := range city.StationID(4) {
		w.groups = append(w.groups, w.newGroup(ownership.GroupEpoch{Group: id}))
	}
	return w
}

func (w *harness) newGroup(self ownership.GroupEpoch) *group {
	return &group{harness: w, encoder: packed.NewEncoder(&w.city.Grid, 0), Ledger: New(Config{City: w.city, ClusterStart: firstSecond, Self: self})}
}

// replace loses a group for good.
func (w *harness) replace(id city.StationID, first reading.Second) *group {
	w.groups[id] = w.newGroup(ownership.GroupEpoch{Group: id, Epoch: w.groups[id].Self.Epoch + 1, First: first})
	return w.groups[id]
}

// log returns nil for an epoch that is lost.
func (w *harness) log(epoch ownership.GroupEpoch) *group {
	for _, g := range slices.Concat(w.groups, w.predecessors) {
		if g.is(epoch) {
			return g
		}
	}
	return nil
}

func (w *harness) reading(vehicle uint64, cell grid.Cell, second reading.Second, speed reading.Speed) reading.Reading {
	r := reading.Reading{Vehicle: vehicle, Time: second.Millis() + 7, Position: w.city.Grid.Bounds(cell).Min, Speed: speed}
	if (vehicle+uint64(speed))%3 == 0 { // so copies of a reading differ in their attributes too
		r.Attributes = reading.AttributesOf(reading.Heading(vehicle%361), reading.Class(speed%7))
	}
	return r
}

func (g *group) Accepted(b packed.Batch, statuses []reading.Status) {
	if g.statuses = statuses; statuses == nil {
		g.statuses = make([]reading.Status, b.Len())
	}
}

func (g *group) Missed(b packed.Batch) {
	if g.Evicted(b.Second()) {
		g.load(b.Second())
	}
	g.statuses, _ = g.Lookup(b)
}

func (g *group) load(second reading.Second) {
	search := g.NewSearch(second)
	var entries [][]byte
	for _, index := range search.Indexes() {
		entries = append(entries, g.log[index])
	}
	if err := search.Run(entries); err != nil {
		panic(err)
	}
	g.Load(search)
}

func (g *group) Framed(_ reading.Second, b []byte) { g.frames = append(g.frames, b) }
func (g *group) Moved(grid.Cell)                   {}

func (g *group) commit(entry []byte) {
	g.harness.t.Helper()
	before := len(g.frames)
	if err := g.Apply(uint64(len(g.log)), entry, g); err != nil {
		g.harness.t.Fatal(err)
	}
	g.log = append(g.log, entry)
	g.harness.frames = append(g.harness.frames, g.frames[before:]...)
	if g.CanSnapshot() {
		g.checkpoints = append(g.checkpoints, checkpoint{len(g.log), g.FirstUnusedSecond(), g.Snapshot()})
	}
}

func (g *group) seal(through reading.Second) {
	if through%3 == 0 {
		g.encoder.Reset()
		entry, _ := BatchesEntry(g.encoder, nil, nil)
		g.commit(entry)
	}
	g.commit(SealEntry(through))
}

func (g *group) release(to *group, cell grid.Cell, slots reading.Slots) {
	g.commit(TransferOut{To: to.Self, Parts: []CellSlots{{Cell: cell, Slots: slots}}}.Entry())
}

func batchOf(g *grid.Grid, readings ...reading.Reading) (b packed.Batch) {
	for _, r := range readings {
		_, block, record := packed.Pack(g, &r, r.Second())
		if b == nil {
			b = packed.NewBatch(nil, r.Second(), block)
		}
		b = b.Append(record)
	}
	return b
}

// offer commits readings of one second and block, and returns the status of the last.
func (g *group) offer(readings ...reading.Reading) reading.Status {
	w := g.harness
	w.t.Helper()
	entry, order := BatchesEntry(g.encoder, nil, batchOf(&w.city.Grid, readings...))
	g.commit(entry)
	logged := g.statuses
	g.statuses = make([]reading.Status, len(logged))
	for i, position := range order {
		g.statuses[position] = logged[i]
	}
	for i, r := range readings {
		whole := r
		r.Speed = 0
		r.Attributes = 0
		if _, before := w.saved[r]; !before && g.statuses[i] == reading.Saved {
			w.saved[r] = whole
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
	t := g.harness.t
	restored, err := Restore(g.Config, from.snapshot)
	if err != nil {
		t.Fatal(err)
	}
	restored.Salt++
	restored.EndAt(g.end)
	again := &group{Ledger: restored, log: g.log}
	for i, entry := range g.log[from.entries:] {
		if err := again.Apply(uint64(from.entries+i), entry, again); err != nil {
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

// deliverOffer carries an offer to a group, and its ack back.
func (w *harness) deliverOffer(o ownership.TransferOffer) *ownership.TransferAck {
	destination := w.log(o.To)
	if _, commit := destination.Consider(o); commit {
		destination.commit(OfferEntry(o))
	}
	ack, _ := destination.Consider(o)
	if source := w.log(o.From); ack != nil && source.Awaits(*ack) {
		source.commit(AckEntry(*ack))
	}
	return ack
}

// begin does what the leader of a new epoch does.
func (g *group) begin() {
	var begin Begin
	for _, other := range g.harness.groups {
		if other != g {
			begin.From = max(begin.From, g.harness.deliverOffer(ownership.TransferOffer{From: g.Self, To: other.Self}).Clear)
		}
	}
	g.commit(begin.Entry())
}

// finishTransfers completes all slot transfers, and seals everywhere.
func (w *harness) finishTransfers(through reading.Second) {
	logs := slices.Concat(w.groups, w.predecessors)
	for _, g := range logs {
		for _, other := range w.groups {
			g.commit(TransferOut{To: other.Self}.Entry())
		}
		if !g.Begun() && slices.Contains(w.groups, g) {
			g.begin()
		}
	}
	for _, g := range w.predecessors {
		g.commit(Close{Until: g.end}.Entry())
	}
	for _, g := range w.predecessors {
		g.commit(Close{Until: w.handover(g)}.Entry())
	}
	deliverable := func(g *group) []ownership.TransferOffer {
		return slices.DeleteFunc(g.Offers(), func(o ownership.TransferOffer) bool { return w.log(o.To) == nil })
	}
	for _, g := range slices.Concat(logs, logs) { // Slots that a former epoch offers go back in a second offer.
		for _, o := range deliverable(g) {
			w.deliverOffer(o)
		}
	}
	for _, g := range logs {
		if left := deliverable(g); len(left) > 0 {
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
	speed      reading.Speed
	x, y       uint16
	attributes reading.Attributes
}

// audit fails if a slot is in two frames, or a frame differs from the model.
// It returns the first second from which the frames cover all slots.
func (w *harness) audit(through reading.Second) (complete reading.Second) {
	w.t.Helper()
	covered := map[cellSecond]reading.Slots{}
	got, want := map[cellSecond][]point{}, map[cellSecond][]point{}
	for _, b := range w.frames {
		f, err := frame.Decode(b)
		if err != nil {
			w.t.Fatal(err)
		}
		for _, share := range f.Shares {
			at := cellSecond{share.Cell, f.Second}
			if covered[at]&share.Slots != 0 {
				w.t.Fatalf("slots %x of %+v are in two frames", covered[at]&share.Slots, at)
			}
			covered[at] |= share.Slots
			for i, speed := range share.Speeds {
				got[at] = append(got[at], point{speed, share.X[i], share.Y[i], share.AttributesAt(i)})
			}
		}
	}
	for _, r := range w.saved {
		cell, x, y := w.city.Grid.Locate(r.Position)
		if at := (cellSecond{cell, r.Second()}); covered[at]&reading.SlotOf(r.Vehicle) != 0 {
			want[at] = append(want[at], point{r.Speed, x, y, r.Attributes})
		}
	}
	order := func(a, b point) int {
		return cmp.Or(cmp.Compare(a.speed, b.speed), cmp.Compare(a.x, b.x), cmp.Compare(a.y, b.y), cmp.Compare(a.attributes, b.attributes))
	}
	complete = firstSecond
	for second := firstSecond; second <= through; second++ {
		for cell := range grid.Cell(w.city.Grid.Cells()) {
			at := cellSecond{cell, second}
			slices.SortFunc(got[at], order)
			slices.SortFunc(want[at], order)
			if !slices.Equal(got[at], want[at]) {
				w.t.Fatalf("%+v has %v, but %v were saved", at, got[at], want[at])
			}
			if covered[at] != reading.AllSlots {
				complete = second + 1
			}
		}
	}
	return complete
}

func (w *harness) mustBeCompleteFrom(first, through reading.Second) {
	w.t.Helper()
	w.finishTransfers(through)
	if complete := w.audit(through); complete > first {
		w.t.Fatalf("complete from second %d, want %d", complete-firstSecond, first-firstSecond)
	}
}
