package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/epochs"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// bootstrap creates the cluster once the city file's stations and a pair of mergers are alive, or new nodes have stopped
// arriving.
func (l *leader) bootstrap(now node.Now, b *state.Batch) {
	var present []city.StationID
	mapped := 0
	for _, m := range l.registry.Present(now, view.Station) {
		present = append(present, m.Station)
		if l.topology.Mapped(m.Station) {
			mapped++
		}
	}
	mergers := l.layouts.usableMergers(now)
	wait := l.config.BootstrapAfter
	_, joining := l.registry.NextAdmission()
	switch {
	case len(present) < city.GroupSize || joining || state.Touched(b.Nodes):
		return
	case mapped == len(l.config.City.Stations) && len(mergers) > 0 && len(mergers)%2 == 0:
		wait = 200 * time.Millisecond
	case mapped == len(l.config.City.Stations) || l.config.City.InDataCentre():
		wait = min(wait, mergersSettle)
	}
	if now.Mono-l.registry.LastArrival < wait {
		return
	}
	// An interrupted bootstrap may have left rows behind, so those are dropped.
	b.Groups.Drop = slices.Sorted(maps.Keys(l.state.View.Groups))
	b.Homes.Drop = slices.Sorted(maps.Keys(l.state.View.Homes))
	b.Layouts.Drop = slices.Sorted(maps.Keys(l.state.View.Layouts))
	if len(mergers) > 0 {
		state.Put(&b.Layouts, b.Revision, l.topology.Layout(mergers))
	}
	// Start at the next second to be sealed. Otherwise a city with a long grace would have no answers for that long.
	first := l.clock.Second(now) - reading.Second(l.config.City.Schedule.First()/time.Second)
	b.Cluster = &view.Cluster{ID: l.config.ClusterID, City: l.config.City.File, First: first, RowsForEachBinFrom: first, UnknownPast: !l.firstCluster || l.metAnotherCluster, Replaces: l.metAnotherCluster}
	b.Cluster.Version = l.config.Self.Versions.Newest
	b.Cluster.TimeZone, b.Cluster.FilesZone = l.config.City.TimeZone, l.config.City.TimeZone
	if b.Cluster.UnknownPast {
		l.config.Log.Warn(`windows that reach back before this cluster are incomplete: if the city has had no other, run "gridline found first"`)
		// Subscribers tell a new query from an older one with its id by its greater key, so keys must be above an earlier
		// cluster's.
		b.SkipKeysUntil(first.Millis())
	}
	// Stations get partial views only in a large city. In a smaller one, nearly everything concerns every station.
	if len(l.config.City.Stations) > 3*l.config.Neighbourhood && !l.config.City.InDataCentre() {
		b.Cluster.Neighbourhood = l.config.Neighbourhood
	}
	l.addFirstGroups(b, present, first)
	state.Put(&b.Records, control.StoreMarkKey, []byte(control.NewStoreMark))
	l.tendArchive(now, b)
	l.config.Log.Info("bootstrapping the cluster", "id", b.Cluster.ID, "stations", len(present), "mergers", len(mergers))
}

// addFirstGroups adds a new cluster's groups: the few that the planner chooses, or else one for each station.
func (l *leader) addFirstGroups(b *state.Batch, present []city.StationID, first reading.Second) {
	groups, seats := l.planner.FirstGroups(present)
	if groups == nil {
		for id, seats := range l.topology.FirstSeats(present) {
			state.Put(&b.Groups, id, epochs.NewGroup(id, seats, first))
		}
	}
	for _, g := range groups {
		row := epochs.NewGroup(g.ID, seats[g.Writer], first)
		row.Placed, row.Epochs[0].Shards = true, city.ListShards(g.Shards, g.ID)
		state.Put(&b.Groups, g.ID, row)
		for _, shard := range g.Shards {
			state.Put(&b.Homes, shard, ownership.Home{Group: g.ID})
		}
	}
}

// judgeThePast records whether the city had another cluster before this one. Windows that reach back before this cluster are
// incomplete unless it is known to be the first. An operator can say that it is. But once a node of another cluster has called,
// that overrules any operator.
func (l *leader) judgeThePast(b *state.Batch) {
	switch cluster := l.state.View.Cluster; {
	case cluster.Replaces:
	case l.metAnotherCluster:
		l.config.Log.Warn("a node belongs to another cluster, so windows that reach back before this one are incomplete")
		cluster.UnknownPast, cluster.Replaces = true, true
		b.Cluster = &cluster
	case l.firstCluster && cluster.UnknownPast:
		l.config.Log.Info("an operator has said that this is the city's first cluster")
		cluster.UnknownPast = false
		b.Cluster = &cluster
	}
}

// whyNotBootstrapped says what a new cluster waits for, given how many stations are present.
func whyNotBootstrapped(present int, of *city.City) error {
	reported, next := fmt.Sprintf("%d of %d", present, len(of.Stations)), "it begins once no more nodes arrive"
	if of.InDataCentre() {
		reported = fmt.Sprint(present)
	}
	if present < city.GroupSize {
		next = fmt.Sprint("it needs ", city.GroupSize)
	}
	return fmt.Errorf("waiting to bootstrap the cluster: %s stations have reported, and %s", reported, next)
}
