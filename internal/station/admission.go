package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// admission keeps a station within its CPU and its uplink, by turning work away before it has cost much.
//
// Without it, readings that a station cannot keep up with wait in its sockets until they are late. It then
// spends all that it has on saying so, and its seals wait too. No price for a reading is needed: whatever
// the station has spent beyond what it can sustain is a debt, and the larger that is, the less is admitted.
// A station that is merely kept waiting, by other programs or by its disk, has no debt.
type admission struct {
	cpu, uplink debt
	at          time.Duration
	uplinkLimit float64
}

type debt struct {
	spent, owed time.Duration
}

// A budget is how much of a resource may be used.
type budget struct {
	sustained float64       // as a part of the limit
	burst     time.Duration // at the limit; a round's work comes all at once
}

var (
	// A CPU cannot be overdrawn, so its debt grows only by the part that is kept back.
	cpuBudget    = budget{0.85, 100 * time.Millisecond}
	uplinkBudget = budget{0.95, 250 * time.Millisecond}
)

// A strain is a debt as a part of its burst. Each kind of work is turned away above its own.
type strain float64

const (
	pastLimit    strain = 0.2 // readings of sealed seconds: their fate can be asked again later
	fetchLimit   strain = 0.6 // frames, which other members have too
	freshLimit   strain = 1   // readings that could still be saved
	hearingLimit strain = 1.5 // even to refuse readings costs too much, so senders are left waiting
	worstStrain  strain = 4   // more is forgiven, or a long replay after a start would be paid for twice
)

func (d *debt) run(b budget, spent, elapsed time.Duration) {
	d.owed += spent - d.spent - time.Duration(b.sustained*float64(elapsed))
	d.owed, d.spent = min(max(d.owed, 0), time.Duration(float64(worstStrain)*float64(b.burst))), spent
}

func (d *debt) strain(b budget) strain { return strain(d.owed) / strain(b.burst) }

func (s *Station) strain(now node.Now) strain {
	const lookEvery = 5 * time.Millisecond
	a := &s.admission
	if elapsed := now.Mono - a.at; s.Usage != nil && elapsed >= lookEvery {
		spent := s.Usage(now)
		a.cpu.run(cpuBudget, spent.CPU, elapsed)
		a.uplink.run(uplinkBudget, spent.Uplink, elapsed)
		a.at, a.uplinkLimit = now.Mono, spent.UplinkLimit
	}
	worst := max(a.cpu.strain(cpuBudget), a.uplink.strain(uplinkBudget))
	if a.uplinkLimit > 0 {
		// What waits for the next round has cost the uplink nothing yet, and may have a burst of its own.
		promised := a.uplink.owed + time.Duration(float64(s.bytesPromised())/a.uplinkLimit*float64(time.Second))
		worst = max(worst, strain(promised)/strain(2*uplinkBudget.burst))
	}
	return worst
}

// bytesPromised is about what the next round will send: readings once to their owner, or from here to two followers.
func (s *Station) bytesPromised() (bytes int) {
	for _, l := range s.hearer.lanes {
		if bytes += l.fresh * packed.RecordSize; l.leader == s.name {
			bytes += l.fresh * packed.RecordSize
		}
	}
	for _, m := range s.members {
		if m.leader != nil {
			bytes += 2 * m.leader.backlogBytes
		}
	}
	return bytes
}

// admitsFrom returns the oldest second for whose readings the station has capacity.
func (s *Station) admitsFrom(now node.Now) reading.Second {
	switch strain := s.strain(now); {
	case strain > freshLimit:
		return s.second(now) + 2*maxAhead/1000
	case strain > pastLimit:
		return s.rounds.sealable(s.clock(now)) + 1
	}
	return 0
}

// Backpressure is how long senders should now be left waiting, unread.
func (s *Station) Backpressure(now node.Now) time.Duration {
	s.strain(now)
	return time.Duration(float64(max(0, s.admission.cpu.strain(cpuBudget)-hearingLimit)) * float64(cpuBudget.burst))
}
