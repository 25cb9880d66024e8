package httpapi

import (
	"context"
	"net/url"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/platform/node"
)

// A Target is a node in the form of Prometheus's HTTP service discovery.
type Target struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// targets lists the nodes for Prometheus. It needs no leader, because monitoring matters most when there is none.
func (h *clusterHandlers) targets(context.Context, *struct{}) (*reply[[]Target], error) {
	targets, err := inspect(h.backend, func(node.Now) []Target {
		targets := []Target{}
		for _, n := range h.backend.View().Nodes {
			if address, err := url.Parse(n.HTTP); err == nil && address.Host != "" {
				targets = append(targets, Target{[]string{address.Host}, map[string]string{
					"__scheme__": address.Scheme, "instance": n.Name, "role": string(n.Role), "machine": n.Machine, "zone": n.Zone,
				}})
			}
		}
		return targets
	})
	slices.SortFunc(targets, func(a, b Target) int { return strings.Compare(a.Labels["instance"], b.Labels["instance"]) })
	return &reply[[]Target]{targets}, err
}
