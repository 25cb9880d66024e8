package httpapi

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/labels"
)

// A family is one metric of the newest answers. They are written as text at once, because
// Prometheus's library would first build and sort all the series, of which there can be millions.
type family struct {
	name, help string
	label      string // besides the query
	series     func(a *api.Answer, add func(label string, value float64))
}

var families = []family{
	{"status", "1 for the status of the newest answer.", "status", func(a *api.Answer, add func(string, float64)) { add(a.Status, 1) }},
	single("window_end_seconds", "Unix time of the end of the newest window.", func(a *api.Answer) float64 { return float64(a.EndMS / 1000) }),
	single("cutoff_seconds", "Unix time by which the readings that the newest window counts were due. Absent when incomplete or in a gap.",
		func(a *api.Answer) float64 { return float64(a.CutoffMS) / 1000 }, api.OK, api.Empty, api.Withheld),
	single("final", "1 if no late reading can add to the newest window. Absent when incomplete or in a gap.", final, api.OK, api.Empty, api.Withheld),
	single("covered_ratio", "The fraction of the newest window that is covered. Absent in a gap.", covered, api.OK, api.Empty, api.Withheld, api.Incomplete),
	single("observed_ratio", "The fraction of the newest window that was observed. Absent when incomplete or in a gap.",
		func(a *api.Answer) float64 { return a.Observed }, api.OK, api.Empty, api.Withheld),
	single("refused_readings", "Readings of the query's cells and classes that were turned away for their time during the newest window. Absent when incomplete or in a gap.",
		func(a *api.Answer) float64 { return float64(a.Refused) }, api.OK, api.Empty, api.Withheld),
	single("silent_stations", "The area's stations that were out of touch during the newest window. Absent when incomplete or in a gap.",
		func(a *api.Answer) float64 { return float64(a.SilentStations) }, api.OK, api.Empty, api.Withheld),
	{"doubt", "1 for each reason why the newest answer's readings may not be those of its road.", "reason", func(a *api.Answer, add func(string, float64)) {
		for _, reason := range a.Doubt {
			add(reason, 1)
		}
	}},
	{"standing_ratio", "The share of the newest window's readings that stand still. From 0.9 on that is a standstill, unless the answer is thin. Absent unless that answer has it.", "",
		func(a *api.Answer, add func(string, float64)) {
			if a.Standing != nil {
				add("", *a.Standing)
			}
		}},
	{"thin", "1 if one vehicle can account for the newest window's readings. Absent if not.", "", func(a *api.Answer, add func(string, float64)) {
		if a.Thin {
			add("", 1)
		}
	}},
	single("readings", "Saved readings in the newest window. Absent unless that answer is ok or empty.",
		func(a *api.Answer) float64 { return float64(a.Count) }, api.OK, api.Empty),
	single("rank_error", "The rank error proved for the newest answer.", func(a *api.Answer) float64 { return a.Error }, api.OK, api.Empty),
	single("mean_speed_meters_per_second", "The mean of the speeds in the newest window. Absent unless that answer is ok.",
		func(a *api.Answer) float64 { return a.MeanMPS }, api.OK),
	byPercentile("speed_meters_per_second", "A percentile of the speeds in the newest window. Absent unless that answer is ok.", func(v api.Value) float64 { return v.SpeedMPS }),
	byPercentile("speed_low_meters_per_second", "The exact percentile is at least this.", func(v api.Value) float64 { return v.LowMPS }),
	byPercentile("speed_high_meters_per_second", "The exact percentile is at most this.", func(v api.Value) float64 { return v.HighMPS }),
	byThreshold("above_ratio", "The share of the newest window that is above a speed. Absent unless that answer is ok.", func(s api.Share) float64 { return s.Share }),
	byThreshold("above_low_ratio", "The exact share is at least this.", func(s api.Share) float64 { return s.Low }),
	byThreshold("above_high_ratio", "The exact share is at most this.", func(s api.Share) float64 { return s.High }),
}

func covered(a *api.Answer) float64 {
	if a.Status == api.Incomplete {
		return a.Covered
	}
	return 1
}

func final(a *api.Answer) float64 {
	if a.Final {
		return 1
	}
	return 0
}

// single is a family with a series for each answer that has one of some statuses, or any status if none is given.
func single(name, help string, value func(*api.Answer) float64, statuses ...string) family {
	return family{name, help, "", func(a *api.Answer, add func(string, float64)) {
		if len(statuses) == 0 || slices.Contains(statuses, a.Status) {
			add("", value(a))
		}
	}}
}

// byPercentile has labels such as "85". Prometheus keeps the label "quantile" for its own summaries.
func byPercentile(name, help string, value func(api.Value) float64) family {
	return family{name, help, "percentile", func(a *api.Answer, add func(string, float64)) {
		for _, v := range a.Values {
			add(strconv.FormatFloat(100*v.Quantile, 'g', 12, 64), value(v))
		}
	}}
}

func byThreshold(name, help string, value func(api.Share) float64) family {
	return family{name, help, "threshold_mps", func(a *api.Answer, add func(string, float64)) {
		for _, s := range a.Above {
			add(strconv.FormatFloat(s.SpeedMPS, 'f', -1, 64), value(s))
		}
	}}
}

var escapeLabel = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`).Replace

// labelsOf returns the labels that name a place.
func labelsOf(p gateway.Place) string {
	text := `query="` + escapeLabel(p.Query.ID) + `"`
	if p.Map != nil {
		text += `,segment="` + escapeLabel(p.SegmentID()) + `"`
	}
	return text
}

func writeHeading(w io.Writer, name, help string) {
	fmt.Fprintf(w, "# HELP %s %s\n# TYPE %[1]s gauge\n", name, help)
}

// writeMetrics writes answers and the alerts' states in Prometheus's text format. It stops at the first error.
func writeMetrics(w io.Writer, places []found, answers []shown, alerts []api.Alert) error {
	var text []byte
	var labels []string
	ofQuery := make([]string, len(answers))
	for i := range answers {
		ofQuery[i] = labelsOf(answers[i].Place) + "} "
	}
	for _, f := range families {
		name := "gridline_answer_" + f.name
		writeHeading(w, name, f.help)
		for i := range answers {
			text, labels = text[:0], labels[:0]
			f.series(answers[i].answer, func(label string, value float64) {
				if slices.Contains(labels, label) {
					return // a query may name a quantile twice, but a scrape may not
				}
				labels = append(labels, label)
				text = append(append(text, name...), '{')
				if f.label != "" {
					text = append(append(append(append(text, f.label...), `="`...), label...), `",`...)
				}
				text = append(text, ofQuery[i]...)
				text = append(strconv.AppendFloat(text, value, 'g', -1, 64), '\n')
			})
			if _, err := w.Write(text); err != nil {
				return err
			}
		}
	}
	writeRankingMetrics(w, places, answers)
	writeLabels(w, places)
	writeHeading(w, "gridline_alert_state", "1 for the state of an alert rule.")
	for _, a := range alerts {
		fmt.Fprintf(w, "gridline_alert_state{query=\"%s\",rule=\"%s\",state=\"%s\"} 1\n", escapeLabel(a.Query), escapeLabel(a.ID), a.State)
	}
	writeHeading(w, "gridline_alert_queries", "How many of the queries that a rule's selector matches are in each state.")
	for _, a := range alerts {
		if a.Matches != nil {
			for state, n := range a.Matches.ByState() {
				fmt.Fprintf(w, "gridline_alert_queries{rule=\"%s\",state=\"%s\"} %d\n", escapeLabel(a.ID), state, n)
			}
		}
	}
	writeHeading(w, "gridline_alert_delivery_failing", "1 while a rule's webhook does not take its alerts.")
	for _, a := range alerts {
		fmt.Fprintf(w, "gridline_alert_delivery_failing{query=\"%s\",rule=\"%s\"} %d\n", escapeLabel(a.Query), escapeLabel(a.ID), min(len(a.DeliveryError), 1))
	}
	return nil
}

// writeRankingMetrics writes what a dashboard needs to rank places by name and against their limits.
func writeRankingMetrics(w io.Writer, places []found, answers []shown) {
	writeHeading(w, "gridline_answer_share_of_limit_ratio", "The mean speed, with standing vehicles counted, over the limit; 0 in a standstill. Absent for an answer that has no rank.")
	for _, s := range answers {
		if s.ranked {
			fmt.Fprintf(w, "gridline_answer_share_of_limit_ratio{%s} %g\n", labelsOf(s.Place), s.shareOfLimit)
		}
	}
	writeHeading(w, "gridline_answer_delay", "Readings a second, times the share of their time that they lose against the limit, with one stop left out. Absent for an answer that has no rank.")
	var counts omissions
	counts[hasNoData] = len(places) - len(answers)
	for _, s := range answers {
		counts[s.place().whyNot]++
		if s.ranked {
			fmt.Fprintf(w, "gridline_answer_delay{%s} %g\n", labelsOf(s.Place), s.delay)
		}
	}
	writeHeading(w, "gridline_ranking_left_out", "How many of the queries have no rank, by the reason.")
	for whyNot := isThin; whyNot <= hasNoData; whyNot++ {
		fmt.Fprintf(w, "gridline_ranking_left_out{reason=\"%s\"} %d\n", omissionNames[whyNot], counts[whyNot])
	}
	writeHeading(w, "gridline_query_info", "1 for each query, with its name, or else its id.")
	for _, p := range places {
		fmt.Fprintf(w, "gridline_query_info{name=\"%s\",%s} 1\n", escapeLabel(p.Title()), labelsOf(p.Place))
	}
	writeHeading(w, "gridline_query_limit_meters_per_second", "The posted limit of a query that has one.")
	for _, p := range places {
		if p.LimitMPS() > 0 {
			fmt.Fprintf(w, "gridline_query_limit_meters_per_second{%s} %g\n", labelsOf(p.Place), p.LimitMPS())
		}
	}
	writeHeading(w, "gridline_query_mixed", "1 for a query whose road cannot be told apart from another, and which should be in no ranking.")
	for _, p := range places {
		if p.Query.Mixed {
			fmt.Fprintf(w, "gridline_query_mixed{%s} 1\n", labelsOf(p.Place))
		}
	}
	for _, s := range answers {
		if s.Map != nil && s.answer.IsMixed() {
			fmt.Fprintf(w, "gridline_query_mixed{%s} 1\n", labelsOf(s.Place))
		}
	}
}

// writeLabels gives labels a series of their own, so that changing one breaks no series of answers.
func writeLabels(w io.Writer, places []found) {
	writeHeading(w, "gridline_query_labels", "1 for a query that has labels. Each is here with label_ before its name.")
	for _, p := range places {
		if p.Labels() == (labels.Set{}) {
			continue
		}
		fmt.Fprint(w, "gridline_query_labels{")
		for name, value := range p.Labels().All() {
			fmt.Fprintf(w, `label_%s="%s",`, name, escapeLabel(value))
		}
		fmt.Fprintf(w, "%s} 1\n", labelsOf(p.Place))
	}
}
