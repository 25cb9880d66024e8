package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Work comes in rounds, so rates are not taken over less time than this. A report out of turn repeats the last ones.
	leastSpan = 700 * time.Millisecond
	// A load that has risen by half, and by this many readings a second, is reported after
	// two rounds. A loan begins with a whole second, so a few tenths can bring it a second sooner.
	steepRise  = 10_000
	urgentSpan = 450 * time.Millisecond
	// busiestCells is how many cells of a group are reported, besides those with loans.
	busiestCells = 32
)

// load counts readings since the rates were last taken.
type load struct {
	heard      int // from senders
	refused    int // of those, for lack of room in the hearer
	unheard    int // of those, for lack of CPU or uplink
	redirected int
	shed       int // by a leader, for lack of room in its log
	followed   int

	since time.Duration
	rates wire.StationLoad
}

func (l *load) soars(now node.Now) bool {
	span := now.Mono - l.since
	return span >= urgentSpan && float64(l.heard-l.unheard)/span.Seconds() > 1.5*float64(l.rates.Received)+steepRise
}

// FillHeartbeat implements node.Role.
func (s *Station) FillHeartbeat(now node.Now, r *wire.Heartbeat) {
	if s.view == nil {
		return
	}
	if span := now.Mono - s.load.since; span >= leastSpan || s.load.soars(now) {
		s.takeRates(now, func(count int) int { return int(float64(count)/span.Seconds() + 0.5) })
	}
	report := s.load.rates
	report.PendingHandoffs = s.archive.PendingHandoffs()
	for _, m := range s.members {
		g := m.log.Load()
		g.Sealed = m.ledger.Sealed()
		if m.leader != nil {
			g.Readings, g.Cells = m.leader.report.Readings, m.leader.report.Cells
		}
		report.Groups = append(report.Groups, g)
	}
	r.Station = &report
}

func (s *Station) takeRates(now node.Now, rate func(int) int) {
	l := s.load
	s.metrics.count(l)
	s.load = load{since: now.Mono, rates: wire.StationLoad{Received: rate(l.heard), Refused: rate(l.refused + l.unheard + l.shed), RefusedUnread: rate(l.unheard), Replicated: rate(l.followed)}}
	for _, m := range s.members {
		if m.leader != nil {
			m.leader.takeRates(rate)
		}
	}
}

// count notes a parcel as the group's load, unless its second is long sealed: no loan could take that away.
func (l *leader) count(p packed.Batch) {
	if p.Second() >= l.sealing {
		l.offered.Add(p)
	}
}

func (l *leader) takeRates(rate func(int) int) {
	g := &l.ledger.City.Grid
	counts, total := map[grid.Cell]int{}, 0
	for cell, count := range l.offered.All(g) {
		counts[cell] = count
		total += count
	}
	clear(l.offered)

	var cells, plain []wire.CellLoad
	for cell := range l.ledger.Cells() {
		load := wire.CellLoad{Cell: cell, Slots: l.ledger.Owned(cell, ownership.Forever-1), Readings: rate(counts[cell])}
		if slices.ContainsFunc(l.ledger.Transfers(cell), func(loan ownership.Transfer) bool { return loan.Until > l.ledger.Sealed() }) {
			cells = append(cells, load)
		} else if load.Readings > 0 && load.Slots != 0 {
			plain = append(plain, load)
		}
	}
	slices.SortStableFunc(plain, func(a, b wire.CellLoad) int { return cmp.Compare(b.Readings, a.Readings) })
	l.report = wire.GroupLoad{Readings: rate(total), Cells: append(cells, plain[:min(len(plain), busiestCells)]...)}
}
