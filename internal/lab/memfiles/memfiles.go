// Package memfiles is a store of history in memory, whose calls can be made to fail.
package memfiles

import (
	"context"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/gridline/gridline/internal/history/store"
)

// A Store implements store.Store. The zero Store is empty. All its files seem to be very old.
type Store struct {
	// Before, if set, is called before each call. If it returns an error, so does the call, which then does nothing.
	// Once other goroutines use the store, change it with SetBefore.
	Before func(call, name string) error
	// Hung makes each listing wait for the end of its context.
	Hung atomic.Bool

	mu    sync.Mutex
	files map[string][]byte
}

// SetBefore changes Before while the store is in use.
func (s *Store) SetBefore(before func(call, name string) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Before = before
}

func (s *Store) do(call, name string, f func() error) error {
	s.mu.Lock()
	before := s.Before
	s.mu.Unlock()
	if before != nil {
		if err := before(call, name); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		s.files = map[string][]byte{}
	}
	return f()
}

// Files returns every file, by name.
func (s *Store) Files() map[string][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.files)
}

// Lose removes every file.
func (s *Store) Lose() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.files)
}

// List implements store.Store.
func (s *Store) List(ctx context.Context, folder string) (entries []store.Entry, err error) {
	if s.Hung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	err = s.do("list", folder, func() error {
		for name, data := range s.files {
			if rest, within := strings.CutPrefix(name, strings.TrimPrefix(folder+"/", "/")); within {
				first, _, _ := strings.Cut(rest, "/")
				entries = append(entries, store.Entry{Name: first, Size: int64(len(data))})
			}
		}
		return nil
	})
	slices.SortFunc(entries, func(a, b store.Entry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b store.Entry) bool { return a.Name == b.Name }), err
}

// ReadAt implements store.Store.
func (s *Store) ReadAt(_ context.Context, name string, b []byte, offset int64) error {
	return s.do("read", name, func() error {
		data, exists := s.files[name]
		if !exists {
			return fs.ErrNotExist
		} else if offset < 0 || offset+int64(len(b)) > int64(len(data)) {
			return io.ErrUnexpectedEOF
		}
		copy(b, data[offset:])
		return nil
	})
}

// Write implements store.Store.
func (s *Store) Write(_ context.Context, name string, data []byte) error {
	return s.do("write", name, func() error { s.files[name] = slices.Clone(data); return nil })
}

// Remove implements store.Store.
func (s *Store) Remove(_ context.Context, name string) error {
	return s.do("remove", name, func() error { delete(s.files, name); return nil })
}
