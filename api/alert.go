package api

// A Rule raises an alert when one of a query's percentiles, its mean or one of its shares is beyond a threshold for a time.
// It is evaluated on the band that holds the exact value, so a sketch's error can never raise it.
type Rule struct {
	Query    string   `json:"query" minLength:"1" maxLength:"200"`
	Quantile float64  `json:"quantile" required:"false" minimum:"0" maximum:"1" doc:"One of the query's quantiles, unless the rule is on the mean or on a share."`
	BelowMPS *float64 `json:"below_mps,omitempty" minimum:"0" maximum:"163.8" doc:"Fire when the percentile or the mean is surely below this. Give this or above_mps."`
	AboveMPS *float64 `json:"above_mps,omitempty" minimum:"0" maximum:"163.8" doc:"Fire when the percentile or the mean is surely above this."`
	HoldS    int      `json:"hold_s,omitempty" minimum:"0" maximum:"86400" doc:"How long the breach, or a lack of data, must last."`

	Mean bool `json:"mean,omitempty" doc:"Evaluate the mean in place of a percentile."`

	ThresholdMPS *float64 `json:"threshold_mps,omitempty" minimum:"0" maximum:"163.8" doc:"One of the query's thresholds. Evaluate the share above it in place of a percentile."`
	BelowShare   *float64 `json:"below_share,omitempty" minimum:"0" maximum:"1" doc:"Fire when that share is surely below this. Give this or above_share."`
	AboveShare   *float64 `json:"above_share,omitempty" minimum:"0" maximum:"1" doc:"Fire when that share is surely above this."`

	Webhook       string            `json:"webhook,omitempty" maxLength:"2000" doc:"URL to which alerts are posted, such as Alertmanager's /api/v2/alerts. The operator must have allowed it."`
	WebhookFormat string            `json:"webhook_format,omitempty" enum:"plain,alertmanager,slack" doc:"By default alertmanager for a URL that ends in /api/v2/alerts, slack for hooks.slack.com, and otherwise plain."`
	Labels        map[string]string `json:"labels,omitempty" maxProperties:"32" doc:"Added to each alert, for routing."`
}

// The formats of a webhook.
const (
	PlainFormat        = "plain"        // Alertmanager's JSON, once in normal running
	AlertmanagerFormat = "alertmanager" // from every gateway, and again each minute while it fires
	SlackFormat        = "slack"        // a message for Slack's incoming webhooks, once in normal running
)

// The states of a rule.
const (
	Normal    = "normal"     // not surely beyond the threshold
	Pending   = "pending"    // surely beyond it, but not yet for the hold time
	Firing    = "firing"     // it was, and has not surely come back
	NoTraffic = "no_traffic" // the newest window was empty or withheld and nearly all observed, with no refused reading or silent station
	NoData    = "no_data"    // the newest window was incomplete, a gap or too little observed, or the query is gone
)

// Hidden stands for a webhook, or for its error, where the caller may not see it.
const Hidden = "hidden"

// An Alert is a rule and its state, as one gateway sees it.
type Alert struct {
	ID        string `json:"id"`
	CreatedMS int64  `json:"created_ms"`
	Owner     string `json:"owner,omitempty" doc:"The name of the token that made it, unless that is the root token. Only it and administrators are shown the webhook."`
	Rule

	State         string `json:"state" enum:"normal,pending,firing,no_traffic,no_data"`
	SinceMS       int64  `json:"since_ms,omitempty" doc:"When pending, firing or without data: the end of the first window that was so, plus any wait for a later grace."`
	CutoffMS      int64  `json:"cutoff_ms,omitempty" doc:"When pending or firing: the cut-off of the newest window that was beyond the threshold."`
	DeliveryError string `json:"delivery_error,omitempty" doc:"Why the last call of the webhook failed, if it did."`
}

// An AlertList is all the rules, in order of id.
type AlertList struct {
	Alerts []Alert `json:"alerts"`
}
