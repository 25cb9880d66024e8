package merger

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

type metrics struct {
	deliveredBytes, fetchedBytes, relayedBytes      prometheus.Counter
	unusable, overruns, recounts, wastedPrecomputes prometheus.Counter
	answers                                         [answer.Statuses]prometheus.Counter
	rejected, builds                                *prometheus.CounterVec
	buildWait                                       prometheus.Histogram

	queries, backfilling, pending, silent, newest, history prometheus.Gauge
	missingBins, storeFailing                              prometheus.Gauge
	memory, cores, services                                *prometheus.GaugeVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	with := promauto.With(r)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: "gridline_merger_" + name, Help: help}, labels)
	}
	gauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return with.NewGaugeVec(prometheus.GaugeOpts{Name: "gridline_merger_" + name, Help: help}, labels)
	}
	frames := counters("frame_bytes_total", "Bytes of frames received, by how they arrived.", "by")
	m := &metrics{
		deliveredBytes:    frames.WithLabelValues("delivery"),
		relayedBytes:      frames.WithLabelValues("relay"),
		fetchedBytes:      frames.WithLabelValues("fetch"),
		unusable:          counters("unusable_total", "Times that a query could not use a second as it was delivered or built, and was backfilled.").WithLabelValues(),
		overruns:          counters("overruns_total", "Times that a query took too long in a build, and was put behind the others.").WithLabelValues(),
		recounts:          counters("recounts_total", "Times that a query had lost track of its late readings, and its window was counted again.").WithLabelValues(),
		wastedPrecomputes: counters("wasted_precomputes_total", "Seconds that were built from speculative frames, and had to be built again.").WithLabelValues(),
		rejected:          counters("refusals_total", "Data that no correct node sends, and that was not counted. Any increase means a fault.", "kind"),
		builds:            counters("builds_total", "Times that part or all of a second was built into panes.", "kind"),
		buildWait: with.NewHistogram(prometheus.HistogramOpts{
			Name: "gridline_merger_build_wait_seconds", Help: "How long a live second's first unbuilt frame waited for others.",
			Buckets: prometheus.ExponentialBuckets(0.002, 2, 8),
		}),
		queries:      gauges("queries", "Queries that this merger answers.").WithLabelValues(),
		backfilling:  gauges("backfilling_queries", "Queries with history that has not been requested yet.").WithLabelValues(),
		pending:      gauges("pending_seconds", "Seconds from which some queries are still missing data.").WithLabelValues(),
		silent:       gauges("silent_groups", "Groups of the territory that are not delivering frames.").WithLabelValues(),
		newest:       gauges("newest_second", "The newest second that was built, in Unix time.").WithLabelValues(),
		history:      gauges("history_seconds", "How far back the frames in memory go.").WithLabelValues(),
		missingBins:  gauges("missing_bins", "Bins of history, within the stations' retention, that the store lacked at the last check.").WithLabelValues(),
		storeFailing: gauges("history_store_failing", "1 while the store of history fails or does not answer.").WithLabelValues(),
		cores:        gauges("query_cores", "The measured work of the queries that are served, and the capacity for it.", "kind"),
		services:     gauges("queries_by_service", "Queries that are answered promptly, deferred because they are expensive, or suspended for lack of room.", "service"),
		memory:       gauges("memory_bytes", "Memory held by cached frames, by answers kept for replay, by the late readings of the last two minutes and by data waiting to be built; reserved for queries; and the limits.", "kind"),
	}
	m.rejected.WithLabelValues("foreign")
	m.rejected.WithLabelValues("malformed")
	m.rejected.WithLabelValues("overlapping")
	answers := counters("answers_total", "Answers sent.", "status")
	for status, name := range [...]string{answer.OK: "ok", answer.Empty: "empty", answer.Withheld: "withheld", answer.Incomplete: "incomplete", answer.Skipped: "skipped"} {
		m.answers[status] = answers.WithLabelValues(name)
	}
	return m
}

func (m *metrics) countAnswers(byStatus [answer.Statuses]int) {
	for status, n := range byStatus {
		if n > 0 {
			m.answers[status].Add(float64(n))
		}
	}
}

func (m *Merger) setGauges(now node.Now, layouts []wire.LayoutProgress) {
	var queries, backfilling, pending, silent, unbuilt, open int
	for _, p := range layouts {
		queries += p.Queries
		m.metrics.newest.Set(float64(p.Newest))
	}
	for _, e := range m.engines {
		backfilling += e.backfill.Queries()
		pending += e.pending.Len()
		unbuilt += e.pending.Unbuilt()
		open += e.opening.store.Size()
		for _, home := range e.homes() {
			if m.fetcher.Silent(now, home) {
				silent++
			}
		}
	}
	for service, name := range [...]string{answer.Prompt: "prompt", answer.Deferred: "deferred", answer.Suspended: "suspended"} {
		m.metrics.services.WithLabelValues(name).Set(float64(m.budget.Queries(answer.Service(service))))
	}
	used, capacity := m.budget.Cores()
	m.metrics.cores.WithLabelValues("used").Set(used)
	m.metrics.cores.WithLabelValues("capacity").Set(capacity)
	room := m.budget.Room()
	m.metrics.memory.WithLabelValues("queries").Set(float64(room.MemoryUsed))
	m.metrics.memory.WithLabelValues("queries_limit").Set(float64(room.Memory))
	m.metrics.memory.WithLabelValues("limit").Set(float64(m.config.MemoryLimit))
	m.metrics.queries.Set(float64(queries))
	m.metrics.backfilling.Set(float64(backfilling))
	m.metrics.pending.Set(float64(pending))
	m.metrics.silent.Set(float64(silent))
	if oldest, ok := m.cache.Oldest(); ok && m.clock.Known() {
		m.metrics.history.Set(float64(m.clock.Newest(now) + 1 - oldest))
	}
	m.metrics.memory.WithLabelValues("frames").Set(float64(m.cache.Size()))
	m.metrics.memory.WithLabelValues("answers").Set(float64(m.outbox.Size() + m.tables.Size()))
	m.metrics.memory.WithLabelValues("late_readings").Set(float64(open))
	m.metrics.memory.WithLabelValues("unbuilt").Set(float64(unbuilt))
}
