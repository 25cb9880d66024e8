package history

import (
	"cmp"
	"context"
	"encoding/json"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/querypack"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// The store has the definition of every query that has a bin in it, since whoever writes bins calls Define first. So any copy of the
// store can list, read and mend the history of a query that the coordinators have forgotten.
//
// A definition has three parts, and each writer adds those that it knows and the store lacks: the query's row, which is written once;
// its description as the API shows it, which mergers are not sent; and the time of its deletion.

// A Deleted is the description of a deleted query.
type Deleted struct {
	api.DeletedQuery
	BBox [4]float64 `json:"bbox"`
}

// A Definition is what a writer knows of a query. It has a Query or a Description.
type Definition struct {
	Query       *view.Query
	Description *Deleted
	DeletedMS   int64 // 0 while it stands

	entry entry
}

func (d *Definition) newEntry() entry {
	if d.Query == nil {
		return entry{First: d.Description.FirstGeneration, Last: d.Description.Generation, IDHash: hashOfID(d.Description.ID), DeletedMS: d.DeletedMS}
	}
	return entry{First: d.Query.HistoryKey(), Last: d.Query.Key, IDHash: hashOfID(d.Query.ID), DeletedMS: d.DeletedMS}
}

func hashOfID(id string) uint32 { return crc32.ChecksumIEEE([]byte(id)) }

// Define stores what the store lacks of some standing queries' definitions. It must have succeeded before any of their bins is written.
func (h *History) Define(ctx context.Context, queries []*view.Query) error {
	all := make([]Definition, len(queries))
	for i, q := range queries {
		all[i].Query = q
	}
	return h.AddDefinitions(ctx, all)
}

// DefineDeleted is Define for deleted queries. It skips queries whose history is being removed.
func (h *History) DefineDeleted(ctx context.Context, queries []view.Deleted) error {
	if len(queries) == 0 {
		return nil
	}
	before, err := h.Tombstones(ctx)
	if err != nil {
		return err
	}
	var all []Definition
	for _, d := range queries {
		if _, removed := slices.BinarySearch(before, d.HistoryKey()); !removed {
			all = append(all, Definition{Query: d.Query, DeletedMS: d.AtMS})
		}
	}
	if err := h.AddDefinitions(ctx, all); err != nil {
		return err
	}
	after, err := h.Tombstones(ctx)
	if err != nil {
		return err
	}
	return h.forget(ctx, slices.DeleteFunc(after, func(first uint64) bool {
		_, known := slices.BinarySearch(before, first)
		return known || !slices.ContainsFunc(all, func(d Definition) bool { return d.Query.HistoryKey() == first })
	}))
}

// AddDefinitions stores what the store lacks of some definitions. It sorts the slice.
func (h *History) AddDefinitions(ctx context.Context, all []Definition) error {
	if len(all) == 0 {
		return nil
	}
	for i := range all {
		all[i].entry = all[i].newEntry()
	}
	slices.SortFunc(all, func(a, b Definition) int { return compareEntries(a.entry, b.entry) })
	all = slices.CompactFunc(all, func(a, b Definition) bool { return a.entry.First == b.entry.First })
	generations := make([]uint64, len(all))
	for i := range all {
		generations[i] = all[i].entry.First
	}
	return h.withIndex(ctx, generations, true, func(x *index) error {
		w := definitionsWriter{History: h}
		for _, d := range all {
			e := d.entry
			stored := x.of(e.First)
			var row, description []byte
			if d.Query != nil && (stored.row == nil || d.takesOverFrom(stored.row)) {
				row = querypack.RecordOf(d.Query)
			}
			if stored.description == nil || stored.description.Last < e.Last {
				description = d.description()
			}
			if row == nil && description == nil && (e.DeletedMS == 0 || compareEntries(e, *stored.newest) >= 0) {
				continue
			}
			if err := w.add(ctx, e, row, description); err != nil {
				return err
			}
		}
		return w.flush(ctx)
	})
}

// takesOverFrom reports whether the query continues the history of an earlier query that wrote an entry. Its own row must then be
// stored too, since the earlier query may have had another id or min_count.
func (d *Definition) takesOverFrom(e *entry) bool {
	return d.Query.Continues.Key != 0 && e.Last < d.Query.Key && (e.Last < d.Query.FirstKey() || e.IDHash != hashOfID(d.Query.ID))
}

// description returns nil if the writer does not know it.
func (d *Definition) description() []byte {
	shown := d.Description
	if shown == nil && len(d.Query.Request) == 0 {
		return nil
	} else if shown == nil {
		shown = describe(d.Query)
	}
	text, _ := json.Marshal(shown) // it was read from JSON
	return text
}

// describe returns a query's description, without the area's coordinates, which can take a megabyte. If the query lacks the request
// that created it, as in a merger's view, the description has only the fields that decide the answers.
func describe(q *view.Query) *Deleted {
	d := &Deleted{BBox: area.Bounds(q.Area).Degrees()}
	d.Registered, _ = control.RegisteredOf(q, area.Digest(q.Area))
	d.Area.Coordinates = []byte("[]")
	if len(q.Request) > 0 {
		return d
	}
	d.Area.Type, d.AskedMinCount = "MultiPolygon", nil
	d.Quantiles, d.WindowS, d.RefreshS, d.Epsilon, d.MinSpeedMPS = q.Quantiles, q.Window, q.Refresh, q.Epsilon, q.MinSpeed.MPS()
	for _, speed := range q.Thresholds {
		d.ThresholdsMPS = append(d.ThresholdsMPS, speed.MPS())
	}
	if q.Weight == reading.ByDistance {
		d.Weight = api.ByDistance
	}
	d.Tags = q.Tags.Names()
	for class := reading.Other; q.Classes != 0 && class <= reading.Bicycle; class++ {
		if q.Classes.Has(class) {
			d.Classes = append(d.Classes, class.String())
		}
	}
	if first, filters := q.Headings.First.Degrees(); q.Against {
		d.Direction = api.Against
	} else if q.Course != nil {
		d.Direction = api.Along
	} else if filters {
		last, _ := q.Headings.Last.Degrees()
		d.HeadingDeg = []int{first, last}
	}
	return d
}

// A Census returns the first generations of all queries that have a row at the coordinators, standing or deleted, and the cluster's time.
// Both must be no older than its call.
type Census func(context.Context) (withRows map[uint64]bool, ms int64, _ error)

// NoteGone marks as deleted now the queries that the store takes to be standing, but that the coordinators no longer have. That
// happens when the store is put back to a backup from before their deletion.
func (h *History) NoteGone(ctx context.Context, census Census) error {
	var gone []uint64
	err := h.withWholeIndex(ctx, func(x *index) error {
		gone = nil
		for d := range x.all() {
			if d.newest.DeletedMS == 0 {
				gone = append(gone, d.newest.First)
			}
		}
		return nil
	})
	if err != nil || len(gone) == 0 {
		return err
	}
	withRows, ms, err := census(ctx)
	gone = slices.DeleteFunc(gone, func(first uint64) bool { return withRows[first] })
	if err != nil || len(gone) == 0 {
		return err
	}
	return h.withIndex(ctx, gone, true, func(x *index) error { // A row may have been released since the first look.
		w := definitionsWriter{History: h}
		for _, first := range gone {
			if e := x.of(first).newest; e != nil && e.DeletedMS == 0 {
				if err := w.add(ctx, entry{First: e.First, Last: e.Last, IDHash: e.IDHash, DeletedMS: ms}, nil, nil); err != nil {
					return err
				}
			}
		}
		return w.flush(ctx)
	})
}

// ListDeleted returns the newest deleted queries, up to a limit, whose first and last generation are wanted. An empty id means any.
func (h *History) ListDeleted(ctx context.Context, id string, limit int, wanted func(first, last uint64) bool) (found []*Deleted, _ error) {
	err := h.withWholeIndex(ctx, func(x *index) error {
		var chosen []definition
		for d := range x.all() {
			if e := d.newest; e.DeletedMS != 0 && (id == "" || e.IDHash == hashOfID(id)) && wanted(e.First, e.Last) {
				chosen = append(chosen, d)
			}
		}
		slices.SortFunc(chosen, func(a, b definition) int { return cmp.Compare(b.newest.Last, a.newest.Last) })
		found = nil
		for i := 0; i < len(chosen) && len(found) < limit; i++ {
			d, err := h.readDescription(ctx, chosen[i])
			if err != nil {
				return err
			}
			if d != nil && (id == "" || d.ID == id) {
				d.Generation, d.DeletedMS = chosen[i].newest.Last, chosen[i].newest.DeletedMS
				found = append(found, d)
			}
		}
		return nil
	})
	return found, err
}

// readDescription returns nil if the definition is too damaged.
func (h *History) readDescription(ctx context.Context, d definition) (*Deleted, error) {
	if e, shown := d.description, new(Deleted); e != nil && (d.row == nil || d.row.Last <= e.Last) {
		text, err := h.readPart(ctx, e.file, e.at+int64(e.Row.Size), e.Description)
		if err != nil || json.Unmarshal(text, shown) == nil {
			return shown, err
		}
	}
	q, err := h.readRow(ctx, d)
	if q == nil {
		return nil, err
	}
	return describe(q), nil
}

// readRow returns nil if the definition has no sound one.
func (h *History) readRow(ctx context.Context, d definition) (*view.Query, error) {
	if d.row == nil {
		return nil, nil
	}
	record, err := h.readPart(ctx, d.row.file, d.row.at, d.row.Row)
	if record == nil {
		return nil, err
	}
	return querypack.Record(record).Read()
}

// EachDeleted calls use with the queries that were deleted after a time, and whose history is kept. Their number
// is unbounded, so each call gets about room bytes of queries. A query may be passed twice.
func (h *History) EachDeleted(ctx context.Context, afterMS int64, room int, use func([]view.Deleted) error) error {
	const unpacked = 8 // about how many times its record a query takes
	removed, err := h.Tombstones(ctx)
	if err != nil {
		return err
	}
	return h.withWholeIndex(ctx, func(x *index) error {
		var queries []view.Deleted
		bytes := 0
		for d := range x.all() {
			if _, gone := slices.BinarySearch(removed, d.newest.First); gone || d.newest.DeletedMS <= afterMS {
				continue
			}
			q, err := h.readRow(ctx, d)
			if q != nil {
				queries, bytes = append(queries, view.Deleted{Query: q, AtMS: d.newest.DeletedMS}), bytes+unpacked*int(d.row.Row.Size)
			}
			if err == nil && len(queries) > 0 && bytes >= room {
				err, queries, bytes = use(queries), nil, 0
			}
			if err != nil {
				return err
			}
		}
		if len(queries) == 0 {
			return nil
		}
		return use(queries)
	})
}

// Defined returns the first generations of all queries that have a definition.
func (h *History) Defined(ctx context.Context) (map[uint64]bool, error) {
	defined := map[uint64]bool{}
	return defined, h.withWholeIndex(ctx, func(x *index) error {
		for i := range x.entries {
			defined[x.entries[i].First] = true
		}
		return nil
	})
}

// CountOtherwise takes some queries by the first generations of the histories that they are to continue. It returns the generations whose
// stored definitions have another filter or network. Areas are not compared, since releases and cities may draw the same one differently.
func (h *History) CountOtherwise(ctx context.Context, queries map[uint64]*view.Query) (map[uint64]bool, error) {
	other := map[uint64]bool{}
	return other, h.EachRow(ctx, slices.Sorted(maps.Keys(queries)), func(first uint64, row *view.Query) {
		q := queries[first]
		other[first] = row.Filter != q.Filter || row.Network != q.Network || row.Against != q.Against || (row.Course == nil) != (q.Course == nil)
	})
}

// EachRow visits the stored row of the last query that had each of some histories, if there is a sound one. Their first generations
// must be in order. A row may be visited twice.
func (h *History) EachRow(ctx context.Context, generations []uint64, visit func(first uint64, row *view.Query)) error {
	return h.withIndex(ctx, generations, true, func(x *index) error {
		for _, first := range generations {
			row, err := h.readRow(ctx, x.of(first))
			if err != nil {
				return err
			} else if row != nil {
				visit(first, row)
			}
		}
		return nil
	})
}
