package api

import "iter"

// A Rule raises an alert when one of a query's percentiles, its mean or one of its shares is beyond a threshold for a time.
// It is evaluated on the band that holds the exact value, so a sketch's error can never raise it.
type Rule struct {
	Query    string   `json:"query,omitempty" minLength:"1" maxLength:"200" doc:"Give this or selector. For a query on a network, each segment has its own state and alerts, and a selector may choose among them."`
	Selector string   `json:"selector,omitempty" maxLength:"1000" doc:"Watch every query and segment whose labels match, later ones too. Each has its own state and alerts. A match that is mixed, or lacks the rule's percentile or threshold, has no_verdict. A cluster may have 100 such rules, with two million matches in all."`
	Segments []string `json:"segments,omitempty" maxItems:"1000" doc:"With a query on a network: watch only the segments with these ids. By default all that the selector matches, or all."`
	Quantile float64  `json:"quantile" required:"false" minimum:"0" maximum:"1" doc:"One of the query's quantiles, unless the rule is on the mean or on a share."`
	BelowMPS *float64 `json:"below_mps,omitempty" minimum:"0" maximum:"163.8" doc:"Fire when the percentile or the mean is surely below this. Give this or above_mps."`
	AboveMPS *float64 `json:"above_mps,omitempty" minimum:"0" maximum:"163.8" doc:"Fire when the percentile or the mean is surely above this."`
	HoldS    int      `json:"hold_s,omitempty" minimum:"0" maximum:"86400" doc:"How long the breach, or a lack of data, must last. For slow traffic it goes by the readings: the alert needs a reading that is so much newer than those that began the breach, and can fire one refresh later. A lack of data must last at least 10 s."`
	ReportS  int      `json:"report_s,omitempty" minimum:"0" maximum:"3600" doc:"The longest time between a vehicle's reports. A silence of over twice that, and over 5 s, starts a jam's hold time again. It is at most the query's window, which is the default. Without it, vehicles that report less often than every two windows are missed."`

	BelowShareOfLimit *float64 `json:"below_share_of_limit,omitempty" exclusiveMinimum:"0" maximum:"5" doc:"In place of below_mps: this share of the query's limit_mps, such as 0.4. A street without one takes the lowest limit that its kind of road usually has."`
	AboveShareOfLimit *float64 `json:"above_share_of_limit,omitempty" exclusiveMinimum:"0" maximum:"5" doc:"In place of above_mps: this share of the query's limit_mps, such as 1.2."`
	BelowShareOfUsual *float64 `json:"below_share_of_usual,omitempty" exclusiveMinimum:"0" maximum:"1" doc:"In place of below_mps: this share of the same figure in the same hour of the last 14 days, on working days or on weekends. With bottleneck: a segment is slow only below this share of its usual mean too. A place with under 20 such readings has no usual speed: a bottleneck there goes by the limit, and another rule gives no verdict. The rule may watch 50,000 places, and lacks data while history cannot be read."`

	Bottleneck bool    `json:"bottleneck,omitempty" doc:"With a query on a network: fire once for each bottleneck, in place of a speed of each segment."`
	MinLengthM float64 `json:"min_length_m,omitempty" minimum:"0" maximum:"1000000" doc:"With bottleneck: only once its queue is so long."`

	Mean   bool `json:"mean,omitempty" doc:"Evaluate the mean in place of a percentile."`
	ByTime bool `json:"by_time,omitempty" doc:"With mean: count each reading once, whatever the query's weight, as the ranking does. By distance, a few fast vehicles outweigh a queue."`

	ThresholdMPS *float64 `json:"threshold_mps,omitempty" minimum:"0" maximum:"163.8" doc:"One of the query's thresholds. Evaluate the share above it in place of a percentile."`
	BelowShare   *float64 `json:"below_share,omitempty" minimum:"0" maximum:"1" doc:"Fire when that share is surely below this. Give this or above_share."`
	AboveShare   *float64 `json:"above_share,omitempty" minimum:"0" maximum:"1" doc:"Fire when that share is surely above this."`

	Webhook       string            `json:"webhook,omitempty" maxLength:"2000" doc:"URL to which alerts are posted, such as Alertmanager's /api/v2/alerts. The operator must have allowed it."`
	WebhookFormat string            `json:"webhook_format,omitempty" enum:"plain,alertmanager,slack" doc:"By default alertmanager for a URL that ends in /api/v2/alerts, slack for hooks.slack.com, and otherwise plain."`
	Labels        map[string]string `json:"labels,omitempty" maxProperties:"32" doc:"Added to each alert, for routing, beside the query's own."`
}

// The formats of a webhook.
const (
	PlainFormat        = "plain"        // Alertmanager's JSON, once in normal running
	AlertmanagerFormat = "alertmanager" // also again each minute while it fires
	SlackFormat        = "slack"        // a message for Slack's incoming webhooks, once in normal running
)

// The states of a rule.
const (
	Normal    = "normal"     // not surely beyond the threshold
	Pending   = "pending"    // surely beyond it, but not yet for the hold time, or by no more than one stop
	Firing    = "firing"     // it was, and has not surely come back
	NoTraffic = "no_traffic" // the newest window was empty or withheld, and in no doubt; it is final, or no late reading has come for late_s
	NoData    = "no_data"    // the newest window was incomplete, a gap or too little observed, or the query is gone, or readings have stopped during a jam
	NoVerdict = "no_verdict" // the answer is in doubt, or the query has no limit to go by, or no readings yet while late ones may come; or it matches a selector, but is mixed or lacks what the rule is on
)

// Hidden stands for a webhook, or for its error, where the caller may not see it.
const Hidden = "hidden"

// An Alert is a rule and its state, as one gateway sees it.
type Alert struct {
	ID        string `json:"id" doc:"The rule's id."`
	CreatedMS int64  `json:"created_ms" doc:"When the rule was made."`
	Owner     string `json:"owner,omitempty" doc:"The name of the token that made it, unless that is the root token. Only it and administrators are shown the webhook."`
	Rule

	State         string `json:"state" enum:"normal,pending,firing,no_traffic,no_data,no_verdict" doc:"With a selector: the first in matches that any query has, or no_data if none has any."`
	SinceMS       int64  `json:"since_ms,omitempty" doc:"When pending, firing or without data: the end of the first window that was so, plus its query's wait for late readings."`
	CutoffMS      int64  `json:"cutoff_ms,omitempty" doc:"When pending or firing: the cut-off of the newest window that was beyond the threshold."`
	DeliveryError string `json:"delivery_error,omitempty" doc:"Why the last call of the webhook failed, if it did."`

	Matches *Matches `json:"matches,omitempty" doc:"With a selector or a network: how many queries and segments are in each state. One counts from its first window."`
	Queries []Match  `json:"queries,omitempty" doc:"With a selector or a network, when one rule is asked for: those that fire, are pending, or have no data or verdict, in that order."`
}

// Matches counts the queries of a rule with a selector.
type Matches struct {
	Firing    int `json:"firing"`
	Pending   int `json:"pending"`
	NoData    int `json:"no_data"`
	Normal    int `json:"normal"`
	NoTraffic int `json:"no_traffic"`
	NoVerdict int `json:"no_verdict"`
}

// ByState yields each state and its count, the most pressing first.
func (m *Matches) ByState() iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		_ = yield(Firing, m.Firing) && yield(Pending, m.Pending) && yield(NoData, m.NoData) &&
			yield(Normal, m.Normal) && yield(NoTraffic, m.NoTraffic) && yield(NoVerdict, m.NoVerdict)
	}
}

// A Match is the state of one of those queries.
type Match struct {
	Query   string `json:"query" doc:"The query's id."`
	Segment string `json:"segment,omitempty" doc:"For a query on a network."`
	State   string `json:"state" enum:"firing,pending,no_data,no_verdict"`
	SinceMS int64  `json:"since_ms,omitempty" doc:"As for a rule on one query."`
}

// An AlertList is all the rules, in order of id.
type AlertList struct {
	Alerts []Alert `json:"alerts"`
}
