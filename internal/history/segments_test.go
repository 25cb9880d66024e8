package history

import (
	"bytes"
	"errors"
	"flag"
	"log/slog"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/tally"
)

const sampleStart reading.Second = 1_800_000_000

var segmentsQuery = &view.Query{ID: "roads", Key: 9, Spec: view.Spec{Network: "city", Quantiles: []float64{0, 0.5, 1}, Epsilon: 0.1, Filter: reading.Filter{Weight: reading.ByDistance}}}

// sampleSegments returns a bin of 200 segments, of which a quarter was not observed. Segment 3 has 2 readings, 70 has 300, and 130 has one without a class.
func sampleSegments(t *testing.T, start reading.Second, unobserved float64) *SegmentFile {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.1, 0.1}, HistoryBinS: 900, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}})
	if err != nil {
		t.Fatal(err)
	}
	var stager keyed.Stager
	stager.Add(3, 0, 1, keyed.Counted)
	stager.Add(3, 1250, 2, keyed.CloseCall)
	for speed := range reading.Speed(300) {
		stager.Add(70, 1000+speed, reading.Cohort(speed%3), keyed.Counted)
	}
	stager.Add(130, 0, 0, keyed.Classless)
	span := CountedSpan{VersionSpan{"v", start, start}, tally.Unmapped("v", 200), []*tally.Lot{{Source: keyed.Source{Step: start, Run: stager.Run()}}}, func() *tally.Conditions {
		conditions := new(tally.Conditions)
		conditions.Everywhere.Unobserved = 900 * unobserved
		return conditions
	}}
	binner := NewSegmentBinner(c, segmentsQuery, start, 0, []CountedSpan{span})
	binner.MakeAll()
	file, err := binner.File(Everywhere, AllSegments)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func newSegmentsHistory() *History {
	return &History{Store: new(memfiles.Store), Cluster: "c", Log: slog.New(slog.DiscardHandler)}
}

// sampleAnswers returns those of the segments 3, 70, 130 and 199 in the first bin, from a file with some contents.
func sampleAnswers(t *testing.T, data []byte) (answers [4]answer.Answer) {
	h, file := newSegmentsHistory(), sampleSegments(t, sampleStart, 0.25)
	file.data = data
	period, err := NewPeriod(&api.HistoryRequest{FromMS: sampleStart.Millis(), ToMS: (sampleStart + 900).Millis()}, 900)
	if err == nil {
		err = h.WriteSegments(t.Context(), file)
	}
	if err == nil {
		numbers := func(string) ([]int32, error) { return []int32{3, 70, 130, 199}, nil }
		_, err = h.AnswerSegments(t.Context(), segmentsQuery, make([]SegmentAsk, 4), numbers, period, func(a *Answer) { answers[a.Query] = a.Answer })
	}
	if err != nil {
		t.Fatal(err)
	}
	return answers
}

var writeSample = flag.Bool("write-segments-sample", false, "store the file of segments that this version makes, under a name that is new")

func TestEachStoredFormatOfSegmentsIsRead(t *testing.T) {
	name := path.Join("testdata", segmentMagic+".segments")
	if _, err := os.Stat(name); *writeSample && err != nil {
		_ = os.WriteFile(name, sampleSegments(t, sampleStart, 0.25).data, 0o644)
	}
	data, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	got := sampleAnswers(t, data)
	few, many, classless, none := got[0], got[1], got[2], got[3]
	if few.Count != 2 || few.Standing != 1 || few.Error != 0 || few.Values[1].Speed != 1250 || few.Observed != 0.75 || few.Flow.Fleet.Others != 1 {
		t.Errorf("the segment with two readings has %+v", few)
	}
	if v := many.Values; many.Count != 300 || many.Error > 0.1 || v[0].Speed != 1000 || v[2].Speed != 1299 || v[1].Low > 1159 || v[1].High < 1159 || many.Mean != 11_560 {
		t.Errorf("the busy segment has %+v", many)
	}
	if classless.Status != answer.Empty || classless.Unjudged.Class != 1 || none.Status != answer.Empty || none.Observed != 0.75 {
		t.Errorf("the empty segments have %+v and %+v", classless, none)
	}
}

func TestADamagedFileOfSegmentsIsMissingAndNeverWrong(t *testing.T) {
	sound := sampleSegments(t, sampleStart, 0.25).data
	want := sampleAnswers(t, sound)
	for i := range sound {
		flipped, zeroed := bytes.Clone(sound), bytes.Clone(sound)
		flipped[i] ^= 1 << (i % 8)
		clear(zeroed[i:])
		for _, data := range [][]byte{flipped, zeroed, sound[:i]} {
			for n, got := range sampleAnswers(t, data) {
				if got.Status != answer.Incomplete && !reflect.DeepEqual(got, want[n]) {
					t.Fatalf("with damage at byte %d, the answer is %+v", i, got)
				}
			}
		}
	}
}

func TestTheBinsOfSegmentsExpireOnlyAsLaterOnesAreObserved(t *testing.T) {
	for unobserved, wantDays := range map[float64]int{0: 2, 1: 4} {
		h, first := newSegmentsHistory(), sampleStart/day*day
		for start := first; start < first+4*day; start += 900 {
			if err := h.WriteSegments(t.Context(), sampleSegments(t, start, unobserved)); err != nil {
				t.Fatal(err)
			}
		}
		now := time.Unix(int64(first+400*day), 0)
		err := h.Compact(t.Context(), now, now.AddDate(0, 0, -1))
		if days, _ := h.Days(t.Context()); err != nil || len(days) != wantDays {
			t.Errorf("with %v unobserved, %d days are left, not %d (%v)", unobserved, len(days), wantDays, err)
		}
	}
}

func TestAMapGoesOnlyWhenItIsOldAndNeitherTheViewNorAnyClustersBinHasIt(t *testing.T) {
	h, ctx := &History{Store: store.Folder(t.TempDir()), Cluster: "c"}, t.Context()
	err := (&History{Store: h.Store, Cluster: "other"}).WriteSegments(ctx, sampleSegments(t, sampleStart, 0))
	for _, name := range []string{"v/map.cbor.zst", "in-view/map.cbor.zst", "unused/map.cbor.zst", "../notes.txt"} {
		err = errors.Join(err, h.Store.Write(ctx, path.Join(networkfiles.Folder, name), []byte("x")))
	}
	soon := time.Now().Add(time.Hour)
	all := []string{"in-view", "unused", "v"}
	for _, step := range []struct {
		before    time.Time
		viewKnown bool
		left      []string
	}{{soon.AddDate(0, 0, -1), true, all}, {soon, false, all}, {soon, true, []string{"in-view", "v"}}} {
		err = errors.Join(err, h.ExpireMaps(ctx, step.before, func() ([]string, bool) { return []string{"in-view"}, step.viewKnown }))
		if left, _ := networkfiles.StoredBefore(ctx, h.Store, soon); err != nil || !slices.Equal(left, step.left) {
			t.Errorf("%v are left, not %v (%v)", left, step.left, err)
		}
	}
}

func TestACopyOfAClustersFolderHasTheMapsThatItsBinsName(t *testing.T) {
	old, ctx := newRoadFixture(t, 10, 300, 0), t.Context()
	var stored []string
	for _, id := range []string{"a", "c"} { // An earlier release wrote the bins of b, and kept no copy.
		street := api.Street{ID: id, Geometry: api.StreetLine{Coordinates: [][2]float64{{5, 52}, {5.001, 52}}}, Properties: api.StreetProperties{Kind: "minor"}}
		m, _, err := roads.NewMap([]api.Street{street}, roads.Options{AccuracyM: 8})
		old.check(err)
		old.check(networkfiles.Write(ctx, old.Store, m))
		stored = append(stored, m.Version())
	}
	old.network.Versions = []view.NetworkVersion{{Version: stored[0]}, {Version: "b", Since: sampleStart + 900, CreatedMS: 1}, {Version: stored[1], Since: sampleStart + 1500, CreatedMS: 2}}
	for start := sampleStart; start < sampleStart+3000; start += 300 {
		old.write(time.Unix(int64(start), 0), 5, 0, tally.CellFacts{})
	}
	copied := &History{Store: &memfiles.Store{}, Cluster: old.Cluster}
	for name, data := range old.Store.(*memfiles.Store).Files() {
		if strings.HasPrefix(name, old.Cluster+"/") {
			old.check(copied.Store.Write(ctx, name, data))
		}
	}
	old.check(networkfiles.Recover(ctx, copied.Store, old.Cluster))
	for _, version := range stored {
		if has, err := networkfiles.Has(ctx, copied.Store, version); !has {
			t.Errorf("the new store lacks map %s (%v)", version, err)
		}
	}
	if lost, err := copied.LostMaps(ctx, map[uint64]bool{old.query.Key: true}); lost[old.query.Key] != "b" {
		t.Errorf("the lost maps are %v (%v)", lost, err)
	}
}
