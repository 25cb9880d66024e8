package admission

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// sampleEvery limits how often the usage is read.
	sampleEvery = 5 * time.Millisecond
	// Only this fraction of the uplink's stated width is assumed to be usable.
	uplinkEfficiency = 0.95
	// MaxUplinkWait is the wait for the uplink at which all readings are shed, since they would only delay the seals.
	MaxUplinkWait = 500 * time.Millisecond
	// MaxUplinkWaitForOld is the wait at which old readings are shed, so that a burst of resends causes no live reading to be shed.
	MaxUplinkWaitForOld = MaxUplinkWait / 4
	// Backfill and repair get the fraction pastFraction of the uplink and of the CPU. Without room for them they still get
	// leastCPU, or a peer that is missing frames could wait for ever.
	pastFraction, leastCPU = 0.25, 0.03
	// Delayed readings may fill the uplink only to the fraction delayedUpTo, since their frames are still to come when they are
	// taken. Most of their CPU is spent at once, and shows as a wait, so they may fill the CPU to delayedCPUUpTo. The share of
	// them that is taken is at least leastDelayed, and grows by at most the factor delayedGrowth in a second.
	delayedUpTo, delayedCPUUpTo, leastDelayed, delayedGrowth = 0.6, 0.85, 0.05, 1.5
	// A station is busy above this fraction of a resource, at which one round's work takes the resource for 50 ms.
	busyFraction = 0.1
)

// A Meter follows a station's use of its stated uplink and of its CPU.
type Meter struct {
	// Usage measures the station. If it is nil, nothing has a limit.
	Usage func(node.Now) node.Usage

	used      node.Usage
	sampledAt time.Duration
	queued    time.Duration // how long the uplink needs for what it has been given

	periodBegan time.Duration
	before      node.Usage // the usage when the period began
	cpu, uplink float64    // the fractions that were used in the last period, of a second or more
	delayedShed float64    // the share of delayed readings for which that leaves no room
}

func (m *Meter) sample(now node.Now) {
	elapsed := now.Mono - m.sampledAt
	if m.Usage == nil || elapsed < sampleEvery {
		return
	}
	used := m.Usage(now)
	m.queued += used.Uplink - m.used.Uplink - time.Duration(uplinkEfficiency*float64(elapsed))
	m.queued = min(max(m.queued, 0), 2*MaxUplinkWait) // The cap keeps a long catching up from causing shedding long after it.
	m.used = used
	m.sampledAt = now.Mono
	if span := now.Mono - m.periodBegan; span >= time.Second {
		m.cpu = float64(used.CPU-m.before.CPU) / float64(span)
		m.uplink = float64(used.Uplink-m.before.Uplink) / float64(span)
		m.periodBegan = now.Mono
		m.before = used
		room := 1 / max(m.cpu/delayedCPUUpTo, m.uplink/delayedUpTo, 1/delayedGrowth)
		m.delayedShed = 1 - min(max((1-m.delayedShed)*room, leastDelayed), 1)
	}
}

// UplinkWait returns how long the uplink will need for what it has been given, and for the bytes that the next round will send.
// It is 0 if the uplink has no stated limit.
func (m *Meter) UplinkWait(now node.Now, unsent func() int) time.Duration {
	if m.sampledAt > 0 && m.used.UplinkLimit == 0 {
		return 0
	}
	m.sample(now)
	if m.used.UplinkLimit == 0 {
		return 0
	}
	return m.queued + time.Duration(float64(unsent())/m.used.UplinkLimit*float64(time.Second))
}

// HasSpareUplink reports whether the uplink has no stated limit, or has lately been so idle that twice the traffic would leave it room.
func (m *Meter) HasSpareUplink() bool { return m.uplink < delayedUpTo/2 }

// UplinkLimit returns the uplink's stated width in bytes a second, or 0 if it has none.
func (m *Meter) UplinkLimit() float64 { return m.used.UplinkLimit }

// ForThePast returns the bytes a second and the cores that backfill and repair may take. Each is 0 if there is no limit.
func (m *Meter) ForThePast(now node.Now, hasRoom bool) (uplink, cores float64) {
	m.sample(now)
	if !hasRoom {
		return m.used.UplinkLimit * pastFraction, m.used.CPULimit * leastCPU
	}
	return m.used.UplinkLimit * pastFraction, m.used.CPULimit * pastFraction
}

// ShedsDelayed returns the share of the vehicles whose delayed readings would take the room that live ones need.
func (m *Meter) ShedsDelayed() reading.Share {
	return reading.Share(m.delayedShed * float64(reading.Whole))
}

// Busy reports whether the station uses so much of a resource that a round's work, coming all at once, would take long.
func (m *Meter) Busy(now node.Now) bool {
	m.sample(now)
	return max(m.cpu, m.uplink) > busyFraction
}

// Thread returns the share of its CPU limit that the station has lately used.
func (m *Meter) Thread() float64 { return m.cpu }

// RoomForOld returns how many old readings of the given size the uplink has room for, if its queue already takes wait.
func (m *Meter) RoomForOld(wait time.Duration, bytes int) int {
	if m.used.UplinkLimit == 0 {
		return mostOld
	}
	return int(max(MaxUplinkWaitForOld-wait, 0).Seconds() * m.used.UplinkLimit / float64(bytes))
}

// Light reports whether the station uses little of its CPU limit, and little of one core.
func (m *Meter) Light(now node.Now) bool {
	m.sample(now)
	return m.cpu*max(m.used.CPULimit, 1) <= busyFraction
}
