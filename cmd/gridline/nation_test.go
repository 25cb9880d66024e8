package main

import (
	"flag"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/nation"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
)

var (
	nationSegments = flag.Int("nation.segments", 20_000, "in the network")
	nationRate     = flag.Int("nation.rate", 10_000, "readings a second")
	nationRefresh  = flag.Int("nation.refresh", 5, "of the network's query, whose window is five times that")
	nationTables   = flag.Int("nation.tables", 6, "to wait for")
)

// A nationTest sends a nation's traffic, and records the readings of one town.
type nationTest struct {
	*harness.Cluster
	land    *nation.Nation
	unsaved atomic.Int64
}

// send sends each second's readings in tenths, until it is stopped.
func (n *nationTest) send(sender *client.Sender, stopped *atomic.Bool) {
	var acks sync.WaitGroup
	defer acks.Wait()
	for tenth := time.Now().UnixMilli()/100 + 1; !stopped.Load(); tenth++ {
		var batch []client.Reading
		var recorded []int
		second := reading.Second(tenth / 10)
		for vehicle := range uint64(*nationRate) {
			if int64(vehicle%1000/100) != tenth%10 {
				continue
			}
			if n.land.StreetOf(vehicle, second) < len(n.land.Town(0)) {
				recorded = append(recorded, len(batch))
			}
			batch = append(batch, n.land.Reading(vehicle, second))
		}
		time.Sleep(time.Until(time.UnixMilli(100 * (tenth + 1))))
		for _, i := range recorded {
			n.Sending(batch[i], time.Now().UnixMilli()-2000)
		}
		acks.Add(1)
		sender.Submit(batch, func(statuses []client.ReadingStatus) {
			defer acks.Done()
			for _, i := range recorded {
				n.Ack(batch[i], statuses[i])
			}
			n.unsaved.Add(int64(len(slices.DeleteFunc(statuses, func(s client.ReadingStatus) bool { return s.Plain() == client.Saved }))))
		})
	}
}

// delays subscribes to a query until so many windows have come whole. It returns how long after its end each one's last answer came.
func (n *nationTest) delays(t *testing.T, id string, windows int, take func(*api.Answer)) (delays []time.Duration) {
	answers, err := n.Gateways.Watch(t.Context(), client.WatchOptions{Queries: []string{id}, AfterMS: 1, Columns: true, Silence: 5 * time.Second})
	var batch []api.Answer
	for err == nil && len(delays) < windows {
		batch, err = answers.NextBatch(batch[:0])
		for i := range batch {
			a := &batch[i]
			take(a)
			if a.RowsLeft == nil || *a.RowsLeft == 0 {
				delays = append(delays, time.Since(time.UnixMilli(a.EndMS)).Round(time.Millisecond))
			}
		}
	}
	if err != nil {
		t.Error(err)
		return delays
	}
	answers.Close()
	return delays
}

func TestEveryRowOfANationComesAndOneTownsAreRight(t *testing.T) {
	long.Only(t, "it waits for several tables")
	t.Parallel()
	box, refresh := nation.BBox(), *nationRefresh
	file := city.File{BBox: box, LateS: 30}
	for id := range city.StationID(3) {
		file.Stations = append(file.Stations, city.Station{ID: id, Lon: box[0] + (box[2]-box[0])*(float64(id)+0.5)/3, Lat: (box[1] + box[3]) / 2})
	}
	n := &nationTest{Cluster: harness.StartWith(t, file, cluster.Config{Mergers: 1, Gateways: 1}), land: nation.New(*nationSegments, 1)}
	n.Times = audit.TimesOf(n.Target.City.GraceMS, file.LateS)
	began := time.Now()
	network, err := n.Gateways.PutNetwork(t.Context(), "land", api.NetworkMap{Streets: api.Streets{Type: "FeatureCollection", Features: n.land.Streets}})
	check(t, err)
	t.Logf("%d segments were put in %v", network.Segments, time.Since(began))

	asked := api.Query{
		Network: "land", Quantiles: []float64{0.5, 0.85}, WindowS: 5 * refresh, RefreshS: refresh, Epsilon: 0.01, PatienceS: new(harness.Timeout.Seconds()),
		Measures: api.Measures{Weight: api.ByDistance, ThresholdsMPS: []float64{9}},
	}
	ack, err := n.Gateways.PutQuery(t.Context(), "roads", asked)
	check(t, err)
	asked.Area = api.Box(box[0], box[1], box[2], box[3])
	q, err := audit.NewQuery(asked, ack)
	check(t, err)
	q.InColumns = true
	corner := n.land.Streets[0].Geometry.Coordinates[0]
	n.AddQuery("prompt", api.Query{Area: api.Box(corner[0], corner[1], corner[0]+0.005, corner[1]+0.005), Quantiles: []float64{0.5}, WindowS: 60, Epsilon: 0.01})

	sender, err := client.NewSender(n.Target.URLs, client.SendOptions{Token: n.ClientOptions().Token, ReportGrace: true})
	check(t, err)
	defer sender.Close()
	var stopped atomic.Bool
	var running sync.WaitGroup
	var prompt []time.Duration
	running.Go(func() { n.send(sender, &stopped) })
	running.Go(func() {
		prompt = n.delays(t, "prompt", (*nationTables-1)*refresh, func(a *api.Answer) { n.MustBeComplete(*a) })
	})

	town, rows, complete := n.land.Town(0), map[string][]api.Answer{}, 0
	var firstRows []time.Duration
	inTown := map[string]bool{}
	for _, street := range town {
		inTown[street.ID] = true
	}
	tables := n.delays(t, "roads", *nationTables, func(a *api.Answer) {
		if *a.RowsLeft == network.Segments-1 {
			firstRows = append(firstRows, time.Since(time.UnixMilli(a.EndMS)).Round(time.Millisecond))
		}
		if a.Status == api.OK || a.Status == api.Empty {
			complete++
		}
		if inTown[a.Segment[:max(strings.LastIndexByte(a.Segment, '-'), 0)]] {
			kept := *a
			kept.Values, kept.Above = slices.Clone(a.Values), slices.Clone(a.Above)
			rows[a.Segment] = append(rows[a.Segment], kept)
		}
	})
	stopped.Store(true)
	running.Wait()
	slices.Sort(prompt)
	t.Logf("the tables' first rows came after %v, and their last after %v", firstRows, tables)
	t.Logf("a small query's answers came after %v at the median and %v at p99; %d readings were not saved", prompt[len(prompt)/2], prompt[len(prompt)*99/100], n.unsaved.Load())
	if complete != network.Segments*len(tables) {
		t.Errorf("%d rows of %d tables are complete", complete, len(tables))
	}
	n.checkTown(t, q, rows)
}

func (n *nationTest) checkTown(t *testing.T, q *audit.Query, rows map[string][]api.Answer) {
	town, _, err := roads.NewMap(n.land.Town(0), roads.Options{AccuracyM: nation.AccuracyM})
	check(t, err)
	var result audit.Result
	recordOf := n.BySegment(audit.NewRoads(n.land.Town(0), nation.AccuracyM, false))
	for segment := range roads.Segment(town.Segments()) {
		street, backward := town.Street(segment)
		record := recordOf(audit.RoadMatch{Street: street, Backward: backward})
		stream := record.Subscribe(q, 0)
		for _, a := range rows[town.ID(segment)] {
			stream.Got(a)
		}
		stream.Due(q.FirstEndMS + int64(*nationTables-1)*q.RefreshMS())
		result.Merge(record.Check(t.Context()))
	}
	t.Logf("%d rows were checked, and %d undecided; the worst error was %.2f of the bound", result.Checked, result.Undecided, result.WorstErrorOverBound)
	if err := result.Err(); err != nil || result.Checked <= result.Undecided {
		t.Errorf("too little was checked, or %v", err)
	}
}
