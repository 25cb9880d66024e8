// Package view is what the coordinators know, as every other node sees it.
//
// A view is advice about where things are and what is wanted. It may be stale, and no count
// depends on it: who owns a slot in a given second is decided in the stations' logs alone.
//
// A row is one entry of the view's tables, such as a group's or a query's. A record is a key and a value that the view carries for other
// packages, such as an alert rule. A revision counts the commits of the coordinators' store. "The store" alone is the store of history.
package view

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
)

// A View is the cluster at one revision. Stations are sent no layouts, queries or deliveries, and in a large city only
// a part of the rest (partial.go). Mergers are sent only the queries near their territories.
type View struct {
	Revision int64
	LastKey  uint64 // of the newest query, which a merger may not have been sent
	Cluster  Cluster
	City     *city.City // nil until the cluster is bootstrapped

	Nodes      map[string]Node
	Groups     map[city.StationID]Group
	Homes      ownership.Homes
	Layouts    map[int64]Layout
	Queries    map[string]*Query  // empty at the coordinators, which keep them packed
	Deleted    map[string]Deleted // by the id of its row; likewise
	Plan       map[grid.Cell]CellPlan
	Deliveries map[city.StationID]Delivery // only the deliveries that differ from UsualDelivery
	Records    map[string][]byte           // whatever else is durable, such as alert rules, by "kind/id"

	Networks map[string]Network // by name, as the records have them; it is replaced, and never changed

	Distant Directory // of the groups that a station has looked up
	Banned  []string  // in a partial view, which may lack their rows: all stations that are banned
}

// Cluster is fixed at bootstrap, but for Version, UnknownPast, Replaces, AddedGraces, Sources, the time zone and what it says of the store.
type Cluster struct {
	ID    string
	City  city.File
	First reading.Second // it has no readings of an earlier second

	// Version says which formats the nodes write. It never falls.
	Version version.Cluster `cbor:",omitempty"`

	// UnknownPast says that another cluster, whose disks are lost, may have saved readings of the seconds before First.
	UnknownPast bool `cbor:",omitempty"`
	// Replaces says that a node of such a cluster has called. The past then stays unknown, whatever an operator says.
	Replaces bool `cbor:",omitempty"`

	// AddedGraces are the raises of late_s, in order. None is ever removed.
	AddedGraces []AddedGraces `cbor:",omitempty"`

	Archive     Archive `cbor:",omitzero"`
	ArchiveLead Lead    `cbor:",omitzero"`
	// ArchivedFrom is the second of arrival with which the archive began, when it was last turned on.
	ArchivedFrom reading.Second `cbor:",omitempty"`
	// Recorded is a second of arrival before which history needs no frames. It is 0 only until the leader has set the first.
	Recorded    reading.Second `cbor:",omitempty"`
	HistoryLead Lead           `cbor:",omitzero"`
	// RowsForEachBinFrom, unless 0, is a second from which history has a row for each bin of arrival. 0.9.0 wrote fewer.
	RowsForEachBinFrom reading.Second `cbor:",omitempty"`

	Succession Succession `cbor:",omitzero"`
	// MasksUnsure, unless 0, is when a station last came back from a snapshot that may be of the coordinators too.
	// The store may then have masks that the view lacks, so no window is complete until a gateway has compared them.
	MasksUnsure reading.Second `cbor:",omitempty"`

	// Only 0.9.0 set the next two fields, when it copied the history of a cluster that overlapped this one. Before AdoptedTo
	// the archive may have readings that the stations lack. Foreign means the same as Succession.BinsAlone.
	AdoptedTo reading.Second                  `cbor:",omitempty"`
	Adopted   struct{ Foreign []SecondRange } `cbor:",omitzero"`

	Sources []Source `cbor:",omitempty"` // oldest first

	// TimeZone is the zone of the city's clocks, or empty if it has none. FilesZone is the last on which the coordinators' city files have agreed.
	TimeZone  string `cbor:",omitempty"`
	FilesZone string `cbor:",omitempty"`

	// Neighbourhood is how many of its nearest neighbours a station hears of. With 0 it hears of all.
	Neighbourhood int `cbor:",omitempty"`
}

// A Source has held a lease (package lease), and has not been forgotten.
type Source struct {
	Name   string
	ID     city.StationID // by which frames name it; it is negative
	Silent bool           `cbor:",omitempty"`
	Token  string         `cbor:",omitempty"` // that first named it; empty for the root

	// Owned says that only Token and the root may renew it. One that was named in cluster version 9 may have programs with other tokens.
	Owned bool `cbor:",omitempty"`
}

// FindSource returns the index of the source that has a name, or -1.
func FindSource(all []Source, name string) int {
	return slices.IndexFunc(all, func(s Source) bool { return s.Name == name })
}

// JudgeRenewal returns Taken if a token may renew a source that is among all, or may add it.
func JudgeRenewal(all []Source, name, token string) lease.Outcome {
	own := 0
	for _, s := range all {
		switch {
		case s.Name == name && (!s.Owned || lease.MayRenew(token, s.Token)):
			return lease.Taken
		case s.Name == name:
			return lease.NotOwner
		case s.Token == token:
			own++
		}
	}
	if !lease.HasRoom(token, own, len(all)) {
		return lease.NoRoom
	}
	return lease.Taken
}

// AddedGraces is a raise of late_s, to the largest of GracesMS less the grace. A raise takes two commits. After the first, each group takes
// it up with its next epoch. The second sets Everywhere, and users are promised the longer late_s only from that second on.
type AddedGraces struct {
	GracesMS   []int
	From       reading.Second // no earlier second has it
	Everywhere reading.Second `cbor:",omitempty"` // every group has it from this second on; 0 while some group lacks it
}

// GraceNotice is how long after its commit a raise begins at the soonest. By then every group that is in touch has it.
const GraceNotice reading.Second = 10

// An Update takes a view from one revision to a later one.
type Update struct {
	Since    int64 // the revision that it applies to; 0 for a snapshot of the whole view
	Revision int64
	Author   uint32   `cbor:",omitempty"` // the leader's term that committed Revision, if that is remembered
	LastKey  uint64   `cbor:",omitempty"`
	Cluster  *Cluster `cbor:",omitempty"`
	Banned   []string `cbor:",omitempty"` // as in View: each update of a partial view has them all

	Nodes      Changes[string, Node]                 `cbor:",omitzero"`
	Groups     Changes[city.StationID, Group]        `cbor:",omitzero"`
	Homes      Changes[city.ShardID, ownership.Home] `cbor:",omitzero"`
	Layouts    Changes[int64, Layout]                `cbor:",omitzero"`
	Queries    Changes[string, *Query]               `cbor:",omitzero"`
	Deleted    Changes[string, Deleted]              `cbor:"-"` // see SetRows
	Plan       Changes[grid.Cell, CellPlan]          `cbor:",omitzero"`
	Deliveries Changes[city.StationID, Delivery]     `cbor:",omitzero"`
	Records    Changes[string, []byte]               `cbor:",omitzero"`
}

// Changes are the rows of one table that were written or removed. A row in Put may be unchanged.
type Changes[K comparable, V any] struct {
	Put  map[K]V
	Drop []K

	// Encoded are further rows, each encoded once for all who are sent it. They arrive in Put.
	Encoded []byte `cbor:",omitempty"`
	// Kept are further rows of a snapshot, which its receiver has found to be in its view already.
	Kept map[K]bool `cbor:"-"`
}

// AppliesTo reports whether the update is right for a view at a revision.
func (u *Update) AppliesTo(revision int64) bool { return u.Since <= revision }

// Apply moves the view to u.Revision. When u is a snapshot, Apply fills in its Drop
// lists, so that the caller can treat every update as a list of changes.
func (v *View) Apply(u *Update) error {
	if u.Cluster != nil && v.City == nil {
		c, err := city.New(u.Cluster.City)
		if err != nil {
			return err
		}
		c.Schedule = c.Schedule.Since(u.Cluster.First)
		v.Cluster, v.City = *u.Cluster, c
		v.Cluster.AddedGraces = nil
	}
	if u.Cluster != nil {
		v.Cluster.Archive, v.Cluster.ArchiveLead, v.Cluster.Recorded = u.Cluster.Archive, u.Cluster.ArchiveLead, u.Cluster.Recorded
		v.Cluster.Succession, v.Cluster.MasksUnsure = u.Cluster.Succession, u.Cluster.MasksUnsure
		v.Cluster.ArchivedFrom, v.Cluster.HistoryLead, v.Cluster.AdoptedTo = u.Cluster.ArchivedFrom, u.Cluster.HistoryLead, u.Cluster.AdoptedTo
		v.Cluster.Adopted = u.Cluster.Adopted
		v.Cluster.Sources, v.Cluster.Version = u.Cluster.Sources, u.Cluster.Version
		v.Cluster.TimeZone, v.Cluster.FilesZone = u.Cluster.TimeZone, u.Cluster.FilesZone
		if err := v.addGraces(u.Cluster.AddedGraces); err != nil {
			return err
		}
	}
	if c := u.Cluster; c != nil && (c.UnknownPast != v.Cluster.UnknownPast || c.Replaces != v.Cluster.Replaces) {
		v.Cluster.UnknownPast, v.Cluster.Replaces = c.UnknownPast, c.Replaces
	}
	snapshot := u.Since == 0
	apply(&v.Nodes, &u.Nodes, snapshot)
	apply(&v.Groups, &u.Groups, snapshot)
	if snapshot || len(u.Homes.Put)+len(u.Homes.Drop) > 0 {
		homes := maps.Clone((map[city.ShardID]ownership.Home)(v.Homes)) // Other goroutines may be reading the old one.
		apply(&homes, &u.Homes, snapshot)
		v.Homes = homes
	}
	apply(&v.Layouts, &u.Layouts, snapshot)
	apply(&v.Queries, &u.Queries, snapshot)
	apply(&v.Deleted, &u.Deleted, snapshot)
	apply(&v.Plan, &u.Plan, snapshot)
	apply(&v.Deliveries, &u.Deliveries, snapshot)
	apply(&v.Records, &u.Records, snapshot)
	v.applyNetworks(&u.Records)
	v.Revision, v.Banned = u.Revision, u.Banned
	v.LastKey = max(v.LastKey, u.LastKey)
	return nil
}

// addGraces takes the additions that are new to the view. It replaces the city, which others may be reading.
func (v *View) addGraces(all []AddedGraces) (err error) {
	for i := len(v.Cluster.AddedGraces); i < len(all); i++ {
		c := *v.City
		if c.Schedule, err = c.Schedule.With(all[i].GracesMS, all[i].From); err != nil {
			return fmt.Errorf("a raise of late_s: %w", err)
		}
		v.City = &c
	}
	v.Cluster.AddedGraces = slices.Clip(all)
	return nil
}

// TakenUp says how far a raise of late_s has got, given the grace and the new late_s together. lacking lists, in order, the groups that
// have no epoch with the raise yet, and all other groups have it from the second from on. A pending epoch does not count, since it is not
// known where it will begin.
func (v *View) TakenUp(graceMS int) (from reading.Second, lacking []city.StationID) {
	for id, g := range v.Groups {
		if i := slices.IndexFunc(g.Epochs, func(e epoch.Epoch) bool { return e.First != 0 && v.City.Schedule.GraceMS(e.Late()) >= int64(graceMS) }); i >= 0 {
			from = max(from, g.Epochs[i].First)
		} else if !g.Retired { // A retired group takes no readings, and gets no further epoch.
			lacking = append(lacking, id)
		}
	}
	slices.Sort(lacking)
	return from, lacking
}

// Snapshot returns the update that makes any view equal to this one. It shares the view's tables.
func (v *View) Snapshot() *Update {
	u := &Update{Revision: v.Revision, LastKey: v.LastKey, Banned: v.Banned}
	if v.City != nil {
		u.Cluster = new(v.Cluster)
	}
	u.Nodes.Put = v.Nodes
	u.Groups.Put = v.Groups
	u.Homes.Put = v.Homes
	u.Layouts.Put = v.Layouts
	u.Queries.Put = v.Queries
	u.Deleted.Put = v.Deleted
	u.Plan.Put = v.Plan
	u.Deliveries.Put = v.Deliveries
	u.Records.Put = v.Records
	return u
}

func apply[K interface {
	~string | ~int32 | ~int64 | ~uint32
}, V any](table *map[K]V, c *Changes[K, V], snapshot bool) {
	if *table == nil {
		*table = make(map[K]V, len(c.Put))
	}
	if snapshot {
		c.Drop = nil
	}
	if snapshot && len(c.Kept) < len(*table) {
		for k := range *table {
			if _, put := c.Put[k]; !put && !c.Kept[k] {
				c.Drop = append(c.Drop, k)
			}
		}
		slices.Sort(c.Drop)
	}
	for _, k := range c.Drop {
		delete(*table, k)
	}
	maps.Copy(*table, c.Put)
}

// IsUpgraded reports whether 0.9.0 or an earlier release has run the cluster for long enough to store any history.
func (c *Cluster) IsUpgraded() bool {
	return c.RowsForEachBinFrom == 0 || c.RowsForEachBinFrom > c.First
}
