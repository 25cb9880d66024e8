package merger

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/frames"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

const (
	stationCount = 9
	// hotCell is in station 0's cells, and has enough readings to be worth making into panes.
	hotCell = grid.Cell(13)
)

// stations fakes all the groups. A group's first member that is up leads it.
type stations struct {
	saved         map[reading.Second][]reading.Reading
	archives      [stationCount]map[reading.Second][][]byte
	subscriptions map[subscriber]lease
	transfers     map[grid.Cell]frame.Transfer
	hot           int // readings a second in the hot cell

	sealed map[reading.Second][]frame.Frame

	stamp    func(reading.Second) epoch.Stamp // if set, for whole frames
	deserted func(grid.Cell) bool             // if set, says where no vehicle is
	// unsaved, if set, may make a frame unobserved. It returns the cells whose empty shares are left out, or false to leave out the frame.
	unsaved func(*frame.Frame) (without []grid.Cell, sent bool)

	slowFetches    [stationCount]bool          // groups that deliver, but answer no fetch
	silent         [stationCount]bool          // groups that neither deliver nor answer
	lag            [stationCount]time.Duration // of groups' deliveries
	sealLag        [stationCount]time.Duration // of groups' seals, which no fetch can overtake
	down           [stationCount]bool          // stations
	ignoreRequests bool                        // stations ignore subscriptions and orders
	packers        [stationCount]*form.Packer
	contacts       map[[2]string]bool

	speculating         bool    // groups send speculative frames and pushdowns
	misspeculation      float64 // the chance that a speculative frame differs from the sealed one
	speculativeReadings map[reading.Second][]reading.Reading
	speculativeSums     map[wire.GroupSubscription]uint64 // subscribers that want different forms are sent different bytes
	speculativeFrames   [stationCount][]byte

	fetchedFrames, pushdowns, sketchedDeliveries, deliveries int
}

type subscriber struct {
	merger string
	member city.StationID
}

type lease struct {
	groups  []wire.GroupSubscription
	partner string
	until   time.Duration
}

func (w *harness) startStations() {
	w.stations = stations{saved: map[reading.Second][]reading.Reading{}, subscriptions: map[subscriber]lease{}, transfers: map[grid.Cell]frame.Transfer{}, contacts: map[[2]string]bool{}}
	w.speculativeSums = map[wire.GroupSubscription]uint64{}
	w.sealed = map[reading.Second][]frame.Frame{}
	for group := range w.archives {
		w.packers[group] = form.NewPacker(w.view.City)
		w.archives[group] = map[reading.Second][][]byte{}
	}
	w.after(time.Second+time.Duration(w.view.City.GraceMS)*time.Millisecond, func() { w.seal(origin) })
}

func (w *harness) seal(s reading.Second) {
	w.after(time.Second, func() { w.seal(s + 1) })
	w.saved[s] = w.speculativeReadings[s]
	if w.saved[s] == nil {
		w.saved[s] = w.randomPunctual()
	}
	if w.speculating {
		w.after(770*time.Millisecond, func() { w.speculate(s + 1) })
	}
	frames := w.frames(s, w.saved[s], w.transfers)
	w.sealDelayed(s, frames)
	for _, f := range frames {
		var without []grid.Cell
		sent := true
		if w.unsaved != nil {
			without, sent = w.unsaved(&f)
		}
		w.noteObservation(f)
		if !sent {
			continue
		}
		f.Shares = slices.DeleteFunc(slices.Clone(f.Shares), func(s frame.Share) bool { return slices.Contains(without, s.Cell) })
		encoded := w.encode(f)
		w.archives[f.Group][s] = append(w.archives[f.Group][s], encoded)
		if !w.doubts[groupSecond{f.Group, s}] {
			w.after(w.lag[f.Group]+w.sealLag[f.Group], func() { w.deliver(f.Group, encoded) })
		}
	}
	for _, archive := range w.archives {
		delete(archive, w.view.KeptFrom(s+1-w.view.City.Schedule.Retention())-1)
	}
}

// encode leaves out the shares of empty cells, except in the frames of group 1, which are as 0.9.0 made them.
func (w *harness) encode(f frame.Frame) []byte {
	if f.Group != 1 {
		f.Shares = slices.Clone(f.Shares)
		slices.SortStableFunc(f.Shares, func(a, b frame.Share) int { return int(a.Cell) - int(b.Cell) })
		frames.DropEmpty(&f, func(cell grid.Cell) bool { return f.IsHomeOf(w.view.City.Shard(cell)) })
	}
	return f.Encode()
}

// speculate sends the speculative frames of a second. They may leave out some of its readings, or have one that will not be in it.
func (w *harness) speculate(s reading.Second) {
	readings := w.randomPunctual()
	w.speculativeReadings = map[reading.Second][]reading.Reading{s: slices.Clone(readings)}
	readings = slices.DeleteFunc(readings, func(reading.Reading) bool { return w.rand.Float64() < w.misspeculation/10 })
	if w.rand.Float64() < w.misspeculation && len(readings) > 0 {
		readings[0].Speed = 0
		readings[0].Position = w.view.City.Grid.Box.Min
	}
	frames := w.frames(s, readings, w.transfers)[:stationCount]
	w.speculateDelayed(s, frames)
	for _, f := range frames {
		w.speculativeFrames[f.Group] = w.encode(f)
		w.route(f.Group, func(leader city.StationID, g wire.GroupSubscription, relay bool) wire.Message {
			m := &wire.SpeculativeFrame{Group: f.Group, Frame: w.pack(leader, g, w.speculativeFrames[f.Group]), Relay: relay}
			w.speculativeSums[g] = m.Sum()
			return m
		})
	}
	if w.misspeculation > 0 { // or else there are none
		w.after(200*time.Millisecond, func() { w.tellLast(s, frames) })
	}
}

// tellLast sends what the confirmations will add to some speculative frames. Now and then that lacks a reading, or has one too many.
func (w *harness) tellLast(s reading.Second, speculative []frame.Frame) {
	readings := slices.Clone(w.speculativeReadings[s])
	switch n := len(readings); {
	case n == 0:
	case s%5 == 1:
		readings = readings[:n-1]
	case s%5 == 2:
		readings = append(readings, readings[n-1])
	}
	for group, f := range w.frames(s, readings, w.transfers)[:stationCount] {
		f.Delayed, f.Graces, f.Observation = speculative[group].Delayed, speculative[group].Graces, speculative[group].Observation
		final := w.encode(f)
		more, ok := form.Difference(w.speculativeFrames[f.Group], final)
		if !ok {
			continue
		}
		w.route(f.Group, func(leader city.StationID, g wire.GroupSubscription, _ bool) wire.Message {
			m := &wire.LastReadings{Group: f.Group, Second: s, Sum: w.speculativeSums[g]}
			if !bytes.Equal(final, w.speculativeFrames[f.Group]) {
				m.More = w.packers[leader].Pack(more, min(g.Form, view.Compact), 0)
			}
			return m
		})
	}
}

func (w *harness) randomPunctual() []reading.Reading {
	if w.allLate {
		return []reading.Reading{}
	}
	return w.randomReadings()
}

func (w *harness) randomReadings() (readings []reading.Reading) {
	g := &w.view.City.Grid
	for i := range 60 + w.hot {
		box := g.Box
		if i < w.hot {
			box = g.Bounds(hotCell)
		}
		r := reading.Reading{Vehicle: w.rand.Uint64(), Speed: reading.Speed(max(0, w.rand.IntN(3000)-500))}
		r.Position = grid.Point{X: box.Min.X + w.rand.Int32N(box.Max.X-box.Min.X+1), Y: box.Min.Y + w.rand.Int32N(box.Max.Y-box.Min.Y+1)}
		if w.vary != nil {
			w.vary(&r)
		}
		if cell, _, _ := g.Locate(r.Position); w.deserted == nil || !w.deserted(cell) {
			readings = append(readings, r)
		}
	}
	slices.SortFunc(readings, func(a, b reading.Reading) int { return int(a.Speed) - int(b.Speed) })
	return readings
}

// frames cuts a second into each group's frame. A transfer to the cell's own home stands for one that was
// undone late: the home's frame names a destination that has nothing, and a further frame has the slots.
func (w *harness) frames(s reading.Second, readings []reading.Reading, transfers map[grid.Cell]frame.Transfer) []frame.Frame {
	c := w.view.City
	byCell := map[grid.Cell][]reading.Reading{}
	for _, r := range readings {
		cell, _, _ := c.Grid.Locate(r.Position)
		byCell[cell] = append(byCell[cell], r)
	}
	share := func(cell grid.Cell, slots reading.Slots) frame.Share {
		sh := frame.Share{Cell: cell, Slots: slots}
		for _, r := range byCell[cell] {
			if _, x, y := c.Grid.Locate(r.Position); reading.SlotOf(r.Vehicle)&slots != 0 {
				sh.Speeds, sh.X, sh.Y = append(sh.Speeds, r.Speed), append(sh.X, x), append(sh.Y, y)
				if w.vary != nil {
					sh.Attributes, sh.Tags = append(sh.Attributes, r.Attributes), append(sh.Tags, r.Tag)
				}
			}
		}
		return sh
	}
	frames := make([]frame.Frame, stationCount)
	for group := range frames {
		frames[group] = frame.Frame{Group: city.StationID(group), Second: s, Observation: frame.Observation{Unobserved: isUnobserved(city.StationID(group), s), HomeSilent: isSilent(city.StationID(group), s)}}
	}
	for cell := range grid.Cell(c.Grid.Cells()) {
		home := c.Shard(cell)
		transfer := transfers[cell]
		if transfer.Slots != reading.AllSlots {
			frames[home].Shares = append(frames[home].Shares, share(cell, ^transfer.Slots))
		}
		switch {
		case transfer.Slots == 0:
			continue
		case transfer.To == home:
			frames = append(frames, frame.Frame{Group: home, Second: s, Observation: frame.Observation{Unobserved: true, HomeSilent: isSilent(home, s)}, Shares: []frame.Share{share(cell, transfer.Slots)}})
			transfer.To = (home + 1) % stationCount
		default:
			frames[transfer.To].Shares = append(frames[transfer.To].Shares, share(cell, transfer.Slots))
		}
		frames[home].Transfers = append(frames[home].Transfers, transfer)
	}
	for i := range stationCount {
		addRefusals(&frames[i])
	}
	return frames
}

func (w *harness) deliver(group city.StationID, encoded []byte) {
	w.route(group, func(leader city.StationID, g wire.GroupSubscription, relay bool) wire.Message {
		w.deliveries++
		_, second, _ := frame.Peek(encoded)
		confirm := &wire.ConfirmFrame{Group: group, Second: second, Sum: w.speculativeSums[g], Relay: relay}
		if bytes.Equal(encoded, w.speculativeFrames[group]) {
			return confirm
		}
		if more, ok := form.Difference(w.speculativeFrames[group], encoded); ok {
			confirm.More = w.packers[leader].Pack(more, min(g.Form, view.Compact), 0)
			return confirm
		}
		whole := &wire.Delivery{Group: group, Frame: w.pack(leader, g, encoded), Relay: relay}
		if w.stamp != nil {
			whole.Stamp = w.stamp(second)
		}
		return whole
	})
}

func (w *harness) pack(leader city.StationID, g wire.GroupSubscription, plain []byte) []byte {
	packed := w.packers[leader].Pack(plain, g.Form, g.ErrorBudget)
	f, err := form.Unpack(w.view.City, packed)
	if err != nil {
		w.t.Fatal(err)
	}
	if slices.ContainsFunc(f.Parts, func(p form.Part) bool { return p.Kind == form.Sketched }) {
		w.sketchedDeliveries++
	}
	return packed
}

// route sends a message to each subscriber of a group, or to one of two that are partners.
func (w *harness) route(group city.StationID, message func(leader city.StationID, g wire.GroupSubscription, relay bool) wire.Message) {
	members := w.view.Groups[group].Members
	first := slices.IndexFunc(members, func(id city.StationID) bool { return !w.down[id] })
	if w.silent[group] || first < 0 {
		return
	}
	leader := members[first]
	subscription := func(merger string) (lease, int) {
		l := w.subscriptions[subscriber{merger, leader}]
		return l, slices.IndexFunc(l.groups, func(g wire.GroupSubscription) bool { return g.Group == group && l.until >= w.now })
	}
	for _, merger := range slices.Sorted(maps.Keys(w.hosts)) {
		l, i := subscription(merger)
		other, j := subscription(l.partner)
		paired := i >= 0 && j >= 0 && other.partner == merger && l.groups[i].Form != view.Plain
		if i >= 0 && (!paired || (merger < l.partner) == (group%2 == 0)) {
			w.send(leader.Name(), merger, message(leader, l.groups[i], paired))
		}
	}
}

func (w *harness) stationReceives(from, to string, m wire.Message) {
	for id := range city.StationID(stationCount) {
		if id.Name() != to || w.down[id] {
			continue
		}
		switch m := m.(type) {
		case *wire.SubscribeFrames:
			if !w.ignoreRequests {
				w.subscriptions[subscriber{from, id}] = lease{m.Groups, m.Partner, w.now + wire.FrameLeaseSeconds*time.Second}
			}
		case *wire.Orders:
			if w.ignoreRequests {
				break
			}
			if err := w.packers[id].Apply(m.Orders); err != nil {
				w.t.Fatal(err)
			}
		case *wire.FetchRequest:
			if !w.silent[m.Group] && !w.slowFetches[m.Group] {
				w.send(to, from, w.fetch(m))
			}
		}
	}
}

// fetch cuts its replies short after a few seconds, as a real station does after a megabyte.
func (w *harness) fetch(m *wire.FetchRequest) *wire.FetchReply {
	reply := &wire.FetchReply{ID: m.ID, Through: m.From - 1, NotYet: w.notYet}
	for s := m.From; s <= m.To && w.saved[s] != nil && !w.doubts[groupSecond{m.Group, s}] && len(reply.Frames) < 12; s++ {
		if lag := w.sealLag[m.Group]; lag > 0 && s+2+reading.Second(lag/time.Second) > w.second() {
			break
		}
		for _, encoded := range w.archives[m.Group][s] {
			reply.Frames = append(reply.Frames, filter(encoded, m.Cells))
		}
		reply.Through = s
	}
	if m.Form == view.Panes && w.speculating {
		w.pushdowns += len(reply.Frames)
	} else {
		w.fetchedFrames += len(reply.Frames)
	}
	if m.Form == view.Compact || m.Form == view.Panes && w.speculating {
		packReply(w.t, w.view.City, m, reply)
	}
	return reply
}

// packReply packs a reply's frames as the fetch asks.
func packReply(t testing.TB, c *city.City, m *wire.FetchRequest, reply *wire.FetchReply) {
	packer, err := form.NewFetchPacker(c, m.Orders)
	if err != nil {
		t.Fatal(err)
	}
	for i, plain := range reply.Frames {
		reply.Frames[i] = packer.Pack(plain, m.Form, m.ErrorBudget)
	}
}

func filter(encoded []byte, cells []grid.CellRange) []byte {
	if len(cells) == 0 {
		return encoded
	}
	return frame.Select(nil, encoded, cells)
}

// restartStation forgets who subscribes to a station, and tells nobody.
func (w *harness) restartStation(id city.StationID) {
	w.packers[id] = form.NewPacker(w.view.City)
	maps.DeleteFunc(w.subscriptions, func(f subscriber, _ lease) bool { return f.member == id })
}
