package merger

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

type metrics struct {
	delivered, fetched, unmet, wasted prometheus.Counter
	answers                           [answer.Incomplete + 1]prometheus.Counter
	alarms, instalments               *prometheus.CounterVec
	gathering                         prometheus.Histogram

	queries, filling, claims, silent, newest, history prometheus.Gauge
	memory                                            *prometheus.GaugeVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	with := promauto.With(r)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: "gridline_merger_" + name, Help: help}, labels)
	}
	gauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return with.NewGaugeVec(prometheus.GaugeOpts{Name: "gridline_merger_" + name, Help: help}, labels)
	}
	frames := counters("frame_bytes_total", "Bytes of frames received, by how they came.", "by")
	m := &metrics{
		delivered:   frames.WithLabelValues("delivery"),
		fetched:     frames.WithLabelValues("fetch"),
		unmet:       counters("unmet_seconds_total", "Seconds of queries that could not use a thinned share, and fetched the exact one.").WithLabelValues(),
		wasted:      counters("wasted_head_starts_total", "Seconds that were built from drafts, and had to be built again.").WithLabelValues(),
		alarms:      counters("refusals_total", "Data that no correct node sends, and that was not counted. Any is a fault.", "kind"),
		instalments: counters("instalments_total", "Times that part or all of a second was built into panes.", "where"),
		gathering: with.NewHistogram(prometheus.HistogramOpts{
			Name: "gridline_merger_gathering_seconds", Help: "From the first frame of a live instalment until it was built.",
			Buckets: prometheus.ExponentialBuckets(0.002, 2, 8),
		}),
		queries: gauges("queries", "Queries that this merger answers.").WithLabelValues(),
		filling: gauges("filling_queries", "Queries with history that has not been asked for yet.").WithLabelValues(),
		claims:  gauges("open_claims", "Seconds of which some queries are still owed something.").WithLabelValues(),
		silent:  gauges("silent_groups", "Groups of the territory that are not delivering.").WithLabelValues(),
		newest:  gauges("newest_second", "The newest second that was built, in Unix time.").WithLabelValues(),
		history: gauges("history_seconds", "How far back the frames in memory go.").WithLabelValues(),
		memory:  gauges("kept_bytes", "Memory taken by what is kept.", "what"),
	}
	m.alarms.WithLabelValues("malformed")
	m.alarms.WithLabelValues("overlapping")
	answers := counters("answers_total", "Answers given.", "status")
	for status, name := range [...]string{answer.OK: "ok", answer.Empty: "empty", answer.Withheld: "withheld", answer.Incomplete: "incomplete"} {
		m.answers[status] = answers.WithLabelValues(name)
	}
	return m
}

func (m *metrics) count(answers [answer.Incomplete + 1]int) {
	for status, n := range answers {
		if n > 0 {
			m.answers[status].Add(float64(n))
		}
	}
}

// measure sets the gauges.
func (m *Merger) measure(now node.Now, load *wire.MergerLoad) {
	var queries, filling, claims, silent, unbuilt int
	for _, p := range load.Layouts {
		queries += p.Queries
		m.metrics.newest.Set(float64(p.Newest))
	}
	for _, e := range m.engines {
		filling, claims, unbuilt = filling+len(e.alone)+len(e.crowd), claims+len(e.open), unbuilt+e.unbuilt
		for _, home := range e.atlas.Homes() {
			if m.supply.Silent(now, home) {
				silent++
			}
		}
	}
	m.metrics.queries.Set(float64(queries))
	m.metrics.filling.Set(float64(filling))
	m.metrics.claims.Set(float64(claims))
	m.metrics.silent.Set(float64(silent))
	if oldest, ok := m.recent.Oldest(); ok && m.clock.Known() {
		m.metrics.history.Set(float64(m.clock.Newest(now) + 1 - oldest))
	}
	m.metrics.memory.WithLabelValues("frames").Set(float64(m.recent.Size()))
	m.metrics.memory.WithLabelValues("answers").Set(float64(m.outbox.Size()))
	m.metrics.memory.WithLabelValues("unbuilt").Set(float64(unbuilt))
}
