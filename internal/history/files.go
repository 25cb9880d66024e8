package history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	hour, day = reading.Second(3600), reading.Second(86400)

	dayFolder = "day=2006-01-02"
	// A file's name says from and to which second of the day its bins run, and their least and greatest generation.
	// It ends with a hash of its contents, and of the names of any files that it replaces.
	fileName = "s%05d-%05d_g%d-%d_%016x.parquet"
	// Releases before 0.8.0 set doubtful bins aside in files that DuckDB passes over for the end of their names, and pandas for the underscore.
	asideName = "_s%05d-%05d_g%d-%d_%016x.disputed"
)

// A file holds bins of one day, in UTC.
type file struct {
	store.Entry
	path        string
	from, to    reading.Second
	first, last uint64 // generations
	hash        uint64
	aside       bool // it has an asideName
}

func nameFormat(aside bool) string {
	if aside {
		return asideName
	}
	return fileName
}

// covers reports whether the file, by its name, may hold a copy of a bin.
func (f *file) covers(b *Bin) bool {
	return f.from <= b.Start() && b.Start() < f.to && f.first <= b.Generation && b.Generation <= f.last
}

// endsBefore reports whether a row of the file does not count, because the file is an earlier cluster's and the row ends after that
// cluster's history does.
func (f *file) endsBefore(b *Bin) bool {
	return f.Until != 0 && b.Start()+reading.Second(b.Seconds) > reading.Second(f.Until)
}

// SecondsOfFile returns the span of the file of bins that has a path, or two zeros if it is no such file.
func SecondsOfFile(name string) (from, to reading.Second) {
	midnight, notDay := time.Parse(dayFolder, path.Base(path.Dir(name)))
	files := new(History).parse(reading.Second(midnight.Unix()), []store.Entry{{Name: path.Base(name)}})
	if segments := new(History).parseSegmentFiles(reading.Second(midnight.Unix()), []store.Entry{{Name: path.Base(name)}}); notDay == nil && len(segments) > 0 {
		return segments[0].oldest, segments[0].to
	}
	if notDay != nil || len(files) == 0 {
		return 0, 0
	}
	return files[0].from, files[0].to
}

// End returns the end of the last bin, or 0.
func (h *History) End(ctx context.Context) (end reading.Second, _ error) {
	midnights, err := h.days(ctx, everything.from, everything.to)
	for i := len(midnights) - 1; i >= 0 && end == 0 && err == nil; i-- {
		err = h.eachFile(ctx, midnights[i], func(f file) error { end = max(end, f.to); return nil })
		segments, failure := h.segmentFiles(ctx, midnights[i], midnights[i]+day)
		for _, f := range segments {
			end = max(end, min(f.to, reading.Second(cmp.Or(f.Until, math.MaxInt64))))
		}
		err = cmp.Or(err, failure)
	}
	return end, err
}

func (h *History) folderOf(midnight reading.Second) string {
	return path.Join(h.Cluster, nameOfDay(midnight))
}

func nameOfDay(s reading.Second) string { return time.Unix(int64(s), 0).UTC().Format(dayFolder) }

// days returns the start of each day that has a folder, and that overlaps a span.
func (h *History) days(ctx context.Context, from, to reading.Second) (midnights []reading.Second, err error) {
	entries, err := h.Store.List(ctx, h.Cluster)
	for _, e := range entries {
		t, err := time.Parse(dayFolder, e.Name)
		if midnight := reading.Second(t.Unix()); err == nil && midnight < to && midnight+day > from {
			midnights = append(midnights, midnight)
		}
	}
	return midnights, err
}

// Days returns the start of each day that has a folder, in order.
func (h *History) Days(ctx context.Context) ([]reading.Second, error) {
	return h.days(ctx, everything.from, everything.to)
}

// files returns a day's files.
func (h *History) files(ctx context.Context, midnight reading.Second) ([]file, error) {
	entries, err := h.listWhole(ctx, h.folderOf(midnight))
	return h.parse(midnight, entries), err
}

// listWhole lists a folder that may be being compacted. A listing is not atomic, and may miss both a compaction's output and its input.
// So it is repeated until it shows no file that the one before lacked.
func (h *History) listWhole(ctx context.Context, folder string) ([]store.Entry, error) {
	seen := map[string]bool{}
	for first := true; ; first = false {
		entries, err := h.Store.List(ctx, folder)
		if err != nil {
			return nil, err
		}
		if !first && !slices.ContainsFunc(entries, func(e store.Entry) bool { return !seen[e.Name] }) {
			return entries, nil
		}
		for _, e := range entries {
			seen[e.Name] = true
		}
	}
}

// parse leaves out the entries that are not files of bins.
func (h *History) parse(midnight reading.Second, entries []store.Entry) (files []file) {
	folder := h.folderOf(midnight)
	for _, e := range entries {
		f := file{Entry: e, path: path.Join(folder, e.Name), aside: path.Ext(e.Name) == path.Ext(asideName)}
		if _, err := fmt.Sscanf(e.Name, nameFormat(f.aside), &f.from, &f.to, &f.first, &f.last, &f.hash); err == nil {
			f.from, f.to = midnight+f.from, midnight+f.to
			if e.Until != 0 {
				f.to = min(f.to, reading.Second(e.Until))
			}
			files = append(files, f)
		}
	}
	return files
}
