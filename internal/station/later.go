package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/spool"
)

// A later frame is a function of the arrivals from its own second to its due second, so any member can make it. The writer does so as
// soon as it has sealed the due second, and sends it to the mergers and the other members. Another member makes only the frames that
// it has gone without: when a merger asks for them, or when repair has had its chance.

const (
	// repairedWithin is how many seconds that takes.
	repairedWithin = 50
	// framesAtOnce is how many are made together. Those of graces up to shortDelay, which most windows need, do not wait for longer ones.
	framesAtOnce, shortDelay = 6, 60
	// stepsAtOnce bounds the work on seconds without readings, of which an outage leaves many, so that it holds up no seal.
	stepsAtOnce = 256
	// passedAtOnce bounds a round's look at the frames that were passed over.
	passedAtOnce = 2048
)

// A laterGrace is how far a group has got with the frames of one grace. Its seconds are due seconds.
type laterGrace struct {
	schedule.Grace
	firstDue reading.Second   // earlier frames are no longer made
	asked    reading.Second   // a merger has asked for those up to here
	held     spool.Seconds    // the store has had these, or they cannot be made
	passed   []reading.Second // those of held that were passed over for want of a second that may yet come
	synced   syncedThrough
	reader   *ledger.Reader // of punctual readings. Each grace has its own, so that it reads the seconds in order.
	lastUsed reading.Second // the newest that had readings
	ahead    *pastRead      // for the next frame
}

// laterFrames is a group's part in the later graces.
type laterFrames struct {
	graces      []*laterGrace // the city's
	past        *past
	laterDue    bool // something has happened that may let more be done
	making      bool
	joinedAt    time.Duration
	undelivered [][]byte
	unkept      [][]byte // Storing them waits for a round, since all answers are being made just after a seal.
}

// followGraces takes up those that are new to the view.
func (g *group) followGraces() {
	for i, grace := range g.station.view.City.Schedule.Later() {
		if i == len(g.graces) || g.graces[i].Grace != grace {
			g.graces = slices.Insert(g.graces, i, &laterGrace{Grace: grace, firstDue: grace.Due(grace.From), synced: syncedThrough{}, reader: g.ledger.NewReader(nil)})
		}
	}
}

// newestOver returns the newest second that is known to be sealed or without an epoch. Earlier ones may be in doubt.
func (g *group) newestOver() (newest reading.Second) {
	epochs := g.row().Epochs
	for i := range epochs {
		newest = max(newest, epochs[i].First-1, epochs[i].Record.Second)
	}
	for _, seat := range g.seats {
		newest = max(newest, seat.newestSeal())
	}
	return newest
}

// followExpiry gives up the later frames of the seconds whose first frames are about to expire. That goes by the store's age, which follows
// neither a leap of the clocks nor a long stop at once. It returns the oldest second that is within the retention of the newest.
func (g *group) followExpiry(newest reading.Second) (retained reading.Second) {
	s := g.station
	retained = newest - s.view.City.Schedule.Retention() - framestore.Margin/2
	kept := min(retained, s.frames.HeldFrom(g.id)-s.view.City.Schedule.Last().Delay)
	if oldest := s.frames.Oldest(g.series(0)); oldest > 0 { // An empty store has no age.
		kept = min(kept, oldest+framestore.Margin/2)
	}
	for _, grace := range g.graces {
		grace.firstDue = max(grace.firstDue, grace.Due(kept))
	}
	return retained
}

// mayHaveSaved reports false for a second that the station has in neither its store nor a log, unless it was near the end of an outage.
func (g *group) mayHaveSaved(at, due reading.Second) bool {
	return g.station.frames.Has(g.series(0), at) || g.hasNoEpoch(at) && g.epochAt(at) != g.epochAt(due) ||
		slices.ContainsFunc(g.seats, func(seat *seat) bool { return seat.Base().Second < at && at <= seat.Mark() })
}

// advanceLater makes the frames that are due and can be made, and reads what the others need.
func (g *group) advanceLater(now node.Now) {
	if len(g.graces) == 0 {
		return
	}
	if err := g.past.delayed.Err(); err != nil {
		g.restartPast(now, err)
	}
	s, times, writing := g.station, g.station.view.City.Schedule, g.newestWriter() != nil
	// The first pass may take in seconds without an epoch, which the second needs.
	for pass := 0; pass < 2 && g.laterDue && (writing || slices.Contains(g.row().Members, s.ID)); pass++ {
		g.laterDue = false
		over := g.newestOver()
		newest, from := min(over, s.schedule.Sealable(s.schedule.Clock(now)+onTime.Milliseconds())), ownership.Forever
		retained := g.followExpiry(newest)
		var jobs []*frameJob
		for _, grace := range g.graces {
			from = min(from, grace.From)
			through := newest
			if !writing && now.Mono-g.joinedAt > repairedWithin*time.Second {
				through = max(min(grace.asked, newest), newest-repairedWithin)
			} else if !writing {
				through = min(grace.asked, newest)
			}
			jobs = g.planFrames(now, grace, retained, through, jobs)
		}
		g.makeFrames(now, jobs)
		if writing {
			g.loadPast(now, max(from, newest-times.Horizon()-1), over)
		}
		g.delayed.Retry(now)
	}
}

// A frameJob makes one later frame that may have readings.
type frameJob struct {
	*pastRead
	grace  *laterGrace
	silent []city.StationID
	plain  []byte
}

// planFrames goes through a grace's missing frames, newest first. It makes those without readings at once, and adds jobs for others.
// Before retained it leaves out those of a long outage, which may be millions.
func (g *group) planFrames(now node.Now, grace *laterGrace, retained, through reading.Second, jobs []*frameJob) []*frameJob {
	s, p, loadedFrom, steps := g.station, g.past, ownership.Forever, 0
	for due := range grace.held.Missing(grace.firstDue, through) {
		at := due - grace.Delay
		if steps == stepsAtOnce {
			g.laterDue = true
			break
		}
		if has := s.frames.Has(g.series(grace.Delay), due); has || at < retained && !g.mayHaveSaved(at, due) {
			if grace.held.Add(due); !has && !g.hasNoEpoch(at) {
				grace.passed = append(grace.passed, due)
			}
			steps++
			continue
		}
		if second := p.seconds[at]; second == nil || slices.Contains(second.graces, grace.Delay) && !p.known.Covers(at, due) {
			g.loadPast(now, at, min(due, loadedFrom-1))
			loadedFrom = at
			continue
		}
		full := g.making || len(jobs) == framesAtOnce || len(jobs) > 0 && jobs[0].grace.Delay <= shortDelay && grace.Delay > shortDelay
		if second := p.pastOf(at); !second.MayHave(grace.Delay, p.lags[at]) {
			g.keepLater(now, grace, due, second.Frame(grace.Delay, p.silentAtEnd(at, grace.Delay)...))
			steps++
		} else if !full && g.canRead(at, due) {
			job := &frameJob{grace: grace, silent: p.silentAtEnd(at, grace.Delay)}
			if grace.ahead != nil && grace.ahead.At == at {
				job.pastRead, grace.ahead = grace.ahead, nil
				job.delayed = p.delayed.Reader(at)
			} else {
				job.pastRead = g.readPast(at, grace.reader)
			}
			jobs, grace.lastUsed = append(jobs, job), max(grace.lastUsed, due)
		}
	}
	return jobs
}

// takeUpPassed looks again at some of the frames that were passed over. Their seconds may since have been settled, or copied from another station.
func (g *group) takeUpPassed(grace *laterGrace) {
	for range min(len(grace.passed), passedAtOnce) {
		due := grace.passed[0]
		grace.passed = grace.passed[1:]
		switch at := due - grace.Delay; {
		case due < grace.firstDue:
		case g.mayHaveSaved(at, due):
			grace.held.Remove(due)
		case !g.hasNoEpoch(at):
			grace.passed = append(grace.passed, due)
		}
	}
}

// makeFrames runs some jobs. First it sends the frames that needed none.
func (g *group) makeFrames(now node.Now, jobs []*frameJob) {
	s, p := g.station, g.past
	if g.deliverLater(now); len(jobs) == 0 {
		return
	}
	g.making = true
	s.Env.Background(func() {
		for _, job := range slices.Backward(jobs) { // oldest first
			job.run(func(second *ledger.Past) { job.plain = second.Frame(job.grace.Delay, job.silent...) })
		}
	}, func(now node.Now) {
		g.making, g.laterDue = false, true
		for _, job := range jobs {
			if g.finishRead(now, p, job.pastRead); job.plain != nil {
				g.keepLater(now, job.grace, job.grace.Due(job.At), job.plain)
			} else if job.unreadable != nil {
				job.grace.held.Add(job.grace.Due(job.At))
			}
		}
		g.deliverLater(now)
	})
}

// readAhead loads the punctual readings that the frames of a due second will probably need, so that those are made sooner after its seal.
func (g *group) readAhead(now node.Now, due reading.Second) {
	var reads []*pastRead
	for _, grace := range g.graces {
		if grace.ahead != nil {
			g.finishRead(now, g.past, grace.ahead)
			grace.ahead = nil
		}
		if at := due - grace.Delay; grace.lastUsed == due-1 && g.canRead(at, at) {
			grace.ahead = g.readPast(at, grace.reader)
			reads = append(reads, grace.ahead)
		}
	}
	if g.making = len(reads) > 0; g.making {
		g.station.Env.Background(func() {
			for _, read := range reads {
				read.loadPunctual()
			}
		}, func(node.Now) { g.making, g.laterDue = false, true })
	}
}

func (g *group) keepLater(now node.Now, grace *laterGrace, due reading.Second, plain []byte) {
	s := g.station
	if grace.held.Add(due); s.isRecent(now, due) {
		g.undelivered, g.unkept = append(g.undelivered, plain), append(g.unkept, plain)
	} else {
		s.frames.Add(now, plain)
		s.frames.Advertise(g.id)
	}
}

// pushLater stores the frames that have been delivered, and sends them to the other members.
func (g *group) pushLater(now node.Now) {
	s, copies := g.station, new(wire.LaterCopies)
	for _, plain := range g.unkept {
		compressed := s.frames.Compress(plain)
		s.frames.AddCompressed(now, plain, compressed)
		copies.Compressed = append(copies.Compressed, compressed)
	}
	for _, id := range g.row().Members {
		if id != s.ID && len(g.unkept) > 0 {
			s.Env.Send(id.Name(), copies)
		}
	}
	g.unkept = nil
}

func (g *group) deliverLater(now node.Now) {
	if len(g.undelivered) > 0 {
		g.station.delivery.DeliverLater(now, g.id, g.undelivered)
		g.undelivered = nil
	}
}

// laterRound is a round's work for the later graces.
func (g *group) laterRound(now node.Now) {
	g.pushLater(now)
	g.spill()
	for _, grace := range g.graces {
		g.takeUpPassed(grace)
	}
	if times := g.station.schedule; times.CommitAt >= times.CloseAt && !g.making {
		g.readAhead(now, times.Sealing())
	}
	g.laterDue = true
	g.delayed.Retry(now)
	g.evictFinals(now)
}

// forgetPast drops what is known of the seconds whose arrivals have expired.
func (g *group) forgetPast() {
	if g.followExpiry(g.newestOver()); g.newestWriter() == nil && !slices.Contains(g.row().Members, g.station.ID) {
		g.dropPast()
	}
	g.past.forget(g.station.arrivals.Oldest(g.series(wire.ArrivalsDelay)))
	for _, grace := range g.graces {
		grace.held.Forget(grace.firstDue)
	}
}

// receiveLater keeps the later frames that another station has just made.
func (s *Station) receiveLater(now node.Now, from string, m *wire.LaterCopies) {
	for _, compressed := range m.Compressed {
		f, plain, ok := s.decompress(compressed)
		_, isGrace := s.view.City.Schedule.Find(f.Delay)
		sender, _ := city.StationNamed(from)
		if !s.isRecent(now, f.Due()) && !slices.Contains(s.view.Groups[f.Group].Members, sender) {
			continue // A former member must not get ahead of the repair from the present ones.
		}
		if ok && isGrace && f.Delay > 0 && f.Due() <= s.schedule.Second(now) && s.frames.Believes(from, f.Group, f.Due()) &&
			!s.frames.Has(wire.Series{Group: f.Group, Delay: f.Delay}, f.Due()) {
			s.frames.AddCompressed(now, plain, compressed)
		}
	}
}

// noteFetch has the station make the later frames that a merger wants, unless the writer's may still come.
func (s *Station) noteFetch(now node.Now, m *wire.FetchRequest) {
	g := s.findGroup(m.Group)
	if g == nil {
		return
	}
	if m.Delay > 0 && s.isRecent(now, m.To+m.Delay+1) {
		g.pushLater(now)
	}
	for _, grace := range g.graces {
		if through := min(grace.Due(m.To), s.schedule.Sealing()-pushedWithin); grace.Delay == m.Delay && through > grace.asked {
			grace.asked, g.laterDue = through, true
		}
	}
}
