package export

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A Mode says what becomes of a file that is there already.
type Mode int

const (
	Refuse Mode = iota
	Resume
	Overwrite
)

// ErrExists is what Record returns for a file that it may neither resume nor overwrite.
var ErrExists = errors.New("it exists already")

const (
	// LogSuffix is added to the name of a Parquet file to name its log.
	LogSuffix = ".partial.csv"

	syncEvery, encodeEvery = time.Second, 100 * time.Millisecond
	// Each conversion to Parquet copies all earlier rows again, and so takes ever longer. The pause before the next is pauseFactor times what
	// the last spent on such repeated work.
	pauseFactor = 10
)

// A Recording is a file of answers that survives the process being killed.
//
// Each answer is appended at once to a log in CSV, which is synced every second. For a CSV file the log is the
// file itself. A Parquet file cannot be read before its footer is written, so its log lies beside it. From time
// to time, and at the end, a complete Parquet file is made from the log and takes the place of the one before.
type Recording struct {
	Progress // of what was there when it was opened

	parquet string // the path of the Parquet file, or ""
	logPath string
	log     *os.File
	scribes [4]scribe
	pending bytes.Buffer // the rows of whole answers, so that they go in one write
	size    atomic.Int64 // of the log's complete answers

	conversion
	converted *os.File // the Parquet file that was made last

	stop       context.CancelCauseFunc
	running    context.Context // its cause is the first failure in the background
	background sync.WaitGroup
}

// Record opens a file whose name ends in .csv or .parquet.
func Record(path string, mode Mode) (*Recording, error) {
	r := &Recording{logPath: path}
	switch filepath.Ext(path) {
	case ".csv":
	case ".parquet":
		r.parquet = path
		r.logPath = path + LogSuffix
	default:
		return nil, errors.New("its name ends in neither .csv nor .parquet")
	}
	var err error
	if r.log, err = openLocked(r.logPath); err != nil {
		return nil, err
	}
	if err := r.prepare(mode); err != nil {
		if r.parquet != "" && sizeOf(r.logPath) == 0 {
			_ = os.Remove(r.logPath) // an empty log is harmless
		}
		r.log.Close()
		return nil, err
	}
	r.running, r.stop = context.WithCancelCause(context.Background())
	r.repeat(syncEvery, r.log.Sync)
	if r.parquet != "" {
		r.repeat(encodeEvery, r.converter())
	}
	return r, nil
}

// Exists reports whether there is anything to resume under a name.
func Exists(path string) bool { return sizeOf(path)+sizeOf(path+LogSuffix) > 0 }

// prepare leaves the log with a header, and with the complete answers that are to be kept.
func (r *Recording) prepare(mode Mode) error {
	logged := sizeOf(r.logPath) > 0
	converted := r.parquet != "" && sizeOf(r.parquet) > 0
	written := cmp.Or(modified(r.logPath), modified(r.parquet))
	var err error
	switch {
	case mode == Refuse && (logged || converted):
		return ErrExists
	case mode == Overwrite && converted:
		err = os.Remove(r.parquet)
	case mode == Resume && converted && !logged:
		err = r.replaceLog(func(w io.Writer) error { return parquetToCSV(r.parquet, w) })
	}
	if err == nil && mode == Resume && (logged || converted) {
		if err = r.resumeLog(); r.FirstEndMS == 0 {
			r.EmptyAt = written
		}
	}
	if err == nil && sizeOf(r.logPath) > r.completeBytes {
		err = r.log.Truncate(r.completeBytes)
	}
	if err != nil {
		return err
	}
	r.size.Store(r.completeBytes)
	if r.completeBytes == 0 {
		r.pending.WriteString(header)
		err = r.appendPending()
	}
	return cmp.Or(err, r.log.Sync(), disk.SyncFolder(filepath.Dir(r.logPath)))
}

// resumeLog finds how far the log has got, and gives it the columns that it lacks.
func (r *Recording) resumeLog() (err error) {
	if r.Progress, err = readProgress(r.log); err != nil {
		return err
	}
	complete := func() io.Reader { return io.NewSectionReader(r.log, 0, r.completeBytes) }
	if first, _ := bufio.NewReader(complete()).ReadString('\n'); r.completeBytes == 0 || first == header {
		return nil
	}
	err = r.replaceLog(func(w io.Writer) error {
		table := newCSVWriter(w)
		return cmp.Or(readCSV(complete(), func(old *cells) error { return table.write(old) }), table.flush())
	})
	r.completeBytes = sizeOf(r.logPath)
	return err
}

func (r *Recording) replaceLog(fill func(io.Writer) error) error {
	log, err := replace(r.logPath, fill)
	if err == nil {
		r.log.Close()
		r.log = log
	}
	return err
}

// WriteTimesIn has the times of further CSV rows written in a zone, with its offset, in place of UTC.
func (r *Recording) WriteTimesIn(zone *time.Location) {
	for i := range r.scribes {
		r.scribes[i].lines.zone = zone
	}
}

// Write adds answers. Once it returns, killing the process cannot lose them.
func (r *Recording) Write(answers ...api.Answer) error {
	if err := context.Cause(r.running); err != nil {
		return err
	}
	answers = r.Rest(answers)
	const answersPerScribe = 500
	n := min(1+len(answers)/answersPerScribe, len(r.scribes))
	parallel.For(n, n, func(i int) { r.scribes[i].write(answers[i*len(answers)/n : (i+1)*len(answers)/n]) })
	for i := range n {
		_, _ = r.scribes[i].text.WriteTo(&r.pending) // to memory
	}
	return r.appendPending()
}

// A scribe makes the lines of a part of a batch of answers.
type scribe struct {
	table answerWriter
	lines csvWriter
	text  bytes.Buffer
}

func (s *scribe) write(answers []api.Answer) {
	s.table.rowWriter, s.lines.to = &s.lines, &s.text
	for i := range answers {
		_ = s.table.Write(&answers[i]) // to memory
	}
	_ = s.lines.flush()
}

func (r *Recording) appendPending() error {
	defer r.pending.Reset()
	n, err := r.log.Write(r.pending.Bytes())
	if err != nil {
		// A full disk may have taken a part.
		return errors.Join(err, r.log.Truncate(r.size.Load()))
	}
	r.size.Add(int64(n))
	return nil
}

// repeat calls f in the background, after each pause, until it fails or the recording is closed.
func (r *Recording) repeat(pause time.Duration, f func() error) {
	r.background.Go(func() {
		for {
			select {
			case <-time.After(pause):
			case <-r.running.Done():
				return
			}
			if err := f(); err != nil {
				r.stop(err)
			}
		}
	})
}

// converter returns a function that brings the Parquet file up to date, when that is due.
func (r *Recording) converter() func() error {
	var converted int64
	due := time.Now().Add(syncEvery)
	return func() error {
		size := r.size.Load()
		if size == converted || time.Now().Before(due) {
			return r.encodeAhead(io.NewSectionReader(r.log, 0, size), pieceBytes)
		}
		err := r.convert(size)
		converted = size
		due = time.Now().Add(max(syncEvery, pauseFactor*r.repeated))
		return err
	}
}

func (r *Recording) convert(size int64) error {
	var earlier []parquet.RowGroup
	if r.groups > 0 {
		end, err := r.converted.Seek(0, io.SeekEnd)
		if err == nil {
			earlier, err = groupsOf(r.converted, end)
		}
		if err != nil || len(earlier) < r.groups {
			return fmt.Errorf("%s has been changed: %w", r.parquet, cmp.Or(err, io.ErrUnexpectedEOF))
		}
	}
	file, err := replace(r.parquet, func(w io.Writer) error {
		// A resumed recording continues from the log, so after a power cut the log must not be behind the Parquet file.
		var syncing errgroup.Group
		syncing.Go(r.log.Sync)
		return cmp.Or(r.extend(w, io.NewSectionReader(r.log, 0, size), earlier, pieceBytes), syncing.Wait())
	})
	r.converted.Close()
	if err != nil {
		r.conversion = conversion{}
	}
	r.converted = file
	return err
}

var errClosed = errors.New("the recording is closed")

// Close finishes the file. The log of a Parquet file is removed only once that file has all of it.
func (r *Recording) Close() error {
	defer r.log.Close()
	defer func() { r.converted.Close() }()
	r.stop(errClosed)
	r.background.Wait()
	if err := context.Cause(r.running); err != errClosed {
		return err
	}
	if r.parquet == "" {
		return r.log.Sync()
	}
	if err := r.convert(r.size.Load()); err != nil {
		return err
	}
	return os.Remove(r.logPath)
}

func openLocked(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	// The export that held the lock may have removed or replaced the file just before it let go.
	if errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) || !isAt(file, path) {
		file.Close()
		return nil, errors.New("another export is writing it")
	}
	return file, nil
}

func isAt(file *os.File, path string) bool {
	opened, err1 := file.Stat()
	named, err2 := os.Stat(path)
	return err1 == nil && err2 == nil && os.SameFile(opened, named)
}

// replace puts a new file at path, atomically and durably. It returns that file, open and locked.
func replace(path string, fill func(io.Writer) error) (*os.File, error) {
	file, err := openLocked(path + ".new")
	if err != nil {
		return nil, err
	}
	if err = file.Truncate(0); err == nil {
		err = cmp.Or(fill(file), file.Sync())
	}
	if err == nil {
		err = cmp.Or(os.Rename(file.Name(), path), disk.SyncFolder(filepath.Dir(path)))
	}
	if err != nil {
		_ = os.Remove(file.Name()) // the next attempt would use it again
		file.Close()
		return nil, fmt.Errorf("writing %s: %w", path, err)
	}
	return file, nil
}

// sizeOf is 0 for a file that does not exist.
func sizeOf(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// modified is zero for a file that is empty or does not exist.
func modified(path string) time.Time {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return time.Time{}
	}
	return info.ModTime()
}
