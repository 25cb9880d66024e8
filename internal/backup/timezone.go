package backup

import (
	"context"
	"fmt"

	"github.com/gridline/gridline/client"
)

// restoreTimeZone gives the backup's zone to a cluster that has none.
func (b *Backup) restoreTimeZone(ctx context.Context, apiClient *client.Client, r *Result) error {
	if b.TimeZone == "" {
		return nil
	}
	zone, err := apiClient.TimeZone(ctx)
	if err != nil || zone == b.TimeZone {
		return err
	}
	if zone != "" {
		r.Notes = append(r.Notes, fmt.Sprintf("This cluster keeps its time zone, %s. For the backup's: gridline time-zone %s", zone, b.TimeZone))
		return nil
	}
	err = apiClient.SetTimeZone(ctx, b.TimeZone)
	if client.StatusOf(err)/100 == 4 {
		r.Refused = append(r.Refused, fmt.Sprintf("time_zone %s: %v", b.TimeZone, err))
		return nil
	}
	return err
}
