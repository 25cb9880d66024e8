package ladder

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// replyTimeout is how long a station may take over one of the proxy's requests.
	replyTimeout = 2 * time.Second
	// ownID is set in the ids of those requests, and in none of the merger's.
	ownID = 1 << 63
)

// A Proxy wraps a merger's node.Env, so that the merger need know nothing of later frames. It intercepts the merger's fetches of the
// seconds in which old readings arrive, fetches their first and later frames from the stations, and replies with ordinary frames.
type Proxy struct {
	node.Env
	deliver func(now node.Now, from string, m *wire.FetchReply)

	view    *view.View
	graces  []schedule.Grace
	fetches []*fetch
	lastID  uint64
}

// NewProxy returns a proxy that passes its replies to deliver. run must differ from every earlier process's.
func NewProxy(env node.Env, run uint64, deliver func(now node.Now, from string, m *wire.FetchReply)) *Proxy {
	return &Proxy{Env: env, deliver: deliver, lastID: run << 32}
}

// ApplyView must be called when the view's groups have changed.
func (p *Proxy) ApplyView(v *view.View) { p.view, p.graces = v, Graces(v) }

// Covers reports whether a group's frame of a second must come from the proxy.
// A frame that a station delivers lacks the old readings, and a second without an epoch may have some.
func (p *Proxy) Covers(id city.StationID, second reading.Second) bool {
	g, ok := Of(p.view, p.graces, id)
	return ok && g.Covers(second)
}

// A fetch is a request of the merger's. It gets the first frames, and then the later ones, with one request at a time.
type fetch struct {
	wire.FetchRequest
	peer string

	first     map[reading.Second][]frame.Frame // nil until the peer has replied. A second from before 0.8.0 may have several.
	later     map[later]frame.Frame
	tried     map[later]int // how many of its group's stations have been asked in vain
	mayFollow bool          // a frame that is missing may be there next time

	asked    *wire.FetchRequest // nil unless a reply is awaited
	askedOf  string
	deadline time.Duration // 0 until the next Advance
}

// Send implements node.Env.
func (p *Proxy) Send(to string, message wire.Message) bool {
	m, isFetch := message.(*wire.FetchRequest)
	if !isFetch || !p.Covers(m.Group, m.From) {
		return p.Env.Send(to, message)
	}
	for _, f := range p.fetches { // The merger gives up sooner than a large fetch ends, and asks again.
		if f.Group == m.Group && f.From <= m.From && m.From <= f.To && slices.Equal(f.Cells, m.Cells) {
			return true
		}
	}
	f := &fetch{peer: to, later: map[later]frame.Frame{}, tried: map[later]int{}}
	f.FetchRequest = wire.FetchRequest{ID: m.ID, Group: m.Group, From: m.From, To: m.To, Cells: slices.Clone(m.Cells), MaxBytes: m.MaxBytes}
	for !p.Covers(f.Group, f.To) {
		f.To--
	}
	if !p.ask(f, to, f.FetchRequest) {
		return false
	}
	p.fetches = append(p.fetches, f)
	return true
}

func (p *Proxy) ask(f *fetch, peer string, m wire.FetchRequest) bool {
	p.lastID++
	m.ID = p.lastID | ownID
	f.asked, f.askedOf, f.deadline = &m, peer, 0
	return p.Env.Send(peer, &m)
}

// Receive takes a reply, and reports true, if it is to a request of the proxy's.
func (p *Proxy) Receive(from string, m *wire.FetchReply) bool {
	if m.ID&ownID == 0 {
		return false
	}
	i := slices.IndexFunc(p.fetches, func(f *fetch) bool { return f.asked != nil && f.asked.ID == m.ID && f.askedOf == from })
	if i < 0 {
		return true
	}
	f, through := p.fetches[i], p.fetches[i].asked.To
	if m.Through >= f.asked.From {
		through = min(m.Through, through)
	}
	if f.first == nil {
		f.first, f.To = map[reading.Second][]frame.Frame{}, through
	}
	for _, encoded := range m.Frames {
		f.take(encoded)
	}
	f.mayFollow = f.mayFollow || m.NotYet
	p.goOn(f, through)
	return true
}

// take keeps a frame of a reply, unless it is malformed or is not among those that the request asked for.
func (f *fetch) take(encoded []byte) {
	decoded, err := frame.Decode(slices.Clone(encoded))
	switch asked := f.asked; {
	case err != nil || decoded.Group != asked.Group || decoded.Delay != asked.Delay || decoded.Second < asked.From || decoded.Second > asked.To:
	case decoded.Delay == 0:
		f.first[decoded.Second] = append(f.first[decoded.Second], decoded)
	default:
		decoded.Shares = slices.Clone(slices.DeleteFunc(decoded.Shares, func(s frame.Share) bool { return len(s.Speeds) == 0 }))
		f.later[later{decoded.Group, decoded.Second, decoded.Delay}] = decoded
	}
}

// Advance gives up on the stations that have not replied in time.
func (p *Proxy) Advance(now node.Now) {
	for _, f := range slices.Clone(p.fetches) {
		switch {
		case f.asked == nil:
		case f.deadline == 0:
			f.deadline = now.Mono + replyTimeout
		case now.Mono < f.deadline:
		case f.first == nil:
			p.forget(f)
		default:
			f.mayFollow = true
			p.goOn(f, f.asked.To)
		}
	}
}

func (p *Proxy) forget(f *fetch) {
	p.fetches = slices.DeleteFunc(p.fetches, func(other *fetch) bool { return other == f })
}

// goOn ends a fetch's present request, which was answered or given up for the seconds up to through. It sends the next request or, if no
// station is left to ask, replies to the merger.
func (p *Proxy) goOn(f *fetch, through reading.Second) {
	for {
		for own := f.asked.From; own <= through && f.asked.Delay > 0; own++ {
			f.tried[later{f.asked.Group, own, f.asked.Delay}]++
		}
		peer, m, ok := p.nextRequest(f)
		if !ok {
			break
		}
		if p.ask(f, peer, m) {
			return
		}
		f.mayFollow, through = true, m.To
	}
	f.asked = nil
	p.reply(f)
}

// nextRequest returns a request for the first later frame that is missing and that a station may still have, and for the missing frames
// that directly follow it. It reports false if there is none.
func (p *Proxy) nextRequest(f *fetch) (peer string, m wire.FetchRequest, ok bool) {
	for arrival := f.From; arrival <= f.To; arrival++ {
		needed, _ := p.needed(f, arrival)
		for _, l := range needed {
			_, has := f.later[l]
			if has {
				continue
			}
			holders := p.holders(l.group, f.peer)
			switch tried := f.tried[l]; {
			case tried >= len(holders):
			case !ok:
				peer, ok = holders[tried], true
				m = wire.FetchRequest{Group: l.group, Delay: l.delay, From: l.own, To: l.own, Cells: f.Cells, MaxBytes: f.MaxBytes}
			case l == later{m.Group, m.To + 1, m.Delay} && holders[tried] == peer:
				m.To++
			}
		}
	}
	return peer, m, ok
}

// holders returns the stations to ask for a group's frames, without banned ones. The preferred station comes first, if it is among them.
func (p *Proxy) holders(id city.StationID, preferred string) (names []string) {
	row := p.view.Groups[id]
	for _, station := range slices.Concat(row.Members, row.Leaving) {
		switch name := station.Name(); {
		case p.view.Bans(name):
		case name == preferred:
			names = slices.Insert(names, 0, name)
		default:
			names = append(names, name)
		}
	}
	return names
}

// needed returns the later frames that a second's frame is made of, as far as they are known: the home's, and the frames of the
// borrowers that the home's name. It reports false if the second cannot be answered, whichever of them come.
func (p *Proxy) needed(f *fetch, arrival reading.Second) (frames []later, ok bool) {
	g, isOld := Of(p.view, p.graces, f.Group)
	_, hasFirst := f.first[arrival]
	if !isOld || !hasFirst && !g.row.IsEmpty(arrival) {
		return nil, false
	}
	own, known := g.arrivingIn(f.Group, arrival)
	f.mayFollow = f.mayFollow || !known
	for _, l := range own {
		at := len(frames)
		frames = append(frames, l)
		for _, t := range f.later[l].Transfers {
			if borrowed := (later{t.To, l.own, l.delay}); !slices.Contains(frames[at:], borrowed) && p.mayHaveBorrowed(borrowed) {
				frames = append(frames, borrowed)
			}
		}
	}
	return frames, known
}

// mayHaveBorrowed reports false for a borrower that had no epoch in which it could have saved the readings.
func (p *Proxy) mayHaveBorrowed(l later) bool {
	g, isOld := Of(p.view, p.graces, l.group)
	grace := p.graces[slices.IndexFunc(p.graces, func(grace schedule.Grace) bool { return grace.Delay == l.delay })]
	return !isOld || !g.closed || g.mayHaveReadings(l.own, grace)
}

// reply answers the merger with the seconds for which the fetch has every needed frame. Other seconds are left out, since a frame that
// lacked some old readings would be counted as complete.
func (p *Proxy) reply(f *fetch) {
	var seconds []composition
	for arrival := f.From; arrival <= f.To; arrival++ {
		needed, ok := p.needed(f, arrival)
		if ok && !slices.ContainsFunc(needed, func(l later) bool { _, has := f.later[l]; return !has }) {
			seconds = append(seconds, composition{arrival, needed})
		}
	}
	c, m := p.view.City, &wire.FetchReply{ID: f.ID, Through: f.To, NotYet: f.mayFollow && len(seconds) == 0}
	p.Background(func() {
		for _, second := range seconds {
			m.Frames = append(m.Frames, f.compose(c, second)...)
		}
	}, func(now node.Now) {
		p.forget(f)
		p.deliver(now, f.peer, m)
	})
}
