package observed

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/reading"
)

// What a group cannot save in some second is not only that second's readings. A late feed would have brought those of earlier
// seconds, whose frames are sealed. So the frame in which an outage or a silence begins also marks the seconds before it, as far back
// as the group's readings have lately been late. That is the group's lag.
//
// No writer may be left to log that an outage has begun. So a writer notes the lag in each second before it attends the one before.
// The note counts only if its second turns out to be unobserved.

const (
	// A station that was idle may have been gone for this long before frames call it silent.
	stationNoticedWithin reading.Second = 4

	leastLagKept = reading.Second(feedWatch / time.Second)
)

// A Lag remembers how late a group's readings have lately been. The zero value knows of none.
type Lag struct {
	ages []keptAge // each is less than the one before, and is kept for longer
}

type keptAge struct{ age, through reading.Second }

// NoteFrame takes the delayed readings of one of the group's frames. A feed that comes in batches pauses for about as long as its
// oldest readings are late, so an age is kept for at least twice that.
func (l *Lag) NoteFrame(second reading.Second, delayed []frame.Share) {
	var oldest reading.Second
	for i := range delayed {
		oldest = max(oldest, reading.Second(slices.Max(delayed[i].Ages)))
	}
	next := keptAge{oldest, second + max(leastLagKept, 2*oldest)}
	l.ages = slices.DeleteFunc(l.ages, func(a keptAge) bool { return a.through < second || a.age <= next.age && a.through <= next.through })
	if n := len(l.ages); oldest > 0 && (n == 0 || l.ages[n-1].through < next.through) {
		l.ages = append(l.ages, next)
	}
}

// At returns the greatest age that is to be expected in a second: a quarter more than the greatest that is kept.
func (l *Lag) At(second reading.Second) reading.Second {
	for _, a := range l.ages {
		if second <= a.through {
			return a.age + a.age/4 + 1
		}
	}
	return 0
}

func (n *Note) isOfSilence() bool { return n.HomeSilent || len(n.Feeders.Silent) > 0 }

// lagOfSilence returns the Lag of a note with which a silence begins. A source's own last seconds are sealed before anyone misses
// it, so they are marked even if its readings are punctual.
func (n *Note) lagOfSilence(p Progress) reading.Second {
	switch {
	case len(n.Feeders.Silent) > 0 && n.Feeders.Silent[0] < 0:
		return min(p.Lag+lease.NoticedWithinS, p.MaxLag)
	case p.Lag > 0:
		return min(p.Lag+stationNoticedWithin, p.MaxLag)
	}
	return 0
}
