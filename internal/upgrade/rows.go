package upgrade

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A raftRow is what is still needed of a group's old row. Each format has some of these fields.
type raftRow struct {
	Members, InitialMembers, Leaving, Formers []city.StationID
	Founders                                  []city.StationID // InitialMembers in format 1
	Watchers                                  []city.StationID // In a row of 0.3.0, which has no Signature, nothing else names a substitute that has left.
	Signature                                 []byte

	Epoch                        uint32
	First, End, Handover, Sealed reading.Second
	Committed                    uint64
	Bootstrapping                bool
	Predecessors                 []raftRow // stopped logs whose last seconds were not yet settled

	Void    []view.SecondRange                         // seconds that were sealed again after a loss
	Vouched []struct{ End, RanThrough reading.Second } // seconds in which two logs may have saved readings
}

// Group converts a group's row from before 0.8.0. g has been decoded from the bytes in stored. If it has no epochs yet, Group reads the
// Raft fields from those bytes and fills in g.Inherited. Seconds that the old row distrusted become masks.
func Group(g *view.Group, stored []byte) error {
	if len(g.Epochs) > 0 || g.Inherited != nil {
		return nil
	}
	var old raftRow
	if err := cbor.Unmarshal(stored, &old); err != nil {
		return err
	}
	past := &view.Inherited{}
	if old.Signature == nil {
		past.Keepers = old.Watchers
	}
	for _, log := range append(old.Predecessors, old) {
		past.Keepers = union(past.Keepers, log.Members, log.InitialMembers, log.Founders, log.Leaving, log.Formers)
		past.Logs = append(past.Logs, view.OldLog{
			Number: log.Epoch, First: log.First, End: log.End, Voters: union(log.Members, log.Leaving),
			Committed: log.Committed, Unused: log.Bootstrapping, Handover: log.Handover, Sealed: log.Sealed,
		})
	}
	for _, v := range old.Vouched {
		old.Void = append(old.Void, view.SecondRange{From: v.End, Through: v.RanThrough})
	}
	for _, span := range old.Void {
		if span.From <= span.Through {
			g.Masks = g.Masks.With(span, true)
		}
	}
	if g.InitialMembers == nil {
		g.InitialMembers = old.Founders
	}
	g.Inherited, g.First = past, past.Logs[0].First
	return nil
}

func union(lists ...[]city.StationID) []city.StationID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// Cluster sets RowsForEachBinFrom in a cluster's row that an earlier release wrote, to the second after the newest that such a release
// is known to have sealed. records has how far the epochs that are not closed have got.
//
// A later second could be one in which readings have arrived since the upgrade. An earlier one would ask for rows that nobody makes, of
// the queries that the earlier release had deleted or backfilled since.
func Cluster(c *view.Cluster, groups map[city.StationID]view.Group, records map[epoch.ID]reading.Second) {
	if c.RowsForEachBinFrom != 0 {
		return
	}
	c.RowsForEachBinFrom = max(c.First, c.Recorded, c.MostlyArchived())
	for _, g := range groups {
		for i := range g.Epochs {
			if e := &g.Epochs[i]; e.Version == 0 {
				c.RowsForEachBinFrom = max(c.RowsForEachBinFrom, e.Record.Second+1, records[e.ID]+1)
			}
		}
	}
}

// IsRetired reports whether a key is that of a row which only releases before 0.8.0 used. Such a row can be deleted.
func IsRetired(key string) bool {
	return key == "witnesses" || key == "record/cluster/terms" || key == "token/tokens/list"
}
