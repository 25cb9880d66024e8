package node

import (
	"maps"
	"reflect"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// No two partial views are the same, so an empty station pieces one together from the rows on which two lenders agree.
// The other members of each of its groups have all that it needs for that group. It cannot know which groups those are,
// and their members may start at any time. So it starts with the first, and adds the others as their members call.

// piecing reports whether the station runs on such a view.
func (a *Attached) piecing() bool { return a.offline.loan.pieced && a.view.Offline }

// addPieces takes what a new offer has in common with each earlier one.
func (a *Attached) addPieces(now Now, from string) {
	l := &a.offline.loan
	offer := l.offers[from]
	for _, name := range slices.Sorted(maps.Keys(l.offers)) {
		other := l.offers[name]
		if name == from || other == nil || !reflect.DeepEqual(offer.Cluster, other.Cluster) {
			continue
		}
		u, ownGroups := a.commonRows(from, name)
		if ownGroups == 0 {
			continue
		}
		if !l.pieced {
			a.offline.log.Warn("piecing a view together", "from", []string{from, name})
			u.Cluster, u.Revision = offer.Cluster, min(offer.Revision, other.Revision)
			u.Records.Put = common(offer.Records.Put, other.Records.Put, nil)
		} else {
			u.Since, u.Revision = a.view.Revision, a.view.Revision
		}
		if u.Revision <= 0 || !l.pieced && u.Nodes.Put[a.registration.Self.Name].Place() != a.registration.Self.Place() || a.view.Apply(u) != nil {
			continue
		}
		a.view.Offline, l.pieced, l.taken = true, true, true
		if a.started {
			a.role.ApplyView(now, &a.view, u)
		}
	}
}

// commonRows returns the rows that two lenders agree on and the view lacks, and how many are of the station's own groups.
// Such a row is taken only from the group's members, since they have checked that it is not out of date.
func (a *Attached) commonRows(lender, otherLender string) (u *view.Update, ownGroups int) {
	offer, other := a.offline.loan.offers[lender], a.offline.loan.offers[otherLender]
	u = &view.Update{}
	u.Nodes.Put = common(offer.Nodes.Put, other.Nodes.Put, a.view.Nodes)
	u.Plan.Put = common(offer.Plan.Put, other.Plan.Put, a.view.Plan)
	u.Groups.Put = common(essence(offer).Groups.Put, essence(other).Groups.Put, a.view.Groups)
	for id, g := range u.Groups.Put {
		names := func(name string) bool {
			return slices.ContainsFunc(g.Stations(), func(s city.StationID) bool { return s.Name() == name })
		}
		if own := names(a.registration.Self.Name); own && names(lender) && names(otherLender) {
			ownGroups++
		} else if own {
			delete(u.Groups.Put, id)
			continue
		}
		first, second := offer.Groups.Put[id], other.Groups.Put[id]
		further := a.furtherRow(offer.Cluster.ID, id, first, second)
		g.Committed, g.Signature, g.Bootstrapping = further.Committed, further.Signature, first.Bootstrapping && second.Bootstrapping
		g.RowSignature = further.RowSignature
		u.Groups.Put[id] = g
	}
	return u, ownGroups
}

// common returns the rows that are the same in two tables, and are not yet known.
func common[K comparable, V any](first, second, known map[K]V) map[K]V {
	rows := map[K]V{}
	for key, row := range first {
		_, isKnown := known[key]
		if other, listed := second[key]; listed && !isKnown && reflect.DeepEqual(row, other) {
			rows[key] = row
		}
	}
	return rows
}
