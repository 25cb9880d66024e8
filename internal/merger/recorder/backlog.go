package recorder

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/source"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A backlog is the bins that are older than the retention and may not be in the store, because the store, the mergers or some stations
// were away. The stations hold those bins' frames until some recorder of each territory reports that it has passed them.
//
// The bins are checked and remade like any others. A sweep goes through the backlog from its oldest bin, one part at a time, and a
// part is a retention's worth of bins. A row that cannot be made is of one of two kinds:
//
//   - Its readings may yet come, say from a station that is away. The row waits for the next sweep, and only the homes of its query go
//     on holding their frames.
//   - It can never be made, say because its group is lost. Such rows would hold frames until the disks were full. So the rest of a
//     part is given up once the store has worked for a while, and several tries have added no row.
type backlog struct {
	from reading.Second // each row that arrived earlier is stored, given up, or waits
	to   reading.Second // the end of the part that is being worked on
	more bool           // another part follows

	first   reading.Second // where the backlog began; the recorder knows nothing of earlier rows
	counted uint64         // the backlog covers only the queries up to this key

	// The seconds that have passed, and the rounds of remakes that have begun, since the part last got a row or the store last failed.
	seconds, rounds, slowRounds int

	awaitedTo map[uint64]reading.Second // by first key: the second of arrival before which this sweep has found the query's rows to wait
	end       reading.Second            // of this sweep, once it has found a wait; otherwise 0
	waits     waits                     // the waits that this sweep has found
	swept     waits                     // the waits that the last finished sweep found
	sweptTo   reading.Second            // how far the last finished sweep got
}

// waits are the rows that a sweep has passed because their readings are out of reach.
type waits struct {
	from  reading.Second // the first bin of arrival; 0 if there is none
	homes map[city.StationID]bool
	cause string
}

const (
	leastBacklogPatience = 60 // seconds; it is a quarter of the retention if that is longer
	backlogRounds        = 3  // rounds of remakes that must have begun before a part is given up, so that two have tried every row
)

func (r *Recorder) backlogPatience() int { return max(leastBacklogPatience, r.View.City.RetentionS/4) }

// Before returns the second of arrival before which the territory's history needs no frames, or 0 if the recorder cannot tell.
func (r *Recorder) Before() reading.Second {
	if b := &r.backlog; b.waits.from != 0 {
		return b.waits.from
	}
	return r.backlog.from
}

// Waiting returns the homes of the queries whose bins wait for readings, and the second of arrival before which the others' frames are not needed.
func (r *Recorder) Waiting() ([]city.StationID, reading.Second) {
	b := &r.backlog
	switch {
	case b.sweptTo > b.from:
		return slices.Sorted(maps.Keys(b.swept.homes)), b.sweptTo
	case b.waits.from != 0:
		return slices.Sorted(maps.Keys(b.waits.homes)), b.from
	}
	return nil, b.from
}

// Counted returns the key of the newest query for which Before and Waiting hold.
func (r *Recorder) Counted() uint64 { return r.backlog.counted }

// Began returns the second of arrival before which Before and Waiting say nothing, or 0.
func (r *Recorder) Began() reading.Second { return r.backlog.first }

// reopenBacklog moves the backlog back to firstBin, the first bin of the queries that have been admitted since the last call, so that
// their rows are checked too. Their frames are still held, since no report has covered those queries (see Counted). No job may be
// running.
func (r *Recorder) reopenBacklog(firstBin reading.Second) {
	b := &r.backlog
	if hold := r.View.Cluster.Recorded; hold != 0 && hold < b.first { // The cluster's first hold is from before a stop.
		b.first, firstBin = hold, hold
	}
	if from := max(firstBin, b.first, r.View.Cluster.Recorded); from < b.from {
		b.from, b.sweptTo = from, min(b.sweptTo, from)
		b.moveTo(from)
		if b.waits.from >= from {
			b.waits.from, b.end = 0, 0
		}
	}
	b.counted = r.Queries.Counted()
}

// tickBacklog is called for each new second. It moves the backlog up to the coordinators' hold, and counts the time for which the
// store has worked. It counts calls and not seconds: the newest second jumps ahead when a merger has been cut off, and the jump would
// use up the backlog's patience before anything had been tried.
func (r *Recorder) tickBacklog() {
	b, cluster := &r.backlog, &r.View.Cluster
	if b.from == 0 && cluster.Recorded == 0 {
		b.from = r.View.FirstHold(r.newest)
		b.first = b.from
	}
	storeAway := r.failure != nil || r.storeIsSlow()
	b.seconds++
	if cluster.Recorded > b.from || storeAway {
		b.moveTo(cluster.Recorded)
	}
	if storeAway && r.Queries.Loaded() && r.compiling+len(r.departed) == 0 && !slices.ContainsFunc(r.Queries.All(), isRecorded) { // No check can tell that nothing is missing.
		b.moveTo(r.View.City.Schedule.Retained(r.newest) / r.bin * r.bin)
	}
}

// causeToWait says in a sentence why the rows that a read has left incomplete must not be given up. It returns "" if the read was
// complete, or if the missing frames cannot come. While the archive is on, the archiver waits for absent groups, and the rows are
// later made from the archive. History then waits only if this merger is getting frames from no group at all.
func (r *Recorder) causeToWait(read source.Result) string {
	switch {
	case read.Complete() || r.View.Cluster.Archives(read.From) && r.newest <= r.Delivered()+pending.LiveSeconds:
		return ""
	case len(read.Unheard) > 0:
		return fmt.Sprintf("History waits for readings that %s may have. Start that station, or forget it if its disk is lost for good.", read.Unheard[0].Name())
	case read.MayCome:
		return fmt.Sprintf("History waits for seconds of %s that are not settled yet.", read.Home.Name())
	}
	return ""
}

// noteAwaited records the queries for which a finished remake lacked frames that may yet come. All homes of such a query must go on
// holding their frames, since its rows need them all.
func (b *backlog) noteAwaited(m *remake) {
	if len(m.awaited) == 0 || m.to <= b.from || m.from >= b.to {
		return
	}
	if b.awaitedTo == nil {
		b.awaitedTo, b.waits.homes = map[uint64]reading.Second{}, map[city.StationID]bool{}
	}
	waiting := make([]bool, len(m.queries))
	for _, home := range slices.Sorted(maps.Keys(m.awaited)) {
		b.waits.cause = m.awaited[home]
		for _, t := range m.touched[home] {
			key := m.queries[t.query].HistoryKey()
			waiting[t.query], b.awaitedTo[key] = true, max(b.awaitedTo[key], min(m.to, b.to))
		}
	}
	for home, touches := range m.touched {
		if slices.ContainsFunc(touches, func(t touch) bool { return waiting[t.query] }) {
			b.waits.homes[home] = true
		}
	}
}

// moveTo advances the backlog to a second, never back, and restarts the counts that lead to giving a part up.
func (b *backlog) moveTo(from reading.Second) {
	b.from, b.seconds, b.rounds, b.slowRounds = max(b.from, from), 0, 0, 0
}

// listBacklog chooses the part to work on, and returns the starts of its bins. It leaves out bins that are not over by end, and skips
// the middle of a stop.
func (r *Recorder) listBacklog(end reading.Second) (bins []reading.Second) {
	b, times := &r.backlog, r.View.City.Schedule
	last := min(times.Retained(r.newest), end-r.bin)
	most := max(reading.Second(r.View.City.RetentionS), remakeSpan, r.bin) / r.bin
	for b.to = b.from; b.to <= last && len(bins) < int(most); {
		if needed := r.View.NextNeededBin(b.to); needed > b.to {
			b.to = min(needed, (last/r.bin+1)*r.bin)
		} else {
			bins, b.to = append(bins, b.to), b.to+r.bin
		}
	}
	b.more = b.to <= last
	return bins
}

// passBacklog advances the backlog, after a check, to the first bin that lacks a row which may still be made in this sweep. If the
// part is hopeless it gives up the rest of the part. At the end of a sweep it returns to the first row that waits. It reports whether
// the backlog has moved to another part, which then needs a check of its own.
func (r *Recorder) passBacklog(c *check) bool {
	b := &r.backlog
	from, awaited := b.firstMissing(c, r.isExcused)
	hopeless := b.rounds >= backlogRounds && b.seconds >= r.backlogPatience() && (b.slowRounds >= backlogRounds || !r.SpareRoom())
	r.reviewSuspended(c, hopeless)
	if hopeless && from < b.to && r.givingUp.toNote == nil {
		r.giveUpUnreadable(c)
		from = b.to
	} else if b.more && from > b.to {
		from = b.to
	}
	if awaited < from && b.waits.from == 0 {
		b.waits.from, b.end = awaited, r.View.City.Schedule.Retained(r.newest)
	}
	if from > b.from || from >= b.to {
		b.moveTo(from)
	}
	if (from < b.to || b.more) && (b.end == 0 || from < b.end) {
		return from >= b.to
	}
	b.swept, b.sweptTo, b.waits, b.awaitedTo, b.end = b.waits, b.from, waits{}, nil, 0
	if b.swept.from == 0 {
		b.swept = waits{}
		return false
	}
	b.from = min(b.from, max(b.swept.from, r.View.Cluster.Recorded))
	return true
}

// firstMissing returns two bins of arrival of the backlog: the first that lacks a row to be made now, and the first that lacks a row
// that waits for its readings. Each is the check's end if there is no such bin.
func (b *backlog) firstMissing(c *check, excused func(*expected, reading.Second) bool) (wanted, awaited reading.Second) {
	wanted, awaited = c.to, c.to
	for _, e := range c.lacking {
		awaitedTo := b.awaitedTo[e.firstKey]
		for row := range e.absent.Rows() {
			switch {
			case row.Arrival < b.from:
			case row.Arrival < awaitedTo:
				awaited = min(awaited, row.Arrival)
			case !excused(&e, row.Arrival):
				wanted = min(wanted, row.Arrival)
			}
		}
	}
	return wanted, awaited
}

// problem says in a sentence what history waits for, if anything.
func (b *backlog) problem() string {
	if b.waits.from != 0 {
		return b.waits.cause
	}
	return b.swept.cause
}
