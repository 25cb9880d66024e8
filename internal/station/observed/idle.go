package observed

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A feed that is polled leaves no fall in the traffic if its station dies between two polls. So a group that gets no readings at all
// must go on hearing from each station that has had some for it. If one is silent for long, the group is unobserved until that
// station is back or replaced, or a reading comes through another.

// promptIdleAfter is how long such a station may be silent before it is prompted. One that is cut off breaks no connection.
const promptIdleAfter = 10 * time.Second

// checkIdle is called before a second is closed.
func (t *Tracker) checkIdle(now node.Now, second reading.Second) {
	present := t.schedule.Second(now)
	a := absence{from: present, unclearThrough: present, usual: 1, margin: 1, idle: true}
	if !t.lacks(second, a) {
		return
	}
	for name, at := range t.promptAt {
		if _, absent := t.absent[name]; !absent && now.Mono >= at {
			t.absent[name] = a
		}
	}
}
