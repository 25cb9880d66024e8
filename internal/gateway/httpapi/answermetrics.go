package httpapi

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/api"
)

var (
	speedMetric     = describeAnswer("speed_meters_per_second", "A percentile of the speeds in the newest window. Absent unless that answer is ok.", "percentile")
	lowMetric       = describeAnswer("speed_low_meters_per_second", "The exact percentile is at least this.", "percentile")
	highMetric      = describeAnswer("speed_high_meters_per_second", "The exact percentile is at most this.", "percentile")
	meanMetric      = describeAnswer("mean_speed_meters_per_second", "The mean of the speeds in the newest window. Absent unless that answer is ok.")
	shareMetric     = describeAnswer("above_ratio", "The share of the newest window that is above a speed. Absent unless that answer is ok.", "threshold_mps")
	shareLowMetric  = describeAnswer("above_low_ratio", "The exact share is at least this.", "threshold_mps")
	shareHighMetric = describeAnswer("above_high_ratio", "The exact share is at most this.", "threshold_mps")
	countMetric     = describeAnswer("readings", "Saved readings in the newest window. Absent unless that answer is ok or empty.")
	errorMetric     = describeAnswer("rank_error", "The rank error proved for the newest answer.")
	coveredMetric   = describeAnswer("covered_ratio", "The fraction of the newest window that is covered. Absent in a gap.")
	observedMetric  = describeAnswer("observed_ratio", "The fraction of the newest window in which readings could be saved. Absent when incomplete or in a gap.")
	statusMetric    = describeAnswer("status", "1 for the status of the newest answer.", "status")
	endMetric       = describeAnswer("window_end_seconds", "Unix time of the end of the newest window.")
	alertMetric     = prometheus.NewDesc("gridline_alert_state", "1 for the state of an alert rule.", []string{"rule", "query", "state"}, nil)
	failingMetric   = prometheus.NewDesc("gridline_alert_delivery_failing", "1 while a rule's webhook does not take its alerts.", []string{"rule", "query"}, nil)
)

func describeAnswer(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("gridline_answer_"+name, help, append([]string{"query"}, labels...), nil)
}

// A snapshot is the newest answers and the alerts' states, as metrics.
type snapshot struct {
	answers []api.Answer
	alerts  []api.Alert
}

func (snapshot) Describe(chan<- *prometheus.Desc) {}

func (s snapshot) Collect(to chan<- prometheus.Metric) {
	for _, a := range s.answers {
		collectAnswer(to, &a)
	}
	for _, a := range s.alerts {
		failing := 0.0
		if a.DeliveryError != "" {
			failing = 1
		}
		to <- prometheus.MustNewConstMetric(alertMetric, prometheus.GaugeValue, 1, a.ID, a.Query, a.State)
		to <- prometheus.MustNewConstMetric(failingMetric, prometheus.GaugeValue, failing, a.ID, a.Query)
	}
}

func collectAnswer(to chan<- prometheus.Metric, a *api.Answer) {
	gauge := func(d *prometheus.Desc, value float64, labels ...string) {
		to <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, append([]string{a.Query}, labels...)...)
	}
	gauge(statusMetric, 1, a.Status)
	gauge(endMetric, float64(a.EndMS/1000))
	switch a.Status {
	case api.Incomplete:
		gauge(coveredMetric, a.Covered)
	case api.Withheld:
		gauge(coveredMetric, 1)
		gauge(observedMetric, a.Observed)
	case api.OK, api.Empty:
		gauge(coveredMetric, 1)
		gauge(observedMetric, a.Observed)
		gauge(countMetric, float64(a.Count))
		gauge(errorMetric, a.Error)
	}
	if a.Status == api.OK {
		gauge(meanMetric, a.MeanMPS)
	}
	for i, s := range a.Above {
		if threshold := strconv.FormatFloat(s.SpeedMPS, 'f', -1, 64); !slices.Contains(a.Above[:i], s) {
			gauge(shareMetric, s.Share, threshold)
			gauge(shareLowMetric, s.Low, threshold)
			gauge(shareHighMetric, s.High, threshold)
		}
	}
	for i, v := range a.Values {
		if slices.ContainsFunc(a.Values[:i], func(earlier api.Value) bool { return percentileLabel(earlier) == percentileLabel(v) }) {
			continue // a query may name a quantile twice, but a scrape may not
		}
		percentile := percentileLabel(v)
		gauge(speedMetric, v.SpeedMPS, percentile)
		gauge(lowMetric, v.LowMPS, percentile)
		gauge(highMetric, v.HighMPS, percentile)
	}
}

// percentileLabel is such as "85". Prometheus keeps the label "quantile" for its own summaries.
func percentileLabel(v api.Value) string { return strconv.FormatFloat(100*v.Quantile, 'g', 12, 64) }
