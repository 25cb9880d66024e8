package kafka

import (
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// maxStalled is how many readings of the backlog may be unsettled, including readings that wait for a group that is down.
const maxStalled = 4 * maxReplaying

// A stalledBacklog is the ranges in which a replayer has left out the readings of homes that did not answer. The replayer with the task
// readsStalled reads them again and sends those homes' readings, so that a group which stays down does not make everybody else's too late.
type stalledBacklog struct {
	backlog
	until sync.Map // by homeIn, the end of the last range that was passed over
}

type homeIn struct {
	home   city.StationID
	ledger *ledger
}

// hasRoom reports whether a replayer has few enough unsettled readings to read on. Readings that wait for stalled homes do not count, up to
// maxStalled in all, except for the replayer whose task they are.
func (r *replayer) hasRoom(now time.Time) bool {
	unsettled := r.unsettled.Load()
	if r.task != readsStalled && unsettled < maxStalled {
		_, stalled := r.waiting.stalled(now)
		unsettled -= stalled
	}
	return unsettled < maxReplaying
}

// ownShare returns the readings of a batch that this replayer is to send. The replayer of stalled ranges leaves out the homes for which
// nothing was passed over there. Another replayer that has too many unsettled readings leaves out the stalled homes, and adds the batch's
// ranges to the stalledBacklog.
func (r *replayer) ownShare(b batch, now time.Time) []reading.Reading {
	var others map[city.StationID]bool
	if r.task == readsStalled {
		others = r.stalled.homesDoneWith(b.ranges, r.Stations.city)
	} else if r.unsettled.Load() >= maxReplaying {
		others, _ = r.waiting.stalled(now)
		r.stalled.leave(b.ranges, others)
	}
	if len(others) == 0 {
		return b.readings
	}
	return slices.DeleteFunc(b.readings, func(each reading.Reading) bool {
		home, inside := r.Stations.homeOf(each)
		return inside && others[home] || !inside && r.task == readsStalled
	})
}

// leave records that some homes' readings in the ranges were passed over, and queues the ranges with holds of their own.
func (s *stalledBacklog) leave(ranges []offsetRange, homes map[city.StationID]bool) {
	if len(homes) == 0 {
		return
	}
	for home := range homes {
		for _, left := range ranges {
			s.until.Store(homeIn{home, left.from.ledger}, max(left.until, s.end(home, left)))
		}
	}
	s.add(heldAgain(ranges)...)
}

// end returns the offset, in a range's partition, from which nothing of a home has been passed over.
func (s *stalledBacklog) end(home city.StationID, in offsetRange) int64 {
	stored, _ := s.until.Load(homeIn{home, in.from.ledger})
	until, _ := stored.(int64)
	return until
}

// homesDoneWith says for each home whether the ranges lie wholly after all that was passed over for it.
func (s *stalledBacklog) homesDoneWith(ranges []offsetRange, c *city.City) map[city.StationID]bool {
	done := map[city.StationID]bool{}
	for _, station := range c.Stations {
		done[station.ID] = !slices.ContainsFunc(ranges, func(in offsetRange) bool { return in.from.Offset < s.end(station.ID, in) })
	}
	return done
}
