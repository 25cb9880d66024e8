package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// emptyFixture has some queries, with the generations from 1 on, and no bins.
func emptyFixture(t *testing.T, queries int) *fixture {
	f := &fixture{t: t, files: &memfiles.Store{}}
	f.History = &History{Store: f.files, Cluster: "c", Log: slog.New(slog.DiscardHandler)}
	for i := range queries {
		f.queries = append(f.queries, &view.Query{ID: fmt.Sprint("q", i), Key: uint64(1 + i), Spec: view.Spec{Epsilon: 0.05, Quantiles: []float64{0.5, 0.85}}})
	}
	return f
}

// write makes one file, and returns its name.
func (f *fixture) write(bins ...Bin) string {
	before := f.files.Files()
	f.check(f.Write(f.t.Context(), bins))
	for name := range f.files.Files() {
		if before[name] == nil {
			return name
		}
	}
	panic("no new file")
}

func (f *fixture) keepDeleted(q *view.Query) *Deleted {
	d := &Deleted{}
	d.ID, d.FirstGeneration, d.Generation = q.ID, q.Key, q.Key
	f.check(f.DefineDeleted(f.t.Context(), []view.Deleted{{Query: q, AtMS: 1}}))
	return d
}

// count returns the number of files that have some text in their path.
func (f *fixture) count(text string) int {
	return len(slices.DeleteFunc(slices.Collect(maps.Keys(f.files.Files())), func(name string) bool { return !strings.Contains(name, text) }))
}

func (f *fixture) recorded() (bins int) {
	f.check(f.Recorded(f.t.Context(), reading.Second(saturday.Unix()), reading.Second(tuesday.Unix()), func(*Bin) { bins++ }))
	return bins
}

var firstBin = api.HistoryRequest{FromMS: saturday.UnixMilli(), ToMS: saturday.UnixMilli() + 1000*binS}

const keptDays = 30

// liveThrough writes a bin at each of some times, and compacts by a clock that shows the last.
func (f *fixture) liveThrough(times ...time.Time) {
	var bins []Bin
	for _, at := range times {
		bins = append(bins, f.bin(f.queries[0], at, 0, nil))
	}
	f.write(bins...)
	now := times[len(times)-1].Add(binS * time.Second)
	f.check(f.Compact(f.t.Context(), now, now.AddDate(0, 0, -keptDays)))
}

// fullHistory has run for twice as long as its days are kept, until Saturday began.
func fullHistory(t *testing.T) *fixture {
	f := emptyFixture(t, 1)
	for midnight := saturday.AddDate(0, 0, -2*keptDays); midnight.Before(saturday); midnight = midnight.AddDate(0, 0, 1) {
		var times []time.Time
		for i := range 86400 / binS {
			times = append(times, midnight.Add(time.Duration(i)*binS*time.Second))
		}
		f.liveThrough(times...)
	}
	if n := f.count("day="); n > keptDays+2 {
		t.Errorf("%d days are kept", n)
	}
	return f
}

func (f *fixture) mustHaveKeptDays() {
	for ago := 1; ago <= keptDays+1; ago++ {
		if f.count(saturday.AddDate(0, 0, -ago).Format(dayFolder)) != 1 {
			f.t.Fatalf("the day of %d days ago is gone", ago)
		}
	}
}

func TestAClockThatIsAheadExpiresNothing(t *testing.T) {
	f := fullHistory(t)
	f.liveThrough(saturday.AddDate(2, 0, 0))
	f.mustHaveKeptDays()
}

func TestBinsOfTheTimeThatAClockHasSkippedExpireNothing(t *testing.T) {
	f := fullHistory(t)
	var bins []Bin
	end := saturday.AddDate(0, 0, 2*keptDays)
	for at := saturday; at.Before(end); at = at.Add(binS * time.Second) {
		b := f.bin(f.queries[0], at, 0, nil)
		b.Observed = 0
		bins = append(bins, b)
	}
	f.write(bins...)
	f.liveThrough(end)
	f.mustHaveKeptDays()
}

func TestAClockThatLeapsAgainAndAgainExpiresNothing(t *testing.T) {
	f := fullHistory(t)
	for leaps := range keptDays {
		f.liveThrough(saturday.AddDate(2, 0, leaps))
	}
	f.mustHaveKeptDays()
}

func TestAClockThatLeapsWithinEachDayExpiresNothing(t *testing.T) {
	f := fullHistory(t)
	for leaps := range 2 * keptDays {
		f.liveThrough(saturday.AddDate(2, 0, 0).Add(time.Duration(leaps) * 12 * time.Hour))
	}
	f.mustHaveKeptDays()
}

func TestDaysOfManyShortLivedQueriesExpire(t *testing.T) {
	const days, atOnce = 5, 8
	f := emptyFixture(t, 24*atOnce)
	for ago := range days {
		var bins []Bin
		for i, q := range f.queries { // each has one hour
			for second := 0; second < 3600; second += binS {
				bins = append(bins, f.bin(q, saturday.AddDate(0, 0, -1-ago).Add(time.Duration(i/atOnce*3600+second)*time.Second), 0, nil))
			}
		}
		f.write(bins...)
	}
	f.check(f.Compact(t.Context(), saturday, saturday.AddDate(0, 0, -2)))
	if f.count("day=") != 3 {
		t.Errorf("%d days are kept", f.count("day="))
	}
}

func TestADeletedQuerysRecordStaysWhileItHasBins(t *testing.T) {
	f := emptyFixture(t, 2) // whose store dates every file in the year 1
	f.write(f.bin(f.queries[0], saturday, 0, nil))
	f.keepDeleted(f.queries[0])
	f.keepDeleted(f.queries[1])
	f.check(f.Compact(t.Context(), tuesday, tuesday.AddDate(0, 0, -30)))
	found, err := f.ListDeleted(t.Context(), "", 10, func(uint64, uint64) bool { return true })
	f.check(err)
	if len(found) != 1 || found[0].ID != "q0" {
		t.Errorf("the records are %v", found)
	}
}

// withoutChecksums returns a file as earlier versions wrote it.
func withoutChecksums(file []byte) []byte {
	footerAt := len(file) - int(footerLength(file))
	groups := int(binary.LittleEndian.Uint64(file[footerAt-trailerBytes:]))
	return slices.Concat(file[:footerAt-trailerBytes-8*groups], file[footerAt:])
}

func TestFilesWithoutChecksumsStayReadable(t *testing.T) {
	f := emptyFixture(t, 40)
	var bins []Bin
	for i, q := range f.queries { // several row groups and pages, and some with no entries at all
		q.Epsilon = 0
		speeds := make([]uint16, i/20*i*200)
		for j := range speeds {
			speeds[j] = uint16(j)
		}
		for j := range 8 {
			bins = append(bins, f.bin(q, saturday.Add(time.Duration(j)*binS*time.Second), int64(i%2), speeds))
		}
	}
	names, twoHours := []string{f.write(bins[:80]...), f.write(bins[80:]...)}, api.HistoryRequest{FromMS: saturday.UnixMilli(), ToMS: saturday.UnixMilli() + 7200_000}
	want := f.ask(twoHours)
	for _, name := range names {
		f.check(f.files.Write(t.Context(), name, withoutChecksums(f.files.Files()[name])))
	}
	if got := f.ask(twoHours); got[0][0].Status != answer.Empty || got[39][0].Status != answer.OK || !reflect.DeepEqual(got, want) {
		t.Error("the answers differ")
	}
	f.check(f.Compact(t.Context(), later, saturday))
	if f.recorded() != len(bins)/2 {
		t.Errorf("%d bins are recorded", f.recorded())
	}
}

func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func TestNoFlippedBitGivesAWrongNumberFailsTheStoreOrExhaustsMemory(t *testing.T) {
	f := emptyFixture(t, 2)
	var bins []Bin
	for i, q := range f.queries {
		speeds := make([]uint16, 300+i)
		for j := range speeds {
			speeds[j] = uint16(j * j % 3000)
		}
		bins = append(bins, f.bin(q, saturday, 0, speeds))
	}
	name, want := f.write(bins...), f.ask(firstBin)
	today := f.files.Files()[name]
	for version, whole := range map[string][]byte{"with checksums": today, "without": withoutChecksums(today)} {
		f.check(f.files.Write(t.Context(), name, whole))
		if want[0][0].Count != 300 || !reflect.DeepEqual(f.ask(firstBin), want) {
			t.Fatalf("%s, the file cannot be read", version)
		}
		for bit := 0; bit < 8*len(whole); bit += long.Choose(7, 1) {
			damaged := slices.Clone(whole)
			damaged[bit/8] ^= 1 << (bit % 8)
			f.check(f.files.Write(t.Context(), name, damaged))
			before := allocated()
			for q, got := range f.ask(firstBin) {
				if got[0].Status != answer.Incomplete && !reflect.DeepEqual(got, want[q]) {
					t.Errorf("%s, bit %d gives %+v", version, bit, got[0].Answer)
				}
			}
			if took := allocated() - before; took > 32<<20 {
				t.Errorf("%s, bit %d takes %d MB", version, bit, took>>20)
			}
		}
	}
}

// withFooter returns a copy of a file, with a change to its footer.
func (f *fixture) withFooter(file []byte, change func(*format.FileMetaData)) []byte {
	footerAt := len(file) - int(footerLength(file))
	var footer format.FileMetaData
	_, err := decodeThrift(slices.Clone(file[footerAt:]), &footer)
	f.check(err)
	change(&footer)
	changed, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
	f.check(err)
	return slices.Concat(file[:footerAt], changed, binary.LittleEndian.AppendUint32(nil, uint32(len(changed))), []byte("PAR1"))
}

func TestAColumnIsNotReadFromAnothersPages(t *testing.T) {
	f := emptyFixture(t, 1)
	name := f.write(f.bin(f.queries[0], saturday, 0, []uint16{700, 900}))
	f.check(f.files.Write(t.Context(), name, f.withFooter(withoutChecksums(f.files.Files()[name]), func(footer *format.FileMetaData) {
		chunks := footer.RowGroups[0].Columns
		chunks[sumColumn].MetaData.DataPageOffset = chunks[slackColumn].MetaData.DataPageOffset
	})))
	if a := f.ask(firstBin)[0][0]; a.Status != answer.Incomplete {
		t.Errorf("%+v", a)
	}
}

func TestTheBinsOfAShortOrDamagedFileCountAsMissing(t *testing.T) {
	f := emptyFixture(t, 1)
	name := f.write(f.bin(f.queries[0], saturday, 0, []uint16{700, 900}))
	whole := f.files.Files()[name]
	damaged := [][]byte{nil, whole[:3], whole[:len(whole)/2], whole[len(whole)/2:]}
	for _, file := range [][]byte{slices.Clone(whole), withoutChecksums(whole)} {
		opened, err := parquet.OpenFile(bytes.NewReader(file), int64(len(file)))
		f.check(err)
		start, size := extent(&opened.Metadata().RowGroups[0])
		file[start+size-1] ^= 1 // in a weight
		damaged = append(damaged, file)
	}
	for i, file := range damaged {
		f.check(f.files.Write(t.Context(), name, file))
		if a := f.ask(firstBin)[0][0]; a.Status != answer.Incomplete || f.recorded() != 0 {
			t.Errorf("damage %d gives %+v, and %d recorded bins", i, a, f.recorded())
		}
	}
}

func TestDamageDoesNotBringBackAnImportThatWasReplaced(t *testing.T) {
	f := emptyFixture(t, 3)
	f.write(f.bin(f.queries[0], saturday, 1, []uint16{1}), f.bin(f.queries[1], saturday, 0, []uint16{1}), f.bin(f.queries[2], saturday, 1, []uint16{1}))
	name := f.write(f.bin(f.queries[0], saturday, 2, []uint16{2, 2}), f.bin(f.queries[1], saturday, 2, []uint16{2, 2}))
	f.check(f.files.Write(t.Context(), name, f.files.Files()[name][:500]))
	for range 2 {
		if a := f.ask(firstBin); a[0][0].Status != answer.Incomplete || a[1][0].Count != 1 || a[2][0].Count != 1 {
			t.Errorf("%+v", a)
		}
		if err := f.Compact(t.Context(), later, saturday); !errors.Is(err, errDamaged) {
			t.Errorf("the compaction gives %v", err)
		}
	}
}

// peakHeap returns by how much the live heap grows during some work, as seen at the store's reads.
func (f *fixture) peakHeap(work func()) (peak int) {
	live := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before, reads := live(), 0
	f.files.Before = func(call, _ string) error {
		reads++
		if call == "read" && reads%25 == 0 {
			peak = max(peak, live()-before)
		}
		return nil
	}
	work()
	f.files.Before = nil
	return peak
}

func TestADayIsCompactedAroundADamagedFile(t *testing.T) {
	f := emptyFixture(t, 1)
	var damaged string
	for i := range time.Duration(5) {
		damaged = f.write(f.bin(f.queries[0], saturday.Add(i*binS*time.Second), 0, nil))
	}
	f.check(f.files.Write(t.Context(), damaged, nil))
	if err := f.Compact(t.Context(), later, saturday); !errors.Is(err, errDamaged) || f.count("day=") != 2 || f.count(damaged) != 1 || f.recorded() != 4 {
		t.Errorf("the compaction gives %v, and leaves %d bins in %d files", err, f.recorded(), f.count("day="))
	}
}

func TestManyImportsToOneDayTakeLittleMemory(t *testing.T) {
	const files, binsOfDay = 150, 86400 / binS
	f := emptyFixture(t, 80)
	var bins []Bin
	for _, q := range f.queries {
		for i := range binsOfDay {
			bins = append(bins, f.bin(q, saturday.Add(time.Duration(i)*binS*time.Second), 1, nil))
		}
	}
	name := f.write(bins...) // which takes a megabyte when it is read
	for i := range files {
		f.check(f.files.Write(t.Context(), fmt.Sprintf("%s_%016x.parquet", name[:strings.LastIndex(name, "_")], i), f.files.Files()[name]))
	}
	all, wholeDay := f.queries, api.HistoryRequest{FromMS: saturday.UnixMilli(), ToMS: saturday.UnixMilli() + 86400_000}
	period, err := NewPeriod(&wholeDay, binS)
	f.check(err)
	f.MaxBytes = 16 << 20
	answerFor := func(queries []*view.Query, want error) func() {
		return func() {
			if err := f.Answer(t.Context(), queries, period, func(*Answer) {}); !errors.Is(err, want) {
				t.Errorf("a request for %d queries gives %v", len(queries), err)
			}
		}
	}
	addTo := func(queries []*view.Query, want error) func() {
		var batch api.Batch
		for i := range bins[:binsOfDay] {
			counts := bytes.Repeat(bins[i].Pack(nil), len(queries))
			batch.Bins = append(batch.Bins, api.BatchBin{StartMS: bins[i].StartMS, NoRows: true, NewPart: api.NewPart{Counts: counts}})
		}
		to := Destination{Queries: queries, Bin: binS, Retained: reading.Second(later.Unix()), ImportedMS: later.UnixMilli()}
		return func() {
			if _, _, err := f.ImportBatch(t.Context(), &batch, &to); !errors.Is(err, want) {
				t.Errorf("a batch for %d queries gives %v", len(queries), err)
			}
		}
	}
	compact := func() { f.check(f.Compact(t.Context(), later, saturday)) }
	for i, work := range []func(){
		func() { f.recorded() }, answerFor(all[:1], nil), answerFor(all, ErrTooLarge), addTo(all, ErrTooLarge), addTo(all[:1], nil), compact, compact, answerFor(all, nil),
	} {
		if peak := f.peakHeap(work); peak > 80<<20 {
			t.Errorf("step %d holds %d MB", i, peak>>20)
		}
	}
	if a := f.ask(wholeDay)[79][0]; a.Status != answer.Empty || f.count("day=") != 1 {
		t.Errorf("%d files give %+v", f.count("day="), a)
	}
}

func TestBinsThatAreRemovedWhileAnotherNodeRewritesThemStayRemoved(t *testing.T) {
	for name, rewrite := range map[string]func(*fixture, context.Context) error{
		"a compaction":    func(f *fixture, ctx context.Context) error { return f.Compact(ctx, later, saturday) },
		"another removal": func(f *fixture, ctx context.Context) error { return f.Remove(ctx, f.keepDeleted(f.queries[0])) },
	} {
		f := newFixture(t)
		d := f.keepDeleted(f.queries[1])
		f.files.Before = func(call, name string) error {
			if call == "write" && strings.HasSuffix(name, ".parquet") {
				f.files.Before = nil
				f.check(f.Remove(t.Context(), d))
			}
			return nil
		}
		f.check(rewrite(f, t.Context()))
		if a := f.ask(api.HistoryRequest{}); a[1][0].Status != answer.Incomplete || a[1][0].Covered != 0 || a[2][0].Status != answer.OK {
			t.Errorf("after %s: %+v", name, a)
		}
		f.check(f.Compact(t.Context(), later, saturday))
		if f.count(tombstoneFolder) > 0 {
			t.Errorf("after %s, a tombstone stays", name)
		}
	}
}

// A tuesdaysStore has files that were all written on that day.
type tuesdaysStore struct{ store.Store }

func (s tuesdaysStore) List(ctx context.Context, folder string) ([]store.Entry, error) {
	entries, err := s.Store.List(ctx, folder)
	for i := range entries {
		entries[i].Modified = tuesday
	}
	return entries, err
}

func TestATombstoneStaysWhileMergersMayMakeADeletedQuerysBins(t *testing.T) {
	f := emptyFixture(t, 1)
	f.Store = tuesdaysStore{f.Store}
	f.check(f.Remove(t.Context(), f.keepDeleted(f.queries[0])))
	for left, unrecorded := range slices.Backward([]reading.Second{0, reading.Second(tuesday.Unix())}) {
		f.FirstUnreleased = unrecorded
		f.check(f.Compact(t.Context(), later, saturday))
		if f.count(tombstoneFolder) != left {
			t.Errorf("with bins to make up to %d, %d tombstones are left", unrecorded, f.count(tombstoneFolder))
		}
	}
}

func TestATombstoneSparesAQueryThatStandsAgain(t *testing.T) {
	f := emptyFixture(t, 1)
	f.check(f.Remove(t.Context(), f.keepDeleted(f.queries[0])))
	f.write(f.bin(f.queries[0], saturday, 0, nil))
	f.Standing = map[uint64]bool{1: true}
	f.check(f.Compact(t.Context(), later, saturday))
	if f.recorded() != 1 {
		t.Error("its bin is gone")
	}
}

func TestALaterImportReplacesOneWhoseClockWasAhead(t *testing.T) {
	f := emptyFixture(t, 1)
	for _, c := range []struct {
		importedMS int64
		speeds     []uint16
		want       uint64
	}{{later.UnixMilli(), []uint16{1}, 1}, {tuesday.UnixMilli(), []uint16{2, 2}, 2}, {tuesday.UnixMilli(), []uint16{3, 3, 3}, 3}, {BeforeAllImports, nil, 3}} {
		_, err := f.writeImport(t.Context(), []Bin{f.bin(f.queries[0], saturday, c.importedMS, c.speeds)}, "", nil)
		f.check(err)
		if f.ask(firstBin)[0][0].Count != c.want {
			t.Errorf("after the import of %v: %+v", c.speeds, f.ask(firstBin)[0][0])
		}
	}
}

func TestAWrongStatisticInAFileWithoutChecksumsHidesNoBin(t *testing.T) {
	f := emptyFixture(t, 4)
	for _, q := range f.queries {
		f.write(f.bin(q, saturday, 1, []uint16{1}))
	}
	var bins []Bin
	for _, q := range f.queries { // two to a row group
		bins = append(bins, slices.Repeat([]Bin{f.bin(q, saturday, 2, []uint16{2, 2})}, groupEntries/(entriesPerRow+1)/2+1)...)
	}
	name, all := f.write(bins...), f.queries
	file := withoutChecksums(f.files.Files()[name])
	for group := range 2 {
		for _, wrong := range []uint64{1, 2, 3, 4} {
			for _, least := range []bool{true, false} {
				f.check(f.files.Write(t.Context(), name, f.withFooter(file, func(footer *format.FileMetaData) {
					if s := &footer.RowGroups[group].Columns[generationColumn].MetaData.Statistics; least {
						s.MinValue = binary.LittleEndian.AppendUint64(nil, wrong)
					} else {
						s.MaxValue = binary.LittleEndian.AppendUint64(nil, wrong)
					}
				})))
				for f.queries = range slices.Chunk(all, 1) {
					if a := f.ask(firstBin)[0][0]; a.Status != answer.Incomplete && a.Count != 2 {
						t.Errorf("with %d as a bound of group %d, %s has the import that was replaced", wrong, group, f.queries[0].ID)
					}
				}
			}
		}
	}
}

func TestCompactionsThatMeetDamageLeaveNoCopies(t *testing.T) {
	f := emptyFixture(t, fileGroups+2)
	f.queries[0].Epsilon = 0
	speeds := make([]uint16, reading.MaxSpeed)
	for i := range speeds {
		speeds[i] = uint16(i)
	}
	full := f.bin(f.queries[0], saturday, 0, speeds)
	var bins []Bin
	for _, q := range f.queries { // a row group each, so that the day takes two files
		for i := range groupEntries / len(speeds) {
			full.Query, full.Generation, full.StartMS = q.ID, q.Key, saturday.UnixMilli()+int64(i)*1000*binS
			bins = append(bins, full)
		}
	}
	f.write(bins...)
	f.write(f.bin(f.queries[0], saturday, 1, nil), f.bin(f.queries[len(f.queries)-1], saturday, 1, nil))
	damaged := f.write(f.bin(f.queries[len(f.queries)-1], saturday, 2, nil))
	f.check(f.files.Write(t.Context(), damaged, nil))
	for range 2 {
		if err := f.Compact(t.Context(), later, saturday); !errors.Is(err, errDamaged) || f.count("day=") != 2+1 || f.count(damaged) != 1 || f.recorded() != len(bins) {
			t.Errorf("the compaction gives %v, and leaves %d of %d bins in %d files", err, f.recorded(), len(bins), f.count("day="))
		}
	}
}

// No writer can keep the files free of repeats and masked bins: a write that has failed may still land, and a mask can be set while
// the store is away. So the files are internal, and answers are the way out.
func TestAnAnswerHasABinOnceAndNoMaskedOneWhateverTheFilesHold(t *testing.T) {
	f, rows := emptyFixture(t, 1), 0
	for i := range int64(2) {
		f.write(f.bin(f.queries[0], saturday, later.UnixMilli()+i, []uint16{1}))
	}
	next := saturday.Add(time.Hour)
	f.write(f.bin(f.queries[0], next, 0, []uint16{1}))
	f.check(f.eachFile(t.Context(), reading.Second(saturday.Unix())/day*day, func(one file) error {
		return f.scan(t.Context(), one, &everything, func(*Bin) { rows++ })
	}))
	count := func() uint64 {
		return f.ask(api.HistoryRequest{FromMS: saturday.UnixMilli(), ToMS: next.Add(time.Hour).UnixMilli(), Partial: true})[0][0].Count
	}
	unmasked := count()
	f.Masked = Masked{{From: reading.Second(next.Unix()), Through: reading.Second(next.Unix())}}
	if rows != 3 || unmasked != 2 || count() != 1 {
		t.Errorf("the files have %d rows, and answers count %d readings, and %d with a mask", rows, unmasked, count())
	}
}
