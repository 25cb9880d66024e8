package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Outage is how the groups came through the loss of stations, as the cluster's status showed it.
type Outage struct {
	// These have an entry for each second of the run.
	Down      []int `json:"down"`       // stations
	Stopped   []int `json:"stopped"`    // groups that save nothing
	SeatMoves []int `json:"seat_moves"` // each starts a copy of a group's frames
	Epochs    []int `json:"epochs"`     // that were begun

	// LongestStopS is the longest that a group saved nothing while one of its members ran.
	LongestStopS float64 `json:"longest_stop_s"`
	// UnseenS counts the seconds for which no status came. The other figures may then be too high or too low.
	UnseenS int `json:"unseen_s"`
	// WithoutSurvivor counts the groups that lost all their members.
	WithoutSurvivor int `json:"without_survivor"`
	// FarUnsavedFraction is of the readings that are heard outside the district that loses power.
	FarUnsavedFraction float64 `json:"far_unsaved_fraction"`
}

// An outageWatcher builds an Outage from successive statuses.
type outageWatcher struct {
	Outage
	graceMS int64
	groups  map[int32]*watchedGroup
}

type watchedGroup struct {
	last     api.GroupStatus
	members  []int32 // when it last saved
	sinceMS  int64   // when it last saved, or last had none of those
	stopped  bool
	orphaned bool
}

func newOutageWatcher(seconds, graceMS int) *outageWatcher {
	series := func() []int { return make([]int, seconds) }
	return &outageWatcher{
		Outage:  Outage{Down: series(), Stopped: series(), SeatMoves: series(), Epochs: series()},
		graceMS: int64(graceMS), groups: map[int32]*watchedGroup{},
	}
}

// watchOutage follows the status until the run ends.
func watchOutage(ctx context.Context, runner *Runner, start reading.Second) *Outage {
	w := newOutageWatcher(runner.Profile.Seconds, runner.Target.City.GraceMS)
	for second := range runner.Profile.Seconds {
		at := time.UnixMilli((start + reading.Second(second)).Millis())
		if !load.SleepUntil(ctx, at) {
			break
		}
		asking, cancel := context.WithDeadline(ctx, at.Add(2*time.Second))
		if status, err := runner.queryLoad.client(0).Status(asking); err == nil && status.Leader != "" {
			w.see(second, status.ClusterStatus)
		} else {
			w.UnseenS++
			if second > 0 {
				w.Down[second], w.Stopped[second] = w.Down[second-1], w.Stopped[second-1]
			}
		}
		cancel()
	}
	return &w.Outage
}

func (w *outageWatcher) see(second int, status api.ClusterStatus) {
	alive := map[int32]bool{}
	for _, n := range status.Nodes {
		if id, isStation := city.StationNamed(n.Name); isStation && n.Alive {
			alive[int32(id)] = true
		} else if isStation {
			w.Down[second]++
		}
	}
	for _, now := range status.Groups {
		g := w.groups[now.Group]
		if g == nil {
			g = &watchedGroup{last: now, members: now.Members, sinceMS: status.TimeMS}
			w.groups[now.Group] = g
		}
		for _, id := range now.Members {
			if !slices.Contains(g.last.Members, id) {
				w.SeatMoves[second]++
			}
		}
		w.Epochs[second] += int(now.Epoch) - int(g.last.Epoch)
		g.last = now

		// A seal comes each second, and is reported within another. An epoch that has yet to begin reports one in the future,
		// whether it follows a hand-over or a stop.
		const usualLagMS = 2500
		if now.SealedMS <= status.TimeMS {
			g.stopped = status.TimeMS-now.SealedMS > w.graceMS+usualLagMS
		}
		if !g.stopped {
			g.members, g.sinceMS = now.Members, min(now.SealedMS, status.TimeMS)
			continue
		}
		w.Stopped[second]++
		if !slices.ContainsFunc(g.members, func(id int32) bool { return alive[id] }) {
			g.sinceMS = status.TimeMS
			if !g.orphaned {
				g.orphaned = true
				w.WithoutSurvivor++
			}
		}
		w.LongestStopS = max(w.LongestStopS, float64(status.TimeMS-g.sinceMS)/1000)
	}
}

func (r *Outage) print(w io.Writer) {
	sum := func(series []int) (n int) {
		for _, each := range series {
			n += each
		}
		return n
	}
	fmt.Fprintf(w, "Outage:    up to %d stations down and %d groups stopped; %d lost every member, and no other stopped for over %.0f s; %.3g%% unsaved outside the district\n",
		slices.Max(r.Down), slices.Max(r.Stopped), r.WithoutSurvivor, r.LongestStopS, 100*r.FarUnsavedFraction)
	fmt.Fprintf(w, "Repair:    %d seats moved, at most %d in a second; %d epochs began, at most %d in a second\n",
		sum(r.SeatMoves), slices.Max(r.SeatMoves), sum(r.Epochs), slices.Max(r.Epochs))
	if r.UnseenS > 0 {
		fmt.Fprintf(w, "           No status came for %d of the seconds, so these figures are not sure.\n", r.UnseenS)
	}
}
