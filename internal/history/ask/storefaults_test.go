package ask

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Mergers and gateways work on one hour, in a city with a later grace. Any of their calls to the store may fail before or after it
// takes effect, take effect long after it has failed, or hang while other nodes work. A seed replays, since only one call runs at a time.
func TestACompleteAnswerIsRightAndStaysSoWhateverTheStoreDoes(t *testing.T) {
	for seed := range uint64(long.Choose(20, 100)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSharedStore(t, seed)
			for s.steps < 60 && !t.Failed() {
				s.work()
			}
			s.heal()
		})
	}
}

const (
	shortBin reading.Second = 300
	// The later graces of the hour's other bins end beyond it.
	askedBins = 10
)

// inHole reports whether the archive was off while a bin was due.
func inHole(n int) bool { return n < 3 || n == 6 || n == 7 }

func startOf(n int) reading.Second { return monday + reading.Second(n)*shortBin }

// A sharedStore is a faulty store, the nodes that use it, and what they should find in it.
type sharedStore struct {
	faultyStore
	sound Source // reads the files without faults
	query view.Query
	steps int

	imports  int              // so far; each gives its bins as many readings as its number
	dates    map[[2]int]int64 // that a bin has had in the archive's Imports, by its number and count
	oldest   [askedBins]int64 // no import with an earlier date may be answered from any more
	complete [askedBins]bool
}

var westernCar = reading.Reading{Position: grid.Point{X: 20_000, Y: 20_000}, Speed: 500, Attributes: reading.AttributesOf(1, reading.Car)}

func newSharedStore(t *testing.T, seed uint64) *sharedStore {
	s := &sharedStore{query: *western, dates: map[[2]int]int64{}}
	s.faultyStore = faultyStore{world: &world{t: t, files: &memfiles.Store{}, offline: true}, random: rand.New(rand.NewPCG(seed, 0)), meanwhile: s.work, changed: s.afterChange}
	file := city.File{BBox: []float64{0, 0, 0.02, 0.01}, CellM: 500, HistoryBinS: int(shortBin), LaterGracesMS: []int{400_500}, Stations: stations}
	var v view.View
	s.must(v.Apply(&view.Update{Cluster: &view.Cluster{ID: "c", City: file, First: monday, Archive: view.Archive{Days: 30, Before: monday + day}}}))
	v.City.Stations = v.City.Stations[:1] // An import writes the files of several homes at once.
	s.Source = SourceOf(&v, s, slog.New(slog.DiscardHandler), (monday + day).Millis(), s.world)
	s.sound = *SourceOf(&v, s.files, s.Archive.Log, (monday + day).Millis(), s.world)
	for second := monday; second < monday+past.Hour; second += 1 + reading.Second(s.random.IntN(30)) {
		r := westernCar
		r.Time = second.Millis()
		s.saved = append(s.saved, saved{r, second + 400*reading.Second(s.random.IntN(2))})
	}
	return s
}

func (s *sharedStore) afterChange(name string, written bool) {
	if written && strings.Contains(name, archive.Folder+"/_imports/day=") {
		s.noteDates()
	}
	s.audit()
}

// work has some node do one thing. One that fails does not try again, as if it had crashed.
func (s *sharedStore) work() {
	s.steps++
	ctx, n := s.t.Context(), s.random.IntN(int(past.Hour/shortBin))
	piece := past.Extent{From: startOf(n), To: startOf(n + 1)}
	switch what := s.random.IntN(10); {
	case what == 0:
		_ = s.Archive.Compact(ctx, monday+past.Hour)
	case what == 1:
		_ = s.Archive.TidyImported(ctx, time.Time{})
	case what == 2 && len(s.late) > 0:
		s.landOne()
	case what == 3:
		s.inTurn(func() { s.auditArchive(s.Source) })
	case what == 4:
		s.inTurn(func() { _ = s.mendSpan(ctx, s.history(s), []*view.Query{&s.query}, nil, monday, monday+past.Hour) })
	case inHole(n):
		s.importFrom(n)
	case what == 5:
		_ = s.Archive.WriteUnlessThere(ctx, past.OutOfReach(piece, s.Archive.City.Schedule))
	default:
		_ = s.Archive.Write(ctx, s.block(piece))
	}
}

func (s *sharedStore) history(files store.Store) *history.History {
	return &history.History{Store: files, Cluster: "c", Log: s.Archive.Log}
}

func (s *sharedStore) importFrom(first int) {
	s.imports++
	ctx, count, batch := s.t.Context(), s.imports, api.Batch{Replace: true}
	rows := archive.AppendRows(nil, slices.Repeat([]reading.Reading{westernCar}, count), 0)
	note, err := s.Archive.Imports().WriteNote(ctx, api.Note{DayMS: monday.Millis(), Data: rows})
	for n := first; n == first || inHole(n) && s.random.IntN(2) == 0; n++ {
		b := api.BatchBin{StartMS: startOf(n).Millis()}
		b.Rows, b.RowsChecksum, b.Counts = []api.Extent{{Note: note, Size: len(rows)}}, xxhash.Sum64(rows), (&history.Bin{Count: uint64(count), Observed: 1}).Pack(nil)
		batch.Bins = append(batch.Bins, b)
	}
	clock := s.Open.Millis() + s.random.Int64N(1_000_000) // of its gateway
	if err == nil {
		_, _, err = s.Archive.ImportBatch(ctx, batch, &history.Destination{Queries: []*view.Query{archive.ImportsQuery}, Bin: shortBin, ImportedMS: clock}, s.Open)
	}
	if err != nil || s.Archive.WriteImported(ctx, monday) != nil {
		return
	}
	for n := first; n < first+len(batch.Bins); n++ {
		s.complete[n], s.oldest[n] = true, max(s.oldest[n], s.dates[[2]int{n, count}])
	}
	s.audit()
}

func (s *sharedStore) noteDates() {
	bins, _ := s.sound.Archive.Imports().ImportedBins(s.t.Context(), archive.ImportsQuery, monday, monday+past.Hour)
	for start, b := range bins {
		s.dates[[2]int{int((start - monday) / shortBin), b.Parts[0].Rows[0].Size / archive.ImportedRowBytes}] = b.ImportedMS
	}
}

func (s *sharedStore) audit() { s.inTurn(func() { s.auditArchive(&s.sound) }) }

func (s *sharedStore) eachBin() *history.Period {
	p, _ := history.NewPeriod(&api.HistoryRequest{FromMS: monday.Millis(), ToMS: startOf(askedBins).Millis(), StepS: int64(shortBin)}, int(shortBin))
	return p
}

func (s *sharedStore) auditArchive(from *Source) {
	complete, oldest := s.complete, s.oldest
	answers, err := from.Answer(s.t.Context(), Question{Query: &s.query, Period: s.eachBin()}, func(float64) {})
	if err != nil && from == &s.sound {
		s.t.Error(err)
	}
	for n, a := range answers {
		date := s.dates[[2]int{n, int(a.Count)}]
		switch {
		case !a.Complete() && complete[n]:
			s.t.Errorf("bin %d is no longer complete", n)
		case !a.Complete():
		case !s.isRight(n, a.Count):
			s.t.Errorf("bin %d has a wrong count, %d", n, a.Count)
		case date < oldest[n]:
			s.t.Errorf("bin %d has gone back to import %d", n, a.Count)
		default:
			s.complete[n], s.oldest[n] = true, max(s.oldest[n], date)
		}
	}
}

func (s *sharedStore) isRight(n int, count uint64) bool {
	if inHole(n) {
		return s.dates[[2]int{n, int(count)}] != 0
	}
	for _, r := range s.saved {
		if startOf(n) <= r.Second() && r.Second() < startOf(n+1) {
			count--
		}
	}
	return count == 0
}

// heal lets all changes land and a gateway tidy. Then the day's files must not overlap, and history must be right too.
func (s *sharedStore) heal() {
	ctx := s.t.Context()
	s.healed = true
	for _, effect := range s.late {
		s.must(effect())
	}
	s.must(errors.Join(s.Archive.Compact(ctx, monday+past.Hour), s.Archive.TidyImported(ctx, time.Time{})))
	s.audit()
	files, err := s.files.List(ctx, path.Join("c", archive.Folder, "day=2027-01-04", "station-0"))
	var end reading.Second
	for _, f := range files {
		var from, to reading.Second
		if _, err := fmt.Sscanf(f.Name, "s%d-%d_h0", &from, &to); err != nil || from < end {
			s.t.Errorf("the day has %v", files)
		}
		end = to
	}
	if left, _ := s.files.List(ctx, path.Join("c", archive.Folder, "recent")); err != nil || len(files) == 0 || len(left) > 0 {
		s.t.Errorf("the day has %v, and the pieces are %v: %v", files, left, err)
	}
	p := s.eachBin()
	p.CutOff(s.Archive.City.Schedule, s.Open.Millis())
	s.must(s.history(s.files).Answer(ctx, []*view.Query{&s.query}, p, func(a *history.Answer) {
		if a.Complete() && !s.isRight(a.Step, a.Count) {
			s.t.Errorf("bin %d has a wrong count in history, %d", a.Step, a.Count)
		}
	}))
}
