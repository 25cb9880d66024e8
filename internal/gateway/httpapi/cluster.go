package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// statusTimeout is short, because the status is wanted most when no coordinator leads.
const statusTimeout = 1500 * time.Millisecond

// healthTimeout is how long each coordinator then has to say why.
const healthTimeout = 400 * time.Millisecond

// clusterHandlers describe the cluster, and pass an operator's commands to the leading coordinator.
type clusterHandlers struct {
	backend *backend
	name    string // of this gateway
}

func (h *clusterHandlers) register(rs *routes) {
	register(rs, operation{
		route: "GET /v1/status", right: Read, id: "status", summary: "Show the state of the cluster",
		details: "While no coordinator leads, leader is empty and the rest is only what this gateway remembers, and what each coordinator says of itself.",
	}, h.status)
	register(rs, operation{route: "GET /v1/plan", right: Read, id: "plan", summary: "Show the cells that are split and the forms of delivery, and why"}, h.plan)
	register(rs, operation{route: "GET /v1/city", right: Read, id: "city", summary: "Show the city's box, stations, grid and settings"}, h.describeCity)
	register(rs, operation{
		route: "GET /v1/cells", right: Read, id: "cells", summary: "Show each cell's current median speed, for a map",
		details: "It is over the readings of the last few seconds, and has no error bound. A token that may not manage is shown only the cells with at least 10 readings.",
	}, h.cells)
	register(rs, operation{route: "GET /v1/targets", right: access.Monitor, id: "targets", summary: "List the nodes, for Prometheus's service discovery"}, h.targets)

	refusals := func() []int { return []int{http.StatusNotFound, http.StatusConflict} }
	register(rs, operation{
		route: "PUT /v1/nodes/{name}/drain", right: Administer, changes: true, id: "drain", summary: "Move a node's work to others", refusals: refusals(),
	}, onNode(h.backend.control.Drain))
	register(rs, operation{
		route: "DELETE /v1/nodes/{name}/drain", right: Administer, changes: true, id: "undrain", summary: "Give a node work again", refusals: refusals(),
	}, onNode(h.backend.control.Undrain))
	register(rs, operation{
		route: "PUT /v1/nodes/{name}/removal", right: Administer, changes: true, id: "remove-node", summary: "Drain a node, and then stop and forget it", refusals: refusals(),
	}, onNode(h.backend.control.Remove))
	register(rs, operation{
		route: "DELETE /v1/nodes/{name}", right: Administer, changes: true, id: "forget", summary: "Remove a node that is drained and stopped", refusals: refusals(),
	}, onNode(h.backend.control.Forget))
	register(rs, operation{
		route: "DELETE /v1/nodes/{name}/earlier-disks", right: Administer, changes: true, id: "abandon-disks", summary: "Say that a running station's earlier disks will not return", refusals: refusals(),
		details: "Seconds in doubt that only such disks could settle then stay incomplete for good, and late readings from before them are taken again.",
	}, onNode(h.backend.control.AbandonDisks))
	h.registerCoordinators(rs)
}

type nodeRequest struct {
	Name string `path:"name" minLength:"1" maxLength:"200" pattern:"^[^\\x00-\\x1f\\x7f-\\x9f]+$" patternDescription:"free of control characters"`
}

func onNode(act func(context.Context, string) error) func(context.Context, *nodeRequest) (*struct{}, error) {
	return func(ctx context.Context, in *nodeRequest) (*struct{}, error) {
		if err := checkID("path.name", in.Name); err != nil {
			return nil, err
		}
		return nil, act(ctx, in.Name)
	}
}

// ClusterReport is api.Status under a name of its own in the OpenAPI document.
type ClusterReport api.Status

func (h *clusterHandlers) status(ctx context.Context, _ *struct{}) (*reply[ClusterReport], error) {
	clusterStatus, leaderErr := h.backend.leaderStatus(ctx)
	var health map[string]string
	if leaderErr != nil {
		ctx, cancel := context.WithTimeout(ctx, healthTimeout)
		defer cancel()
		health = h.backend.control.Health(ctx)
	}
	status, err := inspect(h.backend, func(now node.Now) ClusterReport {
		if leaderErr != nil {
			clusterStatus = h.statusFromView(now, health)
		}
		state := h.backend.State(now)
		return ClusterReport{ClusterStatus: *clusterStatus, Gateway: api.GatewayStatus{
			Name: h.name, Subscribers: state.Subscribers, Mergers: state.Mergers, NewestMS: (state.Newest + 1).Millis(), Replaying: state.Replaying,
			Slow: h.backend.SlowAnswers(now),
		}}
	})
	return &reply[ClusterReport]{status}, err
}

// statusFromView is the status without a leader. Health is what the coordinators that are up say of themselves, by URL.
func (h *clusterHandlers) statusFromView(now node.Now, health map[string]string) *api.ClusterStatus {
	v := h.backend.View()
	status := &api.ClusterStatus{Cluster: v.Cluster.ID, Revision: v.Revision, TimeMS: h.backend.Millis(now), FirstMS: v.Cluster.First.Millis(), Queries: len(v.Queries)}
	for _, n := range v.Nodes {
		s := api.NodeStatus{Name: n.Name, Role: string(n.Role), HTTP: n.HTTP, Machine: n.Machine, Zone: n.Zone, Draining: n.Draining}
		s.Repair, s.Alive = health[n.HTTP]
		status.Nodes = append(status.Nodes, s)
	}
	slices.SortFunc(status.Nodes, func(a, b api.NodeStatus) int { return strings.Compare(a.Name, b.Name) })
	return status
}

func (h *clusterHandlers) plan(ctx context.Context, _ *struct{}) (*reply[*api.Plan], error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	plan, err := h.backend.control.Plan(ctx)
	return &reply[*api.Plan]{plan}, err
}

func (h *clusterHandlers) describeCity(context.Context, *struct{}) (*reply[api.City], error) {
	described, err := inspect(h.backend, func(node.Now) api.City {
		v := h.backend.View()
		c := v.City
		g := &v.City.Grid
		described := api.City{
			BBox: g.Box.Degrees(), FirstMS: v.Cluster.First.Millis(), TimeZone: v.Cluster.TimeZone,
			Grid:  api.Grid{Cols: g.Cols, Rows: g.Rows, WidthDeg: float64(g.Width) / grid.UnitsPerDegree, HeightDeg: float64(g.Height) / grid.UnitsPerDegree},
			CellM: c.CellM, GraceMS: c.GraceMS, LateS: int(c.Schedule.Late()), LaterGracesMS: laterGracesMS(c.Schedule), CommitMS: c.CommitMS, RetentionS: c.RetentionS, ResendHorizonS: c.ResendHorizonS,
			HistoryBinS: c.HistoryBinS, HistoryDays: c.HistoryDays,
		}
		if a := v.Cluster.Archive; a.On() {
			described.ArchiveDays, described.ArchiveMinCount, described.ArchivedMS = a.Days, a.MinCount, a.Before.Millis()
		}
		described.Shards, described.Stations = c.Shards, control.StationsOf(v)
		return described
	})
	return &reply[api.City]{described}, err
}

// leastInCell is the readings that a cell needs in order to be shown to a token that cannot ask about an area of its choice.
// That takes four vehicles that report once a second, so no such token can follow a lone one.
const leastInCell = 10

func (h *clusterHandlers) cells(ctx context.Context, _ *struct{}) (*reply[api.Cells], error) {
	least := h.backend.leastCount(ctx)
	if !access.PrincipalOf(ctx).Has(Manage) {
		least = max(least, leastInCell)
	}
	done := make(chan *wire.CellSpeedsReply, 1)
	if err := h.backend.do(func(now node.Now) error {
		h.backend.CellSpeeds(now, func(r *wire.CellSpeedsReply) { done <- r })
		return nil
	}); err != nil {
		return nil, err
	}
	select {
	case r := <-done:
		cells := api.Cells{
			StartMS: (r.End - reading.Second(r.Seconds)).Millis(), EndMS: r.End.Millis(), Missing: gateway.Ints(r.Silent),
			Cell: []uint32{}, Count: []uint32{}, MedianMPS: []float64{},
		}
		for i, cell := range r.Cells {
			if uint64(r.Counts[i]) >= least {
				cells.Cell = append(cells.Cell, uint32(cell))
				cells.Count = append(cells.Count, r.Counts[i])
				cells.MedianMPS = append(cells.MedianMPS, r.Medians[i].MPS())
			}
		}
		return &reply[api.Cells]{cells}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
