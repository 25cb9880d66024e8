// Package export writes answers as tables, for spreadsheets and data frames.
//
// There is a row for each percentile and each share of an ok answer, and one for each other answer, so a window
// without a number is as plain to see as one with. What an answer does not have is null, never zero.
package export

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
)

// A Writer takes answers. Its file is complete once it is closed.
type Writer interface {
	Write(*api.Answer) error
	Close() error
}

// A Format is a kind of file.
type Format struct {
	MediaType string
	New       func(io.Writer) Writer
}

// Formats are the kinds of file, by their extensions.
var Formats = map[string]Format{
	"csv":     {"text/csv", newCSV},
	"parquet": {"application/vnd.apache.parquet", newParquet},
}

type row struct {
	Query    string     `parquet:"query,dict"`
	Status   string     `parquet:"status,dict"`
	Start    time.Time  `parquet:"window_start,timestamp(millisecond)"`
	End      time.Time  `parquet:"window_end,timestamp(millisecond)"`
	Quantile *float64   `parquet:"quantile"`
	Speed    *float64   `parquet:"speed_mps"`
	Low      *float64   `parquet:"low_mps"`
	High     *float64   `parquet:"high_mps"`
	Count    *int64     `parquet:"count"`
	Error    *float64   `parquet:"error"`
	Epsilon  float64    `parquet:"epsilon"`
	Covered  *float64   `parquet:"covered"`
	Missing  *string    `parquet:"missing"`
	GapFrom  *time.Time `parquet:"gap_first_end,timestamp(millisecond)"`
	Reason   *string    `parquet:"reason"`
	Observed *float64   `parquet:"observed"`

	Mean      *float64 `parquet:"mean_mps"`
	Threshold *float64 `parquet:"threshold_mps"`
	Share     *float64 `parquet:"share"`
	ShareLow  *float64 `parquet:"share_low"`
	ShareHigh *float64 `parquet:"share_high"`

	Standing       *float64 `parquet:"standing"`
	Refused        *int64   `parquet:"refused"`
	SilentStations *int64   `parquet:"silent_stations"`

	Cutoff *time.Time `parquet:"cutoff,timestamp(millisecond)"`
	Final  *bool      `parquet:"final"`
}

func rowsOf(a *api.Answer) []row {
	r := row{Query: a.Query, Status: a.Status, Start: time.UnixMilli(a.StartMS), End: time.UnixMilli(a.EndMS), Epsilon: a.Epsilon}
	if a.Status != api.Incomplete && a.Status != api.Gap {
		r.Observed, r.Standing, r.Refused, r.SilentStations = &a.Observed, a.Standing, new(int64(a.Refused)), new(int64(a.SilentStations))
		r.Cutoff, r.Final = new(time.UnixMilli(a.CutoffMS)), &a.Final
	}
	switch a.Status {
	case api.OK:
		r.Count = new(int64(a.Count))
		r.Error = &a.Error
		r.Mean = &a.MeanMPS
		rows := slices.Repeat([]row{r}, len(a.Values)+len(a.Above))
		for i := range a.Values {
			r, v := &rows[i], &a.Values[i]
			r.Quantile, r.Speed, r.Low, r.High = &v.Quantile, &v.SpeedMPS, &v.LowMPS, &v.HighMPS
		}
		for i := range a.Above {
			r, s := &rows[len(a.Values)+i], &a.Above[i]
			r.Threshold, r.Share, r.ShareLow, r.ShareHigh = &s.SpeedMPS, &s.Share, &s.Low, &s.High
		}
		return rows
	case api.Empty:
		r.Count = new(int64(a.Count))
	case api.Incomplete:
		r.Covered = &a.Covered
		r.Missing = new(strings.Trim(fmt.Sprint(a.Missing), "[]"))
	case api.Gap:
		r.GapFrom = new(time.UnixMilli(a.FirstEndMS))
		r.Reason = &a.Reason
	}
	return []row{r}
}
