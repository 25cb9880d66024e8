package epoch

import "github.com/gridline/gridline/internal/model/reading"

const (
	// clockLeadMS is further ahead of the stations' time than any mark or note, with room for clocks that differ a little.
	clockLeadMS = MaxLeadMS + 2000
	// nearMS is how far ahead an epoch may be opened. Waiting lets a ban, or a member that returns, bring it nearer.
	nearMS = clockLeadMS + 2000
)

// Open returns the second at which a group's next epoch may start, and false if there is none yet, or it is not near.
// The caller commits it as the new row's First, and as the End of each row that has none.
//
// epochs are all of the group's, and replies may be about any of them. now is in Unix milliseconds: the stations' time, or the time of the
// group's record plus the time since that was recorded, whichever is later. With whole evidence the stations' time will do.
func Open(epochs []Epoch, replies []Reply, now int64, graceMS int) (first reading.Second, ok bool) {
	first = reading.SecondOf(now) - reading.Second(graceMS/1000) // With a long grace, the readings of an outage can still be saved.
	for i := range epochs {
		e := &epochs[i]
		first = max(first, e.First, e.End, e.Record.Second+1)
		if e.Closed || e.End != 0 {
			continue
		}
		if !e.Frozen {
			return 0, false
		}
		first = max(first, e.pastLastMark(e.testimonies(replies), now))
	}
	return first, first <= reading.SecondOf(now+nearMS)
}

// pastLastMark returns a second that no pair of a frozen epoch has marked, or ever will. The more members are known to have stopped, the
// earlier that is. docs/replication.md has the table of cases.
func (e *Epoch) pastLastMark(all []testimony, now int64) reading.Second {
	var mark, note reading.Second
	for _, t := range all {
		if t.counts() {
			mark, note = max(mark, t.Mark), max(note, t.Note)
		}
	}
	// An old or empty disk understates the mark and the note. But its process accepted neither if it was far ahead of the clocks, and has
	// accepted none since it stopped. So the time at which it stopped bounds both.
	now -= stoppedForMS(all)
	byClock := reading.SecondOf(now + clockLeadMS)
	past := e.Ceilings.Long + 1
	switch {
	case whole(all):
		return min(past, mark+1)
	case stopped(all):
		return min(past, max(note+1, mark+1, byClock))
	case anyStopped(all):
		// The other two may go on, but without this member's notes they cannot pass the short ceiling.
		return min(past, max(e.Ceilings.Short+1, note+1, mark+1, byClock))
	}
	return past
}
