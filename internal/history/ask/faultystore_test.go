package ask

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/internal/history/store"
)

// A faultyStore has a world's files. Any call may fail before or after it takes effect, take effect long after it has failed, or hang.
type faultyStore struct {
	*world
	random    *rand.Rand
	meanwhile func() // is what other nodes do while a call hangs
	changed   func(name string, written bool)

	late           []func() error // changes that have failed, and are still on their way
	hanging        int
	asking, healed bool
}

func (s *faultyStore) List(ctx context.Context, folder string) (entries []store.Entry, _ error) {
	err := s.call(false, func() (err error) { entries, err = s.files.List(ctx, folder); return err })
	return entries, err
}

func (s *faultyStore) ReadAt(ctx context.Context, name string, b []byte, offset int64) error {
	return s.call(false, func() error { return s.files.ReadAt(ctx, name, b, offset) })
}

func (s *faultyStore) Write(ctx context.Context, name string, data []byte) error {
	data = slices.Clone(data)
	return s.call(true, func() error {
		err := s.files.Write(ctx, name, data)
		s.changed(name, true)
		return err
	})
}

func (s *faultyStore) Remove(ctx context.Context, name string) error {
	return s.call(true, func() error { defer s.changed(name, false); return s.files.Remove(ctx, name) })
}

func (s *faultyStore) call(changes bool, effect func() error) error {
	failure := errors.New("the store fails")
	faults := 100
	if changes {
		faults = 16
	}
	switch fault := s.random.IntN(faults); {
	case s.healed:
	case fault == 0:
		return failure
	case fault == 1 && changes:
		return errors.Join(effect(), failure)
	case fault == 2 && changes:
		s.late = append(s.late, effect)
		return failure
	case fault < 6 && s.hanging < 2:
		s.hanging++
		for range 1 + s.random.IntN(3) {
			s.meanwhile()
		}
		s.hanging--
	}
	return effect()
}

// inTurn leaves out a scan within another, which may have the only core.
func (s *faultyStore) inTurn(scan func()) {
	if !s.asking && !s.t.Failed() {
		s.asking = true
		scan()
		s.asking = false
	}
}

// landOne lets one of the late changes take effect.
func (s *faultyStore) landOne() {
	i := s.random.IntN(len(s.late))
	effect := s.late[i]
	s.late = slices.Delete(s.late, i, i+1)
	_ = effect()
}
