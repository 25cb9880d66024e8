package merger

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// The exchange moves panes between territories. A territory tells a query's home about each
// second as soon as it knows, and keeps no record of having done so. The home alone knows what it
// has, and asks for what is overdue: that one rule covers loss, restarts and new queries.
type exchange struct {
	post      []parcel // by the territory that it goes to
	nextChase time.Duration
	chases    int // so far; twins are asked in turn
}

type parcel struct {
	parts []wire.PaneRange
	bytes int // of panes
}

const (
	parcelBytes = 1 << 20
	chaseEvery  = 400 * time.Millisecond
	// Panes are overdue this long after their second should have been sealed.
	chaseAfter = 300 * time.Millisecond
	// A home takes panes of seconds that are this far ahead of its own newest.
	mostAhead = 5
)

// pack adds a run of a query's own part to a parcel, or as much as fits, and reports whether all did.
func (p *parcel) pack(q *standing, r timeline.Run) bool {
	for u := range q.parts[0].unobserved.Runs(r.From, r.To) {
		if r.From, r.To = u.From, u.To; !p.packAlike(q, r, u.Missing.Weight) {
			return false
		}
	}
	return true
}

// packAlike is pack for seconds of which the same weight is unobserved.
func (p *parcel) packAlike(q *standing, r timeline.Run, unobserved float64) bool {
	part := wire.PaneRange{Seconds: wire.QueryRange{Query: q.Key, First: r.From}, MissingArea: r.Missing.Weight, Missing: r.Missing.Stations, Unobserved: unobserved}
	end := r.To
	if r.Complete() {
		for end = r.From; end < r.To && (end == r.From || p.bytes+len(part.Panes) < parcelBytes); end++ {
			part.Panes = q.pane(&q.parts[0], end).Append(part.Panes)
		}
	}
	part.Seconds.Count = int(end - r.From)
	p.parts, p.bytes = append(p.parts, part), p.bytes+len(part.Panes)
	return end == r.To
}

// postSecond tells a query's home what has become of a second here.
func (e *engine) postSecond(q *standing, s reading.Second) {
	if r := q.parts[0].known.At(s); !r.Unknown {
		e.post[q.home].pack(q, r)
	}
}

// sendPanes sends each territory its parcel.
func (e *engine) sendPanes() {
	for to := range e.post {
		parts := e.post[to].parts
		for e.post[to] = (parcel{}); len(parts) > 0; {
			n := 0
			for bytes := 0; n < len(parts) && bytes < parcelBytes; n++ {
				bytes += 32 + len(parts[n].Panes)
			}
			for _, peer := range e.mergersOf(to) {
				e.tell(peer, &wire.Panes{Layout: e.layout.id, From: e.place, To: to, Parts: parts[:n]})
			}
			parts = parts[n:]
		}
	}
}

func (e *engine) mergersOf(territory int) []string {
	return e.view.Layouts[e.layout.id].Territories[territory].Mergers
}

// tell sends to a merger, which may be this one: it can serve two territories of a layout.
func (m *Merger) tell(peer string, message wire.Message) bool {
	if peer != m.config.Name {
		return m.env.Send(peer, message)
	}
	m.env.Background(func() {}, func(now node.Now) { m.Receive(now, peer, message) })
	return true
}

// receivePanes counts the seconds that are not whole here yet.
func (e *engine) receivePanes(now node.Now, from string, m *wire.Panes) {
	if m.From == e.place || m.From < 0 || m.From >= len(e.post) {
		return
	}
	var queries []*standing
	var parts [][]wire.PaneRange
	places := map[*standing]int{}
	for _, part := range m.Parts {
		i, found := e.find(part.Seconds.Query)
		if !found {
			continue
		}
		q := e.queries[i]
		if _, listed := places[q]; !listed {
			places[q], queries, parts = len(queries), append(queries, q), append(parts, nil)
		}
		parts[places[q]] = append(parts[places[q]], part)
	}
	faults := make([]error, len(queries))
	e.answer(now, queries, func(i int) {
		for _, part := range parts[i] {
			faults[i] = errors.Join(faults[i], queries[i].receive(m.From, part, e.opened+mostAhead))
		}
	})
	if err := errors.Join(faults...); err != nil {
		e.alarm(now, "malformed", "from", from, "error", err)
	} else if m.More {
		e.nextChase = now.Mono + chaseEvery // or each round would start one more such chain
		e.sendMissed(m.From, e.overduePanes(now)[m.From], []string{from})
	}
}

// receive counts another territory's seconds, up to the given one. A whole second is final.
func (q *standing) receive(territory int, in wire.PaneRange, newest reading.Second) error {
	i := slices.IndexFunc(q.parts, func(p part) bool { return p.territory == territory })
	if i < 0 || in.Seconds.First < 0 || in.Seconds.First > newest {
		return nil
	}
	p, first := &q.parts[i], in.Seconds.First
	end := first + reading.Second(min(in.Seconds.Count, int(newest+1-first)))
	if len(in.Missing) > 0 {
		if !(in.MissingArea >= 0 && in.MissingArea < math.MaxFloat32) {
			return errors.New("a territory lacks an impossible amount")
		}
		p.note(max(first, q.floor()), end, timeline.Missing{Weight: in.MissingArea, Stations: in.Missing})
		return nil
	}
	if !(in.Unobserved >= 0 && in.Unobserved < math.MaxFloat32) {
		return errors.New("an impossible amount of a territory is unobserved")
	}
	for s, rest := first, in.Panes; s < end; s++ {
		var pane sketch.Pane
		var err error
		if pane, rest, err = sketch.ReadPane(rest); err != nil {
			return err
		}
		if !pane.Within(q.Epsilon) {
			return errors.New("a pane is beyond its query's bound")
		}
		if q.needs(s) && !p.known.At(s).Complete() {
			q.add(p, s, pane)
			p.known.Set(s, s+1, timeline.Missing{})
			p.markUnobserved(s, s+1, in.Unobserved)
		}
	}
	return nil
}

// note records a lack for those seconds of which nothing better is known.
func (p *part) note(from, to reading.Second, lack timeline.Missing) {
	for _, r := range slices.Collect(p.known.Runs(from, to)) {
		if r.Unknown || !r.Complete() && lack.Weight <= r.Missing.Weight {
			p.known.Set(r.From, r.To, lack)
		}
	}
}

// chasePanes asks each territory, now and then, for what is overdue.
func (e *engine) chasePanes(now node.Now) {
	if len(e.post) == 1 || now.Mono < e.nextChase {
		return
	}
	e.nextChase = now.Mono + chaseEvery
	e.chases++
	for territory, wanted := range e.overduePanes(now) {
		if peers := e.mergersOf(territory); len(peers) > 0 {
			turn := e.chases % len(peers)
			e.sendMissed(territory, wanted, slices.Concat(peers[turn:], peers[:turn]))
		}
	}
}

// sendMissed asks the first of the peers that can be reached.
func (e *engine) sendMissed(territory int, wanted []wire.QueryRange, peers []string) {
	for _, peer := range peers {
		if len(wanted) == 0 || e.tell(peer, &wire.PanesRequest{Layout: e.layout.id, From: e.place, To: territory, Wanted: wanted}) {
			return
		}
	}
}

// overduePanes returns, for each territory, the seconds that should be whole by now and are not.
func (e *engine) overduePanes(now node.Now) [][]wire.QueryRange {
	wanted := make([][]wire.QueryRange, len(e.post))
	end := min(e.clock.NewestFor(now, chaseAfter), e.opened) + 1
	for _, q := range e.queries {
		for i := 1; i < len(q.parts); i++ {
			p := &q.parts[i]
			for r := range p.known.Runs(q.floor(), q.neededUpTo(end)) {
				if !r.Complete() {
					wanted[p.territory] = append(wanted[p.territory], wire.QueryRange{Query: q.Key, First: r.From, Count: int(r.To - r.From)})
				}
			}
		}
	}
	return wanted
}

// resendPanes replies with what is known here of the seconds that a home asks for.
func (e *engine) resendPanes(from string, m *wire.PanesRequest) {
	if e.env.Queued(from) > 4*parcelBytes {
		return // live panes must not queue behind old ones
	}
	var p parcel
	all := e.packWanted(&p, m)
	if len(p.parts) > 0 {
		e.tell(from, &wire.Panes{Layout: e.layout.id, From: e.place, To: m.From, Parts: p.parts, More: !all})
	}
}

// packWanted reports whether everything fitted. Lacks are small, and do not count against the
// limit: they are asked for again and again, and would otherwise crowd out the panes behind them.
func (e *engine) packWanted(p *parcel, m *wire.PanesRequest) bool {
	for _, w := range m.Wanted {
		i, found := e.find(w.Query)
		if !found || e.queries[i].done || e.queries[i].home != m.From || w.First < 0 || w.First > e.opened {
			continue
		}
		q := e.queries[i]
		for r := range q.parts[0].known.Runs(max(w.First, q.floor()), w.First+reading.Second(min(w.Count, int(e.opened+1-w.First)))) {
			if !r.Unknown && (!p.pack(q, r) || p.bytes >= parcelBytes) {
				return false
			}
		}
	}
	return true
}
