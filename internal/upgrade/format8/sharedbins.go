package format8

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// During a move between two clusters of 0.9.0, each may have got a part of the readings. The new cluster kept its own bins and archive of
// that time, and called them complete although they lack the old cluster's part. This file finds those bins by comparing the two clusters'
// folders in the store. They are masked only once, so that an operator who knows better can lift the masks. If the old folder is gone,
// gonefolder.go finds all bins that may be affected.
const (
	// The comparedFile, in the comparedFolder, says that a cluster already has its masks for those bins.
	comparedFolder, comparedFile = "_owner", "compared"
	// mostSharedSpans leaves a group room for other masks.
	mostSharedSpans = 8
)

// SharedBins returns the seconds of the bins that may lack readings of a cluster from which 0.9.0 copied history. If NoteCompared has been
// called, it returns no seconds, and compared is true. h must be the cluster's own history, without the earlier histories that it
// continues.
func SharedBins(ctx context.Context, h *history.History) (spans []view.SecondRange, compared bool, _ error) {
	notes, err := h.Store.List(ctx, path.Join(h.Cluster, comparedFolder))
	compared = slices.ContainsFunc(notes, func(e store.Entry) bool { return e.Name == comparedFile })
	if compared || err != nil {
		return nil, compared, err
	}
	folders, err := h.Store.List(ctx, "")
	if isFailure(err) {
		return nil, false, err
	}
	var bins []view.SecondRange
	comparable := map[string][]reading.Second{}
	for _, folder := range slices.DeleteFunc(folders, func(e store.Entry) bool { return e.Name == h.Cluster }) {
		other := &history.History{Store: h.Store, Cluster: folder.Name, Log: h.Log}
		days, err := other.Days(ctx)
		var more []view.SecondRange
		if err == nil {
			more, err = sharedWith(ctx, h, other, slices.Clone(days))
		}
		if isFailure(err) {
			return nil, false, err
		} else if err != nil {
			h.Log.Warn("cannot read a folder of the store, and takes it as gone", "folder", folder.Name, "error", err)
			continue
		}
		bins, comparable[folder.Name] = append(bins, more...), days
	}
	unsure, err := sharedWithGone(ctx, h, comparable)
	if err != nil {
		return nil, false, err
	}
	return joined(append(bins, unsure...)), false, nil
}

// isFailure reports whether an error should stop the comparison. A refused permission does not: the store may have folders that are not
// this cluster's to read, such as lost+found or another city's.
func isFailure(err error) bool { return err != nil && !errors.Is(err, fs.ErrPermission) }

// NoteCompared says that the masks of SharedBins are in the store.
func NoteCompared(ctx context.Context, h *history.History) error {
	return h.Store.Write(ctx, path.Join(h.Cluster, comparedFolder, comparedFile), nil)
}

// joined merges bins into at most mostSharedSpans spans. It closes the gaps of under an hour, and doubles that length until few enough
// spans are left.
func joined(bins []view.SecondRange) (spans []view.SecondRange) {
	slices.SortFunc(bins, func(a, b view.SecondRange) int { return int(a.From - b.From) })
	for gap := reading.Second(3600); spans == nil && len(bins) > 0 || len(spans) > mostSharedSpans; gap *= 2 {
		spans = []view.SecondRange{bins[0]}
		for _, b := range bins[1:] {
			if last := &spans[len(spans)-1]; b.From-last.Through < gap {
				last.Through = max(last.Through, b.Through)
			} else {
				spans = append(spans, b)
			}
		}
	}
	return spans
}

// originOf returns the cluster that recorded one of a history's rows.
func originOf(h *history.History, b *history.Bin) string {
	if cluster, copied := strings.CutPrefix(b.Manifest, adoptedFrom); copied {
		return cluster
	}
	return h.Cluster
}

// originsOn returns the clusters that recorded the rows of one day in a folder.
func originsOn(ctx context.Context, h *history.History, midnight reading.Second) (map[string]bool, error) {
	origins := map[string]bool{}
	return origins, h.Recorded(ctx, midnight, midnight+day, func(b *history.Bin) {
		if origin := originOf(h, b); !origins[origin] {
			origins[strings.Clone(origin)] = true
		}
	})
}

// sharedWith returns the bins of h that lack readings which only the other cluster had. days are the midnights of the other's folder.
// Folders whose first common day has no rows of a common origin are unrelated. Otherwise it compares the common days from the last one
// backwards, until h has nothing but copies of the other's rows.
func sharedWith(ctx context.Context, h, other *history.History, days []reading.Second) ([]view.SecondRange, error) {
	if len(days) == 0 {
		return nil, nil
	}
	own, err := h.Days(ctx)
	days = slices.DeleteFunc(days, func(d reading.Second) bool { return !slices.Contains(own, d) })
	if len(days) == 0 || err != nil {
		return nil, err
	}
	ours, err := originsOn(ctx, h, days[0])
	if err != nil {
		return nil, err
	}
	theirs, err := originsOn(ctx, other, days[0])
	if !slices.ContainsFunc(slices.Collect(maps.Keys(ours)), func(origin string) bool { return theirs[origin] }) || err != nil {
		return nil, err
	}
	c := comparison{own: h, other: other, bins: map[reading.Second]*comparedBin{}}
	for _, midnight := range slices.Backward(days) {
		otherRan, err := c.readTheirs(ctx, midnight)
		if err != nil {
			return nil, err
		} else if !otherRan && c.end != 0 {
			break
		}
		onlyCopies, err := c.readOurs(ctx, midnight)
		if err != nil {
			return nil, err
		} else if onlyCopies && !ours[h.Cluster] { // Otherwise this cluster is the older, and the senders have moved twice.
			break
		}
	}
	if c.end%day == 0 && c.end != 0 {
		if _, err := c.readOurs(ctx, c.end); err != nil {
			return nil, err
		}
	}
	return c.shared(), nil
}

// A comparison sets two folders' totals side by side, bin by bin. The totals are over all queries, since a restore may have changed the
// queries' ids.
type comparison struct {
	own, other  *history.History
	bins        map[reading.Second]*comparedBin // by start
	length      reading.Second
	end         reading.Second // of the last bin that the other has recorded
	firstCopied reading.Second // the first bin that was copied from the other; 0 if none was
}

type totals struct{ count, sum uint64 }

// A comparedBin is one bin's totals in this cluster's folder and in the other cluster's.
type comparedBin struct {
	theirs, ours totals
	copied       bool // this cluster has some of the other's rows
	recorded     bool // this cluster has rows that are not copied from the other
	hasReadings  bool // those recorded rows have readings
}

func (c *comparison) at(start reading.Second) *comparedBin {
	if c.bins[start] == nil {
		c.bins[start] = &comparedBin{}
	}
	return c.bins[start]
}

// readTheirs adds up the rows that the other cluster itself recorded on one day, and reports whether there were any.
func (c *comparison) readTheirs(ctx context.Context, midnight reading.Second) (ran bool, _ error) {
	err := c.other.RecordedOnce(ctx, midnight, func(b *history.Bin) {
		if originOf(c.other, b) == c.other.Cluster {
			t := &c.at(b.Start()).theirs
			t.count, t.sum = t.count+b.Count, t.sum+b.Sum
			ran, c.length = true, reading.Second(b.Seconds)
			c.end = max(c.end, b.Start()+c.length)
		}
	})
	return ran, err
}

// readOurs adds up this cluster's rows of one day, and reports whether there were some and all were copied from the other.
func (c *comparison) readOurs(ctx context.Context, midnight reading.Second) (onlyCopies bool, _ error) {
	var anyCopied, anyRecorded bool
	err := c.own.RecordedOnce(ctx, midnight, func(b *history.Bin) {
		bin := c.at(b.Start())
		bin.ours.count, bin.ours.sum = bin.ours.count+b.Count, bin.ours.sum+b.Sum
		if originOf(c.own, b) != c.other.Cluster {
			anyRecorded, bin.recorded, bin.hasReadings = true, true, bin.hasReadings || b.Count > 0
			return
		}
		anyCopied, bin.copied = true, true
		if c.firstCopied == 0 || b.Start() < c.firstCopied {
			c.firstCopied = b.Start()
		}
	})
	return anyCopied && !anyRecorded, err
}

// shared returns the bins in which the other cluster had readings that this one may lack. It returns none if no row was copied from the
// other: the two then only began with the same history, as a cluster for trials may.
func (c *comparison) shared() (spans []view.SecondRange) {
	if c.firstCopied == 0 {
		return nil
	}
	add := func(start reading.Second) {
		spans = append(spans, view.SecondRange{From: start, Through: start + c.length - 1})
	}
	for start, b := range c.bins {
		if b.theirs.count > 0 && b.ours != b.theirs && (b.hasReadings || !b.copied && (b.recorded || start > c.firstCopied)) {
			add(start)
		}
	}
	// The other may have stopped with readings in a bin that it never stored, unless the senders fed both alike.
	if last := c.at(c.end - c.length); last.theirs.count > 0 && (last.ours != last.theirs || last.copied) && c.at(c.end).recorded {
		add(c.end)
	}
	return spans
}
