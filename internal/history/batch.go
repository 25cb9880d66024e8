package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// This file stores a batch: some bins of one day, which the import command has counted for several queries.
//
// A bin may be built up by several imports. Each import's share of it is a part, and the bin's manifest lists its parts. A batch says,
// for each manifest that the command has read, which parts to keep beside its own. If the store has other manifests by now, the batch
// is refused with ErrChanged, and the command reads them again.

// MaxBatchRows bounds the memory that a batch takes: it has a row for each of its bins and queries.
const MaxBatchRows = 100_000

// FromArchive is in place of the manifest of a bin that counts all the archive's imported readings.
const FromArchive = "archive"

// fragment reports whether an imported bin is known to lack readings. Such a bin names its own start as its next addition, which can
// never come, so readers take the bin as missing.
func (b *Bin) fragment() bool { return b.NextArrivalMS == b.StartMS }

// ErrChanged is the refusal of a batch that was made for other manifests than its bins have now.
var ErrChanged = errors.New("another import has changed these bins meanwhile")

// importedOf selects the queries' imported bins between two times, except for bins that replace nothing.
func importedOf(queries []*view.Query, fromMS, toMS int64) *selection {
	want := &selection{from: reading.SecondOf(fromMS), to: reading.SecondOf(toMS), since: BeforeAllImports + 1}
	for _, q := range queries {
		want.generations = append(want.generations, q.HistoryKey())
	}
	slices.Sort(want.generations)
	return want
}

// Manifests returns the manifests of the queries' imported bins, in order of time. The two times must lie within one day.
func (h *History) Manifests(ctx context.Context, queries []*view.Query, fromMS, toMS int64) (found []api.Manifest, err error) {
	type use struct {
		startMS int64
		name    string
	}
	uses := map[use]bool{}
	want := importedOf(queries, fromMS, toMS)
	want.keysOnly = true
	files, err := h.files(ctx, want.from/day*day)
	if err == nil {
		err = h.read(ctx, want.from/day*day, files, want, func(b *Bin) {
			if b.Manifest != "" || b.Count > 0 {
				uses[use{b.StartMS, b.Manifest}] = true
			}
		})
	}
	read := map[string]manifest{}
	for u := range uses {
		if err == nil && read[u.name] == nil {
			read[u.name], err = h.readManifest(ctx, fromMS, u.name)
		}
		m := api.Manifest{StartMS: u.startMS, Parts: read[u.name][u.startMS]}
		if m.Parts != nil || u.name == FromArchive {
			m.Name = u.name
		}
		found = append(found, m)
	}
	slices.SortFunc(found, func(a, b api.Manifest) int {
		return cmp.Or(cmp.Compare(a.StartMS, b.StartMS), cmp.Compare(a.Name, b.Name))
	})
	return found, err
}

// An ImportedBin is what imports have made one query's bin of.
type ImportedBin struct {
	Observed   float64
	Parts      []api.Part
	ImportedMS int64
	Replaces   bool // a recorded bin
}

// ImportedBins returns a query's imported bins in a span within one day, by their starts. It leaves out fragments, and bins whose
// manifest is lost.
func (h *History) ImportedBins(ctx context.Context, q *view.Query, from, to reading.Second) (map[reading.Second]ImportedBin, error) {
	var rows []Bin
	files, err := h.files(ctx, from/day*day)
	if err == nil {
		want := selection{from: from, to: to, generations: []uint64{q.HistoryKey()}, since: BeforeAllImports}
		err = h.read(ctx, from/day*day, files, &want, func(b *Bin) { rows = append(rows, *b) })
	}
	bins, read := map[reading.Second]ImportedBin{}, map[string]manifest{}
	for i := 0; i < len(rows) && err == nil; i++ {
		b := &rows[i]
		if read[b.Manifest] == nil {
			read[b.Manifest], err = h.readManifest(ctx, b.StartMS, b.Manifest)
		}
		if parts := read[b.Manifest][b.StartMS]; !b.fragment() && (parts != nil || b.Manifest == "") {
			bins[b.Start()] = ImportedBin{b.Observed, parts, b.ImportedMS, b.Replaces != 0}
		}
	}
	return bins, err
}

// ImportBatch is Import for a batch, whose bins must ascend within one day. After ErrChanged its rows may or may not stand.
// After ErrTooLarge nothing has been stored, and smaller batches may fit.
func (h *History) ImportBatch(ctx context.Context, batch *api.Batch, to *Destination) (recorded []Bin, bytes int, err error) {
	want := importedOf(to.Queries, batch.Bins[0].StartMS, batch.Bins[len(batch.Bins)-1].StartMS+1000)
	want.since = BeforeAllImports
	midnight := want.from / day * day
	m := merging{History: h, to: to, stored: map[key]*Bin{}, old: map[string]manifest{}, new: map[string]manifest{}}
	before, err := h.files(ctx, midnight)
	if err == nil && !batch.Replace {
		err = m.load(ctx, midnight, before, want)
	}
	m.bins = make([]Bin, 0, len(batch.Bins)*len(to.Queries))
	for i := 0; err == nil && i < len(batch.Bins); i++ {
		err = m.add(ctx, &batch.Bins[i], batch.Replace)
	}
	if err == nil {
		m.bins, recorded, err = h.unrecorded(ctx, m.bins, to, batch.Replace)
	}
	if err == nil {
		bytes, err = m.writeManifests(ctx)
	}
	if err != nil {
		return nil, bytes, err
	}
	var unchanged func() error
	if !batch.Replace {
		unchanged = func() error { return m.checkUnchanged(ctx, midnight, want, before) }
	}
	w, err := h.writeImport(ctx, m.bins, to.Token, unchanged)
	return recorded, bytes + w.bytes, err
}

// A merging makes the rows of one batch, from the batch and from the stored bins that it adds to.
type merging struct {
	*History
	to       *Destination
	stored   map[key]*Bin
	old, new map[string]manifest // both by the old manifest's name; bins that keep no earlier part are under ""
	bins     []Bin               // until the new manifests are written, they name the old
}

// load reads the stored bins that the batch may add to. A small batch can meet large ones, and many files. The
// files are closed before the bins are copied, so reading and copying may each take all of MaxBytes.
func (m *merging) load(ctx context.Context, midnight reading.Second, files []file, want *selection) error {
	const copies = 4 // the stored bin, the new one, its parts, and their file
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	bytes, limited := 0, *want
	limited.memory = &allowance{most: int64(m.MaxBytes), cancel: func() { stop(ErrTooLarge) }}
	err := m.read(ctx, midnight, files, &limited, func(b *Bin) {
		bytes += copies * b.Bytes()
		if m.MaxBytes > 0 && bytes > m.MaxBytes {
			stop(ErrTooLarge)
		} else {
			m.stored[b.key()] = b.clone()
		}
	})
	return cmp.Or(context.Cause(ctx), err)
}

func (m *merging) add(ctx context.Context, in *api.BatchBin, replace bool) error {
	own, err := m.unpack(in.StartMS, in.Counts)
	if err != nil {
		return err
	}
	if in.NoRows {
		for i := 0; i < len(own) && !replace; i++ {
			old := m.stored[own[i].key()]
			if old != nil && old.fragment() && slices.ContainsFunc(in.Merges, func(m api.Merge) bool { return m.Manifest == old.Manifest && !m.Fragment }) {
				own[i] = *old
				own[i].ImportedMS, own[i].NextArrivalMS = m.to.ImportedMS, 0
			} else {
				own[i].ImportedMS = BeforeAllImports
				if in.Fragment {
					own[i].NextArrivalMS = in.StartMS
				}
			}
		}
		m.bins = append(m.bins, slices.DeleteFunc(own, func(b Bin) bool { return b.fragment() })...)
		return nil
	}
	if !in.FromArchive {
		m.list("", in.StartMS, []api.Part{in.Part})
	}
	byManifest := map[string][]int{}
	for i := range own {
		m.markFragment(&own[i], &in.NewPart)
		if in.FromArchive {
			own[i].Manifest = FromArchive
		} else if own[i].lacking > 1 {
			own[i].Parts = own[i].Pack(nil)
		}
		if old := m.stored[own[i].key()]; old != nil && (old.Manifest != "" || old.Count > 0) {
			byManifest[old.Manifest] = append(byManifest[old.Manifest], i)
		}
	}
	for name, queries := range byManifest {
		at := slices.IndexFunc(in.Merges, func(merge api.Merge) bool { return merge.Manifest == name })
		if at < 0 {
			return ErrChanged
		}
		if err := m.keep(ctx, own, queries, &in.Merges[at]); err != nil {
			return err
		}
	}
	m.bins = append(m.bins, own...)
	return nil
}

func (m *merging) markFragment(b *Bin, part *api.NewPart) {
	if old := m.stored[b.key()]; part.Fragment && (old == nil || old.fragment()) {
		b.NextArrivalMS = b.StartMS
	}
}

// keep makes some queries' rows of one bin from the parts that stay, and the new part.
func (m *merging) keep(ctx context.Context, rows []Bin, queries []int, merge *api.Merge) (err error) {
	name, startMS := merge.Manifest, rows[0].StartMS
	if len(merge.Keep) == 0 {
		return nil
	}
	if m.old[name] == nil {
		if m.old[name], err = m.readManifest(ctx, startMS, name); err != nil {
			return err
		}
	}
	listed, ok := pick(m.old[name][startMS], merge.Keep)
	added, err := m.unpack(startMS, merge.Counts)
	if err != nil || !ok {
		return ErrMalformed
	}
	m.list(name, startMS, append(listed, merge.Part))
	for _, i := range queries {
		parts, err := m.stored[rows[i].key()].parts()
		parts, ok = pick(parts, merge.Keep)
		if err != nil || !ok {
			return ErrMalformed
		}
		rows[i] = added[i]
		rows[i].Manifest = name
		m.markFragment(&rows[i], &merge.NewPart)
		if err := rows[i].join(append(parts, added[i]), m.to.Queries[i].Epsilon); err != nil {
			return err
		}
	}
	return nil
}

// pick returns the items at the given indexes. It reports false unless the indexes ascend and lie within the list.
func pick[T any](list []T, indexes []int) (picked []T, ok bool) {
	last := -1
	for _, i := range indexes {
		if i <= last || i >= len(list) {
			return nil, false
		}
		picked, last = append(picked, list[i]), i
	}
	return picked, true
}

// unpack returns a row for each query.
func (m *merging) unpack(startMS int64, packed []byte) (rows []Bin, err error) {
	rows = make([]Bin, len(m.to.Queries))
	for i, q := range m.to.Queries {
		b := &rows[i]
		*b = Bin{Query: q.ID, Generation: q.HistoryKey(), StartMS: startMS, Seconds: int64(m.to.Bin), ImportedMS: m.to.ImportedMS}
		if packed, err = b.unpack(packed); err != nil || b.Slack > sketch.Budget(b.Weight, q.Epsilon) {
			return nil, ErrMalformed
		}
	}
	return rows, nil
}

func (m *merging) list(old string, startMS int64, parts []api.Part) {
	if m.new[old] == nil {
		m.new[old] = manifest{}
	}
	m.new[old][startMS] = parts
}

// writeManifests stores the new manifests that the rows need, and has the rows name them.
func (m *merging) writeManifests(ctx context.Context) (bytes int, _ error) {
	names := map[string]string{}
	for i := range m.bins {
		b := &m.bins[i]
		if m.new[b.Manifest][b.StartMS] == nil {
			continue
		}
		if names[b.Manifest] == "" {
			text, err := json.Marshal(m.new[b.Manifest])
			bytes += max(len(text), LeastFileBytes)
			if err == nil {
				names[b.Manifest], err = m.WriteNote(ctx, api.Note{DayMS: b.StartMS, Data: text})
			}
			if err != nil {
				return bytes, err
			}
		}
		b.Manifest = names[b.Manifest]
	}
	return bytes, nil
}

// checkUnchanged returns ErrChanged if a file that is new has a newer copy of one of the batch's rows.
func (m *merging) checkUnchanged(ctx context.Context, midnight reading.Second, want *selection, before []file) error {
	slices.SortFunc(m.bins, func(a, b Bin) int { return compareBins(&a, &b) })
	known := map[string]bool{}
	for _, f := range before {
		known[f.path] = true
	}
	return m.eachFile(ctx, midnight, func(f file) error {
		if known[f.path] {
			return nil
		}
		return m.merge(ctx, []file{f}, want, true, func(other *Bin) error {
			at, ours := slices.BinarySearchFunc(m.bins, other.key(), func(b Bin, k key) int { return b.key().compare(k) })
			if old := m.stored[other.key()]; ours && m.bins[at].ImportedMS != BeforeAllImports && other.ImportedMS != BeforeAllImports && (old == nil || other.ImportedMS > old.ImportedMS) {
				return ErrChanged
			}
			return nil
		})
	})
}
