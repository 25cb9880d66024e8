package process

import (
	"runtime"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/platform/cgroup"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A meter is what only the operating system and the mesh know of a node's load. It belongs to the logic.
type meter struct {
	cores       float64 // that the process may use
	coresExpiry time.Duration

	cpu, cpuSpent time.Duration // at the last look: as the system counts it, and as time at the limit
	history       uint64        // bytes that were queued in replies to fetches
}

func (m *meter) limit(now node.Now) float64 {
	if now.Mono >= m.coresExpiry {
		m.cores, m.coresExpiry = cpuLimit(), now.Mono+10*time.Second
	}
	return m.cores
}

// Usage returns how much of its limits the node has used. It is called as a method of the logic.
// History and repair are left out: they take only what is spare of the uplink, and must not cost a sender its reading.
func (p *Process) Usage(now node.Now) (spent node.Usage) {
	m, cpu := &p.meter, cpuTime()
	m.cpu, m.cpuSpent = cpu, m.cpuSpent+time.Duration(float64(cpu-m.cpu)/m.limit(now))
	if spent.UplinkLimit = p.options.uplink(); spent.UplinkLimit > 0 {
		spent.Uplink = time.Duration(float64(p.mesh.Taken.Load()-m.history) / spent.UplinkLimit * float64(time.Second))
	}
	spent.CPU = m.cpuSpent
	return spent
}

// HeartbeatNow has the next report made at once. It is called as a method of the logic.
func (p *Process) HeartbeatNow() { p.attached.HeartbeatNow() }

// metered adds the meter's figures to a station's reports.
type metered struct {
	node.Role
	process *Process

	at, cpu time.Duration // at the last report
	sent    uint64
}

func newMetered(role node.Role, p *Process) *metered {
	return &metered{Role: role, process: p, cpu: cpuTime()}
}

func (m *metered) FillHeartbeat(now node.Now, r *wire.Heartbeat) {
	m.Role.FillHeartbeat(now, r)
	if r.Station == nil {
		return
	}
	cpu, sent := cpuTime(), m.process.mesh.Sent.Load()
	elapsed := max(now.Mono-m.at, 250*time.Millisecond).Seconds() // a shorter time may hold a whole round
	r.Station.CPU, r.Station.CPULimit = (cpu-m.cpu).Seconds()/elapsed, m.process.meter.limit(now)
	r.Station.Uplink, r.Station.UplinkLimit = float64(sent-m.sent)/elapsed, m.process.options.uplink()
	m.at, m.cpu, m.sent = now.Mono, cpu, sent
}

// cpuLimit is the cores that this process may use.
func cpuLimit() float64 { return min(float64(runtime.GOMAXPROCS(0)), cgroup.Cores()) }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
