package main

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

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
