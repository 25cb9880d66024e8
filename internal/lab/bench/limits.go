package bench

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/cgroup"
)

// StationLimits limits the stations' CPU and uplink. Each list is assigned to the stations in turn, by id, and an empty one is no
// limit.
type StationLimits struct {
	Cores []float64 `json:"cores,omitempty"` // enforced by the kernel, and found out by the station
	Mbit  []float64 `json:"mbit,omitempty"`  // of what it sends to other nodes
}

// limit has a cluster's stations limited as they start. Release is to be called once they have stopped.
func (r StationLimits) limit(c *cluster.Config) (release func() error, err error) {
	if slices.ContainsFunc(slices.Concat(r.Cores, r.Mbit), func(limit float64) bool { return !(limit >= 0.01) }) {
		return nil, errors.New("--station-cores and --station-mbit must be at least 0.01")
	}
	if others := c.Args; len(r.Mbit) > 0 {
		c.Args = func(n cluster.Node) (args []string) {
			if n.Role == view.Station {
				args = []string{"--uplink-mbit", fmt.Sprint(assigned(r.Mbit, n))}
			}
			if others != nil {
				args = cluster.WithFlags(args, others(n))
			}
			return args
		}
	}
	if len(r.Cores) == 0 {
		return func() error { return nil }, nil
	}
	pen, err := cgroup.NewLimiter()
	if err != nil {
		return nil, fmt.Errorf("--station-cores: %w", err)
	}
	c.Started = func(n cluster.Node) error {
		if n.Role != view.Station {
			return nil
		}
		return pen.Limit(n.Name, n.PID, assigned(r.Cores, n))
	}
	return pen.Close, nil
}

func assigned(limits []float64, station cluster.Node) float64 {
	return limits[int(*station.Station)%len(limits)]
}
