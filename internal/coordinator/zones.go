package coordinator

import (
	"github.com/gridline/gridline/internal/model/view"
)

// groupsShortOfZones counts the groups that have two members in one zone, and none in another zone of the cluster.
// A dark zone counts, until its stations are drained or forgotten: the loss of one more zone may then stop such a group.
func groupsShortOfZones(v *view.View) (short int) {
	all := map[string]bool{}
	for _, n := range v.Nodes {
		if n.Role == view.Station && !n.Draining && !n.Banned {
			all[n.Zone] = true
		}
	}
	for _, g := range v.Groups {
		own := map[string]bool{}
		for _, member := range g.Members {
			own[v.Nodes[member.Name()].Zone] = true
		}
		if len(own) < min(len(g.Members), len(all)) {
			short++
		}
	}
	return short
}
