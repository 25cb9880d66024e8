package station

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

const mergerName = "merger-0"

// A record is what the cluster's senders were told, and what its merger was sent.
type record struct {
	statuses map[reading.Reading]reading.Status // saved, late, or else unknown
	told     map[reading.Status]int
	made     uint64
	stopped  bool

	trafficTick, slowestAck time.Duration
	lateRepeats             int              // how often drive has repeated readings that could not wait for a round
	repeatedAtTheClose      []reading.Second // those of which a repeat was sent between the sweep and the end of the grace

	frames      map[groupSecond]frame.Frame
	digests     map[groupSecond]epoch.Hash
	trailers    map[groupSecond]string
	deliveredAt map[groupSecond]time.Duration
	speculative map[uint64][]byte
	fetched     map[string]map[groupSecond]bool // by station

	fetchedThrough reading.Second // in the last reply that had frames
}

type groupSecond struct {
	group  city.StationID
	second reading.Second
}

func newRecord() record {
	return record{
		statuses: map[reading.Reading]reading.Status{}, told: map[reading.Status]int{}, trafficTick: 97 * ms,
		frames: map[groupSecond]frame.Frame{}, digests: map[groupSecond]epoch.Hash{}, deliveredAt: map[groupSecond]time.Duration{},
		trailers: map[groupSecond]string{}, speculative: map[uint64][]byte{}, fetched: map[string]map[groupSecond]bool{},
	}
}

// reading makes up one that its place and speed identify, as a frame has no vehicles. Vehicles come again, so that dictionaries are used.
func (c *cluster) reading(cell grid.Cell, time int64) reading.Reading {
	c.made++
	at := c.city.Grid.Bounds(cell).Min
	at.X, at.Y = at.X+int32(c.made%1000), at.Y+int32(c.made/1000%1000)
	return reading.Reading{Vehicle: uint64(cell)<<16 + c.Random.Uint64N(40), Time: time, Position: at, Speed: reading.Speed(c.Random.IntN(8))}
}

// offer sends readings once. The result holds their statuses when they have come.
func (n *testNode) offer(readings ...reading.Reading) *[]reading.Status {
	c, result, sent := n.cluster, new([]reading.Status), n.cluster.Elapsed()
	for _, r := range readings {
		if _, before := c.statuses[r]; !before {
			c.statuses[r] = reading.Unknown
		}
	}
	n.Do(func(now node.Now) {
		n.Offer(now, readings, func(statuses []reading.Status) {
			*result, c.slowestAck = slices.Clone(statuses), max(c.slowestAck, c.Elapsed()-sent)
			for i, status := range statuses {
				c.note(readings[i], status)
			}
		})
	})
	return result
}

// savedDelayed stands for the status of a delayed reading of any age. The record holds each reading to one age, and to that of its frame.
var savedDelayed = reading.SavedAfter(schedule.MaxDelay + 1)

func asTold(status reading.Status) reading.Status {
	if status.Age() > 0 {
		return savedDelayed
	}
	return status
}

func (n *testNode) isSkewed() bool { return n.Skew != 0 }

func (c *cluster) note(r reading.Reading, status reading.Status) {
	c.told[asTold(status)]++
	if status.Plain() != reading.Saved && status != reading.Late {
		return
	}
	before := c.statuses[r]
	if before != reading.Unknown && before != status {
		c.Fatalf("%+v was called %v after %d s, and then %v after %d s", r, before, before.Age(), status, status.Age())
	}
	if wait := c.city.Schedule.CountedFrom(r.Second()+status.Age()) - c.Millis(); status.Age() > 0 && wait > 2000 && !slices.ContainsFunc(c.nodes, (*testNode).isSkewed) {
		c.Fatalf("%+v counts only %d ms after its ack", r, wait)
	}
	c.statuses[r] = status
}

// want sends readings once, and fails unless they get these statuses.
func (n *testNode) want(readings []reading.Reading, want ...reading.Status) {
	n.cluster.Helper()
	got := n.offer(readings...)
	n.cluster.await(9*sec, "an ack", func() bool { return *got != nil })
	if !slices.EqualFunc(*got, want, func(got, want reading.Status) bool { return got == want || asTold(got) == want }) {
		n.cluster.Fatalf("%s says %v, want %v", n.Name, *got, want)
	}
}

// drive starts traffic in all cells, sent to any of the given stations. Some is sent twice, and what has no final status is sent again.
func (c *cluster) drive(receivers ...*testNode) {
	var send func([]reading.Reading)
	send = func(readings []reading.Reading) {
		result := receivers[c.Random.IntN(len(receivers))].offer(readings...)
		c.After(3*sec, func() {
			if *result == nil || slices.Contains(*result, reading.Unknown) || slices.Contains(*result, reading.Shed) {
				send(readings)
			}
		})
	}
	c.Every(c.trafficTick, func() {
		if c.stopped {
			return
		}
		var readings []reading.Reading
		for cell := range grid.Cell(c.city.Grid.Cells()) {
			readings = append(readings, c.reading(cell, c.Millis()-c.Random.Int64N(100)))
		}
		send(readings)
		if c.Chance(0.2) {
			c.After(c.Between(0, 2*sec), func() {
				if slices.ContainsFunc(readings, func(r reading.Reading) bool { return c.isClosing(r.Second()) }) {
					c.lateRepeats++
				}
				for _, r := range readings {
					if c.isClosing(r.Second()) && c.Millis() < (r.Second()+1).Millis()+int64(c.city.GraceMS) {
						c.repeatedAtTheClose = append(c.repeatedAtTheClose, r.Second())
					}
				}
				send(readings)
			})
		}
	})
}

// stop ends the traffic, waits for the resends, and returns the last second that had any.
func (c *cluster) stop() reading.Second {
	last := c.Second()
	c.stopped = true
	c.Run(9 * sec)
	return last
}

// A merger subscribes to every group at every station, and fails the test if a second has two frames.
type merger struct {
	*cluster
	env         node.Env
	view        *view.View
	subscribeAt time.Duration
}

func (c *cluster) startMerger() {
	c.Host(mergerName).Start(func(env node.Env) node.Logic {
		self := view.Node{Name: mergerName, Role: view.Merger, Machine: mergerName, Run: 1, Versions: version.Program}
		return node.Attach(&merger{cluster: c, env: env}, env, self, "", []string{coordinatorName})
	})
}

func (m *merger) ApplyView(_ node.Now, v *view.View, _ *view.Update) { m.view = v }
func (m *merger) Lost(node.Now, string)                              {}

func (m *merger) Advance(now node.Now) time.Duration {
	if now.Mono >= m.subscribeAt {
		m.subscribeAt = now.Mono + sec/2
		var subscribe wire.SubscribeFrames
		for _, n := range m.nodes {
			subscribe.Groups = append(subscribe.Groups, wire.GroupSubscription{Group: n.id})
		}
		for _, n := range m.nodes {
			m.env.Send(n.Name, &subscribe)
		}
	}
	return m.subscribeAt - now.Mono
}

func (m *merger) FillHeartbeat(_ node.Now, h *wire.Heartbeat) {
	h.Merger = &wire.MergerLoad{}
	for _, id := range slices.Sorted(maps.Keys(m.view.Groups)) {
		for e := range m.view.Groups[id].Closing {
			h.Merger.Seals = append(h.Merger.Seals, wire.SeenSeal{Group: id, Stamp: epoch.Stamp{Number: e.Number}})
		}
	}
}

func (m *merger) Receive(_ node.Now, from string, message wire.Message) {
	switch d := message.(type) {
	case *wire.Blocked:
		m.env.Send(from, &wire.FrameAck{Group: d.Group, Number: d.Number})
	case *wire.SpeculativeFrame:
		m.env.Send(from, &wire.FrameAck{Group: d.Group, Number: d.Number})
		m.speculative[d.Sum()] = d.Frame
	case *wire.Delivery:
		m.env.Send(from, &wire.FrameAck{Group: d.Group, Number: d.Number})
		m.deliver(d.Frame)
	case *wire.ConfirmFrame:
		if encoded := m.speculative[d.Sum]; encoded != nil && len(d.More) > 0 {
			m.deliver(m.unpack(encoded).With(m.unpack(d.More)).Encoded)
		} else if encoded != nil {
			m.deliver(encoded)
		}
	case *wire.FetchReply:
		for _, encoded := range d.Frames {
			at := m.take(encoded)
			m.mustBeAsSealed(from, at, encoded)
			m.fetched[from][at], m.fetchedThrough = true, d.Through
		}
	}
}

func (c *cluster) unpack(b []byte) *form.Frame {
	f, err := form.Unpack(c.city, b)
	if err != nil {
		c.Fatal(err)
	}
	return f
}

func (c *cluster) deliver(encoded []byte) {
	if at := c.take(encoded); c.deliveredAt[at] == 0 {
		c.deliveredAt[at] = c.Elapsed()
	}
}

func (c *cluster) take(encoded []byte) groupSecond {
	encoded = c.unpack(encoded).Encoded // A large frame is compressed.
	f, err := frame.Decode(encoded)
	if err != nil {
		c.Fatal(err)
	}
	at := groupSecond{f.Group, f.Second}
	// Stations may keep a frame with a trailer, but deliver it without.
	plain := f.Encode()
	digest, _ := frame.Digest(plain)
	trailer := string(encoded[len(plain):])
	if before, known := c.digests[at]; known && before != digest || !bytes.HasPrefix(encoded, plain) || trailer != "" && cmp.Or(c.trailers[at], trailer) != trailer {
		c.Fatalf("group %d has two frames of second %d", f.Group, f.Second-c.first)
	}
	f.ListEmpty()
	c.frames[at], c.digests[at], c.trailers[at] = f, digest, cmp.Or(trailer, c.trailers[at])
	return at
}

// mustBeAsSealed requires that a frame which a station keeps has its second's digest, which covers any trailer.
func (c *cluster) mustBeAsSealed(keeper string, at groupSecond, encoded []byte) {
	epochs := c.row(at.group).Epochs
	i, _ := epoch.Locate(epochs, at.second)
	digest, _ := frame.Digest(c.unpack(encoded).Encoded)
	for _, n := range c.nodes {
		if i < 0 || !n.Running() || n.chains == nil {
			continue
		}
		if sealed, known := n.digestOf(&epochs[i], at.second); known && sealed != digest {
			c.Fatalf("%s keeps another frame of group %d in second %d than was sealed", keeper, at.group, at.second-c.first)
		}
	}
}

// fetch asks every station for all the frames that it keeps.
func (c *cluster) fetch() {
	for _, n := range c.nodes {
		c.fetched[n.Name] = map[groupSecond]bool{}
		for _, group := range c.nodes {
			for from, to := c.first, c.Second(); from <= to; from = c.fetchedThrough + 1 {
				c.fetchedThrough = to
				n.Do(func(now node.Now) {
					n.Receive(now, mergerName, &wire.FetchRequest{Group: group.id, From: from, To: to})
				})
				c.Run(20 * ms)
			}
		}
	}
}

// audit checks the seconds through last. Each has a frame in the stores of all its group's members that run, unless no epoch has it.
// The frames give each slot one owner, and hold exactly the readings that were saved. No reading's status is unknown.
func (c *cluster) audit(last reading.Second) {
	c.Helper()
	c.fetch()
	counted := map[reading.Reading]int{} // without vehicle and millisecond, and with the age in place of the vehicle
	for second := c.first; second <= last; second++ {
		owned := map[grid.Cell]reading.Slots{}
		for _, n := range c.nodes {
			at := groupSecond{n.id, second}
			f, made := c.frames[at]
			if empty := c.row(n.id).IsEmpty(second); made == empty {
				c.Fatalf("group %d in second %d: has a frame %v, has no epoch %v", n.id, second-c.first, made, empty)
			}
			for _, id := range c.row(n.id).Members {
				if member := c.nodes[id]; made && member.Running() && !c.fetched[member.Name][at] {
					c.Fatalf("%s lacks the frame of group %d in second %d", member.Name, n.id, second-c.first)
				}
			}
			for _, share := range f.Shares {
				if owned[share.Cell]&share.Slots != 0 || share.Slots&^c.slotsFor(at, share.Cell) != 0 {
					c.Fatalf("group %d in second %d has slots of cell %d that are not its own", n.id, second-c.first, share.Cell)
				}
				owned[share.Cell] |= share.Slots
			}
		}
	}
	for at, f := range c.frames {
		for share := range f.AllShares {
			for i := range share.Speeds {
				if r := c.readingIn(at.second, share, i); c.first <= r.Second() && r.Second() <= last {
					counted[r]++
				}
			}
		}
	}
	for r, status := range c.statuses {
		key, want := asCounted(r, status), 0
		if status.Plain() == reading.Saved {
			want = 1
		}
		if inRange := c.first <= r.Second() && r.Second() <= last; inRange && (status == reading.Unknown || counted[key] != want) {
			cell, _, _ := c.city.Grid.Locate(r.Position)
			c.Fatalf("a reading of cell %d in second %d is %v, and is counted %d times", cell, r.Second()-c.first, status, counted[key])
		}
		delete(counted, key)
	}
	if len(counted) > 0 {
		c.Fatalf("%d readings are counted that nobody sent", len(counted))
	}
}

// readingIn returns what a frame has of a reading: no millisecond, and its age in place of its vehicle.
func (c *cluster) readingIn(second reading.Second, share *frame.Share, i int) (r reading.Reading) {
	if len(share.Ages) > 0 {
		r.Vehicle = uint64(share.Ages[i])
	}
	corner := c.city.Grid.Bounds(share.Cell).Min
	r.Time, r.Speed = (second - reading.Second(r.Vehicle)).Millis(), share.Speeds[i]
	r.Position = grid.Point{X: corner.X + int32(share.X[i]), Y: corner.Y + int32(share.Y[i])}
	return r
}

// asCounted returns what readingIn should of a reading with a status.
func asCounted(r reading.Reading, status reading.Status) reading.Reading {
	return reading.Reading{Vehicle: uint64(status.Age()), Time: r.Second().Millis(), Speed: r.Speed, Position: r.Position}
}

// slotsFor returns the slots of a cell that its home's frame leaves to a group.
func (c *cluster) slotsFor(at groupSecond, cell grid.Cell) reading.Slots {
	home := c.city.Shard(cell)
	var lent, own reading.Slots
	for _, t := range c.frames[groupSecond{home, at.second}].Transfers {
		if t.Cell == cell {
			lent |= t.Slots
			if t.To == at.group {
				own |= t.Slots
			}
		}
	}
	if at.group == home {
		return ^lent
	}
	return own
}

// mustBePrompt checks that every frame through last was delivered within some time of its second's end.
func (c *cluster) mustBePrompt(last reading.Second, within time.Duration) {
	c.Helper()
	for second := c.first; second <= last; second++ {
		for _, n := range c.nodes {
			end := c.Elapsed() - time.Duration(c.Millis()-(second+1).Millis())*ms
			if when, delivered := c.deliveredAt[groupSecond{n.id, second}]; !delivered || when-end > within {
				c.Fatalf("group %d in second %d: delivered %v after %v, want %v", n.id, second-c.first, delivered, when-end, within)
			}
		}
	}
}

// mustHaveBeenPrompt checks that of all frames that are due by now.
func (c *cluster) mustHaveBeenPrompt(within time.Duration) {
	c.Helper()
	c.mustBePrompt(reading.SecondOf(c.Millis()-within.Milliseconds())-2, within)
}

func expect(t *testing.T, got *[]reading.Status, want ...reading.Status) {
	t.Helper()
	if !slices.Equal(*got, want) {
		t.Fatalf("statuses are %v, want %v", *got, want)
	}
}

func (c *cluster) mustHaveSavedAll() {
	c.Helper()
	for r, status := range c.statuses {
		if status.Plain() != reading.Saved {
			cell, _, _ := c.city.Grid.Locate(r.Position)
			c.Fatalf("a reading of cell %d at %d ms is %v; senders were told %v", cell, r.Time-c.first.Millis(), status, c.told)
		}
	}
}

// finish ends a test in which every reading is saved, and every frame is prompt.
func (c *cluster) finish(within time.Duration) {
	c.Helper()
	last := c.stop()
	c.mustHaveSavedAll()
	c.mustBePrompt(last, within)
	c.audit(last)
}
