package format8_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

func TestOnlyTheBinsThatLackAnotherClustersReadingsAreShared(t *testing.T) {
	const midnight, length = reading.Second(20_000 * 86400), 300
	// A folder has a character for each bin: a digit for its own count, a letter from a for a count from 1 that it has copied from "old", or a space for none.
	for _, c := range []struct{ name, old, next, want string }{
		{"a clean move", "333", "ccc  44", ""},
		{"a standby, and an old cluster that ran on idle", "333000", "ccc444", ""},
		{"both fed alike", "334444", "cc444444", ""},
		{"a gradual move", "332210", "cc3344", "  xxx"},
		{"an old cluster that was killed with readings", "3322", "cc3344", "  xxx"},
		{"a restore that was not repeated", "33330", "cc0044", "  xx"},
		{"a query that came only with the restore", "33220", "cc   44", "  xx"},
		{"another city", "3333", "4444", ""},
	} {
		for before := range 7 { // Midnight comes at each bin in turn.
			files, first := store.Folder(t.TempDir()), midnight-reading.Second(before*length)
			open := func(cluster, bins string) *history.History {
				h := &history.History{Store: files, Cluster: cluster, Log: slog.Default()}
				for i, char := range bins {
					start := first + reading.Second(i*length)
					b := history.Row{Start: start, Arrival: start}.Bin("q", 1, length, 0)
					b.Count = uint64(char - '0')
					if char >= 'a' {
						b.Manifest, b.Count = "adopted from old", uint64(char-'a'+1)
					}
					if char != ' ' {
						harness.Check(t, h.Write(t.Context(), []history.Bin{b}))
					}
				}
				return h
			}
			old, next := open("old", c.old), open("next", c.next)
			open("trial", "cc99999")
			var want []view.SecondRange
			for i, char := range c.want {
				if start := first + reading.Second(i*length); char == 'x' {
					want = view.Masks{Spans: want}.With(view.SecondRange{From: start, Through: start + length - 1}, true).Spans
				}
			}
			if got, _, err := format8.SharedBins(t.Context(), next); !slices.Equal(got, want) || err != nil {
				t.Errorf("%s, %d bins before midnight: %v, and not %v (%v)", c.name, before, got, want, err)
			}
			harness.Check(t, format8.NoteCompared(t.Context(), next))
			for _, h := range []*history.History{old, next} {
				if got, _, err := format8.SharedBins(t.Context(), h); got != nil || err != nil {
					t.Errorf("%s: %s has %v (%v)", c.name, h.Cluster, got, err)
				}
			}
		}
	}
}

func TestWithoutTheOldFolderEveryBinThatMayLackItsReadingsIsShared(t *testing.T) {
	const midnight, length = reading.Second(20_000 * 86400), 1200
	// A folder has a character for each bin: c for a copy, s for one that 0.9.0 knew to be shared, and a digit for its own count.
	// Hours are those in which both clusters kept an archive. An hour has three bins.
	for _, c := range []struct {
		name, bins string
		hours      []int
		want       string
	}{
		{"a clean move", "ccc 44444", nil, ""},
		{"a switch after a standby", "cccs44444", nil, ""},
		{"a gradual move", "cccss4444", nil, "    xxxxx"},
		{"one that began with the new cluster", "cc s44444", nil, "   xxxxxx"},
		{"a gradual move with archives", "ccccs44444444", []int{1, 2}, "    xxxxxx"},
		{"one in which the new cluster had the most at once", "ccc4444444", []int{1}, "   xxxx"},
		{"a standby with archives", "cccccc000444", []int{0, 1}, ""},
	} {
		for before := range reading.Second(5) { // Midnight comes at each hour in turn.
			files, first := store.Folder(t.TempDir()), midnight-before*past.Hour
			h := &history.History{Store: files, Cluster: "next", Log: slog.Default()}
			var want view.Masks
			for i, char := range c.bins {
				start := first + reading.Second(i*length)
				b := history.Row{Start: start, Arrival: start}.Bin("q", 1, length, 0)
				b.Count = 3
				switch char {
				case ' ':
					continue
				case 'c':
					b.Manifest = "adopted from old"
				case 's':
					b.Manifest, b.Replaces = "shared", 1
				default:
					b.Count = uint64(char - '0')
				}
				harness.Check(t, h.Write(t.Context(), []history.Bin{b}))
				if i < len(c.want) && c.want[i] == 'x' {
					want = want.With(view.SecondRange{From: start, Through: start + length - 1}, true)
				}
			}
			for _, hour := range c.hours {
				from, rank := first+reading.Second(hour)*past.Hour, (xxhash.Sum64String("old")>>34+1)<<32|77
				name := fmt.Sprintf("next/_overlap/day=%s/station-0/s%d-%d_h0_i%d.parquet", time.Unix(int64(from), 0).UTC().Format(time.DateOnly), from, from+past.Hour, rank)
				harness.Check(t, files.Write(t.Context(), name, nil))
				tail := strings.Replace(name, fmt.Sprint(rank), fmt.Sprint((xxhash.Sum64String("old/tail")>>34+1)<<32), 1)
				harness.Check(t, files.Write(t.Context(), tail, nil))
			}
			if got, _, err := format8.SharedBins(t.Context(), h); !slices.Equal(got, want.Spans) || err != nil {
				t.Errorf("%s, %d hours before midnight: %v, and not %v (%v)", c.name, before, got, want.Spans, err)
			}
		}
	}
}
