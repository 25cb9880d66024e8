package kafka

import (
	"fmt"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/reading"
)

// The outcomes of what is not sent. Those of the rest are the statuses that stations give.
const (
	Bad     = "bad"     // it could not be read, or lacks a position, a time or a speed
	TooOld  = "too_old" // its second was sealed before it was read; a message that was skipped unread counts as one
	Outside = "outside" // it is not in the city
)

// A Report says what became of the readings since the last report.
type Report struct {
	Outcomes map[string]int64 `json:"outcomes"`
	FirstBad string           `json:"first_bad,omitempty"` // where the first bad message is, and what is wrong with it
}

// A Tally counts outcomes, for reports and for Prometheus. It is safe for concurrent use.
type Tally struct {
	totals *prometheus.CounterVec

	mu     sync.Mutex
	report Report
}

// NewTally returns an empty tally.
func NewTally() *Tally {
	options := prometheus.CounterOpts{Name: "gridline_kafka_readings_total", Help: "Readings from Kafka, by what became of them."}
	return &Tally{totals: prometheus.NewCounterVec(options, []string{"outcome"}), report: Report{Outcomes: map[string]int64{}}}
}

// Metrics serves the totals to Prometheus.
func (t *Tally) Metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(t.totals)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// Take returns a report, and starts the next.
func (t *Tally) Take() Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	report := t.report
	t.report = Report{Outcomes: map[string]int64{}}
	return report
}

func (t *Tally) add(outcome string, n int64) {
	if n == 0 {
		return
	}
	t.totals.WithLabelValues(outcome).Add(float64(n))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.report.Outcomes[outcome] += n
}

func (t *Tally) addStatuses(statuses []reading.Status) {
	var counts [256]int64
	for _, status := range statuses {
		counts[status]++
	}
	for status, n := range counts {
		if n > 0 {
			t.add(reading.Status(status).String(), n)
		}
	}
}

func (t *Tally) addBad(r *kgo.Record, err error) {
	t.add(Bad, 1)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.report.FirstBad == "" {
		t.report.FirstBad = fmt.Sprintf("%s, partition %d, offset %d: %v", r.Topic, r.Partition, r.Offset, err)
	}
}
