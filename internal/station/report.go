package station

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/router"
)

// This file reports the station's state: its heartbeat, from which the planner learns the load; its health; and its gauges.

const (
	// Work comes in bursts, one each round, so rates are measured over at least this long. A heartbeat that is sent sooner repeats the last rates.
	minSpan = 700 * time.Millisecond
	// A load that has risen by half, plus steepRise readings a second, is reported after only urgentSpan.
	// A loan starts on a second boundary, so reporting a few tenths of a second earlier can start it a whole second earlier.
	steepRise  = 10_000
	urgentSpan = 450 * time.Millisecond
	// busiestCells is how many cells of a group are reported, besides the cells with loans.
	busiestCells = 32
)

// load counts readings since the rates were last computed. The router has its own counts.
type load struct {
	refused    int // readings that a writer refused for lack of capacity
	replicated int // readings in the frames that other stations' writers have pushed here

	since time.Duration
	rates wire.StationLoad
}

func (l *load) risesSteeply(now node.Now, routed router.Counts) bool {
	span := now.Mono - l.since
	return span >= urgentSpan && float64(routed.Received-routed.NotAdmitted)/span.Seconds() > 1.5*float64(l.rates.Received)+steepRise
}

// FillHeartbeat implements node.Role.
func (s *Station) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	if s.view == nil {
		h.Station = &wire.StationLoad{Starting: true}
		return
	}
	h.Epochs, h.WantsTime, h.Leap = s.epochStatus(now), s.centre.Wanted(now), s.host.IgnoredLeap(now)
	h.OldLogs = s.old.Report()
	h.Renewals, s.sources.renewals = s.sources.renewals, nil
	if span := now.Mono - s.load.since; span >= minSpan || s.load.risesSteeply(now, s.router.Counts) {
		s.computeRates(now, func(count int) int { return int(float64(count)/span.Seconds() + 0.5) })
	}
	load := s.load.rates
	load.AwaitsArchive, load.ShortOfRoom, load.SpareRoom = s.frames.Full(), s.frames.ShortOfRoom(), s.frames.HasSpareRoom()
	load.PendingHandoffs = max(s.frames.PendingHandoffs(), s.arrivals.PendingHandoffs(), s.old.Len())
	load.Unheard, load.DiskFails = s.frames.Unheard(), s.diskError() != nil
	for _, g := range s.groups {
		if g.logIsNeeded(now) {
			load.PendingHandoffs++
		}
		if g.sitting() != nil || slices.Contains(g.row().Members, s.ID) {
			load.Groups = append(load.Groups, g.report(now))
		}
	}
	h.Station = &load
}

// epochStatus returns the pair's status, with what the station knows of the epochs' frames added.
func (s *Station) epochStatus(now node.Now) *epoch.Status {
	status := s.host.Status()
	for i := range status.Reports {
		r := &status.Reports[i]
		if r.Evidence != nil {
			r.Evidence.Framed, r.Evidence.Bridged = s.chains.Of(r.ID).Newest(), s.bridge(r.ID)
		}
		// The writer reports a link only once it has pushed that second to the spare. If the coordinators recorded a newer link
		// and the pair then died, no other station would have the digests that lead to the record, and none could prove any
		// frame.
		for w := range s.writers {
			if w.seat.id == r.ID && w.finished < w.reachAt+reachReported {
				r.Reach = w.reach
			}
			if w.seat.id == r.ID && now.Mono < w.group.heldUp.at+heldUpFor {
				r.HeldUp = w.group.heldUp.doubtEnd
			}
			if w.seat.id == r.ID && !w.seat.isOver() {
				r.Links = slices.DeleteFunc(r.Links, func(l epoch.Link) bool { return l.Second > w.pushed() })
			}
		}
	}
	return status
}

// sitting returns the process's seat in the group's newest running epoch of which it is a member, or nil.
func (g *group) sitting() *seat {
	for _, seat := range slices.Backward(g.seats) {
		if role := seat.Role(); role != epoch.Stopped && role != epoch.Waiting && !seat.isOver() {
			return seat
		}
	}
	return nil
}

// votes reports whether this process is a member of one of a group's running epochs, and so could take part in a switch.
func (s *Station) votes(id city.StationID) bool {
	g := s.findGroup(id)
	return g != nil && g.sitting() != nil
}

func (g *group) report(now node.Now) wire.GroupLoad {
	s := g.station
	load := wire.GroupLoad{Group: g.id, Copying: g.durable(now) != nil, Voting: g.sitting() != nil}
	load.Awaits = append(s.frames.AwaitedFormers(g.id), s.arrivals.AwaitedFormers(g.id)...)
	for _, seat := range g.seats {
		load.Sealed = max(load.Sealed, seat.newestSeal())
	}
	if w := cmp.Or(g.writerOf(s.schedule.Second(now)), g.newestWriter()); w != nil && !w.seat.isOver() {
		load.Leading, load.Readings, load.Delayed = true, w.rates.Readings, w.rates.Delayed
		load.Cells, load.Shards = w.rates.Cells, w.rates.Shards
		for _, member := range w.seat.Epoch().Members {
			load.Members = append(load.Members, member.Station)
		}
	}
	return load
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
		Rejected:      rate(s.refusals.add(now, routed)),
	}}
	s.load.rates.Recent = s.refusals.recent()
	for w := range s.writers {
		w.computeRates(now, rate)
	}
}

func (w *writer) computeRates(now node.Now, rate func(int) int) {
	c := w.station.view.City
	counts, byShard, total := maps.Collect(w.offered.All(w.grid())), map[city.ShardID]int{}, 0 // No loan can move delayed readings, so they are in no cell's count.
	for _, readings := range [...]packed.CellCounts{w.offered, w.arrived} {
		for cell, count := range readings.All(w.grid()) {
			total += count
			if int(cell) < c.Grid.Cells() {
				byShard[c.Shard(cell)] += count
			}
		}
		clear(readings)
	}
	delayed := total
	for _, count := range counts {
		delayed -= count
	}
	w.rates = wire.GroupLoad{Readings: rate(total), Delayed: rate(delayed)}
	for _, shard := range w.shards {
		if byShard[shard] > 0 {
			w.rates.Shards = append(w.rates.Shards, wire.ShardLoad{Shard: shard, Readings: rate(byShard[shard])})
		}
	}
	second := w.second(max(w.closed+1, min(w.station.schedule.Second(now)+2, w.seat.Mark())))
	if second == nil {
		return
	}
	var shared, others []wire.CellLoad
	for _, cell := range second.Cells() {
		load := wire.CellLoad{Cell: cell, Slots: second.Owned(cell), Readings: rate(counts[cell])}
		if load.Slots != reading.AllSlots || !second.IsHome(cell) {
			shared = append(shared, load)
		} else if load.Readings > 0 {
			others = append(others, load)
		}
	}
	slices.SortStableFunc(others, func(a, b wire.CellLoad) int { return cmp.Compare(b.Readings, a.Readings) })
	w.rates.Cells = append(shared, others[:min(len(others), busiestCells)]...)
	slices.SortFunc(w.rates.Cells, func(a, b wire.CellLoad) int { return cmp.Compare(a.Cell, b.Cell) }) // This order compresses best.
}

// ErrNoView is why a station that has just started is not healthy.
var ErrNoView = errors.New("waiting for the coordinators")

// Healthy returns nil once the station's clock is right, it is a member of a running epoch in each of its groups,
// and its disk has their past.
func (s *Station) Healthy(now node.Now) error {
	if s.view == nil {
		return ErrNoView
	}
	if err := s.diskError(); err != nil {
		return err
	}
	if err := s.centre.Healthy(now); err != nil {
		return err
	}
	if !s.knowsTime(now) {
		return errors.New("no other clock confirms the time")
	}
	if clock := s.host.Clock(now); !clustertime.Agree(clock, now.Wall) {
		return fmt.Errorf("its clock is %v off the other stations'", time.Duration(now.Wall-clock)*time.Millisecond)
	}
	if s.seatsDue > 0 {
		return fmt.Errorf("%d groups are on fewer than three machines until this station has its seats again", s.seatsDue)
	}
	for _, g := range s.groups {
		seat := g.sitting()
		if !slices.Contains(g.row().Members, s.ID) || g.row().Retired {
			continue
		}
		if e := g.lacksASpare(); e != nil {
			return fmt.Errorf("group %d: epoch %d runs without this station, and has no spare", g.id, e.Number)
		}
		if g.handsOverAtFullStrength(s.schedule.Second(now)) {
			continue
		}
		if seat == nil {
			return fmt.Errorf("group %d: waiting for an epoch that names this process", g.id)
		}
		if lag := g.sealLag(now, seat); lag > maxSealLag {
			return fmt.Errorf("group %d: epoch %d is %v late with its next seal", g.id, seat.id.Number, lag.Round(time.Second))
		}
		if seat.First() > s.schedule.Second(now) {
			return fmt.Errorf("group %d: epoch %d has yet to reach its first second", g.id, seat.id.Number)
		}
	}
	for _, g := range s.groups {
		if err := g.durable(now); err != nil {
			return err
		}
	}
	return cmp.Or(s.frames.Restored(), s.arrivals.Restored()) // The stores may also be waiting for a group that the station has left.
}

// lacksASpare returns an epoch that runs or is pending with only two members, of which this station is not one, or nil. The loss
// of either member would stop that epoch, so this station must not tell an operator that it is safe to go on.
func (g *group) lacksASpare() *epoch.Epoch {
	epochs := g.row().Epochs
	for i := range epochs {
		if e := &epochs[i]; !e.Closed && !e.Fenced && len(e.Members) < city.GroupSize && e.Seat(g.station.ID) < 0 {
			return e
		}
	}
	return nil
}

// handsOverAtFullStrength reports whether a second belongs to an epoch that is being handed over, and whose three members include no
// earlier process of this station. The group then needs nothing more from this process, so a rolling restart may go on.
func (g *group) handsOverAtFullStrength(second reading.Second) bool {
	epochs, self := g.row().Epochs, g.station.host.Process()
	if len(epochs) < 2 {
		return false
	}
	old := &epochs[len(epochs)-2]
	seat := old.Seat(self.Station)
	return old.Ending && !old.Frozen && (old.End == 0 || second < old.End) && len(old.Members) == city.GroupSize && (seat < 0 || old.Members[seat] == self)
}

// A station is unhealthy if a seal is more than maxSealLag overdue. That is more than a switch takes, together with the time
// until a spare is sent the frame.
const maxSealLag = 3 * time.Second

func (g *group) sealLag(now node.Now, seat *seat) time.Duration {
	schedule := g.station.schedule
	return -schedule.UntilSeal(max(seat.newestSeal()+1, seat.First()), schedule.Clock(now))
}

func (s *Station) publishGauges(now node.Now) {
	var backlog, groups, writing int
	var lag time.Duration
	for _, g := range s.groups {
		if seat := g.sitting(); seat != nil {
			groups++
			lag = max(lag, g.sealLag(now, seat))
		}
		if w := g.newestWriter(); w != nil {
			backlog += len(w.queue) + w.pendingBytes
			writing++
		}
	}
	held, _ := s.router.Held()
	s.metrics.Held.Set(float64(held))
	s.metrics.Kept.Set(float64(s.router.Kept()))
	s.metrics.Backlog.Set(float64(backlog))
	s.metrics.SealLag.Set(lag.Seconds())
	s.metrics.Groups.Set(float64(groups))
	s.metrics.Leading.Set(float64(writing))
}
