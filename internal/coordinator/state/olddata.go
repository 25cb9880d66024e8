package state

import (
	"github.com/gridline/gridline/internal/coordinator/querylog"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade"
)

// upgradeRow completes a row that has just been decoded from stored, in case an earlier release wrote it.
func upgradeRow(row any, stored []byte) error {
	if g, ok := row.(*view.Group); ok {
		return upgrade.Group(g, stored)
	}
	return nil
}

// upgradeCluster does the same for the cluster's row, once all rows have been loaded.
func (s *State) upgradeCluster(found *loaded) {
	if found.Cluster == nil {
		return
	}
	records := map[epoch.ID]reading.Second{}
	for _, some := range s.Progress.Records {
		for _, r := range some {
			records[r.Epoch] = max(records[r.Epoch], r.Link.Second)
		}
	}
	upgrade.Cluster(found.Cluster, found.Groups.Put, records)
}

// retire reports whether only earlier releases used a row, and if so has the next commit delete the row.
func (s *State) retire(key string) bool {
	if !upgrade.IsRetired(key) {
		return false
	}
	s.retired = append(s.retired, key)
	return true
}

// addSingle takes a query, or its tombstone, that an earlier release stored in a row of its own.
func (l *loaded) addSingle(id string, revision int64, value []byte) (err error) {
	q := view.Tombstone(id)
	if len(value) > 0 {
		err = decoding.Unmarshal(value, q)
	}
	l.singles = append(l.singles, querylog.Change{Revision: revision, Query: q})
	return err
}
