package webhook

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
)

// Encode returns the body of a post. Alertmanager is told to end at expires whatever it has not been told again by then.
// Otherwise that would depend on its resolve_timeout.
func Encode(format string, list []*alert.Notification, expires time.Time) []byte {
	var body any = list
	switch format {
	case api.SlackFormat:
		body = map[string]string{"text": slackText(list)}
	case api.AlertmanagerFormat:
		for _, n := range list {
			if n.Status != alert.ResolvedStatus {
				n.EndsAt = expires.UTC()
			}
		}
	}
	text, _ := json.Marshal(body) // It has only texts and times.
	return text
}

// slackEscaper keeps a query's name from becoming a link, or a mention of everybody.
var slackEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

func slackText(list []*alert.Notification) string {
	const mostLines = 20
	var lines []string
	more := map[string]int{}
	for i, n := range list {
		if i < mostLines {
			lines = append(lines, slackLine(n))
		} else {
			more[n.Status]++
		}
	}
	if len(more) > 0 {
		lines = append(lines, fmt.Sprintf("%d more are firing, and %d more are resolved.", more[alert.FiringStatus], more[alert.ResolvedStatus]))
	}
	return slackEscaper.Replace(strings.Join(lines, "\n"))
}

func slackLine(n *alert.Notification) string {
	text := fmt.Sprintf(":red_circle: *%s* is firing: %s", n.Labels["rule"], n.Annotations["summary"])
	switch n.Status {
	case alert.ResolvedStatus:
		text = fmt.Sprintf(":large_green_circle: *%s* is resolved after %v. It was: %s", n.Labels["rule"], n.EndsAt.Sub(n.StartsAt), n.Annotations["summary"])
	case alert.NoticeStatus:
		text = ":warning: " + n.Annotations["summary"]
	}
	if reason := n.Annotations["reason"]; reason != "" {
		text += " (" + reason + ")"
	}
	return text
}
