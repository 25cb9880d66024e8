package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

const midnight reading.Second = 1798761600

// A fixture is an archive in a folder, and every reading that it was given.
type fixture struct {
	*Archive
	tags   []reading.Tag
	t      *testing.T
	dir    string
	random *rand.Rand
	given  []taggedRecord
}

func newFixture(t *testing.T) *fixture {
	c, err := city.New(city.File{BBox: []float64{-0.02, 50, 0.02, 50.02}, CellM: 500, Stations: []city.Station{{ID: 0, Lon: -0.01, Lat: 50.01}, {ID: 1, Lon: 0.01, Lat: 50.01}, {ID: 7, Lon: 0, Lat: 50}}})
	f := &fixture{t: t, dir: t.TempDir(), random: rand.New(rand.NewPCG(1, 2))}
	f.must(err)
	f.Archive = &Archive{Store: store.Folder(f.dir), Cluster: "c", City: c, Log: slog.New(slog.DiscardHandler)}
	return f
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// block makes up readings for home 0, most of them in one cell.
func (f *fixture) block(from, to reading.Second, busy int) *past.Block {
	b := &past.Block{Extent: past.Extent{From: from, To: to}}
	for i, cell := range f.City.CellsOf(0) {
		bounds, rows := f.City.Grid.Bounds(cell), make(past.Rows, f.random.IntN(3))
		if i == 2 {
			rows = make(past.Rows, busy)
		}
		for j := range rows {
			rows[j] = past.Row{
				X: uint16(f.random.Int32N(bounds.Max.X - bounds.Min.X + 1)), Y: uint16(f.random.Int32N(bounds.Max.Y - bounds.Min.Y + 1)),
				Speed: reading.Speed(f.random.IntN(16381)), Attributes: reading.AttributesOf(reading.Heading(f.random.IntN(361)), reading.Class(f.random.IntN(7))),
				Arrival: uint16(int(from%past.Hour) + j*int(to-from)/len(rows)), Age: uint16(f.random.IntN(2) * 21600),
			}
		}
		for j, tag := range f.tags {
			if from/900%4 > 0 { // so that an hour has files of both kinds
				share := len(rows) / (len(f.tags) + 1 - j)
				b.Cells, rows = append(b.Cells, past.Cell{Cell: cell, Tag: tag, Rows: rows[:share]}), rows[share:]
			}
		}
		b.Cells = append(b.Cells, past.Cell{Cell: cell, Rows: rows})
	}
	if len(f.tags) > 0 {
		slices.SortFunc(b.Cells, func(a, b past.Cell) int { return a.Key().Compare(b.Key()) })
	}
	f.given = f.records(f.given, b)
	return b
}

func (f *fixture) records(records []taggedRecord, b *past.Block) []taggedRecord {
	if b.Columns != nil {
		b.Columns(func(c *past.Columns) {
			for i := range c.Speeds {
				row := past.Row{X: c.X[i], Y: c.Y[i], Speed: c.Speeds[i], Attributes: c.Attributes[i], Arrival: c.Arrival[i], Age: c.Age[i]}
				b.Cells = append(b.Cells, past.Cell{Cell: c.Cell, Tag: c.TagAt(i), Rows: past.Rows{row}})
			}
		})
	}
	for _, c := range b.Cells {
		corner := f.City.Grid.Bounds(c.Cell).Min
		for _, r := range c.Rows {
			heading := -1
			if degrees, has := r.Attributes.Heading().Degrees(); has {
				heading = degrees
			}
			if arrival := past.HourOf(b.From) + reading.Second(r.Arrival); b.From <= arrival && arrival < b.To {
				records = append(records, taggedRecord{record{int64(arrival) - int64(r.Age), corner.X + int32(r.X), corner.Y + int32(r.Y), int32(r.Speed), int32(heading), int32(r.Attributes.Class()), int32(r.Age), int32(r.Attributes.Cohort())}, c.Tag.String()})
			}
		}
	}
	return records
}

func (f *fixture) writePieces(from, to reading.Second, busy int) {
	for ; from < to; from += 900 {
		f.must(f.Write(f.t.Context(), f.block(from, from+900, busy)))
	}
}

func (f *fixture) readAll(want Want) (records []taggedRecord, notes []past.Note, gaps []past.Extent) {
	l, err := f.List(f.t.Context())
	f.must(err)
	gaps, err = l.Read(f.t.Context(), want, func(b *past.Block) { records, notes = f.records(records, b), append(notes, b.Notes...) })
	f.must(err)
	return records, notes, gaps
}

func (f *fixture) files(pattern string) []string {
	names, err := filepath.Glob(filepath.Join(f.dir, "c", Folder, pattern))
	f.must(err)
	return names
}

// inDays reads the files of the days as any other program would.
func (f *fixture) inDays() (records []taggedRecord) {
	for _, name := range f.files("day=*/*/*.parquet") {
		rows, err := parquet.ReadFile[taggedRecord](name)
		f.must(err)
		records = append(records, rows...)
	}
	return records
}

func same(a, b []taggedRecord) bool {
	order := func(a, b taggedRecord) int {
		return cmp.Or(cmp.Compare(a.Second, b.Second), cmp.Compare(a.Lon, b.Lon), cmp.Compare(a.Lat, b.Lat), cmp.Compare(a.Speed, b.Speed))
	}
	return slices.Equal(slices.SortedFunc(slices.Values(a), order), slices.SortedFunc(slices.Values(b), order))
}

var firstHour = Want{Extent: past.Extent{From: midnight, To: midnight + past.Hour}}

// A failing store refuses every change after some.
type failing struct {
	store.Store
	changes int
}

func (s *failing) change(do func() error) error {
	s.changes--
	if s.changes < 0 {
		return errors.New("the store is away")
	}
	return do()
}

func (s *failing) Write(ctx context.Context, name string, data []byte) error {
	return s.change(func() error { return s.Store.Write(ctx, name, data) })
}

func (s *failing) Remove(ctx context.Context, name string) error {
	return s.change(func() error { return s.Store.Remove(ctx, name) })
}

func TestEachReadingCountsOnceWhereverACompactionStops(t *testing.T) {
	for changes := range 6 {
		f := newFixture(t)
		repeated := f.block(midnight, midnight+900, 100)
		f.must(f.Write(t.Context(), repeated))
		f.writePieces(midnight+900, midnight+past.Hour, 100)
		stopping := *f.Archive
		stopping.Store = &failing{f.Store, changes}
		_ = stopping.Compact(t.Context(), midnight+past.Hour)
		f.must(f.Write(t.Context(), repeated))
		if got, _, gaps := f.readAll(firstHour); !same(got, f.given) || len(gaps) > 0 || changes > 0 && !same(f.inDays(), f.given) {
			t.Fatalf("after %d changes it has %d of %d readings, and lacks %v", changes, len(got), len(f.given), gaps)
		}
		f.must(f.Compact(t.Context(), midnight+past.Hour))
		if left := f.files("recent/*"); len(left) > 0 || len(f.files("day=*/*/*")) != 1 || !same(f.inDays(), f.given) {
			t.Fatalf("a compaction that went on after %d changes left %v, and %d of %d readings", changes, left, len(f.inDays()), len(f.given))
		}
	}
}

func TestASmallAreaReadsFewOfABusyCellsRows(t *testing.T) {
	f := newFixture(t)
	f.writePieces(midnight, midnight+past.Hour, 40_000)
	f.must(f.Compact(t.Context(), midnight+past.Hour))
	want := firstHour
	want.Cells = f.City.CellsOf(0)[2:3]
	corner := f.City.Grid.Bounds(want.Cells[0]).Min
	box := grid.Box{Min: corner, Max: grid.Point{X: corner.X + 5000, Y: corner.Y + 5000}}
	want.Needs = func(_ past.Extent, r past.Reach) past.Fields {
		return map[bool]past.Fields{true: allFields}[r.Box.Overlaps(box)]
	}
	got, _, _ := f.readAll(want)
	if len(got) > len(f.given)/2 {
		t.Errorf("it read %d of %d rows", len(got), len(f.given))
	}
	outside := func(r taggedRecord) bool { return !box.Contains(grid.Point{X: r.Lon, Y: r.Lat}) }
	if got, given := slices.DeleteFunc(got, outside), slices.DeleteFunc(f.given, outside); len(got) == 0 || !same(got, given) {
		t.Errorf("it found %d of the %d in the area", len(got), len(given))
	}
}

func TestCompactionKeepsNotesAndGapsAndWaitsForTheHoursEnd(t *testing.T) {
	f := newFixture(t)
	note := past.Note{From: midnight + 5, To: midnight + 9, Fact: past.Fact{Kind: past.Missing, Cell: past.AllCells, Age: 30, Part: 1}}
	f.must(f.Write(t.Context(), &past.Block{Extent: past.Extent{From: midnight, To: midnight + 900}, Notes: []past.Note{note}}))
	f.writePieces(midnight+1800, midnight+past.Hour+900, 10)
	f.must(f.Compact(t.Context(), midnight+past.Hour+900))
	_, notes, gaps := f.readAll(firstHour)
	if !slices.Equal(notes, []past.Note{note}) || !slices.Equal(gaps, []past.Extent{{From: midnight + 900, To: midnight + 1800}}) || len(f.files("recent/*")) != 1 {
		t.Errorf("the notes are %v, the gaps %v, and the pieces %v", notes, gaps, f.files("recent/*"))
	}
}

func TestAReaderNoticesACompactionSinceItsListing(t *testing.T) {
	f := newFixture(t)
	f.writePieces(midnight, midnight+past.Hour, 10)
	l, err := f.List(t.Context())
	f.must(err)
	_, err = l.filesOf(t.Context(), firstHour.Extent)
	f.must(cmp.Or(err, f.Compact(t.Context(), midnight+past.Hour)))
	if _, err := l.Read(t.Context(), firstHour, func(*past.Block) {}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}

func TestNoDamagedByteChangesAReading(t *testing.T) {
	f := newFixture(t)
	f.writePieces(midnight, midnight+900, 10)
	name := f.files("recent/*")[0]
	data, err := os.ReadFile(name)
	f.must(err)
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	f.must(err)
	defer file.Close()
	for i := range data {
		data[i] ^= 1 << (i % 8)
		_, err := file.WriteAt(data, 0)
		f.must(err)
		data[i] ^= 1 << (i % 8)
		for _, want := range []Want{firstHour, {Extent: firstHour.Extent, Needs: func(past.Extent, past.Reach) past.Fields { return allFields }}} {
			if got, notes, _ := f.readAll(want); !same(got, f.given) && (len(notes) == 0 || notes[0].Kind != past.Missing) {
				t.Fatalf("damage to byte %d went unnoticed", i)
			}
		}
	}
}

func TestTheFilesOfACityWithOtherStationsAreOutOfReach(t *testing.T) {
	f := newFixture(t)
	f.writePieces(midnight, midnight+900, 10)
	f.City.Stations[1].Lon = 0
	if got, notes, _ := f.readAll(firstHour); len(got) > 0 || len(notes) != 1 || notes[0].Kind != past.Missing {
		t.Errorf("got %d readings, and %v", len(got), notes)
	}
}

func TestAnImportReplacesOnlyItsOwnSeconds(t *testing.T) {
	f := newFixture(t)
	for i, span := range [][2]reading.Second{{0, 3600}, {600, 1200}, {900, 2400}, {900, 2400}} {
		from, to := midnight+span[0], midnight+span[1]
		f.given = slices.DeleteFunc(f.given, func(r taggedRecord) bool {
			arrival := reading.Second(r.Second + int64(r.Age))
			return from <= arrival && arrival < to
		})
		f.must(f.importBlock(t.Context(), f.block(from, to, 100), rank(1+i)))
		if got, _, gaps := f.readAll(firstHour); !same(got, f.given) || !same(f.inDays(), f.given) || len(gaps) > 0 {
			t.Fatalf("after %v it has %d of %d readings, and lacks %v", span, len(got), len(f.given), gaps)
		}
	}
}

func TestDaysExpireByTheClockAndTheStoreTogether(t *testing.T) {
	f := newFixture(t)
	for i := range reading.Second(5) {
		f.writePieces(midnight+i*day, midnight+i*day+900, 1)
	}
	f.must(f.Compact(t.Context(), midnight+5*day))
	for _, c := range []struct{ today, left int }{{2, 5}, {3, 4}, {4, 3}, {4000, 3}} {
		f.must(f.Expire(t.Context(), midnight+reading.Second(c.today)*day, 2))
		if left := f.files("day=*"); len(left) != c.left {
			t.Errorf("on day %d it has %v", c.today, left)
		}
	}
}

// The sample was written by the first version that had an archive. Every later one must read it.
func TestAFileOfTheFirstFormatCanBeRead(t *testing.T) {
	f := newFixture(t)
	b := f.block(midnight, midnight+900, 50)
	b.Notes = []past.Note{{From: midnight, To: midnight + 2, Fact: past.Fact{Kind: past.Refused, Cell: 1, Age: 2, Part: 0.25, Group: 7, Class: reading.Bus, Readings: 4, Saved: 5}}}
	b.Later = []schedule.Grace{{Delay: 21600, From: midnight - day}}
	f.Store = store.Folder("testdata")
	if got, notes, _ := f.readAll(firstHour); !same(got, f.given) || !slices.Equal(notes, b.Notes) {
		t.Errorf("got %d of %d readings, and %v", len(got), len(f.given), notes)
	}
}

func TestTagsAreReadBackFromPiecesAndFromTheHourThatTheyMake(t *testing.T) {
	f := newFixture(t)
	f.tags = []reading.Tag{1, 550, reading.MaxTag}
	f.writePieces(midnight, midnight+past.Hour, 40_000)
	byColumns := firstHour
	byColumns.Needs = func(past.Extent, past.Reach) past.Fields { return allFields }
	for range 2 {
		for _, want := range []Want{firstHour, byColumns} {
			if got, _, _ := f.readAll(want); !same(got, f.given) {
				t.Errorf("%d readings differ from the %d that were given", len(got), len(f.given))
			}
		}
		f.must(f.Compact(t.Context(), midnight+past.Hour))
	}
	if !same(f.inDays(), f.given) {
		t.Error("another program reads other readings")
	}
}

func TestMarksOfPossibleRepeatsOutlastCompaction(t *testing.T) {
	f := newFixture(t)
	f.tags = []reading.Tag{1, 550}
	want := 0
	for from := midnight; from < midnight+past.Hour; from += 900 {
		b := f.block(from, from+900, 40_000)
		if from == midnight+900 {
			for _, c := range slices.Clone(b.Cells) {
				c.MayRepeat, c.Rows = true, c.Rows[:len(c.Rows)*9/10]
				b.Cells, want = append(b.Cells, c), want+len(c.Rows)
			}
			slices.SortFunc(b.Cells, func(a, b past.Cell) int { return a.Key().Compare(b.Key()) })
		}
		f.must(f.Write(t.Context(), b))
	}
	f.must(f.Compact(t.Context(), midnight+past.Hour))
	var unmarked []taggedRecord
	for _, name := range f.files("day=*/*/*.parquet") {
		rows, err := parquet.ReadFile[markedRecord](name)
		f.must(err)
		for _, r := range rows {
			if r.MayRepeat == 0 {
				unmarked = append(unmarked, r.taggedRecord)
			}
		}
	}
	byColumns := firstHour
	byColumns.Needs = func(past.Extent, past.Reach) past.Fields { return allFields }
	if all, _, _ := f.readAll(byColumns); !same(unmarked, f.given) || len(all) != len(f.given)+want {
		t.Errorf("%d of %d rows are unmarked, and should be %d of %d", len(unmarked), len(all), len(f.given), len(f.given)+want)
	}
}
