package ladder

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// secondsAtOnce is how many seconds of arrivals are read in one step.
	secondsAtOnce = 12
	// A pass that leaves frames missing is repeated after this long, and then less and less often. Repair may have brought their arrivals.
	firstRetry, maxRetry = time.Second, 30 * time.Second
)

// Stores are a station's stores of frames and arrivals. Has and Oldest name a later frame by its due second.
type Stores interface {
	Has(series wire.Series, due reading.Second) bool
	Oldest(series wire.Series) reading.Second
	AddLater(now node.Now, laterFrame []byte)
	// Sync calls done once all that was added is durable, or with the reason why it is not.
	Sync(done func(node.Now, error))
	// ReadSeconds calls use in the background, with the seconds of a range for which the station has the first frame. Afterwards it calls then.
	ReadSeconds(group city.StationID, from, through reading.Second, use func(map[reading.Second]Second), then func(node.Now))
}

// A Maker makes the later frames that a station lacks. Every member does so by itself, and they make the same bytes.
type Maker struct {
	self   city.StationID
	stores Stores

	view   *view.View
	groups map[city.StationID]*progress
	busy   bool // One pass runs at a time, which bounds the memory.
}

// progress is how far a Maker has got with one group.
type progress struct {
	Group
	needed   reading.Second // the oldest second whose arrivals may be needed; ownership.Forever once all frames are made
	stalled  bool           // the last pass left frames missing, and made none
	retryAt  time.Duration
	interval time.Duration
}

// NewMaker returns a maker that waits for a view.
func NewMaker(self city.StationID, stores Stores) *Maker {
	return &Maker{self: self, stores: stores, groups: map[city.StationID]*progress{}}
}

// ApplyView must be called when the view's groups have changed.
func (m *Maker) ApplyView(v *view.View) {
	m.view = v
	graces := Graces(v)
	for id, row := range v.Groups {
		g, isOld := Of(v, graces, id)
		switch p := m.groups[id]; {
		case !isOld || !slices.Contains(row.Stations(), m.self):
			delete(m.groups, id)
		case p == nil || p.last != g.last || p.closed != g.closed:
			m.groups[id] = &progress{Group: g}
		default:
			p.Group = g
		}
	}
}

// Of returns the old seconds of one of the station's groups, or the zero Group.
func (m *Maker) Of(id city.StationID) Group {
	if p := m.groups[id]; p != nil {
		return p.Group
	}
	return Group{}
}

// Needed returns the second from which a group's arrivals must be kept.
func (m *Maker) Needed(id city.StationID) reading.Second {
	if p := m.groups[id]; p != nil {
		return p.needed
	}
	return ownership.Forever
}

// WillMake reports whether more of a group's later frames may be made without any other node's help.
func (m *Maker) WillMake(id city.StationID) bool {
	p := m.groups[id]
	return p != nil && p.needed != ownership.Forever && !p.stalled
}

// Advance starts a pass if one is due.
func (m *Maker) Advance(now node.Now) {
	for _, id := range slices.Sorted(maps.Keys(m.groups)) {
		if p := m.groups[id]; !m.busy && p.needed != ownership.Forever && now.Mono >= p.retryAt {
			m.busy = true
			m.step(p, newPass(m.view.City, id, p.Group, m.missing(id, p.Group)))
		}
	}
}

// missing returns the later frames that the station should have and lacks.
func (m *Maker) missing(id city.StationID, g Group) (frames []later) {
	for _, grace := range g.graces {
		series := wire.Series{Group: id, Delay: grace.Delay}
		for own := max(m.stores.Oldest(series)-grace.Delay, grace.From, g.row.First, g.row.Epochs[0].First); own <= g.last; own++ {
			if !m.stores.Has(series, own+grace.Delay) && g.mayHaveReadings(own, grace) {
				frames = append(frames, later{id, own, grace.Delay})
			}
		}
	}
	return frames
}

// step reads the next few seconds of a pass in the background, stores the frames that they complete, and goes on until the pass is over.
func (m *Maker) step(p *progress, walk *pass) {
	if walk.next < walk.oldest {
		m.finish(p, walk)
		return
	}
	from := max(walk.oldest, walk.next+1-secondsAtOnce)
	var made [][]byte
	m.stores.ReadSeconds(walk.id, from, walk.next, func(read map[reading.Second]Second) { made = walk.takeDownTo(from, read) }, func(now node.Now) {
		for _, b := range made {
			m.stores.AddLater(now, b)
		}
		m.step(p, walk)
	})
}

// finish ends a pass, and sets the time of the next. It raises needed only once the new frames are durable: the station may then delete the
// arrivals, from which alone a frame could be made again after a crash.
func (m *Maker) finish(p *progress, walk *pass) {
	m.stores.Sync(func(now node.Now, err error) {
		missing := m.missing(walk.id, p.Group)
		if err == nil {
			p.needed = ownership.Forever
			if !p.closed {
				p.needed = p.last - p.graces[len(p.graces)-1].Delay
			}
			for _, l := range missing {
				p.needed = min(p.needed, l.own)
			}
		}
		m.busy, p.stalled = false, walk.made == 0
		if !p.stalled {
			p.interval = 0
		}
		p.retryAt = now.Mono + p.interval
		p.interval = min(max(2*p.interval, firstRetry), maxRetry)
	})
}
