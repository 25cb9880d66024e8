package gtfs

import (
	"time"

	"github.com/gridline/gridline/internal/model/track"
)

// These reasons show a fault of a vehicle or its feed. Having no position does not, since a vehicle may stand in a depot all night.
var unusableReasons = []string{NoUnit, WrongUnit, NoSpeed, BadSpeed, NoID, NoFixTime, TooSeldom, Jump}

// tooManyUnusable reports whether so many of the feed's vehicles are unusable that answers must say so: over a tenth, and
// more than a lone stray. Over half of the moving vehicles are too many as well, or a full depot would hide them. Each
// vehicle that has reported lately counts once, by its newest report. fetched is when the poll was made.
func (b *Bridge) tooManyUnusable(poll *Poll, fetched time.Time) bool {
	all, unusable := poll.Skipped[NoTime]+poll.Skipped[BadEntity], poll.Skipped[NoTime]+poll.Skipped[BadEntity]
	standing := 0
	for _, v := range b.vehicles {
		if fetched.Sub(v.heard) <= track.MaxStepMS*time.Millisecond {
			all++
			if v.unusable {
				unusable++
			} else if v.stands {
				standing++
			}
		}
	}
	return (10*unusable > all || 2*unusable > all-standing) && (unusable > 1 || all == 1)
}
