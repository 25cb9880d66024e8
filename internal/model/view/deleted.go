package view

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Deleted query keeps its row until the store of history has its last bins and its definition.
// The row has another id, so that the query's own is free at once.
type Deleted struct {
	*Query
	AtMS int64
}

// deletedPrefix begins the id of such a row. No query's id may.
const deletedPrefix = "\x00"

// IsDeletedRow reports whether an id names a deleted query's row.
func IsDeletedRow(id string) bool { return strings.HasPrefix(id, deletedPrefix) }

// RowID is the id of the deleted query's row. It includes the time of deletion, because one query can get two such rows: a commit that is
// cut short may store the row and leave the query, which is then deleted again.
func (d Deleted) RowID() string { return fmt.Sprintf("%s%d/%d/%s", deletedPrefix, d.AtMS, d.Key, d.ID) }

// Row returns the query as the coordinators store and send it.
func (d Deleted) Row() *Query {
	row := *d.Query
	row.ID = d.RowID()
	return &row
}

// DeletedOf is the inverse of Row.
func DeletedOf(row *Query) Deleted {
	at, rest, _ := strings.Cut(strings.TrimPrefix(row.ID, deletedPrefix), "/")
	d := Deleted{Query: new(*row)}
	_, d.ID, _ = strings.Cut(rest, "/")
	d.AtMS, _ = strconv.ParseInt(at, 10, 64)
	return d
}

// End is the end of the query's last bin.
func (d Deleted) End(c *city.City) reading.Second {
	bin := reading.Second(c.HistoryBinS)
	return c.Schedule.Open(d.AtMS) / bin * bin
}

// ArrivalsEnd is the end of the last bin in which late readings can be added to the query's bins.
func (d Deleted) ArrivalsEnd(c *city.City) reading.Second {
	return c.Schedule.ArrivalsEnd(d.End(c), reading.Second(c.HistoryBinS))
}

// AwaitsBins reports whether mergers may still have bins of a deleted query to write, or additions to them.
func (v *View) AwaitsBins(d Deleted) bool {
	return d.End(v.City) > d.FirstBin(reading.Second(v.City.HistoryBinS)) && d.ArrivalsEnd(v.City) > v.Cluster.Recorded
}

// Row returns the standing or deleted query whose row has an id, or nil.
func (v *View) Row(id string) *Query {
	if IsDeletedRow(id) {
		return v.Deleted[id].Query
	}
	return v.Queries[id]
}

// SetRows gives an update its changes to the rows of standing and deleted queries. It takes over their maps.
func (u *Update) SetRows(rows Changes[string, *Query]) {
	u.Queries = Changes[string, *Query]{Put: rows.Put, Kept: rows.Kept}
	u.Deleted = Changes[string, Deleted]{Put: map[string]Deleted{}, Kept: map[string]bool{}}
	for id, row := range rows.Put {
		if IsDeletedRow(id) {
			u.Deleted.Put[id] = DeletedOf(row)
			delete(rows.Put, id)
		}
	}
	for id := range rows.Kept {
		if IsDeletedRow(id) {
			u.Deleted.Kept[id] = true
			delete(rows.Kept, id)
		}
	}
	for _, id := range rows.Drop {
		if IsDeletedRow(id) {
			u.Deleted.Drop = append(u.Deleted.Drop, id)
		} else {
			u.Queries.Drop = append(u.Queries.Drop, id)
		}
	}
}
