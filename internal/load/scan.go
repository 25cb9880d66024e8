package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/gridline/gridline/client"
)

// scanFile hands over the rows of a CSV or Parquet file, some at a time and from several goroutines.
func scanFile(file *io.SectionReader, add func([]row) error) error {
	magic := make([]byte, 4)
	if _, err := file.ReadAt(magic, 0); err == nil && bytes.Equal(magic, []byte("PAR1")) {
		return readParquet(file, add)
	}
	return readCSV(file, add)
}

// Scanned is some rows of a file.
type Scanned struct {
	Readings []client.Reading
	Bad      map[string]int // the other rows, by what is wrong with them
	Progress float64        // about how much of the file has been read
}

// Scan reads a file of the form that ReadRecording takes, with its times as they are. It calls take from several goroutines.
func Scan(ctx context.Context, path string, take func(Scanned)) error {
	return withFile(path, func(file *io.SectionReader) error {
		counted := &countingReader{ReaderAt: file}
		return scanFile(io.NewSectionReader(counted, 0, file.Size()), func(rows []row) error {
			s := Scanned{Bad: map[string]int{}, Progress: min(1, float64(counted.bytes.Load())/float64(file.Size()))}
			for i := range rows {
				if r, _, problem := rows[i].reading(); problem != "" {
					s.Bad[problem]++
				} else {
					s.Readings = append(s.Readings, r)
				}
			}
			take(s)
			return ctx.Err()
		})
	})
}

// withFile opens a file for read, and adds its path to the error.
func withFile(path string, read func(*io.SectionReader) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if err := read(io.NewSectionReader(f, 0, info.Size())); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

type countingReader struct {
	io.ReaderAt
	bytes atomic.Int64
}

func (r *countingReader) ReadAt(b []byte, offset int64) (int, error) {
	r.bytes.Add(int64(len(b)))
	return r.ReaderAt.ReadAt(b, offset)
}
