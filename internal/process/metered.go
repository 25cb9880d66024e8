package process

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/node"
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

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// cpuLimit is the cores that this process may use: its threads, or its control group's quota if that is less.
func cpuLimit() float64 {
	limit := float64(runtime.GOMAXPROCS(0))
	groups, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		var quota []string // and period
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(fields) < 3:
		case fields[1] == "":
			quota = words(fields[2], "cpu.max")
		case strings.Contains(","+fields[1]+",", ",cpu,"):
			quota = words(filepath.Join("cpu", fields[2]), "cpu.cfs_quota_us", "cpu.cfs_period_us")
		}
		if len(quota) == 2 {
			allowed, _ := strconv.ParseFloat(quota[0], 64)
			period, _ := strconv.ParseFloat(quota[1], 64)
			if allowed > 0 && period > 0 {
				limit = min(limit, allowed/period)
			}
		}
	}
	return limit
}

func words(group string, files ...string) (all []string) {
	for _, name := range files {
		text, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", group, name))
		all = append(all, strings.Fields(string(text))...)
	}
	return all
}
