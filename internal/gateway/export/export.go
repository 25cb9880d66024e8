// Package export writes answers as tables, for spreadsheets and data frames.
//
// There is a row for each percentile of an ok answer, and one for each other answer, so a window
// without a number is as plain to see as one with. What an answer does not have is null, never zero.
package export

import (
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/client"
)

// A Writer takes answers. Its file is whole once it is closed.
type Writer interface {
	Write(*client.Answer) error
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
}

func rowsOf(a *client.Answer) []row {
	r := row{Query: a.Query, Status: a.Status, Start: time.UnixMilli(a.StartMS), End: time.UnixMilli(a.EndMS), Epsilon: a.Epsilon}
	switch a.Status {
	case client.OK:
		r.Count, r.Error = new(int64(a.Count)), &a.Error
		rows := make([]row, len(a.Values))
		for i := range a.Values {
			v := &a.Values[i]
			r.Quantile, r.Speed, r.Low, r.High = &v.Quantile, &v.SpeedMPS, &v.LowMPS, &v.HighMPS
			rows[i] = r
		}
		return rows
	case client.Empty:
		r.Count = new(int64)
	case client.Incomplete:
		r.Covered, r.Missing = &a.Covered, new(strings.Trim(fmt.Sprint(a.Missing), "[]"))
	case client.Gap:
		r.GapFrom, r.Reason = new(time.UnixMilli(a.FirstEndMS)), &a.Reason
	}
	return []row{r}
}

// rowGroup bounds the rows that wait in memory.
const rowGroup = 100_000

type parquetWriter struct{ rows *parquet.GenericWriter[row] }

func newParquet(w io.Writer) Writer {
	return parquetWriter{parquet.NewGenericWriter[row](w, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowGroup))}
}

func (p parquetWriter) Write(a *client.Answer) error {
	_, err := p.rows.Write(rowsOf(a))
	return err
}

func (p parquetWriter) Close() error { return p.rows.Close() }

type csvWriter struct{ rows *csv.Writer }

func newCSV(w io.Writer) Writer {
	c := csvWriter{csv.NewWriter(w)}
	var header []string
	for _, column := range parquet.SchemaOf(row{}).Fields() {
		header = append(header, column.Name())
	}
	_ = c.rows.Write(header) // Close reports any error
	return c
}

func (c csvWriter) Write(a *client.Answer) error {
	for _, r := range rowsOf(a) {
		err := c.rows.Write([]string{
			r.Query, r.Status, text(&r.Start), text(&r.End), text(r.Quantile), text(r.Speed), text(r.Low), text(r.High),
			text(r.Count), text(r.Error), text(&r.Epsilon), text(r.Covered), text(r.Missing), text(r.GapFrom), text(r.Reason),
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c csvWriter) Close() error {
	c.rows.Flush()
	return c.rows.Error()
}

func text[T any](field *T) string {
	if field == nil {
		return ""
	}
	switch v := any(*field).(type) {
	case time.Time:
		return v.UTC().Format(time.RFC3339)
	case float64:
		return strconv.FormatFloat(v, 'f', -1, 64)
	default:
		return fmt.Sprint(v)
	}
}
