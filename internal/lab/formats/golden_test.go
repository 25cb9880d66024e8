package formats

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/observed"
	"github.com/gridline/gridline/internal/station/replica/wal"
)

var add = flag.Bool("add", false, "write the specimens that are missing")

const second reading.Second = 1_798_761_600

var sampleCity = must(city.New(city.File{BBox: []float64{0, 0, 0.01, 0.01}, CellM: 300, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.01}, {ID: 2, Lat: 0.01}}}))

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// golden returns the golden file with a name. Today's bytes become it if there is none and -add is given.
func golden(t *testing.T, name string, today []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", name)
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && *add {
		b = today
		err = os.WriteFile(path, today, 0o644)
	}
	if err != nil {
		t.Fatalf("%v: a new format or message needs: go test ./internal/lab/formats -add", err)
	}
	return b
}

func readsAlike[T any](t *testing.T, name string, today []byte, read func([]byte) (T, error)) {
	t.Helper()
	old, err := read(golden(t, name, today))
	if want := must(read(today)); err != nil || !reflect.DeepEqual(old, want) {
		t.Errorf("%s is read as\n%+v, %v\nand not as\n%+v", name, old, err, want)
	}
}

func mustRefuse(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want a refusal that says %q", err, words)
	}
}

func sampleFrame(readings int) []byte {
	share := frame.Share{Cell: 0, Slots: 0xff0f}
	for i := range readings {
		share.Speeds = append(share.Speeds, reading.Speed(7*i))
		share.X = append(share.X, uint16(i*311%20000))
		share.Y = append(share.Y, uint16(i*977%20000))
	}
	return (&frame.Frame{Group: 2, Second: second, Observation: frame.Observation{Unobserved: true}, Shares: []frame.Share{share}, Transfers: []frame.Transfer{{Cell: 0, Slots: 0xf0, To: 1}}}).Encode()
}

func TestFrames(t *testing.T) {
	readsAlike(t, "frame.2", sampleFrame(5), frame.Decode)
	newer := sampleFrame(5)
	newer[0] = 9
	_, err := frame.Decode(newer)
	mustRefuse(t, err, "format 9")
}

func TestBatchesAndAcks(t *testing.T) {
	sent := []reading.Reading{{Vehicle: 90817, Time: second.Millis() + 250, Position: grid.Point{X: -30596614, Y: 533271872}, Speed: 1388}}
	if m, _, _ := batch.NextFirstBatch(golden(t, "batch.1", nil)); m.Number != 7 || !reflect.DeepEqual(m.Readings(nil), sent) {
		t.Errorf("batch.1 is read as %+v", m.Readings(nil))
	}
	sent[0].Attributes = reading.AttributesOf(89, reading.Bus)
	for name, today := range map[string][]byte{
		"batch.2":   batch.Append(nil, 7, sent),
		"verdict.1": batch.AppendAck(nil, 7, []reading.Status{reading.Saved, reading.Saved, reading.Late, reading.Early, reading.Invalid, reading.Unknown, reading.Expired}),
		"shed.1":    batch.AppendAck(nil, 7, []reading.Status{reading.Shed, reading.Shed}),
	} {
		if !bytes.Equal(golden(t, name, today), today) {
			t.Errorf("%s has changed, and other people's senders have not", name)
		}
	}
}

func TestAnswers(t *testing.T) {
	ok := answer.Answer{Query: 300, End: second, Observed: 0.5, Count: 5000, Error: 0.004, Values: []answer.Value{{Speed: 20, Low: 10, High: 30}},
		Mean: 215, Above: []float64{0.25}}
	incomplete := answer.Answer{Query: 301, End: second, Status: answer.Incomplete, Covered: 0.75, Missing: []city.StationID{4}}
	readsAlike(t, "answers.4", incomplete.Append(ok.Append(nil)), func(b []byte) (both [2]answer.Answer, err error) {
		if b, err = both[0].Read(b); err == nil {
			_, err = both[1].Read(b)
		}
		return both, err
	})
}

func TestOrdersAndPackedFrames(t *testing.T) {
	corner := view.Query{Key: 5, Spec: view.Spec{Epsilon: 0.1, Area: [][][]grid.Point{{{{X: 0, Y: 0}, {X: 20000, Y: 0}, {X: 0, Y: 20000}}}}}}
	order := form.Order{Demand: form.Demand{Keys: []uint64{5}, Strictest: 0.2}}
	order.Define(&sampleCity.Grid, &corner)
	pack := func(orders []byte, f view.Form) ([]byte, error) {
		packer := form.NewPacker(sampleCity)
		err := packer.Apply(orders)
		return packer.Pack(sampleFrame(400), f, 0.5), err
	}
	orders := form.EncodeOrders(order)
	readsAlike(t, "orders.2", orders, func(b []byte) ([]byte, error) { return pack(b, view.Panes) })
	for name, f := range map[string]view.Form{"compact.3": view.Compact, "panes.4": view.Panes} {
		readsAlike(t, name, must(pack(orders, f)), func(b []byte) (*form.Frame, error) { return form.Unpack(sampleCity, b) })
	}
}

// Panes cross between territories as they are stored.
func TestPanes(t *testing.T) {
	c := pane.GetCollector()
	defer c.Release()
	c.Add(&frame.Reopen(sampleFrame(400)).Shares[0], reading.Filter{})
	readsAlike(t, "pane.4", c.Pane(0.05, reading.ByTime).Append(nil), func(b []byte) (sketch.Pane, error) {
		p, _, err := sketch.ReadPane(b)
		return p, err
	})
}

// frames is a ledger.Observer.
type frames []frame.Frame

func (*frames) Accepted(packed.Batch, []reading.Status) {}
func (*frames) Missed(packed.Batch)                     {}
func (*frames) Moved(grid.Cell)                         {}
func (f *frames) Framed(_ reading.Second, b []byte)     { *f = append(*f, must(frame.Decode(b))) }

var ledgerConfig = ledger.Config{City: sampleCity, ClusterStart: second, Self: ownership.GroupEpoch{Group: 0, First: second}}

// sampleLog has an entry of every kind.
func sampleLog() wal.Record {
	self := ledgerConfig.Self
	other := ownership.GroupEpoch{Group: 1, First: second}
	_, block, record := packed.Pack(&sampleCity.Grid, &reading.Reading{Vehicle: 8, Time: second.Millis() + 5, Position: grid.Point{X: 70, Y: 90}, Speed: 1388}, second)
	r := wal.Record{Term: 3, Vote: 1, Commit: 2, Base: &wal.Base{Snapshot: &wire.Snapshot{}}}
	_, _, moved := packed.Pack(&sampleCity.Grid, &reading.Reading{
		Vehicle: 8, Time: second.Millis() + 905, Position: grid.Point{X: 900, Y: 20}, Speed: 1201, Attributes: reading.AttributesOf(91, reading.Bus),
	}, second)
	encoder := packed.NewEncoder(&sampleCity.Grid, 0)
	inFull, _ := ledger.BatchesEntry(encoder, nil, packed.NewBatch(nil, second, block).Append(record))
	asDifferences, _ := ledger.BatchesEntry(encoder, nil, packed.NewBatch(nil, second, block).Append(moved))
	for _, entry := range [][]byte{
		inFull,
		asDifferences,
		ledger.TransferOut{To: other, Parts: []ledger.CellSlots{{Cell: 0, Slots: 0xf0}}}.Entry(),
		ledger.OfferEntry(ownership.TransferOffer{From: other, To: self, Releases: []ownership.Release{{Cell: sampleCity.Grid.At(sampleCity.Grid.Cols-1, 0), Slots: 3, From: second + 1}}}),
		ledger.AckEntry(ownership.TransferAck{From: other, To: self, Adopted: 1}),
		ledger.Begin{From: second}.Entry(),
		ledger.NoteEntry(observed.Note{From: second + 1, Through: second + 2, Unobserved: true}),
		ledger.SealIntentEntry(second),
		ledger.SealEntry(second + 1),
	} {
		r.Entries = append(r.Entries, wire.Entry{Term: 3, Data: entry})
	}
	return r
}

func replay(entries []wire.Entry) (*ledger.Ledger, frames, error) {
	l := ledger.New(ledgerConfig)
	made := frames{}
	for i, e := range entries {
		if err := l.Apply(uint64(i+1), e.Data, &made); err != nil {
			return nil, nil, err
		}
	}
	return l, made, nil
}

func TestAStationsLogMakesTheSameFrames(t *testing.T) {
	folder := memdisk.New(1)
	log, _, err := wal.Open(folder, 0, 1)
	if err := errors.Join(err, log.Append([]wal.Record{sampleLog()}, true), log.Close()); err != nil {
		t.Fatal(err)
	}
	name := must(folder.List())[0]
	today := append(bytes.TrimRight(must(disk.ReadFile(folder, name)), "\x00"), make([]byte, 16)...)
	readsAlike(t, "log.2", today, func(b []byte) (any, error) {
		folder := memdisk.New(1)
		err := disk.WriteFile(folder, name, b)
		_, records, openErr := wal.Open(folder, 0, 2)
		if err = errors.Join(err, openErr); err != nil || len(records) != 1 {
			return nil, fmt.Errorf("%d logs: %w", len(records), err)
		}
		l, made, err := replay(records[0].Entries)
		if err != nil || len(made) != 2 {
			return nil, fmt.Errorf("%d frames: %w", len(made), err)
		}
		return []any{records[0].Term, records[0].Vote, records[0].Commit, made, l.Snapshot()}, nil
	})
	_, _, err = replay([]wire.Entry{{Data: []byte{200}}})
	mustRefuse(t, err, "newer version")
}

func TestSnapshots(t *testing.T) {
	l, _, _ := replay(sampleLog().Entries)
	readsAlike(t, "snapshot.2", l.Snapshot(), func(b []byte) ([]byte, error) {
		restored, err := ledger.Restore(ledgerConfig, b)
		if err != nil {
			return nil, err
		}
		return restored.Snapshot(), nil
	})
	_, err := ledger.Restore(ledgerConfig, append([]byte{9}, l.Snapshot()[1:]...))
	mustRefuse(t, err, "not in format")
}
