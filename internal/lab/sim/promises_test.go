package sim_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// After the last fault has healed, the cluster has this long to stop failing its clients in any way.
	recoveryLimit = 20 * s
	// A replaced group's lost data can affect answers for the length of the longest window, plus the longest patience and the grace.
	afterLoss = (12 + 9 + 3 + 2) * s
	// The cluster must then stay well for this long, and until it has undone all its slot transfers and retired its old layouts.
	calmSpan     = 6 * s
	cleanupLimit = 5 * time.Minute

	// When all is well, an answer is at its subscriber this long after the grace.
	normalDelay = 250 * ms
)

// symptom records something that is allowed while there are faults, but must end when they do.
func (c *cluster) symptom(format string, args ...any) {
	c.symptomAt = c.Elapsed()
	c.lastSymptom = func() string { return fmt.Sprintf(format, args...) }
	if *verbose {
		c.logf("        (%s)", c.lastSymptom())
	}
}

// checkTiming checks the properties of an answer that depend on when it arrived. The audit does the rest.
func (c *cluster) checkTiming(q *query, a *api.Answer, sub *subscriber) {
	c.tally[strings.TrimSpace("answers: "+a.Status+" "+a.Reason)]++
	what := func() string {
		return fmt.Sprintf("%s is %s at %s for the window ending %.0f", a.Query, a.Status, sub.at.Name, at(a.EndMS))
	}
	ofArea := a.Segment == ""
	if ofArea && a.Status == api.Incomplete {
		if why := c.checkIncomplete(q, a); why != "" {
			c.violation("%s, covers %.3f and misses %v, %s", what(), a.Covered, a.Missing, why)
		}
	}
	if ofArea && a.Status != api.Incomplete && a.Status != api.Gap {
		if why := c.checkObserved(q, a); why != "" {
			c.violation("%s, of which %.3f is observed, %s", what(), a.Observed, why)
		}
	}
	if patience := a.EndMS + q.row.Delay.Millis() + q.row.Patience - 20; c.Millis() < patience && (a.Status == api.Incomplete || a.Status == api.Gap) {
		c.violation("%s, before its patience has ended", what())
	}
	if q.row.Once {
		return
	}
	mayBeIncomplete := c.mayBeIncomplete == nil || c.mayBeIncomplete(q)
	delay := time.Duration(c.Millis()-a.EndMS-q.row.Delay.Millis()) * ms
	switch grace := time.Duration(c.city.GraceMS) * ms; {
	case (a.Status == api.Incomplete || a.Status == api.Gap) && !mayBeIncomplete:
		c.violation("%s, and no fault justifies that: %v%s", what(), a.Missing, a.Reason)
	case a.Status == api.Incomplete && c.wellBy != 0 && c.Elapsed() > c.wellBy && !c.isExcused(a, q.row.Delay):
		c.violation("%s, long after healing: it misses %v, and the excuses are %v", what(), a.Missing, c.excuses)
	case a.Status == api.Incomplete || a.Status == api.Gap:
		c.symptom("%s: %v%s", what(), a.Missing, a.Reason)
	case !mayBeIncomplete && c.promptFrom != 0 && a.EndMS >= c.promptFrom && q.acked != nil && q.ackedAt < c.promptFrom && delay > grace+c.promptWithin:
		c.violation("%s only after %v", what(), delay)
	case delay > grace+normalDelay:
		c.symptom("%s after %v", what(), delay)
	}
}

// checkGapOfChange stands in for checkTiming. A change ends the old windows whatever their patience, but only those that have ended.
func (c *cluster) checkGapOfChange(q *query, a *api.Answer) {
	c.tally["answers: gap for a change"]++
	if q.replacedBy == nil || a.EndMS > c.Millis() || q.replacedBy.acked != nil && a.EndMS > q.replacedBy.ackedAt {
		c.violation("%s has a gap up to %.0f, which no change justifies", a.Query, at(a.EndMS))
	}
}

// awaitRecovery waits for the faults to heal, and then for the cluster to recover fully.
func (c *cluster) awaitRecovery() {
	if !c.await(10*time.Minute, func() bool { return c.unhealed == 0 }) {
		c.violation("an operator's request is never carried out")
	}
	c.awaitTakeovers()
	c.logf("all has healed")
	c.healed = true
	healed := c.Elapsed()
	limit := recoveryLimit + c.replaceAfter*time.Duration(min(1, len(c.lostMachines())))
	c.symptomAt = healed
	calm := c.await(cleanupLimit, func() bool {
		c.lookForSymptoms()
		c.excuseEpochsInDoubt()
		c.wellBy = max(healed+limit, c.feltUntil(c.completeFrom))
		if c.symptomAt > max(c.wellBy, c.feltUntil(c.endOfDoubt())) {
			c.violation("%v after healing, %s", (c.symptomAt - healed).Round(s), c.lastSymptom())
		}
		return c.Elapsed()-c.symptomAt >= calmSpan && c.pendingCleanup() == ""
	})
	c.wellBy = 0
	c.excuseFramesOnLostDisks()
	if !calm && c.violated == "" {
		c.violation("%v after healing, %s", cleanupLimit, c.pendingCleanup())
	}
	c.tally[fmt.Sprintf("seeds well within %2.0f s of healing", ((c.symptomAt-healed)/(5*s)*5*s+5*s).Seconds())]++
}

// feltUntil returns until when clients may notice the loss of seconds before end.
func (c *cluster) feltUntil(end reading.Second) time.Duration {
	return time.Duration(end+c.longestDelay-sim.StartTime)*s + afterLoss
}

// newestSealed is the newest second that should be sealed by now.
func (c *cluster) newestSealed() reading.Second {
	return reading.SecondOf(c.Millis()-int64(c.city.GraceMS)) - 1
}

func (c *cluster) lostMachines() []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !m.lost })
}

// lookForSymptoms finds the symptoms that consist of something not happening.
func (c *cluster) lookForSymptoms() {
	if err := c.unhealthy(); err != nil {
		c.symptom("%v", err)
	}
	for _, q := range c.queries {
		if q.acked == nil {
			c.symptom("%s is not acknowledged", q.row.ID)
		}
	}
	for _, q := range c.standing() {
		for _, sub := range c.subscribers {
			if due := max(q.row.FirstEnd, sub.lastOf(q)+reading.Second(q.row.Refresh)); sub.subscribesTo(q) && due+q.row.Delay < c.newestSealed()-1 {
				c.symptom("a subscriber waits for the window of %s that ends at %.0f", q.row.ID, at(due.Millis()))
			}
		}
	}
}

// pendingCleanup says what the coordinators have yet to put back to normal.
func (c *cluster) pendingCleanup() string {
	switch {
	case len(c.view.Plan) > 0:
		return fmt.Sprintf("the plan is still %v", c.view.Plan)
	case c.movingShard() >= 0:
		return fmt.Sprintf("shard %d is still moving: %+v", c.movingShard(), c.view.Homes[c.movingShard()])
	case len(c.view.Layouts) != 1:
		return fmt.Sprintf("the layouts are %v", c.view.Layouts)
	}
	for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
		g := c.view.Groups[id]
		if g.Retired && len(g.Members) == 0 {
			continue
		}
		if unsettled := c.unsettledEpoch(g); unsettled != "" {
			return unsettled
		}
		if seated := c.seated[id]; !slices.Equal(seated, slices.Sorted(slices.Values(g.Members))) {
			return fmt.Sprintf("group %d should be kept by %v, and is by %v", id, g.Members, seated)
		}
	}
	return ""
}

// rereadHistory asks fresh mergers for all of history, exactly, so that every saved reading has to come off a disk.
func (c *cluster) rereadHistory() {
	if c.violated != "" {
		return
	}
	c.sendingStopped = true
	c.mayBeIncomplete = nil
	c.dueThrough = c.newestSealed() - 1
	endCalm := c.expectFullyObserved()
	c.Run(6 * s)
	endCalm()
	c.Run(time.Duration(c.longestDelay) * s)
	c.logf("everything is started again, and asked about the past")
	c.powerOff(c.machines...)()
	var questions []*query
	kept := max(sim.StartTime-10, c.Second()+10-c.city.Schedule.Retention())
	span := 2 + (c.Second()-c.longestDelay-kept)/8
	for end := c.newestSealed() - c.longestDelay; end-span >= kept; end -= span {
		questions = append(questions, c.create(api.Query{
			Area: everywhere, Quantiles: []float64{0.1, 0.5, 0.9}, WindowS: int(span), RefreshS: 1, PatienceS: new(15.0),
			GraceMS: int(c.times().GraceMS(c.times().Late())),
		}, end))
	}
	answerTo := func(q *query) []api.Answer {
		if i := slices.IndexFunc(c.subscribers, func(sub *subscriber) bool { return sub.subscribesTo(q) }); i >= 0 {
			return c.subscribers[i].got[q]
		}
		return nil
	}
	c.await(40*s, func() bool { return !slices.ContainsFunc(questions, func(q *query) bool { return answerTo(q) == nil }) })
	for _, q := range questions {
		switch a := answerTo(q); {
		case len(a) == 0:
			c.violation("the question about the window ending %.0f is not answered", at(q.row.FirstEnd.Millis()))
		case a[0].Status == api.Gap, a[0].Status == api.Incomplete && a[0].StartMS >= c.completeFrom.Millis() && !c.isExcused(&a[0], q.row.Delay):
			c.violation("the window ending %.0f is %s for ever: %v%s, and the excuses are %v", at(a[0].EndMS), a[0].Status, a[0].Missing, a[0].Reason, c.excuses)
		}
	}
}

// audit checks all acks and answers against each other.
func (c *cluster) audit() {
	c.auditLate()
	for _, q := range c.queries {
		if q.acked == nil {
			continue
		}
		if kept := c.gatewayView.Queries[q.row.ID]; !q.deleted && !q.row.Once && (kept == nil || kept.Key != q.row.Key || kept.FirstEnd != q.row.FirstEnd) {
			c.violation("%s was acknowledged with key %d, and is now %+v", q.row.ID, q.row.Key, kept)
		}
		for _, sub := range c.subscribers {
			if !sub.subscribesTo(q) {
				continue
			}
			stream := c.record.Subscribe(q.acked, sub.beginsAfter(q))
			for _, a := range sub.got[q] {
				stream.Got(a)
			}
			if !q.deleted && !q.row.Once {
				stream.Due((c.dueThrough - q.row.Delay).Millis())
			} else if q.replacedBy != nil && q.lives() {
				// The next generation may take over the windows that still wait, but none may fall between the two.
				stream.Due(min(c.dueThrough.Millis(), q.replacedBy.row.Created-1000, q.replacedBy.row.FirstEnd.Millis()-1))
			}
		}
	}
	result := c.record.Check(context.Background())
	c.tally["answers checked exactly"] += result.Checked
	c.tally["answers checked loosely, for readings with status unknown"] += result.Undecided
	for _, fault := range result.Examples {
		c.violation("%s: %s, window ending %.0f: %s", fault.Kind, fault.Query, at(max(fault.EndMS, sim.StartTime.Millis())), fault.Detail)
	}
}
