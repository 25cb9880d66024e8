package access

import (
	"cmp"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
)

// WithDefaults gives each limit that is 0 its usual value.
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
		Rules:        cmp.Or(l.Rules, 200),
	}
}

// A Quota is something of which a token may hold only so much at a time, at one node.
type Quota int

const (
	Connections Quota = iota
	Subscribers
	Followed
	Questions
	BodyBytes // bytes of a station's memory, for bodies that are being handled
	stocks
)

var stockNames = [stocks]string{"connections", "subscribers", "followed", "questions", "body_bytes"}

// bodiesAtOnce is how many of its largest bodies a token may have under way at a station.
const bodiesAtOnce = 8

func stocksOf(l api.Limits) [stocks]int {
	return [stocks]int{l.Connections, l.Subscribers, l.Followed, l.Questions, bodiesAtOnce * l.BodyBytes}
}

// A meter limits a rate. Unlike a bucket it can be overdrawn, so it
// takes an amount of any size, and one that is known only afterwards.
type meter struct {
	perSecond float64
	credit    time.Duration // how much unused time can be saved up

	mu     sync.Mutex
	paidAt time.Time // when all that has been spent will have been earned
}

// longestDebt keeps a huge amount at a tiny rate from overflowing.
const longestDebt = 24 * time.Hour

// spend takes an amount, unless the meter is in debt for longer than tolerated. It returns the debt before and after.
func (m *meter) spend(now time.Time, amount int, tolerated time.Duration) (before, after time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if earliest := now.Add(-m.credit); m.paidAt.Before(earliest) {
		m.paidAt = earliest
	}
	if before = m.paidAt.Sub(now); before <= tolerated {
		m.paidAt = m.paidAt.Add(time.Duration(min(float64(amount)/m.perSecond, longestDebt.Seconds()) * float64(time.Second)))
	}
	return before, m.paidAt.Sub(now)
}

// charge takes an amount in any case, and returns the debt.
func (m *meter) charge(amount int) time.Duration {
	_, debt := m.spend(time.Now(), amount, 1<<63-1)
	return debt
}
