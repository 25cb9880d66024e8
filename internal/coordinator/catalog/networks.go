package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxNetworks       = 64 // including deleted networks, the oldest of which is dropped to make room
	maxNetworkQueries = 64
	// A network's row has at most maxVersions versions. An older version is forgotten only once no window or bin can need it.
	maxVersions = 64

	// A new version comes into force after leastNotice seconds, and one more for each segmentsPerSecond segments. By then the
	// nodes have loaded it.
	leastNotice       = 3
	segmentsPerSecond = 50_000
)

// networksAfter returns the networks as they will be once b is committed.
func (k *roomKeeper) networksAfter(b *state.Batch) map[string]view.Network {
	networks := map[string]view.Network{}
	maps.Copy(networks, k.View.Networks)
	for key, record := range b.Records.Put {
		if name, isNetwork := view.NetworkOfKey(key); isNetwork {
			networks[name], _ = view.DecodeNetwork(record)
		}
	}
	for _, key := range b.Records.Drop {
		if name, isNetwork := view.NetworkOfKey(key); isNetwork && b.Records.Put[key] == nil {
			delete(networks, name)
		}
	}
	return networks
}

// PutNetwork makes a network, or gives it a new version, whose map is in the store already. Repeating that changes nothing.
func (c *Catalog) PutNetwork(now node.Now, b *state.Batch, put *control.NetworkPut) (_ *view.Network, isNew bool, _ *control.Failure) {
	networks := c.room.networksAfter(b)
	n, known := networks[put.Name]
	isNew = !n.Exists()
	switch {
	case put.Repeats(n):
		return &n, false, nil
	case put.Forbidden(n) != nil:
		return nil, false, put.Forbidden(n)
	case isNew && !put.Administers && !leavesNetworks(networks, put.Owner):
		return nil, false, overShare(put.Owner, "networks", maxNetworks)
	case isNew:
		n.Name, n.Owner, n.Deleted = put.Name, put.Owner, false
	}
	millis, timeKnown := c.StationTime(now)
	if !timeKnown {
		return nil, false, control.ErrUnavailable.WithDetail("no station has confirmed the time yet, and a network's version is dated by it")
	}
	v := put.Version
	v.CreatedMS = millis
	for _, q := range b.Queries.OnNetworks() { // No query that exists may seem to be newer than this version.
		v.CreatedMS = max(v.CreatedMS, q.FirstCreated()+1)
	}
	if known { // Gateways tell the later of two versions by this.
		v.CreatedMS = max(v.CreatedMS, n.Newest().CreatedMS+1)
	}
	v.Since = reading.SecondOf(v.CreatedMS) + leastNotice + reading.Second(v.Segments/segmentsPerSecond)
	if known {
		v.Since = max(v.Since, n.Newest().Since)
	}
	if len(n.Versions) == maxVersions {
		isUsed := slices.ContainsFunc(b.Queries.OnNetworks(), func(q *view.Query) bool { return q.Network == n.Name }) // A deleted one may lack bins.
		if isUsed && n.Versions[1].Since >= c.View.KeptFrom(c.City.Schedule.Retained(reading.SecondOf(millis))) {
			return nil, false, control.ErrOverLimit.WithDetail("network %q has had %d versions in the time whose readings the stations still keep; try again later", n.Name, maxVersions)
		}
		n.Versions = n.Versions[1:]
	}
	n.Versions = append(slices.Clip(n.Versions), v)
	networks[n.Name] = n
	if refusal := cmp.Or(c.room.refusalOfVersion(now, b, networks, n), makeRoomForNetwork(b, networks)); refusal != nil {
		return nil, false, refusal
	}
	state.Put(&b.Records, view.NetworkPrefix+n.Name, n.Encode())
	return &n, isNew, nil
}

// leavesNetworks reports whether an owner may have one more network. The root always may.
func leavesNetworks(networks map[string]view.Network, owner string) bool {
	own, taken := 0, 0
	for _, n := range networks {
		if n.Exists() {
			taken++
		}
		if n.Exists() && n.Owner == owner {
			own++
		}
	}
	return owner == "" || limits.LeavesEnough(own, taken, maxNetworks)
}

func overShare(owner, what string, places int) *control.Failure {
	return control.ErrOverLimit.WithDetail("a cluster has room for %d %s, and token %q may have no more of them than it leaves free; an administrator may", places, what, owner)
}

// makeRoomForNetwork drops the row of a deleted network, if there are too many with the new one.
func makeRoomForNetwork(b *state.Batch, networks map[string]view.Network) *control.Failure {
	if len(networks) <= maxNetworks {
		return nil
	}
	unneeded := slices.DeleteFunc(slices.Sorted(maps.Keys(networks)), func(name string) bool {
		return !networks[name].Deleted || slices.ContainsFunc(b.Queries.OnNetworks(), func(q *view.Query) bool { return q.Network == name })
	})
	if len(unneeded) == 0 {
		return control.ErrOverLimit.WithDetail("the cluster has %d networks already", maxNetworks)
	}
	state.Drop(&b.Records, view.NetworkPrefix+unneeded[0])
	return nil
}

// DeleteNetwork deletes a network that no query is on.
func (c *Catalog) DeleteNetwork(b *state.Batch, put *control.NetworkPut) *control.Failure {
	n := c.room.networksAfter(b)[put.Name]
	switch users := queriesOn(b, put.Name); {
	case !n.Exists():
		return nil
	case put.Forbidden(n) != nil:
		return put.Forbidden(n)
	case len(users) > 0:
		return control.ErrConflict.WithDetail("query %q is on network %q; delete that first", users[0].ID, n.Name)
	}
	n.Deleted = true
	state.Put(&b.Records, view.NetworkPrefix+n.Name, n.Encode())
	return nil
}

// queriesOn returns the queries on a network that are not deleted, in order of id.
func queriesOn(b *state.Batch, network string) []*view.Query {
	return slices.DeleteFunc(b.Queries.OnNetworks(), func(q *view.Query) bool { return q.Network != network || view.IsDeletedRow(q.ID) })
}

// admitOnNetwork refuses a query on a network that does not exist, or one too many on networks. Otherwise it sets the query's
// estimate of memory from the network. It returns the time at which the query counts as made, which is not before the network's
// newest version was.
func (c *Catalog) admitOnNetwork(b *state.Batch, q *view.Query, quota *quota, created int64) (int64, *control.Failure) {
	if q.Network == "" {
		return created, nil
	}
	n, known := c.room.networksAfter(b)[q.Network]
	if !known || n.Deleted {
		return 0, control.ErrInvalid.WithDetail("network: there is no network %q", q.Network)
	}
	others := b.Queries.OnNetworks()
	own := slices.DeleteFunc(slices.Clone(others), func(other *view.Query) bool { return other.Owner != q.Owner })
	switch {
	case q.Changed != nil:
	case len(others) >= maxNetworkQueries:
		return 0, control.ErrOverLimit.WithDetail("the cluster has %d queries on networks already%s", maxNetworkQueries, withDeleted(b))
	case quota.shares && !limits.LeavesEnough(len(own), len(others), maxNetworkQueries):
		return 0, overShare(q.Owner, "queries on networks", maxNetworkQueries)
	}
	q.Memory = n.Newest().MatcherBytes + n.Newest().WindowBytes(&q.Spec)
	return max(created, n.Newest().CreatedMS), nil
}

// tableBytes returns the memory that some queries' answers and their networks' maps take at each gateway. It is not part of the
// queries' Kept, since it changes with each version of their networks.
func (k *roomKeeper) tableBytes(now node.Now, networks map[string]view.Network, queries []*view.Query) (bytes int) {
	mapBytes := map[string]int{}
	for _, q := range queries {
		if view.IsDeletedRow(q.ID) {
			continue
		}
		table, kept := 0, reading.SecondOf(k.Clock.Millis(now))-limits.GatewayRetentionSeconds
		for _, v := range networks[q.Network].InUse(q, kept-reading.Second(q.Window)-q.Delay, view.Never, 0) {
			table, mapBytes[v.Version] = max(table, v.TableBytes(&q.Spec)), v.MapBytes
		}
		bytes += table * q.WindowsKept(limits.GatewayRetentionSeconds, k.City.Schedule)
	}
	for _, b := range mapBytes {
		bytes += b
	}
	return bytes
}

// refusalOfVersion returns why there is no room for a network's newest version beside the others, or nil.
func (k *roomKeeper) refusalOfVersion(now node.Now, b *state.Batch, networks map[string]view.Network, n view.Network) *control.Failure {
	users := queriesOn(b, n.Name)
	if len(users) == 0 {
		return nil
	}
	k.measure(now, b)
	if needed, free := k.tableBytes(now, networks, b.Queries.OnNetworks()), k.gatewayMemory-b.Queries.Usage.Kept; needed > free {
		return control.ErrOverLimit.WithDetail("the gateways are short of memory: with this map the networks' answers need %.0f MB, and %.0f MB are left. "+
			"A smaller map, or a longer refresh_s in its queries, needs less", float64(needed)/megabyte, float64(max(0, free))/megabyte)
	}
	beside, queries := view.Query{Spec: view.Spec{Network: n.Name}}, b.Queries.OnNetworks()
	refusal := k.refusalByMergers(now, &beside, func(room *wire.MergerRoom) *control.Failure {
		beside.Memory = k.growth(now, networks, queries, room)
		return k.refusalBy(now, room, &beside)
	})
	if refusal != nil {
		return refusal.WithDetail("the new map must fill beside the earlier ones, as one more query, and %s. "+
			"An earlier map gives back its room when its last window has ended, and its last bin has had its late readings", refusal.Detail)
	}
	return nil
}

// growth returns by how much some queries will outgrow what a merger reports, once it has loaded all their maps and filled a window
// for each. So it does not matter which versions the merger had heard of when it reported.
func (k *roomKeeper) growth(now node.Now, networks map[string]view.Network, queries []*view.Query, room *wire.MergerRoom) (bytes int) {
	const workTime = 15 // seconds, in which a window is answered and a bin is written
	second, length := reading.SecondOf(k.Clock.Millis(now))-workTime, reading.Second(k.City.HistoryBinS)
	loaded := map[string]bool{}
	for _, q := range queries {
		if view.IsDeletedRow(q.ID) {
			continue
		}
		firstBin := view.Never
		if q.KeepsHistory() {
			firstBin = k.City.Schedule.OldestBinTaken(second/length*length, length)
		}
		measured, isMeasured := room.OnNetworks[q.Key]
		bytes += measured.Window - measured.Used
		windows := 0
		for i, u := range networks[q.Network].InUse(q, second-reading.Second(q.Window)-q.Delay, firstBin, length) {
			if !loaded[u.Version] && (i > 0 || isMeasured) { // A query that is not measured was admitted with its first map.
				bytes += u.MatcherBytes
			}
			loaded[u.Version] = true
			if u.Windows {
				windows++
			}
			if u.Windows && windows > 1 {
				bytes += max(measured.Window, u.WindowBytes(&q.Spec))
			}
		}
	}
	return max(bytes, 0)
}
