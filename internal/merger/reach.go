package merger

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Seconds that a merger has given up on count as rebuilt, since their group may be down. So it must also
// hear the groups that the coordinators take to be running, before another merger is stopped for its sake.

// unheardAfter is how many seconds a running group's deliveries may lag.
const unheardAfter = 5

// unheard returns the homes whose groups run, and have delivered no second after a given one.
func (e *engine) unheard(since reading.Second) (homes []city.StationID) {
	for _, home := range e.territory.Homes() {
		if e.fetcher.Newest(home) <= since && e.view.Groups[home].RunsSince(e.pending.Newest()-unheardAfter) {
			homes = append(homes, home)
		}
	}
	return homes
}
