package kafka

import (
	"fmt"
	"net/http"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/track"
)

// The outcomes of readings that are not sent. For readings that are sent, the outcome is the station's status.
const (
	Bad     = "bad"     // it could not be read, or lacks a position, a time or a speed
	TooOld  = "too_old" // it was beyond late_s when it was read; a message that was given up unread counts as one
	Outside = "outside" // it is not in the city
	Thinned = "thinned" // its vehicle has an earlier reading in the same interval
)

// A Report says what became of the readings since the last report.
type Report struct {
	Outcomes map[string]int64 `json:"outcomes"`
	FirstBad string           `json:"first_bad,omitempty"` // where the first bad message is, and what is wrong with it

	Unequal *track.Unequal `json:"unequal,omitempty"` // of all that was sent live lately

	Delayed map[int]int64 `json:"delayed,omitempty"` // saved readings that missed their seal, by the grace_ms that bounds them
	schedule.Lateness
}

// A Tally counts outcomes, for reports and for Prometheus. It is safe for concurrent use.
type Tally struct {
	totals, delayed *prometheus.CounterVec
	intervals       track.Meter

	mu     sync.Mutex
	report Report
}

// NewTally returns an empty tally.
func NewTally() *Tally {
	options := prometheus.CounterOpts{Name: "gridline_kafka_readings_total", Help: "Readings from Kafka, by what became of them."}
	delayed := prometheus.CounterOpts{Name: "gridline_kafka_delayed_readings_total", Help: "Readings from Kafka that were saved after their second's seal."}
	return &Tally{totals: prometheus.NewCounterVec(options, []string{"outcome"}), delayed: prometheus.NewCounterVec(delayed, []string{"grace_ms"}), report: newReport()}
}

func newReport() Report { return Report{Outcomes: map[string]int64{}, Delayed: map[int]int64{}} }

// Metrics serves the totals to Prometheus.
func (t *Tally) Metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(t.totals, t.delayed)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// Take returns a report, and starts the next.
func (t *Tally) Take() Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	report := t.report
	t.report, report.Unequal = newReport(), t.intervals.Unequal()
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

// statusCounts are numbers of readings.
type statusCounts struct {
	plain   [reading.Shed + 1]int64
	delayed int64
}

func (c *statusCounts) add(status reading.Status) {
	c.plain[status.Plain()]++
	c.delayed += int64(min(status.Age(), 1))
}

func (t *Tally) addStatuses(counts *statusCounts, lateness schedule.Lateness, times schedule.Schedule) {
	for status, n := range counts.plain {
		if n > 0 {
			t.add(reading.Status(status).String(), n)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.report.Lateness.Merge(lateness)
	if graceMS := int(times.Longest().Milliseconds()); counts.delayed > 0 {
		t.report.Delayed[graceMS] += counts.delayed
		t.delayed.WithLabelValues(strconv.Itoa(graceMS)).Add(float64(counts.delayed))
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
