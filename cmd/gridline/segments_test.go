package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/streets"
)

// A roadTest has a network of crooked streets all over the city, and checks each segment's answers like those of an area.
type roadTest struct {
	*lateTest
	checker  *audit.Roads
	segments map[string]audit.RoadMatch // by id
}

func (g *lateTest) withRoads() *roadTest {
	const accuracyM, side = 50, 8
	r, box := &roadTest{lateTest: g, segments: map[string]audit.RoadMatch{}}, g.Target.City.BBox
	at := func(east, north float64) streets.Point {
		return streets.Point{box[0] + (box[2]-box[0])*east/side, box[1] + (box[3]-box[1])*north/side}
	}
	network := api.NetworkMap{AccuracyM: accuracyM, Streets: api.Streets{Type: "FeatureCollection"}}
	for i := range side * side {
		id, east, north := fmt.Sprint("street-", i), float64(i%side), float64(i/side)
		line := streets.Line{at(east, north+0.3), at(east+0.5, north+0.9), at(east+1, north+0.3)}
		network.Streets.Features = append(network.Streets.Features, api.Street{
			Type: "Feature", ID: id, Geometry: api.StreetLine{Type: "LineString", Coordinates: line}, Properties: api.StreetProperties{Kind: "minor", OneWay: true},
		})
		r.segments[id+"-eastbound"] = audit.RoadMatch{Street: id}
	}
	_, err := g.Gateways.PutNetwork(g.t.Context(), "town", network)
	check(g.t, err)
	r.checker = audit.NewRoads(network.Streets.Features, accuracyM, false)
	return r
}

func (r *roadTest) addQuery(id string, q api.Query) *audit.Query {
	q.Network, q.Quantiles, q.Epsilon, q.ThresholdsMPS, q.PatienceS = "town", []float64{0.5, 0.85}, 0.05, []float64{2}, new(harness.Timeout.Seconds())
	ack, err := r.Gateways.PutQuery(r.t.Context(), id, q)
	check(r.t, err)
	q.Area = r.wholeCity()
	checked, err := audit.NewQuery(q, ack)
	check(r.t, err)
	return checked
}

// checkRows gives each segment's rows to the record of its readings.
func (r *roadTest) checkRows(readings *audit.Record, rows []api.Answer, give func(*audit.Record, []api.Answer)) {
	r.t.Helper()
	bySegment, counted := map[string][]api.Answer{}, uint64(0)
	for _, a := range rows {
		r.MustBeComplete(a)
		bySegment[a.Segment], counted = append(bySegment[a.Segment], a), counted+a.Count
	}
	var result audit.Result
	recordOf := readings.BySegment(r.checker)
	for id, segment := range r.segments {
		give(recordOf(segment), bySegment[id])
		result.Merge(recordOf(segment).Check(r.t.Context()))
	}
	r.t.Logf("%d rows checked and %d undecided, with counts of %d", result.Checked, result.Undecided, counted)
	if err := result.Err(); err != nil || result.Checked <= result.Undecided || counted == 0 {
		r.t.Errorf("too little was checked, or %v", err)
	}
}

func (r *roadTest) checkHistory(readings *audit.Record, q *audit.Query, request api.HistoryRequest) {
	r.t.Helper()
	var rows []api.Answer
	request.Queries = []string{q.ID}
	r.Await("all bins of "+q.ID, func() bool {
		time.Sleep(time.Second)
		rows, _ = r.Gateways.History(r.t.Context(), request)
		return len(rows) > 0 && q.CheckPresent(rows) == nil
	})
	r.checkRows(readings, rows, func(record *audit.Record, rows []api.Answer) { record.History(q, request, rows) })
}

func TestEachSegmentHasItsReadingsWhileNodesAreKilled(t *testing.T) {
	r := startLateTest(t, 10).withRoads()
	r.awaitAge(8 * time.Second)
	q := r.addQuery("roads", api.Query{WindowS: 20, RefreshS: 2, GraceMS: 4500, Measures: api.Measures{Weight: api.ByDistance}})
	subscription, err := r.Gateways.Watch(t.Context(), client.WatchOptions{Queries: []string{q.ID}, AfterMS: 1})
	check(t, err)
	defer subscription.Close()
	const binMS = 5000
	fromMS := (time.Now().UnixMilli()/binMS + 1) * binMS
	endMS := fromMS + 8*binMS
	var rows []api.Answer
	var receiving sync.WaitGroup
	receiving.Go(func() {
		for a, err := subscription.Next(); err == nil && a.EndMS <= endMS; a, err = subscription.Next() {
			rows = append(rows, a)
		}
	})
	stop := r.drive(400, 0, 0, 2*time.Second, 7*time.Second)
	for _, names := range [][]string{{"merger-0"}, {"station-1"}, {"gateway-0"}, {"gateway-1"}, {"merger-0", "merger-1"}} {
		time.Sleep(4 * time.Second)
		for _, name := range names {
			r.Kill(name)
		}
		time.Sleep(2 * time.Second)
		for _, name := range names {
			check(t, r.Restart(name))
		}
	}
	time.Sleep(time.Until(time.UnixMilli(endMS)))
	stop()
	receiving.Wait()
	r.checkRows(&r.Record, rows, func(record *audit.Record, rows []api.Answer) {
		stream := record.Subscribe(q, 0)
		for _, a := range rows {
			stream.Got(a)
		}
		stream.Due(endMS)
	})
	for _, step := range []int64{binMS / 1000, 0} {
		r.checkHistory(&r.Record, q, api.HistoryRequest{FromMS: fromMS, ToMS: endMS, StepS: step})
	}
}

func TestAnImportAndABackfillGiveEachSegmentItsReadings(t *testing.T) {
	long.Waits(t, "it starts two clusters")
	t.Parallel()
	for _, archiveDays := range []int{0, 30} {
		file := harness.SmallCity()
		file.ArchiveDays = archiveDays
		r := (&lateTest{Cluster: harness.StartWith(t, file, cluster.Config{}), t: t}).withRoads()
		from := time.Now().Truncate(time.Hour).Add(-30 * time.Hour)
		var ages []time.Duration
		for at := from.Add(time.Second); at.Before(from.Add(2 * time.Hour)); at = at.Add(10 * time.Second) {
			ages = append(ages, time.Since(at))
		}
		var imported audit.Record
		text, path := []byte("vehicle,t_ms,lon,lat,speed_mps\n"), filepath.Join(t.TempDir(), "readings.csv")
		for _, row := range r.newReadings(100, ages...) {
			lon, lat := row.Position.Degrees()
			text = fmt.Appendf(text, "%d,%d,%.7f,%.7f,%.2f\n", row.Vehicle, row.Time, lon, lat, row.Speed.MPS())
			imported.Ack(row, client.Saved)
		}
		check(t, os.WriteFile(path, text, 0o600))
		queries := []*audit.Query{r.addQuery("roads", api.Query{WindowS: 300, RefreshS: 60})}
		for range 2 {
			r.run(fmt.Sprintf("history import %s --covers %s..%s", path, from.Format(time.RFC3339), from.Add(2*time.Hour).Format(time.RFC3339)))
		}
		if archiveDays > 0 {
			queries = append(queries, r.addQuery("later", api.Query{WindowS: 300, RefreshS: 60, MinSpeedMPS: 1, BackfillFromMS: from.UnixMilli()}))
		}
		for _, q := range queries {
			r.checkHistory(&imported, q, api.HistoryRequest{FromMS: from.UnixMilli(), ToMS: from.Add(2 * time.Hour).UnixMilli(), StepS: 1800})
		}
		question := api.Question{Network: "town", Quantiles: []float64{0.5, 0.85}, Epsilon: 0.05, Period: api.Period{FromMS: from.UnixMilli(), ToMS: from.Add(2 * time.Hour).UnixMilli(), StepS: 1800}}
		question.ThresholdsMPS = []float64{2}
		rows, err := r.Gateways.AskPeriod(t.Context(), question, nil)
		if archiveDays == 0 {
			if !strings.Contains(fmt.Sprint(err), "archive_days") {
				t.Errorf("without an archive a question gets %v", err)
			}
			continue
		}
		check(t, err)
		request := api.HistoryRequest{FromMS: question.FromMS, ToMS: question.ToMS, StepS: question.StepS}
		recorded := must(r.Gateways.History(t.Context(), api.HistoryRequest{Queries: []string{"roads"}, FromMS: request.FromMS, ToMS: request.ToMS, StepS: request.StepS}))
		for i := range rows {
			if a, b := &rows[i], &recorded[i]; a.Segment != b.Segment || a.EndMS != b.EndMS || a.CloseCalls != b.CloseCalls || a.Area != b.Area || a.Vehicles != b.Vehicles {
				t.Fatalf("a question gives %+v, and history %+v", a, b)
			}
			rows[i].Query, rows[i].Generation = "roads", recorded[i].Generation
		}
		r.checkRows(&imported, rows, func(record *audit.Record, rows []api.Answer) { record.History(queries[0], request, rows) })
	}
}
