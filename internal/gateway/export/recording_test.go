package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// record writes those of the answers that the file lacks, as a resumed stream would bring them.
func record(t *testing.T, path string, mode Mode, answers []api.Answer) *Recording {
	t.Helper()
	r, err := Record(path, mode)
	check(t, err)
	for _, a := range answers {
		if a.EndMS > r.LastEndMS[a.Query] {
			check(t, r.Write(a))
		}
	}
	return r
}

// kill ends a recording without finishing it.
func (r *Recording) kill() {
	r.stop(errClosed)
	r.background.Wait()
	r.log.Close()
}

func contents(t *testing.T, path string) []byte {
	t.Helper()
	text, err := os.ReadFile(path)
	check(t, err)
	return text
}

func TestEachAnswerIsInTheLogAsSoonAsItIsWritten(t *testing.T) {
	for name, log := range map[string]string{"a.csv": "a.csv", "a.parquet": "a.parquet" + LogSuffix} {
		dir := t.TempDir()
		record(t, filepath.Join(dir, name), Refuse, oneOfEach).kill()
		if got := contents(t, filepath.Join(dir, log)); !bytes.Equal(got, written(t, "csv")) {
			t.Errorf("%s has\n%s", log, got)
		}
		if _, err := Record(filepath.Join(dir, name), Refuse); !errors.Is(err, ErrExists) {
			t.Errorf("%s again: %v", name, err)
		}
	}
}

func TestAnExportThatLacksTheNewerColumnsIsResumed(t *testing.T) {
	const old = `query,status,window_start,window_end,quantile,speed_mps,low_mps,high_mps,count,error,epsilon,covered,missing,gap_first_end,reason,observed,mean_mps,threshold_mps,share,share_low,share_high
q,empty,1970-01-01T00:00:00Z,1970-01-01T00:00:01Z,,,,,0,,0,,,,,1,,,,,
q,empty,1970-01-01T0`
	path := filepath.Join(t.TempDir(), "a.csv")
	check(t, os.WriteFile(path, []byte(old), 0o666))
	check(t, record(t, path, Resume, []api.Answer{{Query: "q", Status: api.Empty, EndMS: 1000}, {Query: "q", Status: api.Empty, EndMS: 2000, CutoffMS: 2500, Final: true, Refused: 7}}).Close())
	const want = `,share_high,standing,refused,silent_stations,cutoff,final,generation,area_digest,area_west,area_south,area_east,area_north,refused_share,silent_share,without_heading,without_class,doubt,thin,segment,network_version,rows_left,unmatched,close_calls,vehicles,sampling_low,sampling_high,mean_sampling_low_mps,mean_sampling_high_mps,without_tag
q,empty,1970-01-01T00:00:00Z,1970-01-01T00:00:01Z,,,,,0,,0,,,,,1,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,
q,empty,1970-01-01T00:00:00Z,1970-01-01T00:00:02Z,,,,,0,,0,,,,,0,,,,,,,7,0,1970-01-01T00:00:02.5Z,true,,,,,,,0,0,0,0,,false,,,,,,,,,,,0
`
	if got := contents(t, path); !bytes.HasSuffix(got, []byte(want)) {
		t.Errorf("it has\n%s", got)
	}
}

func TestALogThatIsCutAnywhereIsResumedWithoutLossOrRepeat(t *testing.T) {
	answers := append([]api.Answer{oneOfEach[0]}, oneOfEach...)
	answers[0].EndMS = 1000
	answers[1].EndMS = 2000
	path := filepath.Join(t.TempDir(), "a.csv")
	check(t, record(t, path, Refuse, answers).Close())
	complete := contents(t, path)
	// Until a query has one complete answer, nothing shows how many rows its answers have.
	firstAnswer := len(bytes.Join(bytes.SplitAfter(complete, []byte("\n"))[:4], nil))
	for cut := firstAnswer; cut <= len(complete); cut++ {
		if nearNewline := bytes.Contains(complete[cut-2:min(cut+1, len(complete))], []byte("\n")); !nearNewline {
			continue
		}
		check(t, os.WriteFile(path, complete[:cut], 0o600))
		check(t, record(t, path, Resume, answers).Close())
		if got := contents(t, path); !bytes.Equal(got, complete) {
			t.Fatalf("cut at %d, it became\n%s", cut, got)
		}
	}
}

func TestALastAnswerWithFewerRowsStaysIfItCannotBeFetchedAgain(t *testing.T) {
	path, before, after := filepath.Join(t.TempDir(), "a.csv"), oneOfEach[0], oneOfEach[0]
	before.EndMS, after.EndMS, after.Values = 1000, 2000, after.Values[:1]
	check(t, record(t, path, Refuse, []api.Answer{before, after}).Close())
	finished := contents(t, path)
	check(t, record(t, path, Resume, []api.Answer{{Query: after.Query, Status: api.Gap, FirstEndMS: 2000, EndMS: 2000}}).Close())
	if got := contents(t, path); !bytes.Equal(got, finished) {
		t.Errorf("it became\n%s", got)
	}
}

func TestAParquetFileIsResumedWhetherItWasFinishedOrKilled(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.parquet")
	check(t, record(t, path, Resume, oneOfEach[:2]).Close())
	record(t, path, Resume, oneOfEach[:3]).kill()
	check(t, record(t, path, Resume, oneOfEach).Close())
	var got bytes.Buffer
	check(t, parquetToCSV(path, &got))
	if files, _ := os.ReadDir(filepath.Dir(path)); !bytes.Equal(got.Bytes(), written(t, "csv")) || len(files) != 1 {
		t.Errorf("%v has\n%s", files, &got)
	}
}

func TestAFileThatIsNoExportIsLeftAsItIs(t *testing.T) {
	for _, name := range []string{"a.csv", "a.parquet"} {
		for _, text := range []string{"ward,speed\nwest,4\n", "no newline"} {
			path := filepath.Join(t.TempDir(), name)
			check(t, os.WriteFile(path, []byte(text), 0o600))
			_, err := Record(path, Resume)
			if files, _ := os.ReadDir(filepath.Dir(path)); err == nil || string(contents(t, path)) != text || len(files) != 1 {
				t.Errorf("%s with %q: %v, and there are %v", name, text, err, files)
			}
		}
	}
}

func TestAParquetFileThatGrowsPieceByPieceHasEachRowOfItsLogOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var log bytes.Buffer
	var c conversion
	var groups []parquet.RowGroup
	table := newCSV(&log)
	for range 12 {
		for range random.IntN(3) * random.IntN(30) {
			a := oneOfEach[random.IntN(len(oneOfEach))]
			a.EndMS = random.Int64N(1e12)
			check(t, table.Write(&a))
		}
		check(t, table.Close())
		if random.IntN(2) == 0 {
			check(t, c.encodeAhead(io.NewSectionReader(bytes.NewReader(log.Bytes()), 0, int64(log.Len()-random.IntN(100))), 1000))
		}
		var file, got bytes.Buffer
		err := c.extend(&file, io.NewSectionReader(bytes.NewReader(log.Bytes()), 0, int64(log.Len())), groups, 1000)
		check(t, err)
		groups, err = groupsOf(bytes.NewReader(file.Bytes()), int64(file.Len()))
		check(t, err)
		back := newCSVWriter(&got)
		for _, group := range groups {
			check(t, copyRows(back, group))
		}
		check(t, back.Close())
		if got.String() != log.String() {
			t.Fatalf("the file has\n%s\nand the log\n%s", &got, &log)
		}
	}
	if c.groups < 10 {
		t.Errorf("only %d row groups were kept", c.groups)
	}
}

func BenchmarkRecording(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	answers := make([]api.Answer, 100_000)
	for i := range answers {
		a := &answers[i]
		*a = api.Answer{
			Query: fmt.Sprintf("way-%d-forward", random.IntN(1e9)), Status: api.OK, StartMS: 1798761301000, EndMS: 1798761601000, CutoffMS: 1798761601500, Final: true,
			Epsilon: 0.01, Error: random.Float64() / 100, Count: random.Uint64N(5000), Standing: new(random.Float64()), Observed: 1, MeanMPS: float64(random.IntN(30_000)) / 1000,
		}
		for _, q := range []float64{0.5, 0.85} {
			speed := float64(20 + random.IntN(3000))
			a.Values = append(a.Values, api.Value{Quantile: q, SpeedMPS: speed / 100, LowMPS: (speed - 9) / 100, HighMPS: (speed + 7) / 100})
		}
	}
	for _, name := range []string{"a.csv", "a.parquet"} {
		b.Run(name, func(b *testing.B) {
			const rounds = 20
			for b.Loop() {
				r, err := Record(filepath.Join(b.TempDir(), name), Refuse)
				for i := 0; err == nil && i < rounds*len(answers); i += 5000 {
					err = r.Write(answers[i%len(answers):][:5000]...)
				}
				if err != nil || r.Close() != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N*rounds*len(answers))/b.Elapsed().Seconds(), "answers/s")
		})
	}
}

func TestARecordingOfSegmentsThatIsCutAnywhereIsResumedWithEachRowOnce(t *testing.T) {
	var all []api.Answer
	for end := int64(1000); end <= 2000; end += 1000 {
		for left := 2; left >= 0; left-- {
			all = append(all, api.Answer{
				Query: "roads", Status: api.OK, EndMS: end, Segment: fmt.Sprint("s", left), NetworkVersion: "v", RowsLeft: new(left), Count: 1,
				Values: []api.Value{{Quantile: 0.5}, {Quantile: 0.85}}, Above: make([]api.Share, left%2),
			})
		}
	}
	path := filepath.Join(t.TempDir(), "a.csv")
	check(t, record(t, path, Refuse, all).Close())
	whole := contents(t, path)
	for cut := len(header); cut <= len(whole); cut++ {
		if whole[cut-1] != '\n' && cut%40 != 0 {
			continue
		}
		check(t, os.WriteFile(path, whole[:cut], 0o666))
		r, err := Record(path, Resume)
		check(t, err)
		check(t, r.Write(slices.DeleteFunc(slices.Clone(all), func(a api.Answer) bool { return a.EndMS <= r.LastEndMS["roads"] })...))
		check(t, r.Close())
		if !bytes.Equal(contents(t, path), whole) {
			t.Fatalf("cut at %d, it has\n%s", cut, contents(t, path))
		}
	}
}

// resumeCutTable returns the first window of each row that is written for some gaps, after a table of which only the segment "a" was recorded.
func resumeCutTable(t *testing.T, gaps ...api.Answer) (firstEnds []int64) {
	path := filepath.Join(t.TempDir(), "a.csv")
	check(t, record(t, path, Refuse, []api.Answer{{Query: "roads", Status: api.Empty, EndMS: 1000, Segment: "a", NetworkVersion: "old", RowsLeft: new(1)}}).Close())
	r, err := Record(path, Resume)
	check(t, err)
	defer r.Close()
	for i := range gaps {
		gaps[i].Query, gaps[i].Status, gaps[i].FirstEndMS, gaps[i].EndMS = "roads", api.Gap, 1000, 9000
	}
	for _, a := range r.Rest(gaps) {
		firstEnds = append(firstEnds, a.FirstEndMS)
	}
	return firstEnds
}

func TestAGapOnANewerMapLeavesOutTheRowsOfATableThatWasCutShort(t *testing.T) {
	row := func(segment string, left int) api.Answer {
		return api.Answer{Segment: segment, NetworkVersion: "new", RowsLeft: &left}
	}
	if got := resumeCutTable(t, row("added", 2), row("a", 1), row("b", 0)); !slices.Equal(got, []int64{1000, 2000, 1000}) {
		t.Errorf("the gaps begin at %v", got)
	}
}

func TestADeletedQuerysGapLeavesOutTheRowsOfATableThatWasCutShort(t *testing.T) {
	known.Bug(t, "a-gap-covers-rows-of-a-table-that-was-cut-short")
	if got := resumeCutTable(t, api.Answer{}); slices.Equal(got, []int64{1000}) {
		t.Error("one gap of all segments names a window that one of them has")
	}
}
