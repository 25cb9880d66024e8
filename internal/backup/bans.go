package backup

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// restoreBans restores the backup's bans in a different cluster. In the backup's own cluster it only notes a missing ban, which
// may have been lifted on purpose or lost with a snapshot. A ban stops a station, so the operator must decide.
func (a *restorer) restoreBans(ctx context.Context) error {
	if len(a.Banned) == 0 {
		return nil
	}
	status, err := a.client.Status(ctx)
	if err != nil {
		return err
	}
	for _, name := range a.Banned {
		if slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Name == name && n.Banned }) {
			continue
		}
		if status.Cluster == a.Cluster {
			a.result.Notes = append(a.result.Notes, fmt.Sprintf("%s was banned when the backup was taken, and is not now. To ban it again: gridline ban %[1]s", name))
			continue
		}
		switch err := a.client.Ban(ctx, name); {
		case err == nil:
			a.result.Notes = append(a.result.Notes, fmt.Sprintf("%s is banned, as it was in the old cluster. To lift that: gridline ban %[1]s --undo", name))
		case client.StatusOf(err) == http.StatusNotFound:
			a.result.Notes = append(a.result.Notes, fmt.Sprintf("%s was banned, and this city has no such station. It could still join as a spare, unless the cluster has a new authority.", name))
		case client.StatusOf(err)/100 == 4:
			a.result.Refused = append(a.result.Refused, fmt.Sprintf("the ban of %s: %v", name, err))
		default:
			return err
		}
	}
	return nil
}
