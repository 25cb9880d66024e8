package alert

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"

	"github.com/gridline/gridline/api"
)

// FormatOf returns the format in which a rule's webhook is called: the one that it names, or else the one that its URL suggests.
func FormatOf(r api.Rule) string {
	u, err := url.Parse(r.Webhook)
	switch {
	case r.WebhookFormat != "":
		return r.WebhookFormat
	case err == nil && strings.HasSuffix(u.Path, "/api/v2/alerts"):
		return api.AlertmanagerFormat
	case err == nil && u.Host == "hooks.slack.com":
		return api.SlackFormat
	}
	return api.PlainFormat
}

// Repeats reports whether the receiver needs each firing alert again, every RepeatEvery. It ends one that no gateway repeats.
func (r *Rule) Repeats() bool { return FormatOf(r.Rule) == api.AlertmanagerFormat }

// slackEscaper keeps a query's name from becoming a link, or a mention of everybody.
var slackEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

func encode(format string, notifications []*Notification) ([]byte, error) {
	if format != api.SlackFormat {
		return json.Marshal(notifications)
	}
	const mostLines = 20
	var lines []string
	more := map[string]int{}
	for i, n := range notifications {
		if i < mostLines {
			lines = append(lines, n.slackLine())
		} else {
			more[n.Status]++
		}
	}
	if len(more) > 0 {
		lines = append(lines, fmt.Sprintf("%d more are firing, and %d more are resolved.", more["firing"], more["resolved"]))
	}
	return json.Marshal(map[string]string{"text": slackEscaper.Replace(strings.Join(lines, "\n"))})
}

func (n *Notification) slackLine() string {
	text := fmt.Sprintf(":red_circle: *%s* is firing: %s", n.Labels["rule"], n.Annotations["summary"])
	if !n.EndsAt.IsZero() {
		text = fmt.Sprintf(":large_green_circle: *%s* is resolved after %v. It was: %s", n.Labels["rule"], n.EndsAt.Sub(n.StartsAt), n.Annotations["summary"])
	}
	if reason := n.Annotations["reason"]; reason != "" {
		text += " (" + reason + ")"
	}
	return text
}
