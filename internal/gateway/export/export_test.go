package export

import (
	"bytes"
	"errors"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/api"
)

var oneOfEach = []api.Answer{
	{Query: "a,b", Status: api.OK, EndMS: 1000, CutoffMS: 1500, Final: true, Observed: 1, Count: 9, Standing: new(0.5), MeanMPS: 1.5, Above: []api.Share{{SpeedMPS: 13.89}},
		Values: []api.Value{{}, {Quantile: 1, SpeedMPS: 2, LowMPS: 1.5, HighMPS: 3}}},
	{Query: "q", Status: api.Empty, EndMS: 2000, CutoffMS: 7500, Refused: 30, SilentStations: 1},
	{Query: "q", Status: api.Incomplete, EndMS: 3000, Missing: []int{4, 5}},
	{Query: "q", Status: api.Gap, EndMS: 9000, FirstEndMS: 4000, Reason: "why"},
}

func written(t *testing.T, format string) []byte {
	var file bytes.Buffer
	table := Formats[format].New(&file)
	for _, a := range oneOfEach {
		if err := table.Write(&a); err != nil {
			t.Fatal(err)
		}
	}
	if err := table.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestCSVTellsZeroFromUnknown(t *testing.T) {
	const want = `query,status,window_start,window_end,quantile,speed_mps,low_mps,high_mps,count,error,epsilon,covered,missing,gap_first_end,reason,observed,mean_mps,threshold_mps,share,share_low,share_high,standing,refused,silent_stations,cutoff,final,generation,area_digest,area_west,area_south,area_east,area_north,refused_share,silent_share,without_heading,without_class,doubt,thin,segment,network_version,rows_left,unmatched,close_calls,vehicles,sampling_low,sampling_high,mean_sampling_low_mps,mean_sampling_high_mps,without_tag
"a,b",ok,1970-01-01T00:00:00Z,1970-01-01T00:00:01Z,0,0,0,0,9,0,0,,,,,1,1.5,,,,,0.5,0,0,1970-01-01T00:00:01.5Z,true,,,,,,,0,0,0,0,,false,,,,,,,,,,,0
"a,b",ok,1970-01-01T00:00:00Z,1970-01-01T00:00:01Z,1,2,1.5,3,9,0,0,,,,,1,1.5,,,,,0.5,0,0,1970-01-01T00:00:01.5Z,true,,,,,,,0,0,0,0,,false,,,,,,,,,,,0
"a,b",ok,1970-01-01T00:00:00Z,1970-01-01T00:00:01Z,,,,,9,0,0,,,,,1,1.5,13.89,0,0,0,0.5,0,0,1970-01-01T00:00:01.5Z,true,,,,,,,0,0,0,0,,false,,,,,,,,,,,0
q,empty,1970-01-01T00:00:00Z,1970-01-01T00:00:02Z,,,,,0,,0,,,,,0,,,,,,,30,1,1970-01-01T00:00:07.5Z,false,,,,,,,0,0,0,0,,false,,,,,,,,,,,0
q,incomplete,1970-01-01T00:00:00Z,1970-01-01T00:00:03Z,,,,,,,0,0,4 5,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,
q,gap,1970-01-01T00:00:00Z,1970-01-01T00:00:09Z,,,,,,,0,,,1970-01-01T00:00:04Z,why,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,
`
	if got := string(written(t, "csv")); got != want {
		t.Error(got)
	}
}

func TestParquetTellsZeroFromUnknown(t *testing.T) {
	file := written(t, "parquet")
	rows, err := parquet.Read[row](bytes.NewReader(file), int64(len(file)))
	if err != nil || len(rows) != 6 {
		t.Fatal(rows, err)
	}
	if *rows[0].Speed != 0 || *rows[1].Low != 1.5 || *rows[2].Share != 0 || rows[2].Quantile != nil ||
		*rows[3].Count != 0 || rows[3].Speed != nil || rows[4].Count != nil || rows[5].GapFrom.Unix() != 4 {
		t.Errorf("%+v", rows)
	}
}

func TestCSVHasNoFormulasAndItsIDsAreReadBackAsTheyWere(t *testing.T) {
	for id, want := range map[string]string{"=1+1": "'=1+1", "@a": "'@a", "'=1": "''=1", "'a": "'a", "-5": "-5", "a=b": "a=b"} {
		var file bytes.Buffer
		table := newCSV(&file)
		if err := errors.Join(table.Write(&api.Answer{Query: id, Status: api.Empty}), table.Close()); err != nil {
			t.Fatal(err)
		}
		text, read := file.String(), ""
		err := readCSV(&file, func(r *cells) error { read = r[queryAt].text; return nil })
		if err != nil || read != id || !strings.Contains(text, "\n"+want+",") {
			t.Errorf("%s is read back as %s, %v, from %s", id, read, err, text)
		}
	}
}

func TestNumbersAreWrittenAsStrconvWould(t *testing.T) {
	for n := -10; n < 170_000; n++ {
		for _, v := range []float64{float64(n) / 100, float64(n) / 1000, float64(n) / 7, float64(n) * 1e15} {
			if got, want := string(appendFloat(nil, v)), strconv.FormatFloat(v, 'f', -1, 64); got != want {
				t.Fatalf("%s is written as %s", want, got)
			}
		}
	}
}

func TestARowStatesItsArea(t *testing.T) {
	a := api.Answer{Query: "q", Status: api.Gap, EndMS: 1000, Generation: 7, Area: api.Area{Digest: "0c582db164467517", BBox: [4]float64{-3.1, 53.3, -3.0200001, 53.36}}}
	path := filepath.Join(t.TempDir(), "a.parquet")
	check(t, record(t, path, Refuse, []api.Answer{a}).Close()) // by way of a log in CSV
	var file bytes.Buffer
	check(t, parquetToCSV(path, &file))
	if !strings.HasSuffix(file.String(), ",7,0c582db164467517,-3.1,53.3,-3.0200001,53.36,,,,,,,,,,,,,,,,,\n") {
		t.Errorf("got %s", &file)
	}
}

func TestEachRowHasTheSamplingIntervalOfItsOwnFigure(t *testing.T) {
	a := api.Answer{Query: "q", Status: api.OK, Values: make([]api.Value, 2), Above: make([]api.Share, 1), Vehicles: 7}
	a.Sampling = &api.Sampling{MeanMPS: api.Interval{1, 2}, ValuesMPS: []api.Interval{{3, 4}, {5, 6}}, Above: []api.Interval{{0.1, 0.2}}}
	var file bytes.Buffer
	table := newCSV(&file)
	check(t, errors.Join(table.Write(&a), table.Close()))
	if !regexp.MustCompile(`,7,3,4,1,2,0\n.*,7,5,6,1,2,0\n.*,7,0.1,0.2,1,2,0\n$`).Match(file.Bytes()) {
		t.Errorf("got %s", &file)
	}
}
