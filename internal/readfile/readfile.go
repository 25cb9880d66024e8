// Package readfile reads files of readings as vendors, databases and DataFrames write them: CSV or Parquet, one file or a folder of parts.
//
// It works out only what has one meaning, such as the separator or the spelling of a name. What could be misread, such as
// the unit of a speed or the order of day and month, must be stated in a Format. A row that cannot be read is left out, and reported.
package readfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/model/reading"
)

// filesAtOnce keeps the cores busy when files are small or compressed. A large one is shared out by itself.
const filesAtOnce = 4

// A Sink gets the rows of the files, in any order. Its functions are called from several goroutines, and only Take is required.
type Sink struct {
	Exclude  func(*reading.Reading) string // says why a reading is not wanted, if it is not
	Take     func([]Row) error             // must not keep the slice
	Progress func(share float64, rows int)
	Watch    func(path string) Watcher // is called as each file begins
}

// A Watcher sees the rows of one file as Take gets them, from several goroutines, and is told of its end.
type Watcher interface {
	See([]Row)
	End()
}

// A job is one call of Read.
type job struct {
	ctx    context.Context
	format *Format
	sink   Sink
	report reporter

	watchers sync.Map // by path

	size int64 // of all files
	read atomic.Int64
}

// Read reads some files, and all the files in some folders.
func Read(ctx context.Context, paths []string, format Format, sink Sink) (Report, error) {
	if err := format.check(); err != nil {
		return Report{}, err
	}
	j := &job{format: &format, sink: sink}
	var files []string
	for _, path := range paths {
		found, err := j.list(path, false)
		if err := cmp.Or(err, checkNotInTable(path)); err != nil {
			return Report{}, err
		} else if len(found) == 0 {
			return Report{}, fmt.Errorf("%s: the folder has no files", path)
		}
		files = append(files, found...)
	}
	var all *errgroup.Group
	all, j.ctx = errgroup.WithContext(ctx)
	all.SetLimit(filesAtOnce)
	turns := map[string]*sync.Mutex{} // A file may be named twice, and has one watcher at a time.
	for _, path := range files {
		turn := cmp.Or(turns[path], new(sync.Mutex))
		turns[path] = turn
		all.Go(func() error {
			turn.Lock()
			defer turn.Unlock()
			if err := j.readFile(path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	err := all.Wait()
	return j.report.finish(), err
}

// list returns the files at a path. Like Spark and DuckDB, it skips files in a folder that are empty, or whose names begin with _ or a dot.
func (j *job) list(path string, inFolder bool) (files []string, err error) {
	info, err := os.Stat(path)
	if err != nil || inFolder && !info.IsDir() && info.Size() == 0 {
		return nil, err
	}
	if !info.IsDir() {
		j.size += info.Size()
		return []string{path}, nil
	}
	if err := checkNotTable(path); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if entry.Name()[0] == '_' || entry.Name()[0] == '.' {
			continue
		}
		found, err := j.list(filepath.Join(path, entry.Name()), true)
		if err != nil {
			return nil, err
		}
		files = append(files, found...)
	}
	return files, err
}

func (j *job) readFile(path string) error {
	if err := j.ctx.Err(); err != nil {
		return err
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if j.sink.Watch != nil {
		w := j.sink.Watch(path)
		j.watchers.Store(path, w)
		defer w.End()
	}
	file := countedFile{f, &j.read}
	in := bufio.NewReader(file)
	switch magic, _ := in.Peek(4); {
	case bytes.HasPrefix(magic, []byte("PAR1")):
		info, err := f.Stat()
		if err != nil {
			return err
		}
		return j.readParquet(path, file, info.Size())
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		text, err := gzip.NewReader(in)
		if err != nil {
			return err
		}
		return j.readCSV(path, text)
	case bytes.HasPrefix(magic, []byte("\x28\xb5\x2f\xfd")):
		text, err := zstd.NewReader(in)
		if err != nil {
			return err
		}
		defer text.Close()
		return j.readCSV(path, text)
	case bytes.HasPrefix(magic, []byte("PK\x03\x04")):
		return errors.New("it is a zip file or a workbook: unpack it, or save it as CSV")
	}
	return j.readCSV(path, in)
}

// partitionsOf returns the columns that a path gives in folders such as class=bus, from the innermost.
func partitionsOf(path string) (names, values []string) {
	folder, _ := filepath.Abs(filepath.Dir(path))
	for ; folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if name, value, ok := strings.Cut(filepath.Base(folder), "="); ok {
			if plain, err := url.PathUnescape(value); err == nil {
				value = plain
			}
			names, values = append(names, name), append(values, value)
		}
	}
	return names, values
}

// A countedFile adds up the bytes that are read from it.
type countedFile struct {
	file  *os.File
	bytes *atomic.Int64
}

func (f countedFile) Read(b []byte) (int, error) { return f.count(f.file.Read(b)) }
func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	return f.count(f.file.ReadAt(b, offset))
}

func (f countedFile) count(n int, err error) (int, error) {
	f.bytes.Add(int64(n))
	return n, err
}
