package bench

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/nation"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func smallNation(t testing.TB, rate int) (Profile, *world) {
	p, _ := Named("nation")
	p.Seed, p.Rate, p.Segments, p.Seconds = 1, rate, 1000, 7200
	file := NationCity(p.Stations)
	file.LateS = p.LateS
	c, err := city.New(file)
	if err != nil {
		t.Fatal(err)
	}
	return p, p.model(c)
}

func TestNineReadingsInTenOfANationAreLateAndSomeComeByTheMinute(t *testing.T) {
	p, m := smallNation(t, 50_000)
	source, vehicles := p.source(m, 600), map[uint64]bool{}
	var late, batching int
	var oldest int64
	for supplier := range m.City.Stations {
		times := map[uint32]bool{}
		for part := range p.parts() {
			batch := &load.StationSecond{Station: supplier, Second: 610, Part: part}
			source(batch)
			for i, r := range batch.Readings {
				age := plannedAge(m.City, batch, i)
				vehicles[r.Vehicle], times[batch.ReceivedMS[i]] = true, true
				late, oldest = late+int(min(age, 1)), max(oldest, age)
			}
		}
		if len(times) == 1 {
			batching++
		}
	}
	if len(vehicles) != p.Rate || late < p.Rate*87/100 || late > p.Rate*93/100 || oldest < 3300 || oldest >= 3600 || batching != 10 {
		t.Errorf("of %d vehicles' readings %d are late, by up to %d s, and %d suppliers send batches", len(vehicles), late, oldest, batching)
	}
}

func TestATableMustHaveEachSegmentOnce(t *testing.T) {
	p, m := smallNation(t, 1)
	names, err := p.segmentNames(m.land)
	if err != nil {
		t.Fatal(err)
	}
	ids := slices.Sorted(maps.Keys(names.sampled))
	names.segments, names.sum = len(ids), 0
	for _, id := range ids {
		names.sum += names.hash(id)
	}
	for name, c := range map[string]struct {
		ids            []string
		wrong, endless int
	}{"whole": {ids, 0, 0}, "short": {ids[1:], 1, 1}, "with a row twice": {append(ids[1:2:2], ids[1:]...), 1, 0}} {
		id, asked := p.networkQuery(m.City, 0)
		q, _ := asAudited(asked, api.Registered{ID: id, FirstEndMS: 600_000})
		w := &tableWatcher{StreamChecker: q.CheckStream(0), segmentNames: names, times: timesOf(m.City), lastEndMS: 600_000, seen: newAnswers(0)}
		for i, segment := range c.ids {
			row := api.Answer{Query: id, Segment: segment, Status: api.Empty, StartMS: 300_000, EndMS: 600_000, CutoffMS: 630_500, Epsilon: 0.01, RowsLeft: new(len(c.ids) - 1 - i)}
			w.take([]api.Answer{row}, time.UnixMilli(630_700))
		}
		w.finish()
		if rows := w.seen.Roads.Summary(); w.seen.Audit.Wrong != c.wrong || int(rows.Endless) != c.endless || rows.P50 != 700 {
			t.Errorf("a table that is %s has the latencies %+v, and %v", name, rows, w.seen.Audit.Err())
		}
	}
}

func TestASampledStreetHasTheReadingsThatTheWholeMapGivesIt(t *testing.T) {
	p, m := smallNation(t, 1)
	whole := audit.NewRoads(m.land.Streets, nation.AccuracyM, false)
	streets := map[string]*sampledStreet{}
	for n := range 20 {
		s := newSampledStreet(m.land, p.drawStreet(m.land, n), 1)
		streets[s.id] = s
	}
	wanted, kept := 0, 0
	for vehicle := range uint64(3000) {
		r := m.land.Reading(vehicle, 0)
		if streets[whole.Match(r).Street] != nil {
			wanted++
		}
		for _, s := range streets {
			s.offer(0, countedReading{Reading: r})
		}
	}
	for _, s := range streets {
		kept += len(s.readings[0][0]) + len(s.readings[1][0])
	}
	if kept != wanted || wanted == 0 {
		t.Errorf("the streets have %d readings, want %d", kept, wanted)
	}
}

func TestOnlyConnectionsBetweenTwoZonesAreCounted(t *testing.T) {
	nodes := []cluster.Node{{Name: "station-0", PID: 10}, {Name: "station-3", PID: 13}, {Name: "gateway-0", Role: view.Gateway, PID: 20}}
	const sockets = `0 0 127.0.0.1:1 127.0.0.1:2 users:(("gridline",pid=10,fd=7)) cubic bytes_sent:9 bytes_acked:100 bytes_received:7
0 0 127.0.0.1:2 127.0.0.1:1 users:(("gridline",pid=20,fd=7)) cubic bytes_received:100
0 0 127.0.0.1:3 127.0.0.1:4 users:(("gridline",pid=10,fd=8)) cubic bytes_acked:5
0 0 127.0.0.1:4 127.0.0.1:3 users:(("gridline",pid=13,fd=8)) cubic bytes_acked:6
0 0 127.0.0.1:5 127.0.0.1:6 users:(("gridline",pid=20,fd=9)) cubic bytes_acked:8
0 0 127.0.0.1:6 127.0.0.1:5 users:(("gridline-lab",pid=99,fd=9)) cubic bytes_acked:9
`
	want := map[connection]uint64{{"127.0.0.1:1", "127.0.0.1:2"}: 100, {"127.0.0.1:2", "127.0.0.1:1"}: 0}
	if got := bytesAcrossZones(sockets, nodes); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// withEmptyRows returns the record of a run that saved all, and in which each sampled street was said to be empty.
func withEmptyRows(p Profile, m *world) *Record {
	r := &Record{Profile: p, Start: 500}
	for n := range sampledStreets {
		empty := api.Answer{Status: api.Empty, StartMS: 300_000, EndMS: 600_000, CutoffMS: 630_500}
		r.Answers.Rows = append(r.Answers.Rows, Row{Street: p.drawStreet(m.land, -1-n), Answer: empty})
	}
	return r
}

func TestARowThatLeavesOutReadingsIsWrong(t *testing.T) {
	p, m := smallNation(t, 1000)
	p.Seconds = 2
	r := withEmptyRows(p, m)
	result, err := r.checkRows(t.Context(), m, r.truth(m))
	if wrong := result.Kinds[audit.WrongCount]; err != nil || wrong == 0 || wrong == sampledStreets {
		t.Errorf("%d of %d rows were called wrong, with the error %v", wrong, sampledStreets, err)
	}
}

// BenchmarkNation times what the senders and the rows' checker do for one second at full size.
func BenchmarkNation(b *testing.B) {
	p, m := smallNation(b, 2_000_000)
	p.Segments = 1_000_000
	m = p.model(m.City)
	b.Run("make", func(b *testing.B) {
		source, batch := p.source(m, 600), new(load.StationSecond)
		for b.Loop() {
			for supplier := range m.City.Stations {
				for batch.Part = range p.parts() {
					batch.Reset(supplier, 600)
					source(batch)
				}
			}
		}
	})
	b.Run("check", func(b *testing.B) {
		r := withEmptyRows(p, m)
		truth := r.truth(m)
		truth.End = truth.First + 1
		for b.Loop() {
			r.checkRows(b.Context(), m, truth)
		}
	})
}
