package alert

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// A notice tells a receiver what it cannot rely on. It is no episode, so no resolution follows.

// Missed is what a receiver will never be told.
type Missed struct {
	FromMS   int64 `json:"from_ms,omitempty"` // 0 if only files are lost
	UntilMS  int64 `json:"until_ms,omitempty"`
	Windows  bool  `json:"windows,omitempty"`  // some could not be judged, and no alert for missing data says so
	Episodes int   `json:"episodes,omitempty"` // dropped for want of room
	Files    int   `json:"files,omitempty"`    // of an outbox, which the store has lost
	Restored bool  `json:"restored,omitempty"` // the rule came from a backup, which has no alerts
}

// With returns the sum of the two.
func (m Missed) With(more Missed) Missed {
	return Missed{
		FromMS: min(cmp.Or(m.FromMS, more.FromMS), cmp.Or(more.FromMS, m.FromMS)), UntilMS: max(m.UntilMS, more.UntilMS),
		Windows: m.Windows || more.Windows, Episodes: m.Episodes + more.Episodes, Files: m.Files + more.Files, Restored: m.Restored || more.Restored,
	}
}

// Without returns what is left to tell after an earlier value has been told.
func (m Missed) Without(told Missed) Missed {
	if m == told {
		return Missed{}
	}
	m.Episodes -= told.Episodes
	m.Files -= told.Files
	m.Restored = m.Restored && !told.Restored
	return m
}

func utc(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// MissedNotice says what a rule's receiver has missed.
func (r *Rule) MissedNotice(m Missed) *Notification {
	fromMS := m.FromMS
	if m.Files > 0 { // Nothing says how old the alerts in the lost files were.
		fromMS = r.CreatedMS
	}
	var causes []string
	if m.Windows {
		causes = append(causes, "some windows could not be judged, since their answers were incomplete, never made or no longer kept, or a breach was interrupted by windows of which too little was observed")
	}
	if m.Restored {
		causes = append(causes, "the rule was restored from a backup, so its earlier notifications that still waited will not come, and an earlier alert that still fires will get no resolution. "+
			"Take such an alert as ended: "+reasons[Superseded])
	}
	if m.Episodes > 0 {
		causes = append(causes, fmt.Sprintf("%d alerts that began and ended were dropped, since they had to wait, and the store of history did not take them", m.Episodes))
	}
	if m.Files > 0 {
		causes = append(causes, fmt.Sprintf("the store of history has lost %d files of notifications that waited", m.Files))
	}
	n := r.newNotification(MissedAlert, NoticeStatus, r.Query, fromMS, fmt.Sprint(" ", m))
	n.Annotations["summary"] = fmt.Sprintf("alerts of rule %s from %s to %s may be missing: %s", r.ID, utc(fromMS), utc(m.UntilMS), strings.Join(causes, "; "))
	n.Annotations["from_ms"], n.Annotations["until_ms"], n.Annotations["dropped"] = fmt.Sprint(fromMS), fmt.Sprint(m.UntilMS), fmt.Sprint(m.Episodes)
	return r.labelEpisode(n)
}

// NoLeaderNotice says that the gateway which owns the alerts cannot commit them.
func (r *Rule) NoLeaderNotice(gateway string, sinceMS int64) *Notification {
	n := r.newNotification(NoLeaderAlert, NoticeStatus, r.Query, sinceMS, "")
	n.Annotations["summary"] = fmt.Sprintf("no leading coordinator has answered %s since %s. "+
		"Unless another gateway has taken over, new alerts and resolutions of all rules wait until one does", gateway, utc(sinceMS))
	return r.labelEpisode(n)
}
