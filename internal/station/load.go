package station

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/router"
)

const (
	// Work comes in bursts, one each round, so rates are measured over at least this long. A heartbeat that is sent sooner repeats the last rates.
	minSpan = 700 * time.Millisecond
	// A load that has risen by half, plus steepRise readings a second, is reported after only urgentSpan.
	// A slot transfer starts on a second boundary, so reporting a few tenths of a second earlier can start it a whole second earlier.
	steepRise  = 10_000
	urgentSpan = 450 * time.Millisecond
	// busiestCells is how many cells of a group are reported, besides those with slot transfers.
	busiestCells = 32
	// cutOffAfter is how many unanswered heartbeats show a cut. They are counted, and not timed, because a pause is no cut.
	cutOffAfter = 10
)

// load counts readings since the rates were last computed. The router has its own counts.
type load struct {
	refused    int // refused by a leader, for lack of capacity
	replicated int // logged for groups that other stations lead

	since time.Duration
	rates wire.StationLoad
}

func (l *load) risesSteeply(now node.Now, routed router.Counts) bool {
	span := now.Mono - l.since
	return span >= urgentSpan && float64(routed.Received-routed.NotAdmitted)/span.Seconds() > 1.5*float64(l.rates.Received)+steepRise
}

// FillHeartbeat implements node.Role.
func (s *Station) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	h.Wanted = s.unlistedGroups()
	h.Overruns, h.Forks = slices.Clone(s.overruns), slices.Clone(s.forks)
	if s.seeking = h.Node != nil; !s.seeking {
		s.unanswered = 0
	} else if !s.host.Superseded() {
		s.unanswered++
	}
	if s.view == nil {
		return
	}
	h.WantsTime = s.centre.Wanted(now)
	if span := now.Mono - s.load.since; span >= minSpan || s.load.risesSteeply(now, s.router.Counts) {
		s.computeRates(now, func(count int) int { return int(float64(count)/span.Seconds() + 0.5) })
	}
	load := s.load.rates
	load.PendingHandoffs = s.archive.PendingHandoffs()
	for _, m := range s.members {
		g := m.log.Load(now)
		m.reportSuccession(&g)
		g.Copying = s.archive.Copying(g.Group)
		g.Jumps, g.Doubted = m.reportedJumps(), m.doubtedJumps()
		g.Doubted = g.Doubted[:min(len(g.Doubted), view.KeptJumps)] // The rest follow once the row has these.
		g.Sealed = m.ledger.Sealed()
		if _, led := m.log.Leader(); !led || m.log.Stopped() {
			g.Newest = m.ledger.FirstUnusedSecond() - 1
			if m.sealedAt != 0 && g.End == 0 {
				g.SealAgeMS = uint32(min((now.Mono - m.sealedAt).Milliseconds(), math.MaxUint32))
			}
		}
		g.SavedIn = lastOf(m.ledger.SavedTerms).Term
		m.reportFork(&g)
		m.reportPossibleFork(now, h, &g)
		g.Compared = m.compareForks()
		if g.Closed {
			g.Terms = latest(m.ledger.SavedTerms, view.MaxDroppedTerms)
		}
		if m.leader != nil {
			g.Unsettled = m.unsettledWitnesses()
			g.Readings = m.leader.rates.Readings
			g.Cells = m.leader.rates.Cells
		}
		load.Groups = append(load.Groups, g)
	}
	h.Station = &load
}

// unlistedGroups returns the groups that a partial view lacks, although the station has their logs, or logs that have exchanged slots with them.
func (s *Station) unlistedGroups() []city.StationID {
	v := cmp.Or(s.view, s.outdated)
	if v == nil || !v.Partial() {
		return nil
	}
	groups := s.host.GroupsOnDisk()
	for _, m := range s.members {
		for _, peer := range m.ledger.Peers() {
			groups = append(groups, peer.Group)
		}
	}
	return slices.DeleteFunc(groups, func(id city.StationID) bool { return len(v.Groups[id].Members) > 0 })
}

// computeRates turns all counts into rates, and starts them again from zero.
func (s *Station) computeRates(now node.Now, rate func(int) int) {
	routed := s.router.Counts
	s.router.Counts = router.Counts{}
	s.metrics.Count(routed, s.load.refused, s.load.replicated)
	s.load = load{since: now.Mono, rates: wire.StationLoad{
		Received:      rate(routed.Received),
		Refused:       rate(routed.NoRoom + routed.NotAdmitted + s.load.refused),
		RefusedUnread: rate(routed.NotAdmitted),
		Replicated:    rate(s.load.replicated),
	}}
	for l := range s.leaders {
		l.computeRates(rate)
	}
}

// count adds a batch to the group's load, unless its second was sealed long ago: no slot transfer could move that load.
func (l *leader) count(b packed.Batch) {
	if b.Second() >= l.seals.proposed {
		l.offered.Add(b)
	}
}

func (l *leader) computeRates(rate func(int) int) {
	counts := map[grid.Cell]int{}
	total := 0
	for cell, count := range l.offered.All(&l.ledger.City.Grid) {
		counts[cell] = count
		total += count
	}
	clear(l.offered)

	var transferred, others []wire.CellLoad
	for cell := range l.ledger.Cells() {
		load := wire.CellLoad{Cell: cell, Slots: l.ledger.Owned(cell, ownership.Forever-1), Readings: rate(counts[cell])}
		if slices.ContainsFunc(l.ledger.Transfers(cell), func(t ownership.Transfer) bool { return t.Until > l.ledger.Sealed() }) {
			transferred = append(transferred, load)
		} else if load.Readings > 0 && load.Slots != 0 {
			others = append(others, load)
		}
	}
	slices.SortStableFunc(others, func(a, b wire.CellLoad) int { return cmp.Compare(b.Readings, a.Readings) })
	cells := append(transferred, others[:min(len(others), busiestCells)]...)
	slices.SortFunc(cells, func(a, b wire.CellLoad) int { return cmp.Compare(a.Cell, b.Cell) }) // which packs best
	l.rates = wire.GroupLoad{Readings: rate(total), Cells: cells}
}

func (s *Station) publishGauges(now node.Now) {
	var backlog, groups, leading int
	var lag time.Duration
	for _, m := range s.members {
		if m.log.End() != 0 {
			continue
		}
		groups++
		lag = max(lag, -s.schedule.UntilSeal(m.ledger.Sealed()+1, s.schedule.Clock(now)))
		if m.leader != nil {
			waiting, inflight := m.leader.proposer.Bytes()
			backlog += waiting + inflight
			leading++
		}
	}
	held, _ := s.router.Held()
	s.metrics.Held.Set(float64(held))
	s.metrics.Backlog.Set(float64(backlog))
	s.metrics.SealLag.Set(lag.Seconds())
	s.metrics.Groups.Set(float64(groups))
	s.metrics.Leading.Set(float64(leading))
}
