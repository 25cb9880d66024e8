package history

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// BenchmarkRowsOfADay writes a day of 1,000 queries as a merger does, with readings only in each bin's own row and its first addition.
// It reports what the other additions cost, for some values of late_s.
func BenchmarkRowsOfADay(b *testing.B) {
	const queries, length = 1000, reading.Second(usualBinS)
	for _, lateS := range []int{0, 120, 3600, 21600} {
		b.Run(fmt.Sprint("late_s=", lateS), func(b *testing.B) {
			c, err := city.New(city.File{BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}, HistoryBinS: usualBinS, LateS: lateS})
			if err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				d := benchmarkDay{B: b, city: c, History: &History{Store: store.Folder(b.TempDir()), Cluster: "c", Log: slog.Default(), GrowsFor: c.Schedule.Late()}}
				for key := range uint64(queries) {
					d.queries = append(d.queries, &view.Query{ID: fmt.Sprint("street-", key), Key: 1 + key, Spec: view.Spec{Quantiles: []float64{0.5}}})
				}
				midnight := reading.Second(tuesday.Unix())
				last := midnight + day + c.Schedule.Late()/length*length
				d.time("write-ms/bin", int((last-midnight)/length), func() error { return d.write(midnight, last) })
				d.time("check-ms", 1, func() error { return d.check(midnight, midnight+day-length) })
				d.time("compact-ms", 1, func() error { return d.Compact(b.Context(), time.Now().AddDate(9, 0, 0), time.Time{}) })
				d.time("read-ms", 1, func() error { return d.read(midnight) })
				files, _ := d.files(b.Context(), midnight)
				var bytes int64
				for _, f := range files {
					bytes += f.Size
				}
				b.ReportMetric(float64(bytes)/queries/float64(day/length), "B/bin")
			}
		})
	}
}

const usualBinS = 300

type benchmarkDay struct {
	*testing.B
	*History
	city    *city.City
	queries []*view.Query
}

func (d benchmarkDay) time(unit string, times int, f func() error) {
	began := time.Now()
	if err := f(); err != nil {
		d.Fatal(err)
	}
	d.ReportMetric(time.Since(began).Seconds()*1000/float64(times), unit)
}

func (d benchmarkDay) write(midnight, last reading.Second) error {
	const length = reading.Second(usualBinS)
	random := rand.New(rand.NewPCG(1, 2))
	for arrival := midnight; arrival <= last; arrival += length {
		byHour := map[reading.Second][]Bin{}
		for start := max(midnight, d.city.Schedule.OldestBinTaken(arrival, length)); start <= arrival && start < midnight+day; start += length {
			for _, q := range d.queries {
				row := Row{start, arrival}.Bin(q.ID, q.Key, length, d.city.Schedule.NextArrivalBin(start, arrival, length))
				row.Observed = 1
				for speed := int32(0); arrival-start <= length && len(row.Speeds) < 40>>((arrival-start)/length*2); row.Count, row.Weight = row.Count+1, row.Weight+1 {
					speed += 1 + random.Int32N(60)
					row.Speeds, row.Weights, row.Sum = append(row.Speeds, speed), append(row.Weights, 1), row.Sum+uint64(speed)
				}
				byHour[start/hour] = append(byHour[start/hour], row)
			}
		}
		for _, rows := range byHour {
			if err := d.Write(d.Context(), rows); err != nil {
				return err
			}
		}
	}
	return nil
}

// check looks for the rows of one bin of arrival, among files that have not been compacted.
func (d benchmarkDay) check(firstBin, arrival reading.Second) error {
	list := NewChecklist(d.city, []reading.Second{arrival})
	for _, q := range d.queries {
		list.Expect(q.Key, firstBin, view.NoHold)
	}
	if err := d.TickOff(d.Context(), list); err != nil || list.Of(1).Count() == 0 {
		return err
	}
	return errors.New("rows are missing")
}

func (d benchmarkDay) read(midnight reading.Second) error {
	p, err := NewPeriod(&api.HistoryRequest{FromMS: midnight.Millis(), ToMS: (midnight + day).Millis(), StepS: 900}, usualBinS)
	if err != nil {
		return err
	}
	p.CutOff(d.city.Schedule, (midnight + 2*day).Millis())
	return d.Answer(d.Context(), d.queries, p, func(a *Answer) {
		if a.Count < 3*40 {
			d.Errorf("an answer is %+v", a)
		}
	})
}
