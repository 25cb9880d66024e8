package httpapi

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/gateway"
)

var (
	windowsMetric        = describe("windows_total", "Windows settled, by what they first were: complete, incomplete or gap.", "status")
	poorlyObservedMetric = describe("poorly_observed_windows_total", "Complete windows of which under 90% was observed, because readings could not be saved.")
	delayMetric          = describe("answer_delay_seconds", "From a window's end to its complete answer, by this machine's clock.")
	webhooksMetric       = describe("failing_webhooks", "Alert rules whose webhook does not take their alerts.")
	replayedMetric       = describe("replayed_batches_total", "Batches of answers that were missed and fetched again.")
	malformedMetric      = describe("malformed_batches_total", "Batches of answers that could not be read.")
	overrunsMetric       = describe("subscriber_overruns_total", "Gaps given to subscribers that wanted answers which are no longer kept.")
	queriesMetric        = describe("queries", "Queries in this gateway's view.")
	subscribersMetric    = describe("subscribers", "Open streams of answers.")
	mergersMetric        = describe("mergers_alive", "Mergers that have sent a message in the last few seconds.")
	newestMetric         = describe("newest_sealed_seconds", "Unix time of the end of the newest sealed second that this gateway knows of.")
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("gridline_gateway_"+name, help, labels, nil)
}

// Collector reports the gateway's own health.
func (s *Server) Collector() prometheus.Collector { return health{s.backend, s.alerts} }

// health collects the gateway's Prometheus metrics at each scrape.
type health struct {
	backend *backend
	alerts  *alertHandlers
}

// Describe sends nothing, so that the collector can be registered before the gateway runs.
func (health) Describe(chan<- *prometheus.Desc) {}

func (h health) Collect(to chan<- prometheus.Metric) {
	state, err := inspect[gateway.State](h.backend, h.backend.State)
	if err != nil {
		return
	}
	count := func(d *prometheus.Desc, n uint64, labels ...string) {
		to <- prometheus.MustNewConstMetric(d, prometheus.CounterValue, float64(n), labels...)
	}
	gauge := func(d *prometheus.Desc, n int) {
		to <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(n))
	}
	count(windowsMetric, state.Complete, "complete")
	count(windowsMetric, state.Incomplete, "incomplete")
	count(windowsMetric, state.Gaps, "gap")
	count(poorlyObservedMetric, state.PoorlyObserved)
	count(replayedMetric, state.Replayed)
	count(malformedMetric, state.Malformed)
	count(overrunsMetric, state.Overruns)
	gauge(queriesMetric, state.Queries)
	gauge(subscribersMetric, state.Subscribers)
	gauge(mergersMetric, len(state.Mergers))
	gauge(newestMetric, int(state.Newest+1))
	gauge(webhooksMetric, h.failingWebhooks())
	to <- delayHistogram(&state.Delays)
}

func (h health) failingWebhooks() (n int) {
	for _, a := range h.alerts.list() {
		if a.DeliveryError != "" {
			n++
		}
	}
	return n
}

func delayHistogram(d *gateway.Delays) prometheus.Metric {
	upTo := map[float64]uint64{}
	count := uint64(0)
	for i, n := range d.Buckets {
		count += n
		if i < len(gateway.DelayBoundsMS) {
			upTo[float64(gateway.DelayBoundsMS[i])/1000] = count
		}
	}
	return prometheus.MustNewConstHistogram(delayMetric, count, float64(d.SumMS)/1000, upTo)
}
