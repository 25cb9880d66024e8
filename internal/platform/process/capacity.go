package process

import (
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
)

// publishCapacity exports the node's limits as metrics, to compare its usage with.
func (p *Process) publishCapacity() {
	gauge := func(name, help string, read func() float64) {
		p.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read))
	}
	gauge("gridline_cpu_limit_cores", "Cores that this node may use.", Cores)
	gauge("gridline_uplink_limit_bytes_per_second", "Limit on what this node sends to other nodes; 0 for none.", p.options.uplink)
	gauge("gridline_disk_free_ratio", "The part of the disk under this node's folder that is free.", func() float64 {
		var disk syscall.Statfs_t
		if syscall.Statfs(p.options.Dir, &disk) != nil || disk.Blocks == 0 {
			return 0
		}
		return float64(disk.Bavail) / float64(disk.Blocks)
	})
}
