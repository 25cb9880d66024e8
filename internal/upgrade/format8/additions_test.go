package format8_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// A bin of 0.9.0, with later graces of one bin and of twelve, has had its first addition when the cluster is upgraded in bin 3.
func TestAnOldBinGetsTheReadingsThatArriveAfterTheUpgradeEachOnce(t *testing.T) {
	const start, length = reading.Second(1_799_020_800), reading.Second(300)
	bin := func(n int) reading.Second { return start + reading.Second(n)*length }
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := view.Cluster{ID: "c", First: start, Recorded: bin(3), City: city.File{
		BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}, HistoryBinS: int(length), LaterGracesMS: []int{300_500, 3_600_500},
	}}
	upgrade.Cluster(&cluster, nil, nil)
	var v view.View
	must(v.Apply(&view.Update{Cluster: &cluster}))
	files, q := &memfiles.Store{}, &view.Query{ID: "q", Key: 1}
	upgraded := &history.History{Store: files, Cluster: "c", Log: slog.Default(), Upgrade: format8.Relink(&v)}
	successor := &history.History{Store: files, Cluster: "c", Log: slog.Default()} // which knows nothing of the upgrade
	write := func(arrival int, next reading.Second) {
		row := history.Row{Start: start, Arrival: bin(arrival)}.Bin(q.ID, q.Key, length, next)
		row.Count = 1
		must(upgraded.Write(t.Context(), []history.Bin{row}))
	}
	want := func(h *history.History, cutoff int, count uint64) {
		t.Helper()
		p, err := history.NewPeriod(&api.HistoryRequest{FromMS: start.Millis(), ToMS: bin(1).Millis()}, int(length))
		must(err)
		p.CutOff(v.City.Schedule, (bin(cutoff) + 60).Millis())
		must(h.Answer(t.Context(), []*view.Query{q}, p, func(a *history.Answer) {
			if a.Count != count || a.Complete() != (count > 0) {
				t.Errorf("cut off at bin %d it is %+v, and should count %d", cutoff, a, count)
			}
		}))
	}
	write(0, bin(1))
	write(1, bin(12))
	want(upgraded, 3, 2)
	want(upgraded, 4, 0) // Its next row is not the one that it names.

	list := history.NewChecklist(v.City, []reading.Second{bin(0), bin(1), bin(2), bin(3), bin(4)})
	absent := list.Expect(q.Key, start, view.NoHold)
	must(upgraded.TickOff(t.Context(), list))
	lacking := slices.DeleteFunc(slices.Collect(absent.Rows()), func(r history.Row) bool { return r.Start != start })
	if !slices.Equal(lacking, []history.Row{{Start: start, Arrival: bin(3)}, {Start: start, Arrival: bin(4)}}) {
		t.Errorf("it lacks the rows %v", lacking)
	}

	write(1, bin(2)) // A remade copy leads to a row that nobody makes.
	for arrival := 3; arrival <= 12; arrival++ {
		write(arrival, v.City.Schedule.NextArrivalBin(start, bin(arrival), length))
		want(upgraded, arrival+1, uint64(arrival))
	}
	want(successor, 13, 12)
	must(upgraded.Compact(t.Context(), time.Unix(int64(start), 0).AddDate(0, 0, 2), time.Time{}))
	want(successor, 5, 4)
	want(successor, 13, 12)
}

// 0.9.0 has committed its progress up to bin 1 and has sealed bin 4. Nobody writes further rows for a query that it deleted in bin 4.
func TestLinksAreShortenedOnlyFromWhereTheOldReleaseStopped(t *testing.T) {
	const start, length = reading.Second(1_799_020_800), reading.Second(300)
	cluster := view.Cluster{ID: "c", First: start, Recorded: start + length, City: city.File{
		BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}, HistoryBinS: int(length), LaterGracesMS: []int{3_600_500},
	}}
	old, recent := epoch.Epoch{ID: epoch.ID{Number: 1}, First: start}, epoch.Epoch{ID: epoch.ID{Number: 2}, First: start + 7*length, Version: 1}
	upgrade.Cluster(&cluster, map[city.StationID]view.Group{0: {Epochs: []epoch.Epoch{old, recent}}},
		map[epoch.ID]reading.Second{old.ID: start + 5*length - 1, recent.ID: start + 9*length})
	var v view.View
	if err := v.Apply(&view.Update{Cluster: &cluster}); err != nil {
		t.Fatal(err)
	}
	row := history.Row{Start: start, Arrival: start}.Bin("q", 1, length, start+12*length)
	format8.Relink(&v)(&row)
	if got := (reading.SecondOf(row.NextArrivalMS) - start) / length; got != 5 {
		t.Errorf("the first bin's next row is that of bin %d", got)
	}
}
