package history

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/history/store"
)

// A file of definitions is an index in CBOR, and then the parts that it lists. Its name has its least and greatest generation, and
// the size and checksum of its index. So a writer of bins learns from a few small reads which of its queries are defined.
// pandas ignores a folder whose name begins with an underscore.
const (
	definitionsFolder = "_queries"
	definitionsName   = "g%d-%d_i%d-%x_%s"

	// A file takes no further entry once it has reached either limit.
	mostEntries, mostDefinitionBytes = 10_000, 8 << 20
	// Compaction joins the files that are under half full, once there are more than mostSmallFiles.
	mostSmallFiles = 8
)

// A definitionsFile is a stored file of queries' definitions, as its name describes it.
type definitionsFile struct {
	store.Entry
	path        string
	first, last uint64
	indexBytes  int64
	indexSum    uint32
	entries     int
}

// An entry is what one writer has added to a query's definition.
type entry struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64   // generations
	IDHash      uint32
	DeletedMS   int64
	Row         part // a querypack.Record
	Description part // a Deleted in JSON

	file *definitionsFile
	at   int64 // where its parts begin
}

// A part is absent if its size is 0.
type part struct {
	_         struct{} `cbor:",toarray"`
	Size, Sum uint32
}

func partOf(data []byte) part { return part{Size: uint32(len(data)), Sum: crc32.ChecksumIEEE(data)} }

func (e *entry) bytes() int64 { return int64(e.Row.Size) + int64(e.Description.Size) }

// A definition is the entries that count for one query: its newest entry, and the newest that have its row and its description. row
// and description may be nil.
type definition struct{ newest, row, description *entry }

func compareEntries(a, b entry) int {
	return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last), cmp.Compare(b.DeletedMS, a.DeletedMS))
}

// An index is the entries of some files, by query and then the newest first.
type index struct {
	keeps   func(first uint64) bool // chooses the entries, unless it is nil
	files   []*definitionsFile
	entries []entry
}

// of returns the definition of the query with a first generation, which is zero if there is none.
func (x *index) of(first uint64) (d definition) {
	i, _ := slices.BinarySearchFunc(x.entries, first, func(e entry, first uint64) int { return cmp.Compare(e.First, first) })
	for ; i < len(x.entries) && x.entries[i].First == first; i++ {
		e := &x.entries[i]
		d.newest = cmp.Or(d.newest, e)
		if d.row == nil && e.Row.Size > 0 {
			d.row = e
		}
		if d.description == nil && e.Description.Size > 0 {
			d.description = e
		}
	}
	return d
}

func (x *index) all() iter.Seq[definition] {
	return func(yield func(definition) bool) {
		for i := range x.entries {
			if first := x.entries[i].First; (i == 0 || x.entries[i-1].First != first) && !yield(x.of(first)) {
				return
			}
		}
	}
}

func (h *History) listDefinitions(ctx context.Context) (files []*definitionsFile, _ error) {
	folder := path.Join(h.Cluster, definitionsFolder)
	listed, err := h.listWhole(ctx, folder)
	for _, e := range listed {
		f, random := &definitionsFile{Entry: e, path: path.Join(folder, e.Name)}, ""
		if _, malformed := fmt.Sscanf(e.Name, definitionsName, &f.first, &f.last, &f.indexBytes, &f.indexSum, &random); malformed == nil {
			files = append(files, f)
		}
	}
	return files, err
}

// withIndex calls use with the entries of the files that may have any of some first generations, which are in order. With nil it reads
// all files. If only is set, it keeps no entries of other generations, which saves memory. If a compaction has removed a file
// meanwhile it starts again, so use may be called several times.
func (h *History) withIndex(ctx context.Context, generations []uint64, only bool, use func(*index) error) error {
	want := selection{generations: generations}
	const mostTries = 20
	err := fs.ErrNotExist
	for tries := 0; errors.Is(err, fs.ErrNotExist) && tries < mostTries; tries++ {
		x := &index{}
		if only {
			x.keeps = func(first uint64) bool { return want.hasAny(first, first) }
		}
		x.files, err = h.listDefinitions(ctx)
		for _, f := range x.files {
			if err == nil && want.hasAny(f.first, f.last) {
				err = h.readIndex(ctx, f, x)
			}
		}
		if err == nil {
			slices.SortStableFunc(x.entries, compareEntries)
			err = use(x)
		}
	}
	return err
}

func (h *History) withWholeIndex(ctx context.Context, use func(*index) error) error {
	return h.withIndex(ctx, nil, false, use)
}

// readIndex adds a file's entries to an index. It logs a damaged file and adds nothing of it, so the standing queries that it had are
// defined again.
func (h *History) readIndex(ctx context.Context, f *definitionsFile, x *index) error {
	var entries []entry
	data := make([]byte, max(0, min(f.indexBytes, f.Size)))
	if err := h.Store.ReadAt(ctx, f.path, data, 0); err != nil {
		return err
	}
	if crc32.ChecksumIEEE(data) != f.indexSum || cbor.Unmarshal(data, &entries) != nil {
		h.Log.Error("a file of queries' definitions is damaged", "file", f.path)
		return nil
	}
	at := f.indexBytes
	for _, e := range entries {
		e.file, e.at = f, at
		at += e.bytes()
		if at > f.Size { // The file was cut short.
			e.Row, e.Description = part{}, part{}
		}
		if x.keeps == nil || x.keeps(e.First) {
			x.entries = append(x.entries, e)
		}
	}
	f.entries = len(entries)
	return nil
}

// readPart returns nil if the part is damaged.
func (h *History) readPart(ctx context.Context, f *definitionsFile, at int64, p part) ([]byte, error) {
	data := make([]byte, p.Size)
	if err := h.Store.ReadAt(ctx, f.path, data, at); err != nil {
		return nil, err
	}
	if partOf(data) != p {
		h.Log.Error("a query's definition is damaged", "file", f.path)
		return nil, nil
	}
	return data, nil
}

// A definitionsWriter makes files of entries.
type definitionsWriter struct {
	*History
	entries []entry
	parts   []byte
	written []string
}

func (w *definitionsWriter) add(ctx context.Context, e entry, row, description []byte) error {
	e.Row, e.Description = partOf(row), partOf(description)
	w.entries, w.parts = append(w.entries, e), append(append(w.parts, row...), description...)
	if len(w.entries) < mostEntries && len(w.parts) < mostDefinitionBytes {
		return nil
	}
	return w.flush(ctx)
}

func (w *definitionsWriter) flush(ctx context.Context) error {
	if len(w.entries) == 0 {
		return nil
	}
	first, last := uint64(math.MaxUint64), uint64(0)
	for _, e := range w.entries {
		first, last = min(first, e.First), max(last, e.Last)
	}
	index, _ := cbor.Marshal(w.entries) // every field can be encoded
	name := path.Join(w.Cluster, definitionsFolder, fmt.Sprintf(definitionsName, first, last, len(index), crc32.ChecksumIEEE(index), rand.Text()))
	data := append(index, w.parts...)
	w.entries, w.parts, w.written = nil, nil, append(w.written, name)
	return w.Store.Write(ctx, name, data)
}

// rewrite replaces some files with new files. It leaves out the forgotten queries, and entries that other entries in the same files supersede. It never
// drops an entry because of a file that stays, since another node may be dropping that file's entry because of these files.
func (h *History) rewrite(ctx context.Context, x *index, files map[*definitionsFile]bool, forgotten map[uint64]bool) error {
	among := index{entries: slices.DeleteFunc(slices.Clone(x.entries), func(e entry) bool { return !files[e.file] || forgotten[e.First] })}
	byFile := map[*definitionsFile][]*entry{}
	for i := range among.entries {
		e := &among.entries[i]
		byFile[e.file] = append(byFile[e.file], e)
	}
	w := definitionsWriter{History: h}
	for _, f := range x.files {
		if err := w.copyNeeded(ctx, f, byFile[f], &among); err != nil {
			return err
		}
	}
	if err := w.flush(ctx); err != nil {
		return err
	}
	// If an old file is gone, another node has rewritten it, perhaps to remove a query that the new files would bring back.
	listed, err := h.listDefinitions(ctx)
	if err != nil {
		return err
	}
	var old []string
	for f := range files {
		old = append(old, f.path)
	}
	slices.Sort(old)
	if len(slices.DeleteFunc(listed, func(f *definitionsFile) bool { return !slices.Contains(old, f.path) })) < len(old) {
		old, err = w.written, fs.ErrNotExist
	}
	for _, name := range old {
		if failure := h.Store.Remove(ctx, name); failure != nil {
			return failure
		}
	}
	return err
}

func (w *definitionsWriter) copyNeeded(ctx context.Context, f *definitionsFile, entries []*entry, among *index) error {
	if len(entries) == 0 {
		return nil
	}
	data := make([]byte, f.Size)
	if err := w.Store.ReadAt(ctx, f.path, data, 0); err != nil {
		return err
	}
	sound := func(needed bool, at int64, p part) []byte {
		if !needed || partOf(data[at:][:p.Size]) != p {
			return nil
		}
		return data[at:][:p.Size]
	}
	for _, e := range entries {
		d := among.of(e.First)
		if e != d.newest && e != d.row && e != d.description {
			continue
		}
		if err := w.add(ctx, *e, sound(e == d.row, e.at, e.Row), sound(e == d.description, e.at+int64(e.Row.Size), e.Description)); err != nil {
			return err
		}
	}
	return nil
}

// forget removes the definitions of some queries, by first generation.
func (h *History) forget(ctx context.Context, generations []uint64) (err error) {
	forgotten := map[uint64]bool{}
	for _, first := range generations {
		forgotten[first] = true
	}
	for found := len(generations) > 0; found && err == nil; {
		err = h.withIndex(ctx, slices.Sorted(maps.Keys(forgotten)), false, func(x *index) error {
			files := map[*definitionsFile]bool{}
			for _, e := range x.entries {
				if forgotten[e.First] {
					files[e.file] = true
				}
			}
			found = len(files) > 0
			if !found {
				return nil
			}
			return h.rewrite(ctx, x, files, forgotten)
		})
	}
	return err
}

// compactDefinitions joins small files that were written by a time. It rewrites all such files once most of their bytes are needless.
func (h *History) compactDefinitions(ctx context.Context, settled time.Time) error {
	listed, err := h.Store.List(ctx, path.Join(h.Cluster, definitionsFolder))
	for _, e := range listed {
		if err == nil && strings.HasPrefix(e.Name, store.Unfinished) && e.Modified.Before(settled.Add(-time.Hour)) {
			err = h.Store.Remove(ctx, path.Join(h.Cluster, definitionsFolder, e.Name))
		}
	}
	if err != nil || len(listed) <= mostSmallFiles {
		return err
	}
	return h.withWholeIndex(ctx, func(x *index) error {
		var stored, needed int64
		for i := range x.entries {
			stored += x.entries[i].bytes()
		}
		for d := range x.all() {
			needed += int64(cmp.Or(d.row, &entry{}).Row.Size) + int64(cmp.Or(d.description, &entry{}).Description.Size)
		}
		files := map[*definitionsFile]bool{}
		for _, f := range x.files {
			small := f.entries < mostEntries/2 && f.Size < mostDefinitionBytes/2
			if f.entries > 0 && !f.Modified.After(settled) && (small || stored > 2*needed) {
				files[f] = true
			}
		}
		if len(files) <= mostSmallFiles {
			return nil
		}
		return h.rewrite(ctx, x, files, nil)
	})
}
