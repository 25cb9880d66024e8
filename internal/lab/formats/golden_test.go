package formats

import (
	"bytes"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/querypack"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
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
		"verdict.1": batch.WithDelayed.Append(nil, 7, []reading.Status{reading.Saved, reading.Saved, reading.Late, reading.Early, reading.Invalid, reading.Unknown, reading.Expired}),
		"ages.1":    batch.WithAges.Append(nil, 7, []reading.Status{reading.Saved, reading.Saved, reading.SavedAfter(31), reading.Late, reading.Saved}),
		"shed.1":    batch.WithDelayed.Append(nil, 7, []reading.Status{reading.Shed, reading.Shed}),
	} {
		if !bytes.Equal(golden(t, name, today), today) {
			t.Errorf("%s has changed, and other people's senders have not", name)
		}
	}
}

func TestAnswers(t *testing.T) {
	ok := answer.Answer{Query: 300, End: second, Observed: 0.5, Count: 5000, Error: 0.004, Values: []answer.Value{{Speed: 20, Low: 10, High: 30}},
		Mean: 215, Unjudged: reading.Unjudged{Heading: 7, Class: 300}, Above: []float64{0.25}}
	incomplete := answer.Answer{Query: 301, End: second, Status: answer.Incomplete, Covered: 0.75, Missing: []city.StationID{4}}
	readsAlike(t, "answers.9", incomplete.Append(ok.Append(nil)), func(b []byte) (both [2]answer.Answer, err error) {
		var p answer.Packed
		for i := 0; err == nil && i < len(both); i++ {
			if b, err = p.Next(b); err == nil {
				err = p.Unpack(&both[i])
			}
		}
		return both, err
	})
}

func TestAPageOfQueries(t *testing.T) {
	line := []grid.Point{{X: -30596614, Y: 533271872}, {X: -30590000, Y: 533270000}, {X: -30580000, Y: 533280000}}
	q := &view.Query{
		ID: "harbor", Key: 9, Created: second.Millis(), FirstEnd: second + 60, Confirmed: true, Owner: "traffic", Cost: 2, Memory: 8000, Kept: 3000, Name: "Harbor Road", Request: []byte("{}"),
		Changed: &view.Change{Replaces: 8, FirstKey: 7, FirstCreated: 6, Earlier: []view.Generation{{Key: 5, Window: 4, Refresh: 3, FirstEnd: 2, Until: 1}}},
		Spec: view.Spec{
			Area: [][][]grid.Point{{line}}, Course: [][]grid.Point{line[1:]}, Against: true, Quantiles: []float64{0.5, 0.85}, Thresholds: []reading.Speed{1389},
			Window: 300, Refresh: 60, Delay: 30, Epsilon: 0.01, Patience: 5000, MinCount: 10, BackfillFrom: second - 900,
			Filter: reading.Filter{MinSpeed: 100, Headings: reading.HeadingsOf(315, 45), Classes: 6, Weight: reading.ByDistance},
		},
	}
	readsAlike(t, "queries.1", querypack.Pack([]*view.Query{view.Tombstone("gone"), q}), func(b []byte) ([]*view.Query, error) { return querypack.Page(b).Unpack() })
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
	for name, f := range map[string]view.Form{"compact.4": view.Compact, "panes.6": view.Panes} {
		readsAlike(t, name, must(pack(orders, f)), func(b []byte) (*form.Frame, error) { return form.Unpack(sampleCity, b) })
	}
}

// Panes cross between territories as they are stored.
func TestPanes(t *testing.T) {
	c := pane.GetCollector()
	defer c.Release()
	c.Add(&frame.Reopen(sampleFrame(400)).Shares[0], reading.Filter{})
	plain := c.Pane(0.05, reading.ByTime, 1)
	for name, today := range map[string]sketch.Pane{"pane.4": plain, "prefix.1": plain.With(reading.Unjudged{Heading: 7, Class: 300}, &reading.Cohorts{3: {Count: 2, Sum: 30, Squares: 500}})} {
		readsAlike(t, name, today.Append(nil), func(b []byte) (sketch.Pane, error) {
			p, _, err := sketch.ReadPane(b)
			return p, err
		})
	}
}
