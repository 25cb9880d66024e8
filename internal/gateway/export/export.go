// Package export writes answers as tables, for spreadsheets and data frames.
//
// There is a row for each percentile and each share of an ok answer, and one for each other answer, so a window
// without a number is as plain to see as one with. What an answer does not have is null, never zero.
package export

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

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

// A row states the table's columns.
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

	Generation *int64   `parquet:"generation"`
	AreaDigest *string  `parquet:"area_digest,dict"`
	West       *float64 `parquet:"area_west"`
	South      *float64 `parquet:"area_south"`
	East       *float64 `parquet:"area_east"`
	North      *float64 `parquet:"area_north"`

	RefusedShare   *float64 `parquet:"refused_share"`
	SilentShare    *float64 `parquet:"silent_share"`
	WithoutHeading *int64   `parquet:"without_heading"`
	WithoutClass   *int64   `parquet:"without_class"`
	Doubt          *string  `parquet:"doubt,dict"`
	Thin           *bool    `parquet:"thin"`

	Segment        *string `parquet:"segment"`
	NetworkVersion *string `parquet:"network_version,dict"`
	RowsLeft       *int64  `parquet:"rows_left"`
	Unmatched      *int64  `parquet:"unmatched"`
	CloseCalls     *int64  `parquet:"close_calls"`

	Vehicles *int64 `parquet:"vehicles"`
	// The sampling intervals are of the row's percentile or share, and of the mean.
	SamplingLow      *float64 `parquet:"sampling_low"`
	SamplingHigh     *float64 `parquet:"sampling_high"`
	MeanSamplingLow  *float64 `parquet:"mean_sampling_low_mps"`
	MeanSamplingHigh *float64 `parquet:"mean_sampling_high_mps"`

	WithoutTag *int64 `parquet:"without_tag"`
}

// The index of each cell in a row, in the order of the row's fields.
const (
	queryAt = iota
	statusAt
	startAt
	endAt
	quantileAt
	speedAt
	lowAt
	highAt
	countAt
	errorAt
	epsilonAt
	coveredAt
	missingAt
	gapFromAt
	reasonAt
	observedAt
	meanAt
	thresholdAt
	shareAt
	shareLowAt
	shareHighAt
	standingAt
	refusedAt
	silentStationsAt
	cutoffAt
	finalAt
	generationAt
	areaDigestAt
	westAt
	southAt
	eastAt
	northAt
	refusedShareAt
	silentShareAt
	withoutHeadingAt
	withoutClassAt
	doubtAt
	thinAt
	segmentAt
	networkVersionAt
	rowsLeftAt
	unmatchedAt
	closeCallsAt
	vehiclesAt
	samplingLowAt
	samplingHighAt
	meanSamplingLowAt
	meanSamplingHighAt
	withoutTagAt
	width
)

var schema = parquet.SchemaOf(row{})

// A cell is one value of a row, or null if it is zero. Its column says what kind of number it has.
type cell struct {
	present bool
	number  uint64
	text    string
}

func float(v float64) cell { return cell{present: true, number: math.Float64bits(v)} }
func text(v string) cell   { return cell{present: true, text: v} }

func integer[T int | int64 | uint64](v T) cell { return cell{present: true, number: uint64(v)} }

func flag(v bool) cell {
	if v {
		return integer(1)
	}
	return integer(0)
}

type cells [width]cell

type kind uint8

const (
	floatKind kind = iota
	textKind
	integerKind
	timeKind // Unix milliseconds
	flagKind
)

var kinds, optional = func() (kinds [width]kind, optional [width]bool) {
	for i, field := range schema.Fields() {
		optional[i] = field.Optional()
		kinds[i] = map[parquet.Kind]kind{parquet.ByteArray: textKind, parquet.Int64: integerKind, parquet.Boolean: flagKind}[field.Type().Kind()]
		if parquet.EqualTypes(field.Type(), schema.Fields()[startAt].Type()) {
			kinds[i] = timeKind
		}
	}
	return kinds, optional
}()

// A rowWriter keeps nothing of a row but its texts.
type rowWriter interface {
	write(*cells) error
	Close() error
}

// An answerWriter makes the rows of answers.
type answerWriter struct {
	rowWriter
	row cells
}

func (w *answerWriter) Write(a *api.Answer) error {
	r := &w.row
	*r = cells{}
	r[queryAt], r[statusAt], r[startAt], r[endAt], r[epsilonAt] = text(a.Query), text(a.Status), integer(a.StartMS), integer(a.EndMS), float(a.Epsilon)
	if a.Generation != 0 {
		r[generationAt] = integer(a.Generation)
	}
	if box := a.Area.BBox; a.Area.Digest != "" {
		r[areaDigestAt], r[westAt], r[southAt], r[eastAt], r[northAt] = text(a.Area.Digest), float(box[0]), float(box[1]), float(box[2]), float(box[3])
	}
	if a.Segment != "" {
		r[segmentAt], r[networkVersionAt] = text(a.Segment), text(a.NetworkVersion)
	}
	if a.Segment != "" && (a.Status == api.OK || a.Status == api.Empty) {
		r[closeCallsAt] = integer(a.CloseCalls)
	}
	if a.Vehicles > 0 {
		r[vehiclesAt] = integer(int64(a.Vehicles))
	}
	if a.RowsLeft != nil {
		r[rowsLeftAt] = integer(*a.RowsLeft)
	}
	if a.Unmatched != nil {
		r[unmatchedAt] = integer(*a.Unmatched)
	}
	if a.Status != api.Incomplete && a.Status != api.Gap {
		r[observedAt], r[refusedAt], r[silentStationsAt] = float(a.Observed), integer(a.Refused), integer(a.SilentStations)
		r[cutoffAt], r[finalAt], r[thinAt] = integer(a.CutoffMS), flag(a.Final), flag(a.Thin)
		r[silentShareAt], r[withoutHeadingAt], r[withoutClassAt] = float(a.SilentShare), integer(a.WithoutHeading), integer(a.WithoutClass)
		r[withoutTagAt] = integer(a.WithoutTag)
		if a.Status != api.Withheld {
			r[refusedShareAt] = float(a.RefusedShare)
		}
		if a.InDoubt() {
			r[doubtAt] = text(strings.Join(a.Doubt, " "))
		}
		if a.Standing != nil {
			r[standingAt] = float(*a.Standing)
		}
	}
	switch a.Status {
	case api.OK:
		r[countAt], r[errorAt], r[meanAt] = integer(a.Count), float(a.Error), float(a.MeanMPS)
		return w.writeFigures(a)
	case api.Empty:
		r[countAt] = integer(a.Count)
	case api.Incomplete:
		r[coveredAt], r[missingAt] = float(a.Covered), text(strings.Trim(fmt.Sprint(a.Missing), "[]"))
	case api.Gap:
		r[gapFromAt], r[reasonAt] = integer(a.FirstEndMS), text(a.Reason)
	}
	return w.write(r)
}

func (w *answerWriter) writeFigures(a *api.Answer) error {
	r := &w.row
	var sampling api.Sampling
	if a.Sampling != nil {
		sampling = *a.Sampling
		r[meanSamplingLowAt], r[meanSamplingHighAt] = float(sampling.MeanMPS[0]), float(sampling.MeanMPS[1])
	}
	setSampling := func(intervals []api.Interval, i int) {
		if i < len(intervals) {
			r[samplingLowAt], r[samplingHighAt] = float(intervals[i][0]), float(intervals[i][1])
		}
	}
	for i, v := range a.Values {
		setSampling(sampling.ValuesMPS, i)
		r[quantileAt], r[speedAt], r[lowAt], r[highAt] = float(v.Quantile), float(v.SpeedMPS), float(v.LowMPS), float(v.HighMPS)
		if err := w.write(r); err != nil {
			return err
		}
	}
	clear(r[quantileAt : highAt+1])
	for i, s := range a.Above {
		setSampling(sampling.Above, i)
		r[thresholdAt], r[shareAt], r[shareLowAt], r[shareHighAt] = float(s.SpeedMPS), float(s.Share), float(s.Low), float(s.High)
		if err := w.write(r); err != nil {
			return err
		}
	}
	return nil
}
