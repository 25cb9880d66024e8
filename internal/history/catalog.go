package history

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
)

// sumsFolder has a folder for each day. A month's sums are in the folder of its first day.
const sumsFolder = "_sums"

// A unit is what each sum of a file is of, in UTC.
type unit rune

const ofHour, ofDay, ofMonth unit = 'h', 'd', 'm'

// monthOf returns the month that has a second.
func monthOf(s reading.Second) timeRange {
	year, month, _ := time.Unix(int64(s), 0).UTC().Date()
	first := time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
	return timeRange{reading.Second(first.Unix()), reading.Second(first.AddDate(0, 1, 0).Unix())}
}

func dayAt(midnight reading.Second) timeRange { return timeRange{midnight, midnight + day} }

// A catalog lists the files of some days, by each day's midnight. It has either the files of
// one query on a network, or the files of all queries that are on no network.
type catalog struct {
	bins map[reading.Second][]file
	sums map[reading.Second][]sumFile

	network  uint64                           // that query's first generation, or 0
	segments map[reading.Second][]segmentFile // in place of bins; a file with additions to a day is also among that day's
}

// lastDate is the last second whose year has four digits.
const lastDate = 253402300799

// listDays lists the folders of the days that overlap a span.
func (h *History) listDays(ctx context.Context, parent string, from, to reading.Second) (map[reading.Second][]store.Entry, error) {
	folders, err := store.ListFolders(ctx, h.Store, parent, nameOfDay(from), nameOfDay(min(to-1, lastDate)))
	days := make(map[reading.Second][]store.Entry, len(folders))
	for name, entries := range folders {
		if t, notDay := time.Parse(dayFolder, name); notDay == nil {
			days[reading.Second(t.Unix())] = entries
		}
	}
	return days, err
}

// listBins lists the folders of the days that overlap a span. A listing that runs during a compaction may miss files (see listWhole),
// so it lists everything twice, and lists again each day in which the two differ.
func (h *History) listBins(ctx context.Context, from, to reading.Second) (map[reading.Second][]store.Entry, error) {
	first, err := h.listDays(ctx, h.Cluster, from, to)
	if err != nil {
		return nil, err
	}
	days, err := h.listDays(ctx, h.Cluster, from, to)
	either := maps.Clone(first)
	maps.Copy(either, days)
	for _, midnight := range slices.Sorted(maps.Keys(either)) {
		if err == nil && !slices.EqualFunc(first[midnight], days[midnight], func(a, b store.Entry) bool { return a.Name == b.Name }) {
			days[midnight], err = h.listWhole(ctx, h.folderOf(midnight))
		}
	}
	return days, err
}

// catalog returns the catalog of the queries which are on no network, for the days that overlap a span.
func (h *History) catalog(ctx context.Context, from, to reading.Second) (*catalog, error) {
	days, err := h.listBins(ctx, from, to)
	if err != nil {
		return nil, err
	}
	return h.catalogOf(ctx, days, from, to)
}

func (h *History) catalogOf(ctx context.Context, days map[reading.Second][]store.Entry, from, to reading.Second) (_ *catalog, err error) {
	c := &catalog{bins: map[reading.Second][]file{}}
	for midnight, entries := range days {
		c.bins[midnight] = h.parse(midnight, entries)
	}
	if to-from >= hour {
		c.sums, err = h.listSums(ctx, sumsFolder, from, to)
	}
	return c, err
}

func (h *History) listSums(ctx context.Context, folder string, from, to reading.Second) (map[reading.Second][]sumFile, error) {
	days, err := h.listDays(ctx, path.Join(h.Cluster, folder), from, to)
	sums := map[reading.Second][]sumFile{}
	for midnight, entries := range days {
		for _, e := range entries {
			f := sumFile{Entry: e, path: path.Join(h.Cluster, folder, nameOfDay(midnight), e.Name)}
			var rest string
			f.network, f.versions, rest = cutSegmentSumPrefix(e.Name)
			if _, malformed := fmt.Sscanf(rest+"\n", sumName+"\n", &f.unit, &f.digest, &f.first, &f.last, &f.lastArrivalMS, &f.blocks); malformed != nil {
				f.unit = 0
			}
			sums[midnight] = append(sums[midnight], f)
		}
		slices.SortFunc(sums[midnight], func(a, b sumFile) int { return cmp.Compare(a.first, b.first) })
	}
	return sums, err
}

func (c *catalog) hasBins(midnight reading.Second) bool {
	return len(c.bins[midnight])+len(c.segments[midnight]) > 0
}

// midnights returns, in order, the midnights of the days that have bins.
func (c *catalog) midnights() []reading.Second {
	all := slices.AppendSeq(slices.Collect(maps.Keys(c.bins)), maps.Keys(c.segments))
	slices.Sort(all)
	return slices.DeleteFunc(all, func(midnight reading.Second) bool { return !c.hasBins(midnight) })
}

// digest hashes the names of the given days' files. A name includes a hash of the file's contents, so the digest changes with any bin.
func (c *catalog) digest(days timeRange) uint64 {
	hash := xxhash.New()
	add := func(e *store.Entry) {
		_, _ = hash.WriteString(e.Name)
		if e.Until != 0 {
			_, _ = fmt.Fprint(hash, e.Until)
		}
	}
	for midnight := days.from; midnight < days.to; midnight += day {
		for i := range c.bins[midnight] {
			add(&c.bins[midnight][i].Entry)
		}
		for i := range c.segments[midnight] {
			add(&c.segments[midnight][i].Entry)
		}
		_, _ = hash.WriteString("/")
	}
	return hash.Sum64()
}

// current returns, in order, the files of sums that were made from exactly the files of bins that some days have now. It returns nil
// unless they cover every generation.
func (c *catalog) current(u unit, days timeRange) (files []sumFile) {
	digest, next := c.digest(days), uint64(0)
	for _, f := range c.sums[days.from] {
		if f.unit != u || f.digest != digest || f.first != next {
			continue
		}
		files, next = append(files, f), f.last+1
		if f.last == math.MaxUint64 {
			return files
		}
	}
	return nil
}

func lastArrivalOf(files []sumFile) (ms int64) {
	for i := range files {
		ms = max(ms, files[i].lastArrivalMS)
	}
	return ms
}
