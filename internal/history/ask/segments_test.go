package ask

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/oddmaps"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// A networkWorld has the network "roads": a street from south to north in each of its three stations' cells.
type networkWorld struct {
	*world
	*roads.Map
	matches map[reading.Reading]audit.RoadMatch
}

func newNetworkWorld(t *testing.T, laterMS ...int) *networkWorld {
	w := &networkWorld{world: newWorld(t, laterMS...), matches: map[reading.Reading]audit.RoadMatch{}}
	var features []api.Street
	for i, s := range stations {
		line := streets.Line{{s.Lon, 0}, {s.Lon, 0.01}}
		features = append(features, api.Street{ID: fmt.Sprint(i), Geometry: api.StreetLine{Coordinates: line}, Properties: api.StreetProperties{Kind: "minor"}})
	}
	const accuracyM = 40
	m, _, err := roads.NewMap(features, roads.Options{AccuracyM: accuracyM})
	w.must(err)
	w.must(networkfiles.Write(t.Context(), w.files, m))
	w.Map, w.Networks = m, map[string]view.Network{"roads": {Versions: []view.NetworkVersion{{Version: m.Version(), Segments: m.Segments()}}}}
	checker := audit.NewRoads(features, accuracyM, false)
	for _, r := range w.saved {
		w.matches[r.Reading] = checker.Match(r.Reading)
	}
	return w
}

func networkQuery() *view.Query {
	q := boxQuery(0, 200_000)
	q.Network, q.Area[0][0][0].Y, q.Area[0][0][2].Y = "roads", 0, 100_000
	return q
}

// checkSegments holds each segment's bins to the readings that the checker gives it, and returns the steps that each lacks.
func (w *networkWorld) checkSegments(q *view.Query, from, to reading.Second) (lacking map[roads.Segment][]int) {
	p := w.period(from, to, api.HistoryRequest{StepS: int64(bin)})
	p.CutOff(w.Archive.City.Schedule, (w.Open + 30).Millis())
	var mu sync.Mutex
	var answers []history.Answer
	numbers := func(string) ([]int32, error) { return []int32{0, 1, 2, 3, 4, 5}, nil }
	_, err := w.kept().AnswerSegments(w.t.Context(), q, make([]history.SegmentAsk, w.Segments()), numbers, p, func(a *history.Answer) {
		mu.Lock()
		defer mu.Unlock()
		answers = append(answers, *a)
	})
	w.must(err)
	lacking = map[roads.Segment][]int{}
	for segment := range roads.Segment(w.Segments()) {
		street, backward := w.Street(segment)
		own := *w.world
		own.saved = slices.DeleteFunc(slices.Clone(w.saved), func(r saved) bool {
			return w.matches[r.Reading].Street != street || w.matches[r.Reading].Backward != backward
		})
		for _, a := range answers {
			if a.Query == int(segment) && a.Complete() {
				own.check(q, p, a.Step, &a.Answer, a.CutoffMS)
			} else if a.Query == int(segment) {
				lacking[segment] = append(lacking[segment], a.Step)
			}
		}
	}
	return lacking
}

func TestABackfillMatchesTheArchiveToEachSegment(t *testing.T) {
	w, q := newNetworkWorld(t, 1_000_500), networkQuery()
	q.BackfillFrom, q.Created = monday+2*bin, w.Open.Millis()
	var filler SegmentFiller
	backfill := func() {
		for more := true; more; {
			var err error
			more, err = filler.Backfill(t.Context(), w.Source, w.kept(), []*view.Query{q, wide})
			w.must(err)
		}
	}
	w.Mergers = mergersInDoubt{w.world}
	backfill()
	if lacking := w.checkSegments(q, 2*bin, 22*bin); len(lacking) > 0 {
		t.Errorf("before the bin that waits, segments lack %v", lacking)
	}
	w.Mergers = w.world
	backfill()
	if lacking := w.checkSegments(q, 2*bin, 26*bin); len(lacking) > 0 {
		t.Errorf("segments lack %v", lacking)
	}
}

func TestMendingGivesEachSegmentTheBinsThatTheArchiveHasForIt(t *testing.T) {
	w, q := newNetworkWorld(t), networkQuery()
	for name := range w.files.Files() {
		if from, _ := archive.SecondsOfFile(name); from == monday+past.Hour && strings.Contains(name, "station-2") {
			w.must(w.files.Remove(t.Context(), name))
		}
	}
	w.must(w.Mend(t.Context(), w.kept(), []*view.Query{q}, past.Hour))
	lacking := w.checkSegments(q, bin, 5*past.Hour)
	if len(lacking) != 2 || len(lacking[4]) != int(past.Hour/bin) || len(lacking[5]) != len(lacking[4]) {
		t.Errorf("segments lack %v, and only the eastern street should lack an hour", lacking)
	}
}

func TestAQuestionGivesEachChosenSegmentItsReadingsAndOnlyTheNearOnesLackAny(t *testing.T) {
	w, q := newNetworkWorld(t, 1_000_500), networkQuery()
	for name := range w.files.Files() {
		if from, _ := archive.SecondsOfFile(name); from == monday+past.Hour && strings.Contains(name, "station-2") {
			w.must(w.files.Remove(t.Context(), name))
		}
	}
	p, chosen := w.period(0, 4*past.Hour, api.HistoryRequest{StepS: int64(past.Hour)}), []roads.Segment{1, 4, 5}
	answers, err := w.Answer(t.Context(), Question{Query: q, Period: p, Segments: &Segments{Map: w.Map, Chosen: chosen}}, func(float64) {})
	w.must(err)
	var lacking []int
	var counted uint64
	for i, a := range answers {
		street, backward := w.Street(chosen[i%len(chosen)])
		own := *w.world
		own.saved = slices.DeleteFunc(slices.Clone(w.saved), func(r saved) bool {
			return w.matches[r.Reading].Street != street || w.matches[r.Reading].Backward != backward
		})
		counted += a.Count
		if a.Complete() {
			own.check(q, p, i/len(chosen), &a.Answer, a.CutoffMS)
		} else {
			lacking = append(lacking, i)
		}
	}
	if len(answers) != 12 || counted == 0 || !slices.Equal(lacking, []int{1, 2, 4, 5}) { // The first hour's late readings arrived in the second.
		t.Errorf("of %d answers with %d readings, %v are incomplete", len(answers), counted, lacking)
	}
}

func TestASegmentOutsideTheCityHasAnEmptyAnswer(t *testing.T) {
	w := newNetworkWorld(t)
	far := api.Street{ID: "far", Geometry: api.StreetLine{Coordinates: streets.Line{{50, 50}, {50, 50.01}}}, Properties: api.StreetProperties{Kind: "minor"}}
	m, _, err := roads.NewMap(append(w.Streets(), far), w.Options())
	w.must(err)
	outside := roads.Segment(m.Segments() - 1)
	for _, chosen := range [][]roads.Segment{{outside}, {0, outside}} {
		answers, err := w.Answer(t.Context(), Question{Query: networkQuery(), Period: w.period(0, past.Hour, api.HistoryRequest{}), Segments: &Segments{Map: m, Chosen: chosen}}, func(float64) {})
		w.must(err)
		if len(answers) != len(chosen) || answers[len(chosen)-1].Status != answer.Empty {
			t.Errorf("%+v", answers)
		}
	}
}

func TestAFillerHoldsOnlyTheMapsOfTheBinThatItIsMaking(t *testing.T) {
	w, q := newNetworkWorld(t), networkQuery()
	network := w.Networks["roads"]
	for edit := range reading.Second(5) {
		m, _, err := roads.NewMap(w.Streets(), roads.Options{AccuracyM: w.Options().AccuracyM, Credit: fmt.Sprint(edit)})
		w.must(err)
		w.must(networkfiles.Write(t.Context(), w.files, m))
		since := monday + (3+edit)*bin
		network.Versions = append(network.Versions, view.NetworkVersion{Version: m.Version(), Segments: m.Segments(), CreatedMS: q.Created + 1, Since: since})
	}
	w.Networks["roads"] = network
	var filler SegmentFiller
	for from := monday + bin; from < monday+10*bin; {
		var err error
		from, err = filler.fill(t.Context(), w.Source, w.kept(), q, view.NoHold, from, monday+10*bin)
		w.must(err)
		if len(filler.regions) > 1 {
			t.Fatalf("it holds %d maps", len(filler.regions))
		}
	}
	if lacking := w.checkSegments(q, bin, 10*bin); len(lacking) > 0 {
		t.Errorf("segments lack %v", lacking)
	}
}

func TestABackfillIndexesNoMapThatDoesNotFitAndGoesOnWithTheOthers(t *testing.T) {
	w, small, large := newNetworkWorld(t), networkQuery(), networkQuery()
	m, _, err := roads.NewMap(oddmaps.Shapes["long edges"](rand.New(rand.NewPCG(1, 0)), 1500), w.Options())
	w.must(err)
	w.must(networkfiles.Write(t.Context(), w.files, m))
	w.Networks["far"] = view.Network{Versions: []view.NetworkVersion{{Version: m.Version(), Segments: m.Segments()}}}
	large.ID, large.Key, large.Network, w.Memory = "far", small.Key+1, "far", 4<<20
	for _, q := range []*view.Query{small, large} {
		q.BackfillFrom, q.Created = monday+2*bin, w.Open.Millis()
	}
	var filler SegmentFiller
	for more := true; more; {
		more, err = filler.Backfill(t.Context(), w.Source, w.kept(), []*view.Query{large, small})
		if !strings.Contains(fmt.Sprint(err), "raise its --memory-mb") || filler.regions[m.Version()] != nil {
			t.Fatalf("a map of %d bytes whose index does not fit gives %v", m.Bytes(), err)
		}
	}
	if lacking := w.checkSegments(small, 2*bin, 22*bin); len(lacking) > 0 {
		t.Errorf("the other network's segments lack %v", lacking)
	}
}

func TestASegmentsBinThatWaitsHoldsUpNoLaterBin(t *testing.T) {
	w, q := newNetworkWorld(t), networkQuery()
	waiting := w.Cluster.Archive.Before - monday
	q.BackfillFrom, q.Created = monday+waiting-bin, w.Open.Millis()
	var filler SegmentFiller
	backfill := func() {
		for more := true; more; {
			var err error
			more, err = filler.Backfill(t.Context(), w.Source, w.kept(), []*view.Query{q})
			w.must(err)
		}
	}
	w.Mergers = mergersInDoubt{w.world}
	backfill()
	if lacking := w.checkSegments(q, waiting+bin, waiting+2*bin); len(lacking) > 0 {
		t.Errorf("after the bin that waits, segments lack %v", lacking)
	}
	w.Mergers = w.world
	backfill()
	if lacking := w.checkSegments(q, waiting-bin, waiting+2*bin); len(lacking) > 0 {
		t.Errorf("segments lack %v", lacking)
	}
}
