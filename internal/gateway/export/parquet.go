package export

import (
	"cmp"
	"context"
	"io"
	"os"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/api"
)

// rowGroup bounds the rows that wait in memory.
const rowGroup = 100_000

type parquetWriter struct{ rows *parquet.GenericWriter[row] }

func newParquet(w io.Writer) Writer { return newParquetWriter(w) }

func newParquetWriter(w io.Writer) parquetWriter {
	return parquetWriter{parquet.NewGenericWriter[row](w, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowGroup))}
}

func (p parquetWriter) Write(a *api.Answer) error { return p.write(rowsOf(a)) }

func (p parquetWriter) write(rows []row) error {
	_, err := p.rows.Write(rows)
	return err
}

func (p parquetWriter) Close() error { return p.rows.Close() }

// rowBatch is how many rows are converted at a time.
const rowBatch = 1000

func csvToParquet(ctx context.Context, from io.Reader, to io.Writer) error {
	table := newParquetWriter(to)
	var rows []row
	err := readCSV(from, func(r *row, _ int64) (err error) {
		if rows = append(rows, *r); len(rows) == rowBatch {
			err = cmp.Or(table.write(rows), ctx.Err())
			rows = rows[:0]
		}
		return err
	})
	return cmp.Or(err, table.write(rows), table.Close())
}

func parquetToCSV(path string, to io.Writer) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	from, err := parquet.OpenFile(file, sizeOf(path))
	if err != nil {
		return err
	}
	if !canResume(columnsOf(from.Schema())) {
		return errOtherColumns
	}
	reader := parquet.NewGenericReader[row](from)
	defer reader.Close()
	table := newCSVWriter(to)
	for {
		rows := make([]row, rowBatch)
		n, err := reader.Read(rows)
		if err = cmp.Or(table.write(rows[:n]), err); err == io.EOF {
			return table.flush()
		} else if err != nil {
			return err
		}
	}
}
