package node

import (
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A partial view comes without the city file, which lists every station. The leader sends a small one ahead. For a large one it
// names a merger to ask, since there are more of those as the city grows.

// knownCluster returns the cluster's row from wherever the node has it, or nil.
func (a *Attached) knownCluster() *view.Cluster {
	if a.view.City != nil {
		return &a.view.Cluster
	}
	return a.clusterRow
}

func (a *Attached) askForCity(merger view.Node) {
	if a.knownCluster() == nil {
		a.view.Learn(view.Directory{Nodes: map[string]view.Node{merger.Name: merger}})
		a.env.Send(merger.Name, &wire.CityRequest{})
	}
}

func (a *Attached) serveCity(to string) {
	if a.knownCluster() == nil || a.registration.Self.Role != view.Merger || a.env.Queued(to) > 0 {
		return
	}
	if a.cityReply == nil {
		a.cityReply = wire.EncodeOnce(&wire.CityReply{Cluster: *a.knownCluster()})
	}
	a.env.Send(to, a.cityReply)
}

func (a *Attached) takeCity(now Now, m *wire.CityReply) {
	if a.knownCluster() == nil {
		a.clusterRow, a.due = &m.Cluster, min(a.due, now.Mono)
	}
}
