package alert

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/platform/disk"
)

const (
	// maxUnwritten bounds the bytes of the pages that wait in memory for a disk that is full or failing.
	maxUnwritten = 32 << 20
	// flushTimeout is the longest that a stalled disk delays the saving of a rule's state.
	flushTimeout = 2 * time.Second
)

// Shelves are a gateway's room for the episodes that do not fit in its rules' queues. Each page is a file, whose first line is its rule.
type Shelves struct {
	folder    disk.Folder // nil if pages stay in memory
	log       *slog.Logger
	unwritten atomic.Int64
	last      atomic.Int64 // the number of the newest page

	mu    sync.Mutex
	left  map[string][]int // the numbers of an earlier process's pages, by the name of their shelf
	rules [][]byte
}

// OpenShelves finds the pages that an earlier process has left in a folder, which may be nil.
func OpenShelves(folder disk.Folder, log *slog.Logger) *Shelves {
	all := &Shelves{folder: folder, log: log, left: map[string][]int{}}
	if folder == nil {
		return all
	}
	files, err := folder.List()
	known := map[string]bool{}
	for _, file := range files {
		name, digits, _ := strings.Cut(file, "-")
		number, unfinished := strconv.Atoi(digits)
		if unfinished != nil {
			err = errors.Join(err, folder.Remove(file))
			continue
		}
		all.last.Store(max(all.last.Load(), int64(number)))
		if all.left[name] = append(all.left[name], number); !known[name] {
			text, unread := disk.ReadFile(folder, file)
			if rule, _, _ := bytes.Cut(text, []byte("\n")); shelfName(rule) == name {
				known[name], all.rules = true, append(all.rules, bytes.Clone(rule))
			}
			err = errors.Join(err, unread)
		}
	}
	if err != nil {
		log.Warn("cannot read all the alerts that wait for their webhooks", "error", err)
	}
	return all
}

func shelfName(rule []byte) string { return fmt.Sprintf("%.12x", sha256.Sum256(rule)) }

// Unclaimed returns the rules whose shelves have pages, and have not been asked for.
func (all *Shelves) Unclaimed() [][]byte {
	all.mu.Lock()
	defer all.mu.Unlock()
	rules := slices.DeleteFunc(all.rules, func(rule []byte) bool { return all.left[shelfName(rule)] == nil })
	all.rules = nil
	return rules
}

// Of returns the shelf of a rule, given as one line of JSON.
func (all *Shelves) Of(rule []byte) *Shelf {
	s := &Shelf{all: all, rule: rule, name: shelfName(rule)}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, number := range all.left[s.name] {
		s.pages = append(s.pages, &page{number: number})
	}
	delete(all.left, s.name)
	return s
}

func shelfInMemory() *Shelf { return OpenShelves(nil, slog.Default()).Of(nil) }

// A Shelf is one rule's pages, oldest first. It is safe for concurrent use.
type Shelf struct {
	all  *Shelves
	rule []byte
	name string

	onDisk sync.Mutex // held while a file is written or removed
	failed bool       // the last write did

	mu    sync.Mutex
	pages []*page
	dirty []*page // those that are still in memory
}

type page struct {
	number int
	text   []byte // nil once it is written
}

func (s *Shelf) file(p *page) string { return fmt.Sprintf("%s-%012d", s.name, p.number) }

// Empty reports whether it has no page.
func (s *Shelf) Empty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.pages) == 0
}

// put adds a page without waiting for the disk.
func (s *Shelf) put(text []byte) {
	if s.all.unwritten.Load() > maxUnwritten {
		s.all.log.Error("alerts are dropped, since their webhook is down and neither the disk nor the memory has room for them")
		return
	}
	s.all.unwritten.Add(int64(len(text)))
	s.mu.Lock()
	p := &page{int(s.all.last.Add(1)), text}
	s.pages, s.dirty = append(s.pages, p), append(s.dirty, p)
	s.mu.Unlock()
	s.Tidy()
}

// Tidy writes the pages that are still in memory. It does not wait.
func (s *Shelf) Tidy() {
	if s.nextDirty() != nil && s.onDisk.TryLock() {
		go func() {
			defer s.onDisk.Unlock()
			s.write()
		}()
	}
}

// Flush waits a short time for the pages to be durable. It comes before a record that no longer has their episodes.
func (s *Shelf) Flush() {
	if s.nextDirty() == nil {
		return
	}
	for began := time.Now(); time.Since(began) < flushTimeout; time.Sleep(5 * time.Millisecond) {
		if s.onDisk.TryLock() {
			failed := s.failed
			if s.onDisk.Unlock(); failed || s.nextDirty() == nil {
				return
			}
			s.Tidy()
		}
	}
}

func (s *Shelf) nextDirty() *page {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.dirty) == 0 || s.all.folder == nil {
		return nil
	}
	return s.dirty[0]
}

// write leaves the last of a disk to the stations' logs, which may be on it.
func (s *Shelf) write() {
	for p := s.nextDirty(); p != nil; p = s.nextDirty() {
		err := disk.ErrFull
		if !disk.NearlyFull(s.all.folder) {
			err = disk.WriteFile(s.all.folder, s.file(p), slices.Concat(s.rule, []byte("\n"), p.text))
		}
		if err != nil && !s.failed {
			s.all.log.Warn("cannot write the alerts that wait for their webhook", "error", err)
		}
		if s.failed = err != nil; s.failed {
			return
		}
		s.release(p)
	}
}

// release frees the memory of the oldest page that has any.
func (s *Shelf) release(p *page) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all.unwritten.Add(-int64(len(p.text)))
	p.text, s.dirty = nil, s.dirty[1:]
}

// oldest returns the text of the first page, which is empty if its file is gone.
func (s *Shelf) oldest() ([]byte, error) {
	s.mu.Lock()
	if len(s.pages) == 0 {
		s.mu.Unlock()
		return nil, nil
	}
	p := *s.pages[0]
	if s.mu.Unlock(); p.text != nil {
		return p.text, nil
	}
	text, err := disk.ReadFile(s.all.folder, s.file(&p))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	_, text, _ = bytes.Cut(text, []byte("\n"))
	return text, err
}

// removeOldest removes the first page. If its file stays, the next process takes it up.
func (s *Shelf) removeOldest(keepFile bool) {
	s.onDisk.Lock()
	defer s.onDisk.Unlock()
	s.mu.Lock()
	if len(s.pages) == 0 {
		s.mu.Unlock()
		return
	}
	p := s.pages[0]
	if s.mu.Unlock(); p.text != nil {
		s.release(p)
	} else if !keepFile {
		_ = cmp.Or(s.all.folder.Remove(s.file(p)), s.all.folder.Sync())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pages = s.pages[1:]
}

// Discard is for a deleted rule that has been paid off or given up on.
func (s *Shelf) Discard() {
	for !s.Empty() {
		s.removeOldest(false)
	}
}
