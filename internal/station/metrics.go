package station

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/archive"
	"github.com/gridline/gridline/internal/station/router"
)

type metrics struct {
	readings                  [reading.Shed + 1]prometheus.Counter
	noRoom, notAdmitted, shed prometheus.Counter
	redirected, replicated    prometheus.Counter
	delivered, undelivered    prometheus.Counter

	ackDelay, sealDelay prometheus.Histogram

	held, backlog, sealLag, groups, leading prometheus.Gauge

	archiveBytes, unwritten, damaged, missing prometheus.Gauge
	repaired                                  prometheus.Counter
	archive                                   archive.Stats // as last published
}

func newMetrics(r prometheus.Registerer) *metrics {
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
	m := &metrics{
		noRoom:       refusals.WithLabelValues("forwarding"),
		notAdmitted:  refusals.WithLabelValues("admission"),
		shed:         refusals.WithLabelValues("log"),
		redirected:   counter("redirected_readings_total", "Readings that were forwarded again because a group did not own their slots."),
		replicated:   counter("replicated_readings_total", "Readings logged for groups that other stations lead."),
		delivered:    counter("delivered_bytes_total", "Bytes of live frames sent to mergers."),
		undelivered:  counter("undelivered_frames_total", "Live frames that could not be sent to a merger, which must fetch them."),
		ackDelay:     delays("ack_delay_seconds", "From receiving a request's readings to answering their sender."),
		sealDelay:    delays("seal_delay_seconds", "From the end of a second's grace to its frame, at the leader."),
		held:         gauge("held_readings", "Readings that were received and have no status yet."),
		backlog:      gauge("backlog_bytes", "Bytes of batches that wait to be committed in the groups that this station leads."),
		sealLag:      gauge("seal_lag_seconds", "How long the most overdue seal of this station's groups has been due."),
		groups:       gauge("groups", "Groups of which this station is a member."),
		leading:      gauge("groups_led", "Groups that this station leads."),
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

func (m *metrics) answered(statuses []reading.Status, delay time.Duration) {
	var counts [len(m.readings)]int
	for _, status := range statuses {
		counts[status]++
	}
	for status, n := range counts {
		if n > 0 {
			m.readings[status].Add(float64(n))
		}
	}
	m.ackDelay.Observe(delay.Seconds())
}

func (m *metrics) count(routed router.Counts, l load) {
	m.noRoom.Add(float64(routed.NoRoom))
	m.notAdmitted.Add(float64(routed.NotAdmitted))
	m.redirected.Add(float64(routed.Redirected))
	m.shed.Add(float64(l.refused))
	m.replicated.Add(float64(l.replicated))
}

func (s *Station) publishGauges(now node.Now) {
	var backlog, groups, leading int
	var lag time.Duration
	for _, m := range s.members {
		if m.log.End() != 0 {
			continue
		}
		groups++
		lag = max(lag, -s.schedule.UntilSeal(m.ledger.Sealed()+1, s.schedule.Clock(now)))
		if m.leader != nil {
			waiting, inflight := m.leader.proposer.Bytes()
			backlog += waiting + inflight
			leading++
		}
	}
	held, _ := s.router.Held()
	s.metrics.held.Set(float64(held))
	s.metrics.backlog.Set(float64(backlog))
	s.metrics.sealLag.Set(lag.Seconds())
	s.metrics.groups.Set(float64(groups))
	s.metrics.leading.Set(float64(leading))
}

func (m *metrics) archived(stats archive.Stats) {
	m.archiveBytes.Set(float64(stats.Bytes))
	m.unwritten.Set(float64(stats.Unwritten))
	m.damaged.Set(float64(stats.Damaged))
	m.missing.Set(float64(stats.Missing))
	m.repaired.Add(float64(stats.Repaired - m.archive.Repaired))
	m.archive = stats
}
