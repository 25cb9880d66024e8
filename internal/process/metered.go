package process

import (
	"runtime"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/quota"
	"github.com/gridline/gridline/internal/wire"
)

// metered adds to a station's reports what only the operating system knows.
type metered struct {
	node.Role
	process *Process

	at, cpu     time.Duration // at the last report
	sent        uint64
	limit       float64
	limitExpiry time.Duration
}

func newMetered(role node.Role, p *Process) *metered {
	return &metered{Role: role, process: p, cpu: cpuTime()}
}

func (m *metered) Report(now node.Now, r *wire.Report) {
	m.Role.Report(now, r)
	if r.Station == nil {
		return
	}
	if now.Mono >= m.limitExpiry {
		m.limit, m.limitExpiry = cpuLimit(), now.Mono+10*time.Second
	}
	cpu, sent := cpuTime(), m.process.mesh.Sent.Load()
	elapsed := max(now.Mono-m.at, 250*time.Millisecond).Seconds() // a shorter time may hold a whole round
	r.Station.CPU, r.Station.CPULimit = (cpu-m.cpu).Seconds()/elapsed, m.limit
	r.Station.Uplink, r.Station.UplinkLimit = float64(sent-m.sent)/elapsed, m.process.options.uplink()
	m.at, m.cpu, m.sent = now.Mono, cpu, sent
}

func cpuLimit() float64 { return min(float64(runtime.GOMAXPROCS(0)), quota.Cores()) }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
