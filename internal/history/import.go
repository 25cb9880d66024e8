package history

import (
	"context"
	"errors"
	"math"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// Imported weighs and rounds exact counts as a query asks, and returns them as a bin of so many seconds.
func Imported(q *view.Query, counts *api.ImportedBin, seconds int, importedMS int64) (Bin, error) {
	b := Bin{Query: q.ID, Generation: q.FirstKey(), StartMS: counts.StartMS, Seconds: int64(seconds), ImportedMS: importedMS, Observed: 1}
	if len(counts.SpeedsCMPS) != len(counts.Counts) {
		return b, errors.New("speeds_cmps and counts differ in length")
	}
	var totals sketch.Totals
	entries := make([]sketch.Entry, 0, len(counts.Counts))
	for i, speed := range counts.SpeedsCMPS {
		if speed > uint16(reading.MaxSpeed) || i > 0 && speed <= counts.SpeedsCMPS[i-1] {
			return b, errors.New("speeds_cmps must ascend, from 0 to 16380")
		}
		count := uint64(counts.Counts[i])
		weight := count
		if q.Weight == reading.ByDistance {
			weight *= uint64(speed)
		}
		if totals.Add(sketch.Totals{Count: count, Weight: weight, Sum: weight * uint64(speed)}); weight > 0 {
			entries = append(entries, sketch.Entry{Speed: reading.Speed(speed), Weight: weight})
		}
	}
	if totals.Count > math.MaxUint32 {
		return b, errors.New("a bin holds fewer than 2^32 readings")
	}
	exact, err := sketch.PaneOf(entries, 0, totals)
	b.Fill(sketch.Merge(q.Epsilon, exact))
	return b, err
}

// MostFiles returns the greatest number of files that the day of any of some bins has.
func (h *History) MostFiles(ctx context.Context, bins []Bin) (most int, _ error) {
	listed := map[reading.Second]bool{}
	for i := range bins {
		if midnight := bins[i].Start() / day * day; !listed[midnight] {
			listed[midnight] = true
			entries, err := h.Store.List(ctx, h.folderOf(midnight))
			if err != nil {
				return 0, err
			}
			most = max(most, len(entries))
		}
	}
	return most, nil
}
