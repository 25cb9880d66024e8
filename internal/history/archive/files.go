package archive

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	day          = 24 * past.Hour
	dayLayout    = "day=2006-01-02"
	extentFormat = "s%d-%d_h%d"
)

// A file's name has its extent, its rank and its stage.
type file struct {
	past.Extent
	rank  rank
	stage stage

	named    past.Extent // set if only the start of the file counts, as in an earlier cluster's last file: the extent in its name
	path     string
	size     int64
	modified time.Time
}

// A rank decides whose readings count where files differ: the higher rank wins. Files of equal
// rank have the same readings. A rank above overIdle is the version of an import.
type rank int64

const (
	lacking  rank = -1 // a merger had given up some frames
	recorded rank = 0  // also every file of 0.8.0
	overIdle rank = 2  // 0.9.0 gave this and 1 to an overlapping cluster's readings. Unlike an import, such a file keeps what arrived in it of other seconds.
)

// A stage is how far readings have got on their way to where other programs look for them.
type stage int

const (
	piece     stage = iota // in the folder of recent files
	staged                 // in its day's folder, under a name that other programs pass over, until the files that it replaces are gone
	published              // in its day's folder
)

func (f file) imported() bool { return f.rank > recorded }

func (f file) name() string {
	name := fmt.Sprintf(extentFormat, f.From, f.To, f.Home)
	if f.rank == lacking {
		name += "_lacking"
	} else if f.imported() {
		name += fmt.Sprint("_i", f.rank)
	}
	if f.stage == staged {
		return "_" + name + ".staged"
	}
	return name + ".parquet"
}

func (a *Archive) recentFolder() string { return path.Join(a.Cluster, Folder, "recent") }

func (a *Archive) dayFolder(home city.StationID, arrival reading.Second) string {
	return path.Join(a.Cluster, Folder, time.Unix(int64(arrival), 0).UTC().Format(dayLayout), home.Name())
}

// fileOf returns a file that is yet to be written.
func (a *Archive) fileOf(e past.Extent, r rank, s stage) file {
	f, folder := file{Extent: e, rank: r, stage: s}, a.recentFolder()
	if s != piece {
		folder = a.dayFolder(e.Home, e.From)
	}
	f.path = path.Join(folder, f.name())
	return f
}

// list returns the files of a folder.
func (a *Archive) list(ctx context.Context, folder string) ([]file, error) {
	entries, err := a.Store.List(ctx, folder)
	return a.filesAmong(folder, entries), err
}

// filesAmong leaves out the entries that are not files of the archive.
func (a *Archive) filesAmong(folder string, entries []store.Entry) (files []file) {
	recent := folder == a.recentFolder()
	for _, entry := range entries {
		f := file{stage: published, path: path.Join(folder, entry.Name), size: entry.Size, modified: entry.Modified}
		name, hidden := strings.CutPrefix(strings.TrimSuffix(entry.Name, path.Ext(entry.Name)), "_")
		if recent {
			f.stage = piece
		} else if hidden {
			f.stage = staged
		}
		name, lacks := strings.CutSuffix(name, "_lacking")
		name, digits, _ := strings.Cut(name, "_i")
		version, _ := strconv.ParseInt(digits, 10, 64)
		f.rank = rank(version)
		if lacks {
			f.rank = lacking
		}
		if _, err := fmt.Sscanf(name, extentFormat, &f.From, &f.To, &f.Home); err == nil && f.Valid() && f.name() == entry.Name {
			if entry.Until != 0 {
				f.named, f.To = f.Extent, reading.Second(entry.Until)
			}
			files = append(files, f)
		}
	}
	return files
}

// whole returns the extent that the file holds.
func (f file) whole() past.Extent { return cmp.Or(f.named, f.Extent) }

// SecondsOfFile returns the seconds of arrival of the archive's file that has a path, or two zeros if it is no such file.
func SecondsOfFile(name string) (from, to reading.Second) {
	files := new(Archive).filesAmong("", []store.Entry{{Name: path.Base(name)}})
	if len(files) == 0 {
		return 0, 0
	}
	return files[0].From, files[0].To
}

// bestFirst is the order in which files count: by rank, then a day's files before pieces, then the shorter file. A file that is made
// from others always comes before them, since it is of a later stage or is a part of one. So the file that counts is never the one to
// be removed.
func bestFirst(a, b file) int {
	return cmp.Or(
		cmp.Compare(b.rank, a.rank), cmp.Compare(min(b.stage, staged), min(a.stage, staged)),
		cmp.Compare(a.To-a.From, b.To-b.From), cmp.Compare(a.From, b.From), cmp.Compare(b.stage, a.stage))
}

// A choice is some seconds, and the file from which they are taken.
type choice struct {
	past.Extent
	file file
}

// choose gives each second of an extent to the best file that has it. Both results are in order of time.
func choose(e past.Extent, files []file) (chosen []choice, gaps []past.Extent) {
	files, gaps = overlapping(e, files), []past.Extent{e}
	slices.SortFunc(files, bestFirst)
	for _, f := range files {
		for _, gap := range gaps {
			if overlap(gap, f.Extent) {
				chosen = append(chosen, choice{past.Extent{Home: e.Home, From: max(gap.From, f.From), To: min(gap.To, f.To)}, f})
			}
		}
		gaps = past.Without(gaps, []past.Extent{f.Extent})
	}
	slices.SortFunc(chosen, func(a, b choice) int { return cmp.Compare(a.From, b.From) })
	return chosen, gaps
}

// extentsOf returns the extents of the choices whose files pass a test.
func extentsOf(chosen []choice, is func(file) bool) (extents []past.Extent) {
	for _, c := range chosen {
		if is(c.file) {
			extents = append(extents, c.Extent)
		}
	}
	return extents
}

func overlapping(e past.Extent, files []file) (found []file) {
	for _, f := range files {
		if overlap(f.Extent, e) {
			found = append(found, f)
		}
	}
	return found
}

// byHour groups files by their home and hour, and returns the hours in order.
func byHour(files []file) (hours []past.Extent, of map[past.Extent][]file) {
	of = map[past.Extent][]file{}
	for _, f := range files {
		hour := hourOf(f.Extent)
		of[hour] = append(of[hour], f)
		if len(of[hour]) == 1 {
			hours = append(hours, hour)
		}
	}
	slices.SortFunc(hours, func(a, b past.Extent) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Home, b.Home)) })
	return hours, of
}

func hourOf(e past.Extent) past.Extent {
	return past.Extent{Home: e.Home, From: past.HourOf(e.From), To: past.HourOf(e.From) + past.Hour}
}

func overlap(a, b past.Extent) bool { return a.Home == b.Home && a.From < b.To && b.From < a.To }

func within(inner, outer past.Extent) bool {
	return inner.Home == outer.Home && outer.From <= inner.From && inner.To <= outer.To
}
