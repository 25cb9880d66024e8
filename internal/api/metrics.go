package api

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/gateway"
)

var (
	windowsMetric     = describe("windows_total", "Windows settled, by what they first were: whole, incomplete or gap.", "status")
	recalledMetric    = describe("recalled_batches_total", "Batches of answers that were missed and fetched again.")
	malformedMetric   = describe("malformed_batches_total", "Batches of answers that could not be read.")
	overtakenMetric   = describe("overtaken_total", "Gaps given to subscribers that wanted answers which are no longer kept.")
	queriesMetric     = describe("queries", "Queries in this gateway's view.")
	subscribersMetric = describe("subscribers", "Open streams of answers.")
	mergersMetric     = describe("mergers_heard", "Mergers heard from in the last few seconds.")
	newestMetric      = describe("newest_sealed_seconds", "Unix time of the end of the newest sealed second heard of.")
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("gridline_gateway_"+name, help, labels, nil)
}

// Collector reports the gateway's own health.
func (s *Server) Collector() prometheus.Collector { return health{s} }

type health struct{ *Server }

// Describe describes nothing, which leaves the registry free to start before the logic does.
func (health) Describe(chan<- *prometheus.Desc) {}

func (h health) Collect(to chan<- prometheus.Metric) {
	state, err := inspect[gateway.State](h.Server, h.State)
	if err != nil {
		return
	}
	count := func(d *prometheus.Desc, n uint64, labels ...string) {
		to <- prometheus.MustNewConstMetric(d, prometheus.CounterValue, float64(n), labels...)
	}
	gauge := func(d *prometheus.Desc, n int) {
		to <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(n))
	}
	count(windowsMetric, state.Whole, "whole")
	count(windowsMetric, state.Incomplete, "incomplete")
	count(windowsMetric, state.Gaps, "gap")
	count(recalledMetric, state.Recalled)
	count(malformedMetric, state.Malformed)
	count(overtakenMetric, state.Overtaken)
	gauge(queriesMetric, state.Queries)
	gauge(subscribersMetric, state.Subscribers)
	gauge(mergersMetric, len(state.Mergers))
	gauge(newestMetric, int(state.Newest+1))
}
