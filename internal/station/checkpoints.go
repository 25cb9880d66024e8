package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/rounds"
)

// checkpoints are the places where a member could compact its log: one after each seal that ends a dictionary.
//
// A ledger that is restored from a checkpoint is missing some readings of the seconds that were not yet sealed then.
// So the log is compacted up to a checkpoint only when two things are true. Those seconds are older than the resend
// horizon (how long a sender may resend a reading and learn its status). And the archive has synced their frames,
// and every frame made by the entries before the checkpoint.
type checkpoints struct {
	applied uint64 // the index of the last applied entry
	waiting []checkpoint
	synced  position // the archive has on disk all frames up to here
}

type checkpoint struct {
	position // its second is the newest in which anything was saved or sealed
	snapshot []byte
}

// A position is an index in a log, and a second.
type position struct {
	index  uint64
	second reading.Second
}

// extraCheckpoints is how many checkpoints are kept while the archive's sync is late, besides one for each second of the resend horizon.
const extraCheckpoints = 300

// checkpoint is called after a seal. It adds a checkpoint if it can, and compacts the log up to the newest at which that is safe.
func (m *member) checkpoint() {
	c := &m.checkpoints
	if m.ledger.CanSnapshot() && len(c.waiting) < m.ledger.City.ResendHorizonS+extraCheckpoints {
		c.waiting = append(c.waiting, checkpoint{position{c.applied, m.ledger.FirstUnusedSecond() - 1}, m.ledger.Snapshot()})
	}
	safe := 0
	for _, at := range c.waiting {
		if at.second >= m.ledger.Horizon() || at.second > c.synced.second || at.index > c.synced.index {
			break
		}
		safe++
	}
	if safe > 0 {
		m.log.Compact(c.waiting[safe-1].index, c.waiting[safe-1].snapshot)
		c.waiting = slices.Delete(c.waiting, 0, safe)
	}
}

// syncEvery is the time between syncs of the archive. It is shorter than the resend horizon, so that syncs do not delay compaction.
func (s *Station) syncEvery() time.Duration {
	return min(time.Duration(s.view.City.ResendHorizonS)*time.Second/2, 20*time.Second)
}

// syncArchive syncs the archive when that is due. Each station starts at a random time in the period.
func (s *Station) syncArchive(now node.Now) {
	if now.Mono < s.syncAt {
		return
	}
	s.syncAt = rounds.Never
	members := slices.Clone(s.members)
	positions := make([]position, len(members))
	for i, m := range members {
		positions[i] = position{m.checkpoints.applied, m.ledger.Sealed()}
	}
	s.archive.Sync(func(now node.Now, err error) {
		s.syncAt = now.Mono + s.syncEvery()
		stats := s.archive.Stats()
		if stats.Missing > s.metrics.Archive.Missing {
			s.Log.Warn("frames are missing, and are lost unless another station has them", "seconds", stats.Missing)
		}
		s.metrics.Archived(stats)
		if err != nil {
			s.Log.Error("frames are not safe on disk, so logs are not compacted", "error", err)
			return
		}
		for i, m := range members {
			m.checkpoints.synced = positions[i]
		}
	})
}
