package httpapi

import (
	"context"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/platform/node"
)

// versionHandlers raise the cluster version. The status shows it.
type versionHandlers struct{ backend *backend }

func (h *versionHandlers) register(rs *routes) {
	register(rs, operation{
		route: "PUT /v1/cluster-version", right: Administer, changes: true, id: "finalize-upgrade", summary: "Finalize an upgrade",
		details: "The nodes then write the formats of this version, and earlier programs cannot come back. It is refused with 409 while any node's program does not know the version. " +
			"The version never falls.",
		maxBody: 1 << 10,
	}, h.raise)
}

func (h *versionHandlers) raise(ctx context.Context, in *struct{ Body api.ClusterVersion }) (*reply[api.ClusterVersion], error) {
	if _, err := h.backend.control.Call(ctx, &control.Request{Finalize: version.Cluster(in.Body.Version)}); err != nil {
		return nil, err
	}
	if err := h.backend.catchUp(ctx); err != nil {
		return nil, err
	}
	raised, err := inspect(h.backend, func(node.Now) version.Cluster { return h.backend.View().Cluster.Version.OrFirst() })
	return &reply[api.ClusterVersion]{api.ClusterVersion{Version: int(raised)}}, err
}
