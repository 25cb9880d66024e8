package access

import (
	"cmp"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
)

// WithDefaults gives each limit that is 0 its default.
func WithDefaults(l api.Limits) api.Limits {
	return api.Limits{
		Connections:  cmp.Or(l.Connections, 256),
		RequestsPerS: cmp.Or(l.RequestsPerS, 200),
		BodyBytes:    cmp.Or(l.BodyBytes, 4<<20),
		BytesInPerS:  cmp.Or(l.BytesInPerS, 2<<20),
		BytesOutPerS: cmp.Or(l.BytesOutPerS, 16<<20),
		Subscribers:  cmp.Or(l.Subscribers, 100),
		Followed:     cmp.Or(l.Followed, 200_000),
		Questions:    cmp.Or(l.Questions, 2),
		Vertices:     cmp.Or(l.Vertices, 10_000),
		QueryCost:    cmp.Or(l.QueryCost, 5000),
		HistoryPerS:  cmp.Or(l.HistoryPerS, 20_000),
		StoredPerDay: cmp.Or(l.StoredPerDay, 1<<30),
		Rules:        cmp.Or(l.Rules, 200),
	}
}

// A Quota is a resource of which a token may hold only a limited amount at a time, at one node.
type Quota int

const (
	Connections Quota = iota
	Subscribers
	Followed
	Questions
	Exports
	BodyBytes // bytes of a node's memory, for bodies that are being handled
	numQuotas
)

var quotaNames = [numQuotas]string{"connections", "subscribers", "followed", "questions", "exports", "body_bytes"}

// maxConcurrentBodies is how many of its largest bodies a token may have in progress at a node.
const maxConcurrentBodies = 8

// maxExports is how many tables a gateway writes for a token at a time. Each takes about 10 MB.
const maxExports = 8

func quotasOf(l api.Limits) [numQuotas]int {
	return [numQuotas]int{l.Connections, l.Subscribers, l.Followed, l.Questions, maxExports, maxConcurrentBodies * l.BodyBytes}
}

// A meter limits a rate. Unlike a token bucket it may go below zero, so it accepts
// an amount of any size, or one that is known only afterwards. The caller then has to wait.
type meter struct {
	perSecond float64
	burst     time.Duration // how much unused time can be saved up

	mu     sync.Mutex
	freeAt time.Time // when the rate will have caught up with all that has been spent
}

// maxPenalty keeps a huge amount at a tiny rate from overflowing. It is longer than any burst.
const maxPenalty = 48 * time.Hour

// spend takes an amount, unless the wait is already longer than tolerated. It returns the wait before and after.
func (m *meter) spend(now time.Time, amount int, tolerated time.Duration) (before, after time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if earliest := now.Add(-m.burst); m.freeAt.Before(earliest) {
		m.freeAt = earliest
	}
	before = m.freeAt.Sub(now)
	if before <= tolerated {
		m.freeAt = m.freeAt.Add(time.Duration(min(float64(amount)/m.perSecond, maxPenalty.Seconds()) * float64(time.Second)))
	}
	return before, m.freeAt.Sub(now)
}

// charge takes an amount in any case, and returns the wait.
func (m *meter) charge(amount int) time.Duration {
	_, wait := m.spend(time.Now(), amount, 1<<63-1)
	return wait
}
