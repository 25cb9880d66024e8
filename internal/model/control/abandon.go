package control

import (
	"fmt"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
)

// AbandonAction is the audit log's action for bins of history that are given up. It is the cluster's own, and no user's.
const AbandonAction = "history.abandon"

// AbandonedBins returns the entry for the bins that some queries, or any, lack among some seconds of arrival.
func AbandonedBins(from, to reading.Second, why string, ids []string) *api.AuditEntry {
	date := func(s reading.Second) string { return time.Unix(int64(s), 0).UTC().Format(time.RFC3339) }
	return &api.AuditEntry{Action: AbandonAction, Subjects: ids, Detail: fmt.Sprintf("the missing bins from %s to %s: %s", date(from), date(to), why)}
}
