package ingest

import (
	"sync"

	"github.com/gridline/gridline/internal/platform/access"
)

// shares divides a limited resource of the station among tokens. A token with limits may hold no more than it leaves free, so however
// many tokens take all that they can, there is room for a token that needs little. It is safe for concurrent use.
type shares struct {
	limit int

	mu    sync.Mutex
	total int
	held  map[*access.Principal]int
}

// take gives a token amount more, and reports false if it may not have that. The caller must give it back later.
func (s *shares) take(p *access.Principal, amount int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	free := s.limit - s.total - amount
	if free < 0 || p.Limited() && s.held[p]+amount > free {
		return false
	}
	if s.held == nil {
		s.held = map[*access.Principal]int{}
	}
	s.total += amount
	s.held[p] += amount
	return true
}

func (s *shares) give(p *access.Principal, amount int) {
	if amount == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total -= amount
	s.held[p] -= amount
	if s.held[p] == 0 {
		delete(s.held, p)
	}
}
