package recorder

import (
	"context"
	"slices"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// searchForLost looks, from time to time, for archived seconds that the store has lost or damaged and the stations still keep, and has them written again.
func (a *Archiver) searchForLost(now node.Now) {
	const longestPause = 300 // seconds; a bucket charges for each listing
	c, cluster := a.View.City, a.View.Cluster
	from := max(cluster.First, (c.Schedule.Retained(a.newest)/a.length+1)*a.length)
	pause := min(reading.Second(c.RetentionS)/4+1, longestPause)
	if a.stopped || a.searching || cluster.First >= cluster.MostlyArchived() || a.newest < a.searchedAt+pause ||
		a.Follows(now) || slices.ContainsFunc(a.pieces, func(p *piece) bool { return p.again }) {
		return
	}
	var gaps []past.Extent
	a.searching = true
	span := archive.Rewritable{From: from, To: cluster.Archived, Expiring: from + 2*pause + a.length, Held: a.held()}
	a.Env.Background(func() { gaps, _ = a.scrubber.Gaps(context.Background(), a.Homes, span) }, func(now node.Now) { // Writing reports a store that fails.
		a.searching, a.searchedAt = false, a.newest
		if len(gaps) > 0 {
			a.Log.Error("the store lacks files of the archive; older ones may be lost for good", "station", gaps[0].Home, "from", gaps[0].From, "gaps", len(gaps))
		}
		for _, rest := range gaps {
			for rest.From < rest.To && len(a.pieces) < maxPieces/2 {
				end := min(rest.To, rest.From/a.length*a.length+a.length)
				a.pieces = append(a.pieces, &piece{Extent: past.Extent{Home: rest.Home, From: rest.From, To: end}, again: true})
				rest.From = end
			}
		}
	})
}

// held returns a function that lists the seconds of a home whose frames the stations keep beyond the retention, because the frames did
// not age during a stop, or are held for history. A lost file of those seconds can still be written again. The list has only whole
// pieces, and none that may have expired from the archive.
func (a *Archiver) held() func(city.StationID) []past.Extent {
	cluster, kept, length := a.View.Cluster, a.View.Kept(a.newest), a.length
	archived := []past.Extent{{From: max(cluster.First, cluster.ArchivedFrom, a.newest-reading.Second(cluster.Archive.Days)*24*past.Hour), To: view.NoHold}}
	return func(home city.StationID) (held []past.Extent) {
		for _, s := range slices.Concat(kept, []view.SecondRange{{From: cluster.HistoryHoldOf(home), Through: view.NoHold}}) {
			whole := past.Extent{From: (s.From + length - 1) / length * length, To: (s.Through + 1) / length * length}
			held = append(held, past.Without(past.Common([]past.Extent{whole}, archived), held)...)
		}
		return held
	}
}
