package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// checkpoints are the places where a member could cut its log: one after each seal.
//
// A ledger that is restored from a checkpoint lacks some readings of the seconds that were open at
// it. So the log is cut there only when nobody can ask about those seconds any more, and when
// their frames, and all others that the entries before it made, are safe in the archive.
type checkpoints struct {
	applied uint64 // the index of the last entry
	waiting []checkpoint
	secured mark
}

type checkpoint struct {
	mark     // its second is the newest in which anything was saved or sealed
	snapshot []byte
}

// A mark is a place in a log and a second.
type mark struct {
	index  uint64
	second reading.Second
}

// spareCheckpoints is how many may wait for the archive, beyond those that wait for the horizon.
const spareCheckpoints = 300

// checkpoint is called after a seal. It adds a checkpoint, and cuts the log at the newest that is ripe.
func (m *member) checkpoint() {
	c := &m.checkpoints
	if len(c.waiting) < m.ledger.City.ResendHorizonS+spareCheckpoints {
		c.waiting = append(c.waiting, checkpoint{mark{c.applied, m.ledger.Untouched() - 1}, m.ledger.Snapshot()})
	}
	ripe := 0
	for _, at := range c.waiting {
		if at.second >= m.ledger.Horizon() || at.second > c.secured.second || at.index > c.secured.index {
			break
		}
		ripe++
	}
	if ripe > 0 {
		m.log.Compact(c.waiting[ripe-1].index, c.waiting[ripe-1].snapshot)
		c.waiting = slices.Delete(c.waiting, 0, ripe)
	}
}

// secureEvery is short enough for the horizon, not the archive, to decide where logs are cut.
func (s *Station) secureEvery() time.Duration {
	return min(time.Duration(s.view.City.ResendHorizonS)*time.Second/2, 20*time.Second)
}

// secureFrames syncs the archive when that is due. Each station starts at a random time in the period.
func (s *Station) secureFrames(now node.Now) {
	if now.Mono < s.nextSecure {
		return
	}
	s.nextSecure = never
	members := slices.Clone(s.members)
	marks := make([]mark, len(members))
	for i, m := range members {
		marks[i] = mark{m.checkpoints.applied, m.ledger.Sealed()}
	}
	s.archive.Sync(func(now node.Now, err error) {
		s.nextSecure = now.Mono + s.secureEvery()
		stats := s.archive.Stats()
		if stats.Missing > s.metrics.archive.Missing {
			s.Log.Warn("frames are missing, and are lost unless another station has them", "seconds", stats.Missing)
		}
		s.metrics.archived(stats)
		if err != nil {
			s.Log.Error("frames are not safe on disk, so logs are kept whole", "error", err)
			return
		}
		for i, m := range members {
			m.checkpoints.secured = marks[i]
		}
	})
}
