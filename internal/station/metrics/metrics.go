// Package metrics is what a station exports to Prometheus.
package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/router"
)

// Metrics are one station's.
type Metrics struct {
	readings                        [reading.Shed + 1]prometheus.Counter
	noRoom, notAdmitted, shed       prometheus.Counter
	redirected, replicated, notKept prometheus.Counter
	Delivered, Undelivered          prometheus.Counter

	ackDelay, SealDelay prometheus.Histogram

	Switches                                      prometheus.Counter
	Held, Kept, Backlog, SealLag, Groups, Leading prometheus.Gauge

	archiveBytes, unwritten, damaged, missing prometheus.Gauge
	repaired                                  prometheus.Counter
	Archive                                   framestore.Stats // as last published
}

// New registers the metrics, unless r is nil.
func New(r prometheus.Registerer) *Metrics {
	const prefix = "gridline_station_"
	with := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	delays := func(name, help string) prometheus.Histogram {
		return with.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.DefBuckets})
	}

	refusals := counters("refused_readings_total", "Readings refused for lack of capacity, by the queue that was full.", "queue")
	m := &Metrics{
		noRoom:       refusals.WithLabelValues("forwarding"),
		notAdmitted:  refusals.WithLabelValues("admission"),
		shed:         refusals.WithLabelValues("log"),
		redirected:   counter("redirected_readings_total", "Readings that were forwarded again because a group did not own their slots."),
		replicated:   counter("replicated_readings_total", "Readings logged for groups that other stations lead."),
		Switches:     counter("switches_total", "Times that this station has replaced the other member of a pair, which was dead or slow."),
		Delivered:    counter("delivered_bytes_total", "Bytes of live frames sent to mergers."),
		Undelivered:  counter("undelivered_frames_total", "Live frames that could not be sent to a merger, which must fetch them."),
		ackDelay:     delays("ack_delay_seconds", "From receiving a request's readings to answering their sender."),
		SealDelay:    delays("seal_delay_seconds", "From the end of a second's grace to its frame, at the leader."),
		Held:         gauge("held_readings", "Readings that were received and have no status yet."),
		Kept:         gauge("kept_readings", "Readings that could not be handed on, and are kept for as long as late_s allows."),
		notKept:      counter("abandoned_readings_total", "Readings that could not be handed on, and for which there was no more room or time."),
		Backlog:      gauge("backlog_bytes", "Bytes of batches that wait to be committed in the groups that this station leads."),
		SealLag:      gauge("seal_lag_seconds", "How long the most overdue seal of this station's groups has been due."),
		Groups:       gauge("groups", "Groups of which this station is a member."),
		Leading:      gauge("groups_led", "Groups that this station leads."),
		archiveBytes: gauge("archive_bytes", "Bytes of frames in the archive."),
		unwritten:    gauge("archive_unwritten_bytes", "Bytes of frames that wait in memory. It grows while the disk is full or failing."),
		damaged:      gauge("archive_damaged_frames", "Frames that could not be read and are not yet repaired."),
		missing:      gauge("archive_missing_seconds", "Sealed seconds of this station's groups of which it has no frame."),
		repaired:     counter("archive_repaired_frames_total", "Frames that were fetched from other stations."),
	}
	statuses := counters("readings_total", "Readings received from senders, by what the sender was told.", "status")
	for status := range m.readings {
		m.readings[status] = statuses.WithLabelValues(reading.Status(status).String())
	}
	return m
}

// Answered counts the statuses of one request.
func (m *Metrics) Answered(statuses []reading.Status, delay time.Duration) {
	var counts [len(m.readings)]int
	for _, status := range statuses {
		counts[status.Plain()]++
	}
	for status, n := range counts {
		if n > 0 {
			m.readings[status].Add(float64(n))
		}
	}
	m.ackDelay.Observe(delay.Seconds())
}

// Invalid counts readings that could not be decoded. Any goroutine may call it.
func (m *Metrics) Invalid(readings int) { m.readings[reading.Invalid].Add(float64(readings)) }

// Count adds a router's counts, the readings that the log had no room for, and the readings that were logged for other stations.
func (m *Metrics) Count(routed router.Counts, refused, replicated int) {
	m.noRoom.Add(float64(routed.NoRoom))
	m.notAdmitted.Add(float64(routed.NotAdmitted))
	m.redirected.Add(float64(routed.Redirected))
	m.notKept.Add(float64(routed.NotKept))
	m.shed.Add(float64(refused))
	m.replicated.Add(float64(replicated))
}

// Archived publishes the state of the store.
func (m *Metrics) Archived(stats framestore.Stats) {
	m.archiveBytes.Set(float64(stats.Bytes))
	m.unwritten.Set(float64(stats.Unwritten))
	m.damaged.Set(float64(stats.Damaged))
	m.missing.Set(float64(stats.Missing))
	m.repaired.Add(float64(stats.Repaired - m.Archive.Repaired))
	m.Archive = stats
}
