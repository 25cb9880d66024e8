package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/twpayne/go-geom/encoding/wkb"

	"github.com/gridline/gridline/api"
)

func TestASavedTableHasTheColumnsOfAllItsRows(t *testing.T) {
	save := func(name string) string {
		f := periodFlags{stepFlags: stepFlags{Step: 900, Out: filepath.Join(t.TempDir(), name), zoneFlag: zoneFlag{TZ: "Asia/Tokyo"}}, unitFlag: unitFlag{Unit: "kmh"}}
		table := must(f.newTable([]api.Registered{{ID: "a", Query: api.Query{Name: `=High, "old"`}}}))
		table.addStep(&step{Answer: api.Answer{Query: "a", Status: api.Incomplete, EndMS: 900_000, Covered: 2.0 / 3}})
		table.addStep(&step{Answer: api.Answer{
			Query: "a", Status: api.OK, StartMS: 900_000, EndMS: 1800_000, Count: 7, Observed: 1, Final: true, MeanMPS: 10.003, Refused: 2,
			Values: []api.Value{{Quantile: 0.85, SpeedMPS: 10, LowMPS: 0.01, HighMPS: 13.89}},
		}})
		check(t, f.output(table, nil))
		if left := must(os.ReadDir(filepath.Dir(f.Out))); len(left) != 1 {
			t.Errorf("it leaves %v", left)
		}
		return f.Out
	}
	const want = `query,name,start,end,status,readings,p85_kmh,p85_low_kmh,p85_high_kmh,mean_kmh,observed_percent,refused,covered_percent
a,"'=High, ""old""",1970-01-01T09:00:00+09:00,1970-01-01T09:15:00+09:00,incomplete,,,,,,,,66.6
a,"'=High, ""old""",1970-01-01T09:15:00+09:00,1970-01-01T09:30:00+09:00,ok,7,36,0.036,50.004,36.011,100,2,
`
	if got := string(must(os.ReadFile(save("t.csv")))); got != want {
		t.Errorf("the CSV is\n%s", got)
	}
	type row struct {
		Name     string    `parquet:"name"`
		End      time.Time `parquet:"end"`
		Readings *int64    `parquet:"readings"`
		High     *float64  `parquet:"p85_high_kmh"`
	}
	rows := must(parquet.ReadFile[row](save("t.parquet")))
	if !reflect.DeepEqual(rows, []row{{`=High, "old"`, time.Unix(900, 0).UTC(), nil, nil}, {`=High, "old"`, time.Unix(1800, 0).UTC(), new(int64(7)), new(50.004)}}) {
		t.Errorf("the Parquet file has %+v", rows)
	}
}

func TestALargeRequestIsDividedSoThatEachQuerysStepsStayTogether(t *testing.T) {
	queries := []api.Registered{{ID: "a"}, {ID: "b"}, {ID: "c"}}
	for _, steps := range []int{1, 7000, 12_000, 25_000} {
		query, next := 0, 0
		for _, part := range must(zoneFlag{}.divide(api.HistoryRequest{ToMS: int64(steps) * 300_000, StepS: 300}, queries, 300)) {
			for _, id := range part.Queries {
				if id != queries[query].ID || part.before != next || part.FromMS != int64(next)*300_000 {
					t.Fatalf("of %d steps, %s from %d comes in place of %d from %d", steps, id, part.before, query, next)
				}
				next += part.period.Steps()
				query, next = query+next/steps, next%steps
			}
		}
		if query != len(queries) {
			t.Errorf("of %d steps, only %d queries get all", steps, query)
		}
	}
}

func TestASavedTableOfSegmentsHasOneColumnForTheirLimitsAndCanHaveTheirLines(t *testing.T) {
	save := func(name string) []byte {
		f := periodFlags{stepFlags: stepFlags{Out: filepath.Join(t.TempDir(), name), Geometry: true, zoneFlag: zoneFlag{TZ: "UTC"}}, unitFlag: unitFlag{Unit: "kmh"}}
		var places []api.Registered
		for i, limit := range []float64{13.89, 8.33} {
			q := api.Query{Area: api.LineString([][2]float64{{-3.5, 53}, {0.0000001, float64(i)}}), LimitMPS: limit, Measures: api.Measures{ThresholdsMPS: []float64{limit}}}
			places = append(places, api.Registered{ID: "a", Segment: fmt.Sprint("s", i), OSMWayIDs: []int64{7, 8}, Query: q})
		}
		table := must(f.newTable(places))
		for _, p := range places {
			table.addStep(&step{Answer: api.Answer{Query: "a", Segment: p.Segment, Status: api.OK, Count: 2, Observed: 1, Final: true, Above: []api.Share{{SpeedMPS: p.LimitMPS, High: 0.5}}}})
		}
		check(t, f.output(table, nil))
		return must(os.ReadFile(f.Out))
	}
	const want = `query,segment,limit_kmh,osm_way_ids,wkt,start,end,status,readings,mean_kmh,above_limit_percent,above_limit_low_percent,above_limit_high_percent,observed_percent
a,s0,50,7 8,"LINESTRING (-3.5 53, 0.0000001 0)",1970-01-01T00:00:00Z,1970-01-01T00:00:00Z,ok,2,0,0,0,50,100
a,s1,30,7 8,"LINESTRING (-3.5 53, 0.0000001 1)",1970-01-01T00:00:00Z,1970-01-01T00:00:00Z,ok,2,0,0,0,50,100
`
	if got := string(save("t.csv")); got != want {
		t.Errorf("the CSV is\n%s", got)
	}
	type row struct {
		Shape []byte `parquet:"geometry,optional"`
	}
	file := bytes.NewReader(save("t.parquet"))
	geo, _ := must(parquet.OpenFile(file, file.Size())).Lookup("geo")
	line := must(wkb.Unmarshal(must(parquet.Read[row](file, file.Size()))[1].Shape))
	if !strings.Contains(geo, `"primary_column":"geometry"`) || !slices.Equal(line.FlatCoords(), []float64{-3.5, 53, 0.0000001, 1}) {
		t.Errorf("the Parquet file has %v and %s", line, geo)
	}
}
