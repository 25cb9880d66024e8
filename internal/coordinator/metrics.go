package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/process"
)

// gauges are read from the leader. All are 0 on another coordinator, and after an alarm.
var gauges = []struct {
	*prometheus.Desc
	read func(now node.Now, l *leader) int
}{
	{gauge("leading", "1 on the leading coordinator."), func(node.Now, *leader) int { return 1 }},
	{gauge("revision", "Revision of the view."), func(_ node.Now, l *leader) int { return int(l.state.View.Revision) }},
	{gauge("queries", "Registered queries."), func(_ node.Now, l *leader) int { return l.state.Queries.Len() }},
	{gauge("layouts", "Layouts of mergers; 2 during a change."), func(_ node.Now, l *leader) int { return len(l.state.View.Layouts) }},
	{gauge("waiting_requests", "Requests that wait for a commit."), func(_ node.Now, l *leader) int { return len(l.queue.waiting) }},
	{gauge("planned_cells", "Cells that have slot transfers."), func(_ node.Now, l *leader) int { return len(l.state.View.Plan) }},
	{gauge("overloaded_stations", "Overloaded stations for which no capacity was found."), func(_ node.Now, l *leader) int { return l.planner.StillOverloaded() }},
	{gauge("silent_nodes", "Nodes that send no heartbeats."), func(now node.Now, l *leader) (n int) {
		for _, m := range l.registry.All {
			if now.Mono-m.LastSeen > limits.NodeTimeout {
				n++
			}
		}
		return n
	}},
	{gauge("skewed_nodes", "Nodes whose clocks are over a second from the cluster's."), func(now node.Now, l *leader) (n int) {
		for _, m := range l.registry.All {
			if skew := l.clock.Skew(m.ClockOffset + m.Leap); m.Alive(now) && max(skew, -skew) > 1000 {
				n++
			}
		}
		return n
	}},
	{gauge("short_groups", "Groups with a member missing or behind."), func(now node.Now, l *leader) (n int) {
		for id, g := range l.state.View.Groups {
			if len(l.registry.Voters(now, id)) < len(g.Members) {
				n++
			}
		}
		return n
	}},
	{gauge("groups_short_of_zones", "Groups with two members in one zone, and none in another."), func(_ node.Now, l *leader) int { return groupsShortOfZones(&l.state.View) }},
	{gauge("lost_logs", "Groups whose disks have lost readings within the retention."), func(now node.Now, l *leader) int { return l.epochs.Lost(now) }},
	{gauge("epochs_in_doubt", "Epochs whose last seconds are incomplete until a member returns."), func(_ node.Now, l *leader) int { return l.epochs.InDoubt() }},
	{gauge("leaderless_groups", "Groups that no member says it leads."), func(now node.Now, l *leader) (n int) {
		for id, g := range l.state.View.Groups {
			if _, reported := l.registry.GroupLeader(now, id); reported == nil && !g.Retired {
				n++
			}
		}
		return n
	}},
}

func gauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("gridline_coordinator_"+name, help, nil, nil)
}

type metrics struct {
	process     *process.Process
	coordinator *Coordinator
}

func (metrics) Describe(out chan<- *prometheus.Desc) {
	for _, g := range gauges {
		out <- g.Desc
	}
}

func (m metrics) Collect(out chan<- prometheus.Metric) {
	values := make([]int, len(gauges))
	m.process.Do(func(now node.Now) {
		for i, g := range gauges {
			if l := m.coordinator.leader; l != nil && !l.alarm.raised() {
				values[i] = g.read(now, l)
			}
		}
	})
	for i, g := range gauges {
		out <- prometheus.MustNewConstMetric(g.Desc, prometheus.GaugeValue, float64(values[i]))
	}
}
