package formats

import (
	"log/slog"
	"reflect"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAFileOfHistory(t *testing.T) {
	const name = "cluster/day=2027-01-01/s00000-00600_g7-7_0123456789abcdef.parquet"
	q := &view.Query{ID: "harbor", Key: 7, Spec: view.Spec{Epsilon: 0.01, Quantiles: []float64{0, 0.5, 1}}}
	written := &memfiles.Store{}
	must(0, (&history.History{Store: written, Cluster: "cluster"}).Write(t.Context(), []history.Bin{
		must(history.Imported(q, &api.ImportedBin{StartMS: second.Millis(), SpeedsCMPS: []uint16{0, 800, 1388}, Counts: []uint32{100, 200, 300}}, 300, 1)),
		must(history.Imported(q, &api.ImportedBin{StartMS: (second + 300).Millis()}, 300, 0)),
	}))
	period := must(history.NewPeriod(&api.HistoryRequest{FromMS: second.Millis(), ToMS: (second + 600).Millis()}, 300))
	for _, today := range written.Files() {
		readFile := func(file []byte) (read history.Answer, err error) {
			h := &history.History{Store: &memfiles.Store{}, Cluster: "cluster", Log: slog.Default()}
			must(0, h.Store.Write(t.Context(), name, file))
			err = h.Answer(t.Context(), []*view.Query{q}, period, func(a *history.Answer) { read = *a })
			if read.Count != 600 {
				t.Errorf("it is read as %+v", read)
			}
			return read, err
		}
		readsAlike(t, "history.2", today, readFile)
		readsAlike(t, "history.3", today, readFile)
		readsAlike(t, "history.4", today, readFile)
		want := must(readFile(today))
		want.Standing, want.StandingUnknown = 0, true
		if old, err := readFile(golden(t, "history.1", nil)); err != nil || !reflect.DeepEqual(old, want) {
			t.Errorf("history.1 is read as %+v, %v", old, err)
		}
	}
}
