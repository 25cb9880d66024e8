package process

import (
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gridline/gridline/internal/platform/cgroup"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A meter is what only the operating system and the mesh know of a node's load. It belongs to the logic.
type meter struct {
	cores       float64 // that the process may use
	coresExpiry time.Duration
	threads     threads

	cpu, cpuSpent time.Duration // at the last call of Usage: the CPU time, and that divided by the cores allowed
	replyBytes    uint64        // bytes that were queued in replies to fetches
}

func (m *meter) limit(now node.Now) float64 {
	if now.Mono >= m.coresExpiry {
		m.cores = Cores()
		m.coresExpiry = now.Mono + 30*time.Second
	}
	if m.threads.gain > 0 {
		return min(m.cores, max(m.threads.gain, 1))
	}
	return m.cores
}

// Usage returns how much of its limits the node has used. It is called as a method of the logic.
// History and repair are left out: they use only spare bandwidth, and must not cause a reading to be refused.
func (p *Process) Usage(now node.Now) (spent node.Usage) {
	m := &p.meter
	cpu := CPUTime()
	m.cpuSpent += time.Duration(float64(cpu-m.cpu) / m.limit(now))
	m.cpu = cpu
	spent.UplinkLimit = p.options.uplink()
	if spent.UplinkLimit > 0 {
		spent.Uplink = time.Duration(float64(p.mesh.QueuedBytes.Load()-m.replyBytes) / spent.UplinkLimit * float64(time.Second))
	}
	spent.CPU = m.cpuSpent
	spent.CPULimit = m.limit(now)
	return spent
}

var programStart = time.Now()

// Stopwatch returns the time since the program started. It takes a few tens of nanoseconds.
func Stopwatch() time.Duration { return time.Since(programStart) }

// ThreadTime returns the CPU time that the calling thread has used. It takes a system call.
func ThreadTime() time.Duration {
	var used unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}

// HeartbeatNow causes a heartbeat to be sent at once. It is called as a method of the logic.
func (p *Process) HeartbeatNow() { p.attached.HeartbeatNow() }

// metered adds the meter's figures to a station's heartbeats.
type metered struct {
	node.Role
	process *Process

	at, cpu time.Duration // at the last heartbeat
	sent    uint64
}

func newMetered(role node.Role, p *Process) *metered {
	return &metered{Role: role, process: p, cpu: CPUTime()}
}

func (m *metered) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	m.Role.FillHeartbeat(now, h)
	if h.Station == nil {
		return
	}
	cpu := CPUTime()
	sent := m.process.mesh.Sent.Load()
	elapsed := max(now.Mono-m.at, 250*time.Millisecond).Seconds() // over a shorter time, one round's work would look like a high rate
	h.Station.CPU = (cpu - m.cpu).Seconds() / elapsed
	h.Station.CPULimit = m.process.meter.limit(now)
	h.Station.Uplink = float64(sent-m.sent) / elapsed
	h.Station.UplinkLimit = m.process.options.uplink()
	m.at = now.Mono
	m.cpu = cpu
	m.sent = sent
}

// Cores returns how many cores this process may use.
func Cores() float64 { return min(float64(runtime.GOMAXPROCS(0)), cgroup.Cores()) }

// CPUTime returns the CPU time that the process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
