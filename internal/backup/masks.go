package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// restoreMasks sets the backup's masks again if its own cluster lacks them, as after a restored snapshot. A different cluster gets them with the
// history. A mask that was lifted on purpose looks the same as a lost mask, but setting a mask destroys nothing, while losing one gives wrong answers.
func (a *restorer) restoreMasks(ctx context.Context) error {
	if len(a.Masks) == 0 {
		return nil
	}
	status, err := a.client.Status(ctx)
	if err != nil || status.Cluster != a.Cluster {
		return err
	}
	date := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	for _, m := range a.Masks {
		if slices.ContainsFunc(status.Masks, func(set api.Mask) bool { return set.Covers(m) }) {
			continue
		}
		span := fmt.Sprintf("%d --from %s --to %s", m.Group, date(m.FromMS), date(m.ToMS))
		switch err := a.client.Mask(ctx, m.Group, m.FromMS, m.ToMS); {
		case err == nil:
			a.result.Notes = append(a.result.Notes, fmt.Sprintf("A mask of the backup is set again. To lift it: gridline mask %s --undo", span))
		case client.StatusOf(err)/100 == 4:
			a.result.Refused = append(a.result.Refused, fmt.Sprintf("the mask of group %s: %v", span, err))
		default:
			return err
		}
	}
	return nil
}
