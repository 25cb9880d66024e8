package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
)

// A timeRange is the seconds from `from` up to, but not including, `to`.
type timeRange struct{ from, to reading.Second }

// confirmExpiry returns the time before which days may be removed, which is expired or earlier.
//
// The time expired comes from a clock, and a clock that jumps ahead would delete the only copy of the history. So the store must
// agree: a day goes only when the bins of later days cover as long as bins are kept, and a day more. Only observed bins count, since
// the time that a clock has skipped gets bins too, from the archive.
func (h *History) confirmExpiry(ctx context.Context, days map[reading.Second][]store.Entry, settled, expired time.Time) (time.Time, error) {
	midnights := slices.Sorted(maps.Keys(days))
	needed := (reading.Second(settled.Unix()-expired.Unix())+day/2)/day*day + day
	for _, readBins := range []bool{false, true} { // the files' names are enough to tell, most of the time, that nothing is due
		if len(midnights) == 0 || int64(midnights[0]+day) > expired.Unix() {
			break
		}
		lacking, first := needed, len(midnights)
		for lacking > 0 && first > 0 {
			first--
			midnight := midnights[first]
			seconds, err := h.secondsOf(ctx, h.parse(midnight, days[midnight]), readBins)
			if err != nil {
				return time.Time{}, err
			}
			ofSegments, err := h.secondsOfSegments(ctx, h.parseSegmentFiles(midnight, days[midnight]), readBins && seconds < day)
			if err != nil {
				return time.Time{}, err
			}
			lacking -= max(seconds, ofSegments)
		}
		expired = time.Unix(min(expired.Unix(), int64(midnights[first])), 0)
	}
	return expired, nil
}

// secondsOf returns how many seconds of a day the files' time ranges cover or, with readBins, how many lie in a bin that was observed.
func (h *History) secondsOf(ctx context.Context, files []file, readBins bool) (reading.Second, error) {
	oldest := map[timeRange][]file{} // for each time range, the files with the oldest query
	for _, f := range files {
		if others := oldest[timeRange{f.from, f.to}]; others == nil || f.first < others[0].first {
			oldest[timeRange{f.from, f.to}] = []file{f}
		} else if f.first == others[0].first {
			oldest[timeRange{f.from, f.to}] = append(others, f)
		}
	}
	if !readBins {
		return covered(slices.Collect(maps.Keys(oldest))), nil
	}
	spans := map[timeRange]bool{}
	for _, f := range slices.Concat(slices.Collect(maps.Values(oldest))...) {
		if err := h.addSpans(ctx, f, spans); err != nil && !errors.Is(err, fs.ErrNotExist) { // one that was just compacted counts next time
			return 0, err
		}
	}
	return covered(slices.Collect(maps.Keys(spans))), nil
}

// addSpans adds the seconds of a file's observed bins to a set. Every query lacks the time that a clock skips, so of a large file
// it reads only the first queries. Before and after all of their bins, it believes the file's name.
func (h *History) addSpans(ctx context.Context, f file, spans map[timeRange]bool) error {
	enough := errors.New("enough has been read")
	left, read := 2*day, timeRange{f.to, f.from}
	err := h.merge(ctx, []file{f}, &everything, true, func(b *Bin) error {
		bin := timeRange{b.Start(), b.Start() + reading.Second(b.Seconds)}
		read = (timeRange{min(read.from, bin.from), max(read.to, bin.to)})
		if b.Observed == 0 {
			return nil
		}
		spans[bin] = true
		left -= bin.to - bin.from
		if left <= 0 {
			return enough
		}
		return nil
	})
	if err != enough {
		return err
	}
	spans[timeRange{f.from, read.from}], spans[timeRange{read.to, f.to}] = true, true
	return nil
}

// covered returns how many seconds lie in any of some spans. It sorts them.
func covered(spans []timeRange) (seconds reading.Second) {
	slices.SortFunc(spans, func(a, b timeRange) int { return cmp.Compare(a.from, b.from) })
	var end reading.Second
	for _, s := range spans {
		seconds += max(0, s.to-max(s.from, end))
		end = max(end, s.to)
	}
	return seconds
}
