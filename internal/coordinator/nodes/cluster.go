package nodes

import (
	"log/slog"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
)

// Cluster is what the leader knows of the cluster: the input of all its parts that make decisions.
type Cluster struct {
	City     *city.City
	View     *view.View // as committed
	Registry *Registry
	Clock    *clustertime.Leader
	Topology *plan.Topology
	Log      *slog.Logger
}
