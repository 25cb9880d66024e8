package readfile

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const (
	head  = "vehicle,time,lon,lat,speed_mps,heading_deg,class\n"
	first = "20000000,2027-01-04T14:00:01.250Z,5.102,52.11,11,90,bus\n"
	clean = head + first + "7,2027-01-04T14:00:02Z,-5.5,52,0,,car\n"
)

var (
	chicago = must(time.LoadLocation("America/Chicago"))
	// two is what clean holds, and every file in testdata.
	two = []reading.Reading{
		{Vehicle: 20000000, Time: 1799071201250, Position: grid.Point{X: 51020000, Y: 521100000}, Speed: 1100, Attributes: reading.AttributesOf(91, reading.Bus)},
		{Vehicle: 7, Time: 1799071202000, Position: grid.Point{X: -55000000, Y: 520000000}, Attributes: reading.AttributesOf(reading.NoHeading, reading.Car)},
	}
)

// with returns clean with some replacements.
func with(oldNew ...string) string { return strings.NewReplacer(oldNew...).Replace(clean) }

func write(t testing.TB, text string) string {
	path := filepath.Join(t.TempDir(), "readings")
	must(0, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// read returns the readings at a path in order of time.
func read(t testing.TB, path string, format Format) (readings []reading.Reading, report Report, err error) {
	var mu sync.Mutex
	report, err = Read(t.Context(), []string{path}, format, Sink{Take: func(rows []Row) error {
		mu.Lock()
		defer mu.Unlock()
		for _, r := range rows {
			if !r.Unreadable {
				readings = append(readings, r.Reading)
			}
		}
		return nil
	}})
	slices.SortFunc(readings, func(a, b reading.Reading) int { return cmp.Compare(a.Time, b.Time) })
	return readings, report, err
}

func mustGiveTwo(t *testing.T, name, path string, format Format) {
	t.Helper()
	if got, report, err := read(t, path, format); err != nil || !slices.Equal(got, two) || len(report.LeftOut) > 0 {
		t.Errorf("%s: got %v, with %+v and the error %v", name, got, report, err)
	}
}

func gzipped(text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	w.Write([]byte(text))
	w.Close()
	return packed.String()
}

func TestCSVAsPeopleSaveItGivesTheSameReadings(t *testing.T) {
	for name, text := range map[string]string{
		"clean":                    clean,
		"from a European Excel":    "\ufeffsep=;\r\n" + with(",", ";", ".", ",", "\n", "\r\n", "vehicle", "Vehicle"),
		"tabs in UTF-16":           must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(with(",", "\t"))),
		"bars and spaces":          with(",", " | "),
		"a title and empty rows":   "Vehicle, by time\n\n" + with("\n", ",,\n") + ",,,,,,,,\n\n",
		"two files joined":         with(first, first+head),
		"two from Excel joined":    with(first, first+"\ufeff"+head),
		"other usual names":        with(head, "Vehicle ID,timestamp,Longitude,Latitude,Speed (km/h),heading,class\n", ",11,", ",39.6,"),
		"as R writes it":           with("20000000", "2e+07", ",,", ",NA,", "bus", `"Bus"`),
		"as pandas writes it":      with("20000000", "20000000.0", "\n7,", "\n7.0,"),
		"from a phone":             with(",,", ",-1,"),
		"notes with quotes":        with("class\n", "class,station\n", "bus\n", "bus,\"two\nlines\"\n", "car\n", "car,\"Old\" Market\n"),
		"a quote that never ends":  with("class\n", "class,note\n", "bus\n", "bus,\"oops\n", "car\n", "car,\n"),
		"compressed with gzip":     gzipped(clean),
		"compressed with zstd":     string(must(zstd.NewWriter(nil)).EncodeAll([]byte(clean), nil)),
		"without a last line feed": strings.TrimSpace(clean),
	} {
		mustGiveTwo(t, name, write(t, text), Format{})
	}
}

func TestParquetOfCommonProgramsGivesTheSameReadings(t *testing.T) {
	for _, name := range []string{"spark.parquet", "pandas-float-ids.parquet", "decimals.parquet", "duckdb.parquet", "partitioned", "chicago.parquet"} {
		mustGiveTwo(t, name, filepath.Join("testdata", name), Format{Zone: chicago})
	}
}

func TestAVendorsFileIsReadAsItsFormatSays(t *testing.T) {
	const text = "unit;day;clock;x;y;v;dir;type;class\n20000000;01/04/2027;8:00:01.25 AM;5.102;52.11;24.606;90;;1\n7;1/4/2027;8:00:02 AM;-5.5;52;;;Taxi;2\n"
	format := Format{
		Columns:   map[string]string{"vehicle": "unit", "date": "day", "time": "clock", "lon": "X", "lat": "y", "speed": "v", "heading_deg": "dir", "class": "type"},
		SpeedUnit: "mph", EmptySpeedIsZero: true, TimeFormat: "%m/%d/%Y %I:%M:%S %p", Zone: chicago, Class: "bus", Classes: map[string]string{"taxi": "car"},
	}
	path := write(t, text)
	mustGiveTwo(t, "the vendor's", path, format)
	if _, report, _ := read(t, path, format); !slices.Equal(report.UnusedColumns, []string{"class"}) {
		t.Errorf("the unused columns are %q", report.UnusedColumns)
	}
}

func TestTimesAsProgramsWriteThem(t *testing.T) {
	for written, format := range map[string]Format{
		"2027-01-04 14:00:01.25+00":                    {Zone: chicago},
		"2027-01-04 14:00:01.250000 UTC":               {Zone: chicago},
		"2027-01-04T08:00:01.250-0600":                 {},
		"2027-01-04 19:30:01.2500000 +05:30":           {},
		"2027-01-04 15:00:01.25 +0100 CET":             {},
		"2027-01-04T15:00:01.250+01:00[Europe/Berlin]": {},
		"2027-01-04 08:00:01.250 America/Chicago":      {},
		"2027-01-04 14:00:01.25":                       {},
		"2027/01/04 08:00:01.25":                       {Zone: chicago},
		"20270104T140001.250Z":                         {Zone: chicago},
		"04.01.2027 08:00:01.25":                       {Zone: chicago, TimeFormat: "%d.%m.%Y %H:%M:%S.%f"},
		"20270104140001.25":                            {TimeFormat: "%Y%m%d%H%M%S"},
		"1799071201250":                                {Zone: chicago},
		"1.799.071.201.250":                            {},
		"1.79907120125e+12":                            {},
		"1799071201.25":                                {TimeUnit: "s"},
		"1799071201250000":                             {TimeUnit: "us"},
		"1799071201250000000":                          {TimeUnit: "ns"},
	} {
		got, report, err := read(t, write(t, head+strings.Replace(first, "2027-01-04T14:00:01.250Z", written, 1)), format)
		if err != nil || !slices.Equal(got, two[:1]) {
			t.Errorf("%s: got %v, with %+v and the error %v", written, got, report, err)
		}
	}
}

func TestARowThatCouldBeMisreadIsLeftOutAndQuoted(t *testing.T) {
	const stamp = "2027-01-04T14:00:01.250Z"
	for _, c := range []struct{ old, new, reason string }{
		{stamp, "01/04/2027 08:00:01", "time is neither a number nor like"},
		{stamp, "2027-01-04", "--time-format"},
		{stamp, "1799071201", "--time-unit"},
		{stamp, "1.79907E+12", "rounded"},
		{stamp, "2027-01-04 08:00:01 CST", "zone"},
		{stamp, "2026-11-01 01:30:00", "either of two"},
		{stamp, "2027-03-14 02:30:00", "skipped"},
		{stamp, "NaT", "time is empty"},
		{"5.102", "x", "lon is not a number"},
		{"52.11", "5778000", "lat is not in degrees"},
		{",11,", ",,", "--empty-speed-is-zero"},
		{",11,", ",200,", "speed_mps is negative, or over"},
		{"20000000", "6.177001699582935e+17", "lost its last digits"},
		{"5.102", "5,102", "more or fewer fields"},
		{"20000000", `"20000000`, "more or fewer fields"},
	} {
		bad := strings.Replace(first, c.old, c.new, 1)
		got, report, err := read(t, write(t, with(first, first+"\n"+bad+bad)), Format{Zone: chicago})
		if err != nil || !slices.Equal(got, two) || len(report.LeftOut) != 1 {
			t.Errorf("with %s: got %v, with %+v and the error %v", c.new, got, report, err)
		} else if r := report.LeftOut[0]; !strings.Contains(r.String(), c.reason) || r.Rows != 2 || r.First.Line != 4 || r.First.Text+"\n" != bad {
			t.Errorf("with %s: %d rows, since %v, the first in %v", c.new, r.Rows, &r, r.First)
		}
	}
}

func TestAnOptionalFieldThatCannotBeReadCostsOnlyItself(t *testing.T) {
	got, report, err := read(t, write(t, with("90,bus", "NE,van")), Format{})
	if err != nil || len(got) != 2 || got[0].Attributes != 0 || len(report.Assumed) != 2 {
		t.Errorf("got %v, with %+v and the error %v", got, report, err)
	}
}

func TestLinesAreNumberedAcrossBlocksThatEndInsideAField(t *testing.T) {
	row := strings.Replace(first, "\n", ",\""+strings.Repeat("a long note\n", 99)+"\"\n", 1)
	rows := 2 * csvBlock / len(row)
	got, report, err := read(t, write(t, strings.Replace(head, "\n", ",note\n", 1)+strings.Repeat(row, rows)+"Total: \x1b[2J\n"), Format{})
	if err != nil || len(got) != rows || report.RowsLeftOut() != 1 {
		t.Fatalf("got %d of %d rows, with %+v and the error %v", len(got), rows, report, err)
	}
	if quote := report.LeftOut[0].First; quote.Line != int64(100*rows+2) || strings.Contains(quote.Text, "\x1b") {
		t.Errorf("the last line is quoted as %q", quote)
	}
}

func TestTheErrorForAFileThatCannotBeReadNamesTheCause(t *testing.T) {
	long := gzipped(head + strings.Repeat(first, 10_000))
	for _, c := range []struct {
		text   string
		format Format
		want   string
	}{
		{"", Format{}, "empty"},
		{with("time", "when", ",", ";"), Format{}, "only vehicle, when, lon, lat, speed_mps, heading_deg, class: say which it is, with --columns time=NAME"},
		{with("speed_mps", "speed"), Format{}, "--speed-unit"},
		{with("heading_deg", "lat"), Format{}, `two columns are called "lat"`},
		{clean + with("lon,lat", "lat,lon"), Format{}, "line 4 has other names of columns"},
		{with("\n", "\r"), Format{}, "carriage return"},
		{long[:len(long)-20], Format{}, "cut short"},
		{"PAR1 and no more", Format{}, "cut short"},
		{`{"vehicle":7,"lon":5.1}`, Format{}, "neither Parquet nor CSV"},
		{"ARROW1\x00\x00", Format{}, "neither Parquet nor CSV"},
		{"PK\x03\x04", Format{}, "workbook"},
		{clean, Format{Columns: map[string]string{"heading": "dir"}}, `no column "dir"`},
		{clean, Format{Columns: map[string]string{"vehicel": "id"}}, `did you mean "vehicle"`},
		{clean, Format{TimeFormat: "%d/%m/%Y"}, "hour and minute"},
		{clean, Format{Classes: map[string]string{"hgv": "lorry"}}, `no class "lorry"`},
	} {
		if _, _, err := read(t, write(t, c.text), c.format); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("want an error with %q, got %v", c.want, err)
		}
	}
}

func FuzzEveryRowIsAValidReadingOrIsLeftOut(f *testing.F) {
	f.Add([]byte(clean))
	f.Add([]byte(with("T14:00:02Z", " 2:00:02 PM +01:00", "bus", "\"b\nus")))
	f.Add(must(os.ReadFile("testdata/spark.parquet")))
	f.Fuzz(func(t *testing.T, file []byte) {
		got, report, err := read(t, write(t, string(file)), Format{Zone: chicago})
		if err == nil && len(got)+report.RowsLeftOut() != report.Rows || slices.ContainsFunc(got, func(r reading.Reading) bool { return !r.Attributes.Valid() || r.Speed > reading.MaxSpeed }) {
			t.Errorf("got %v, with %+v", got, report)
		}
	})
}

func BenchmarkReadCSV(b *testing.B) {
	const rows = 2_000_000
	file := []byte("vehicle,t_ms,lon,lat,speed_mps\n")
	for i := range rows {
		file = fmt.Appendf(file, "%d,%d,-3.09%05d,53.30%05d,%d.25\n", i, i/1000, i%99991, i%99989, i%40)
	}
	for path := write(b, string(file)); b.Loop(); {
		Read(b.Context(), []string{path}, Format{}, Sink{Take: func([]Row) error { return nil }})
	}
	b.ReportMetric(rows*float64(b.N)/b.Elapsed().Seconds(), "rows/s")
}

func TestAZoneMayFollowATimeWithoutColons(t *testing.T) {
	for _, format := range []string{"%Y%m%dT%H%M%S%z", "%Y%m%dT%H%M%S", "%Y%m%dT%H%M%SZ"} {
		for _, written := range []string{"150002+0100", "150002+01:00", "080002 -06", "140002Z", "140002 UTC", "150002 Europe/Paris"} {
			got, report, err := read(t, write(t, head+"7,20270104T"+written+",-5.5,52,0,,car\n"), Format{TimeFormat: format})
			if !slices.Equal(got, two[1:]) {
				t.Errorf("%s as %s: %v, %v, %v", written, format, got, report.LeftOut, err)
			}
		}
	}
}

func TestATagIsReadAsPeopleSaveIt(t *testing.T) {
	text := "vehicle,t_ms,lon,lat,speed_mps,route_id\n"
	for i, cell := range []string{"550", "550.00", " N5 ", "", "NaN", "Main Street", "5.05"} {
		text += fmt.Sprintf("a,%d,5,52,1,%s\n", 1799071202000+i, cell)
	}
	readings, report, err := read(t, write(t, text), Format{Columns: map[string]string{"tag": "route_id"}, Tag: "acme"})
	var got []string
	for _, r := range readings {
		got = append(got, r.Tag.String())
	}
	if !slices.Equal(got, []string{"550", "550", "n5", "acme", "acme", "", "5.05"}) || err != nil || !strings.Contains(fmt.Sprint(report.Assumed), "12 characters") {
		t.Errorf("got %q, with %+v and the error %v", got, report, err)
	}
	readings, _, err = read(t, write(t, text), Format{Columns: map[string]string{"route": "route_id"}, TagPrefix: "a:"})
	if err != nil || readings[1].Tag.String() != "a:550" || readings[3].Tag != reading.NoTag || readings[5].Tag != reading.RouteTag("a:", "Main Street") {
		t.Errorf("as routes they are %v, with the error %v", readings, err)
	}
}
