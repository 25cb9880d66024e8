package alert

// A receiver that goes by labels takes any resolution for the end of the jam that it has now. One that comes late, as from a
// gateway that was paused, could end a later jam that another gateway has posted. So a resolution waits until this gateway
// has evaluated the windows up to the present, and is dropped if the same alert has fired again by then.

const (
	// lateAfterMS is the time in which answers normally come. A gateway that is further behind has been held up again.
	lateAfterMS = 2000
	// sealLeadMS is how long before its seal a window is waited for, so that no resolution races another gateway's alert.
	sealLeadMS = 500
	// maxWaits bounds the tries for which a resolution waits, in case its query's answers stay late. A pause uses up none.
	maxWaits = 20
)

// A Pace says how far a rule's evaluation has come.
type Pace interface {
	// NowMS returns the cluster's time.
	NowMS() int64
	// GraceMS returns the city's first grace.
	GraceMS() int64
	// DueMS returns the end of the next window that is to be evaluated for a query, and false if none will be.
	DueMS(query string) (int64, bool)
}

// holdBackLate returns the tickets that must not be posted now, or ever.
func (c *courier) holdBackLate(tickets []*ticket) (held map[*ticket]bool) {
	if c.Pace == nil || !c.goesByLabels() {
		return nil
	}
	type labels struct {
		query   string
		ofSpeed bool
	}
	// No gateway has the answer for a window that is still in its grace.
	nowMS, ending := c.Pace.NowMS()-max(c.Pace.GraceMS()-sealLeadMS, 0), map[labels]*ticket{}
	held = map[*ticket]bool{}
	for _, t := range tickets {
		if !t.resolves {
			continue
		}
		if ending[labels{t.Of, t.ofSpeed}] = t; t.waits == 0 {
			t.firstTryMS = nowMS
		}
		dueMS, watched := c.Pace.DueMS(t.Of)
		held[t] = watched && t.waits < maxWaits && dueMS <= max(t.firstTryMS, nowMS-lateAfterMS)
		t.waits++
	}
	if len(ending) == 0 {
		return nil
	}
	// The queue is looked at last, so it has all that was evaluated.
	c.mu.Lock()
	defer c.mu.Unlock()
	for next := range c.tickets {
		if t := ending[labels{next.Of, next.ofSpeed}]; t != nil && !next.resolves && !next.done && next.SinceMS > t.SinceMS {
			c.finish(t)
			held[t] = true
		}
	}
	return held
}

// lookAfresh has resolutions wait again for the windows up to the present.
func lookAfresh(tickets []*ticket) {
	for _, t := range tickets {
		t.waits = 0
	}
}
