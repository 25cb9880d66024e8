package client

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// This file sends a submission's readings until each has a final status. A reading counts once however often it is sent, so resending is
// always safe, and the care goes into not adding load to a cluster in trouble: resends pause, and draw on a budget (budget.go). A reading
// is live until its second is sealed, and savable until late_s after that. Live readings go first.

const (
	// The pause before a reading that is not live is sent again doubles each time.
	firstPause, longestPause = 250 * time.Millisecond, 8 * time.Second
	// A reading that is live, or about to be too late, waits no longer than this.
	longestLivePause = time.Second
	// A reading that is this far ahead, or still early after this long, cannot have been saved by an earlier attempt.
	surelyEarly = time.Minute
	// pollInterval is how often the attempts that wait are looked at.
	pollInterval = 50 * time.Millisecond
	// The interval is at least pollCosts times what the last look took, since an outage can leave a million attempts.
	pollCosts = 10
	// A hedge is a copy that is sent to a second station while the first is silent. A hedge
	// of at most smallHedge readings may use the budget's free allowance.
	smallHedge = 256
	// After mostSilences periods of silence a station is left, even if the budget allows no hedge.
	mostSilences = 3
)

// A stock is the readings from which attempts are made: at first the caller's, and once most of those are settled, a copy of some of the rest.
// So a few unsettled readings do not keep a whole call in memory.
type stock struct {
	readings []Reading
	inCall   []int32 // of a copy, each reading's index among the caller's
}

// An attempt is one batch of a submission's readings. It is sent once, and to a second station if the first falls silent.
type attempt struct {
	*submission
	stock
	indexes        []int32 // of its readings, in the stock
	oldest, newest int64   // of its readings' times
	priority       int64   // among waiting attempts; the lowest goes first

	tries     int          // how many attempts came before it
	charged   bool         // sending it draws on the retry budget
	notAt     *stationLink // the station at which the previous attempt failed, and which this one avoids
	scouts    bool         // it has failed so often that it tries the scout
	notBefore time.Time

	copies int // that wait for an ack
	hedged bool
	ended  bool
}

func newAttempt(sub *submission, from stock, indexes []int32) *attempt {
	a := &attempt{submission: sub, stock: from}
	a.narrow(indexes)
	return a
}

func (s stock) indexInCall(i int32) int32 {
	if s.inCall == nil {
		return i
	}
	return s.inCall[i]
}

// status returns the place for the status of one of the stock's readings.
func (a *attempt) status(i int32) *ReadingStatus { return &a.statuses[a.indexInCall(i)] }

// followedBy returns a new attempt for some of a's readings.
func (a *attempt) followedBy(indexes []int32) *attempt {
	next := newAttempt(a.submission, a.stock, indexes)
	next.shrinkStock()
	return next
}

// shrinkStock gives an attempt that has not been sent a copy of its own readings, if most of its stock is settled.
func (a *attempt) shrinkStock() {
	if 2*a.open > len(a.readings) {
		return
	}
	few := stock{make([]Reading, len(a.indexes)), make([]int32, len(a.indexes))}
	for j, i := range a.indexes {
		few.readings[j], few.inCall[j] = a.readings[i], a.indexInCall(i)
	}
	a.stock, a.indexes = few, firstIndexes(len(a.indexes))
}

// narrow sets the readings of an attempt that has not been sent.
func (a *attempt) narrow(indexes []int32) {
	a.indexes, a.oldest, a.newest = indexes, math.MaxInt64, 0
	for _, i := range indexes {
		a.oldest, a.newest = min(a.oldest, a.readings[i].Time), max(a.newest, a.readings[i].Time)
	}
}

// certainty ranks the statuses, and a reading's status is replaced by one of a higher rank. Shed and Early say only that one request did
// not save the reading. So they do not replace an Unknown from another request, which may have saved it.
func certainty(status ReadingStatus) int {
	switch status {
	case Shed:
		return 0
	case Early:
		return 1
	case Unknown:
		return 2
	}
	return certain
}

const certain = 3 // a final status

// record takes the statuses of one ack, and returns how many readings they gave a final status, and how many are without one.
func (a *attempt) record(statuses []ReadingStatus) (learnt, open int) {
	for j, i := range a.indexes {
		status := a.status(i)
		was, is := certainty(*status), certainty(statuses[j])
		if is > was || statuses[j] == Early && *status == Unknown && a.isSurelyEarly(i) {
			*status = statuses[j]
		}
		switch {
		case was == certain:
		case is == certain:
			learnt++
		default:
			open++
		}
	}
	return learnt, open
}

// isSurelyEarly reports whether Early settles a reading that was Unknown. Otherwise one with a wrong date would be resent for ever.
func (a *attempt) isSurelyEarly(i int32) bool {
	return a.readings[i].Time > time.Now().Add(surelyEarly).UnixMilli() || time.Since(a.began) > surelyEarly
}

// start sends an attempt, or has it wait.
func (r *route) start(now time.Time, a *attempt) {
	a.attempts++
	if !r.trySend(now, a) {
		r.waiting.add(a)
		r.setTimer()
	}
}

func (r *route) setTimer() {
	if !r.timerSet && len(r.waiting.attempts) > 0 {
		r.timerSet = true
		time.AfterFunc(max(pollInterval, min(pollCosts*r.lastPoll, longestLivePause)), func() {
			r.lock()
			defer r.unlock()
			r.timerSet = false
			r.sendWaiting()
		})
	}
}

// sendWaiting sends what it can of the attempts that wait, the live ones first.
func (r *route) sendWaiting() {
	defer r.setTimer()
	now := time.Now()
	if r.fatal == nil && now.Sub(r.polledAt) < r.giveUpInterval() && r.pick(now, nil) == nil && r.own.pick(now, nil) == nil {
		return
	}
	priority := func(a *attempt) int64 { return r.priority(now, a) }
	send := func(a *attempt) bool {
		sent := r.trySend(now, a)
		if !sent { // The rest of its call may have been settled while it waited.
			a.shrinkStock()
		}
		return sent
	}
	// Priorities change only when a second is sealed.
	if r.fatal != nil || r.liveFrom(now) != r.liveFrom(r.allSeenAt) || now.Sub(r.allSeenAt) >= r.giveUpInterval() {
		r.allSeenAt = now
		r.waiting.lookAtAll(priority, send)
	} else {
		r.waiting.look(now, priority, send)
	}
	r.polledAt, r.lastPoll = now, time.Since(now)
}

// giveUpInterval is how often the attempts that cannot be sent are looked at, since some may have to be given up.
func (s *Sender) giveUpInterval() time.Duration {
	return min(cmp.Or(s.options.GiveUpAfter/10, longestLivePause), longestLivePause)
}

// trySend sends an attempt, in several batches if the uplink asks for smaller ones. It reports true if nothing is left to send, also
// because the submission has ended, and false if the attempt, or what remains of it, must wait.
func (r *route) trySend(now time.Time, a *attempt) bool {
	if limit := r.options.GiveUpAfter; r.fatal != nil || limit > 0 && now.Sub(a.began) > limit {
		r.abandon(a.submission)
	}
	if a.settled == nil {
		return true
	}
	if now.Before(a.notBefore) {
		return false
	}
	link := r.pickFor(now, a)
	for link != nil && r.hasRoom(now, a, link) {
		size := len(a.indexes)
		if a.newest < r.liveFrom(now) {
			r.pingIfDue(link)
			if !link.uplink.hasRoom() {
				break
			}
			size = min(size, link.uplink.nextSize())
		}
		if a.charged && !r.afford(now, size, true) {
			break
		}
		if size == len(a.indexes) {
			return r.write(now, a, link)
		}
		first := *a
		first.narrow(a.indexes[:size])
		if !r.write(now, &first, link) {
			break
		}
		a.attempts++
		a.narrow(a.indexes[size:])
	}
	return false
}

var batchPool = sync.Pool{New: func() any { return new([]Reading) }}

// write sends one copy of an attempt, and reports whether the stream took it.
func (r *route) write(now time.Time, a *attempt, link *stationLink) bool {
	batch := a.readings
	if len(a.indexes) < len(batch) {
		buffer := batchPool.Get().(*[]Reading)
		defer batchPool.Put(buffer)
		batch = (*buffer)[:0]
		for _, i := range a.indexes {
			batch = append(batch, a.readings[i])
		}
		*buffer = batch
	}
	old := 0
	if a.newest < r.liveFrom(now) {
		old = len(batch)
	}
	stream, charged := link.stream, a.charged || a.hedged
	uplink := r.uplinkOf(link)
	sent := tally{live: uplink.sent.live + len(batch) - old, old: uplink.sent.old + old}
	liveAhead := sent.live - uplink.arrived.live
	err := stream.Send(batch, func(statuses []ReadingStatus) {
		r.lock()
		defer r.unlock()
		reopened := old > 0 && link.window.release(statuses, now, time.Now(), time.Since(now) < promptSilences*r.options.Silence)
		if old == 0 && stream.Err() == nil {
			r.noteLive(uplink, liveAhead, time.Since(now))
		}
		r.acknowledged(a, link, statuses, charged, stream.Err() != nil)
		r.hangUpIfDismissed(link)
		r.noteArrival(uplink, sent)
		if reopened {
			r.sendWaiting()
		}
	})
	if err != nil {
		return false
	}
	if a.tries > 0 || a.hedged {
		r.resent += uint64(len(batch))
	}
	a.copies++
	if a.copies == 1 {
		a.unacked = append(a.unacked, a)
	}
	link.window.used += old
	link.unacked[a] = true
	uplink.sent = sent
	if old > 0 {
		r.pingIfDue(link)
	}
	return true
}

// acknowledged takes the ack of one copy of an attempt. If the connection broke first, the statuses are all Unknown.
func (r *route) acknowledged(a *attempt, link *stationLink, statuses []ReadingStatus, charged, broken bool) {
	now := time.Now()
	delete(link.unacked, a)
	a.copies--
	link.noteAck(now, statuses, a.tries == 0 && a.newest >= r.savableFrom(a.began))
	r.checkGraces(now, link, statuses)
	if a.ended || a.settled == nil {
		return
	}
	learnt, open := a.record(statuses)
	r.budget.earn(now, learnt, charged)
	r.release(a.submission, learnt)
	if open > 0 && a.copies > 0 {
		return
	}
	a.ended = true
	a.unacked = slices.DeleteFunc(a.unacked, func(other *attempt) bool { return other == a })
	if open > 0 {
		resent := r.retry(now, a, link, broken)
		r.release(a.submission, open-resent)
	}
	r.finish(a.submission)
}

// retry starts the next attempts, after an ack from link has left some readings without a final status. Unknown readings are always sent
// again. Shed ones are sent again while late_s lets them be saved, or once at another station if a whole live batch was shed. broken says
// that the connection broke before the ack. It returns how many readings are sent again.
func (r *route) retry(now time.Time, a *attempt, link *stationLink, broken bool) (resent int) {
	with := func(status ReadingStatus, from int64) *attempt {
		next := a.followedBy(slices.DeleteFunc(slices.Clone(a.indexes), func(i int32) bool { return *a.status(i) != status || a.readings[i].Time < from }))
		next.tries = a.tries + 1
		if !r.staysAtWriter(now, next, link) {
			next.notAt, next.scouts = link, next.tries >= mostAvoided
		}
		// What a broken connection had is lost, so sending it elsewhere adds no load.
		next.charged = !broken || a.tries > 0
		return next
	}
	hasty := a.newest >= r.liveFrom(now) && a.tries < 2
	if next := with(Unknown, math.MinInt64); len(next.indexes) > 0 {
		if !hasty {
			r.pause(now, next)
		}
		resent = len(next.indexes)
		r.start(now, next)
	}
	// A station that sheds a whole batch has a trouble of its own, such as a full uplink, so the batch gets one more chance at once.
	if other := r.pick(now, link); hasty && a.tries == 0 && other != nil && other != link {
		if next := with(Shed, math.MinInt64); len(next.indexes) == len(a.indexes) && r.afford(now, len(next.indexes), false) && r.write(now, next, other) {
			a.attempts++
			return len(next.indexes)
		}
	}
	if r.times.Late() == 0 {
		return resent
	}
	if next := with(Shed, r.savableFrom(now)); len(next.indexes) > 0 {
		if !link.window.takesMost() {
			link.window.closedUntil = now.Add(firstPause)
		}
		r.pause(now, next)
		resent += len(next.indexes)
		r.start(now, next)
	}
	return resent
}

// pause sets when a resend may go, by exponential backoff with jitter. The pause is kept short for readings that are live, or will soon be
// too late to be saved.
func (s *Sender) pause(now time.Time, a *attempt) {
	pause := min(firstPause<<min(a.tries-1, 8), longestPause)
	lastChance := a.newest >= s.savableFrom(now) && a.oldest < s.savableFrom(now.Add(2*pause))
	if s.options.NoRetryBudget || a.newest >= s.liveFrom(now) || lastChance {
		pause = min(pause, longestLivePause)
	}
	a.notBefore = now.Add(pause/2 + rand.N(pause/2))
}

// hedge is called each time a station has been silent for another period. If the budget allows, it sends another station copies of the live
// readings that await the silent one's ack, and has new readings avoid the silent one. Whichever ack comes first counts. After mostSilences
// periods the station is avoided even without the budget, and readings that are not live are copied too.
func (r *route) hedge(silent *stationLink) {
	r.lock()
	defer r.unlock()
	now := time.Now()
	var live, delayed []*attempt
	readings := 0
	for a := range silent.unacked {
		switch {
		case a.hedged || a.ended || a.settled == nil:
		case a.newest >= r.liveFrom(now):
			live = append(live, a)
			readings += len(a.indexes)
		case a.newest >= r.savableFrom(now):
			delayed = append(delayed, a)
		}
	}
	other := r.pick(now, silent)
	hedging := other != nil && other != silent && readings > 0 && now.After(silent.busyUntil) && r.afford(now, readings, readings <= smallHedge)
	silent.silences++
	if hedging || silent.silences >= mostSilences {
		silent.avoidUntil = now.Add(avoidSpan)
	}
	if hedging {
		for _, a := range live {
			a.hedged = true
			r.write(now, a, other)
		}
	}
	if silent.silences < mostSilences || other == nil || other == silent {
		return
	}
	for _, a := range delayed { // They could be too late before the connection times out.
		if r.hasRoom(now, a, other) && r.afford(now, len(a.indexes), len(a.indexes) <= smallHedge) {
			a.hedged = true
			r.write(now, a, other)
		}
	}
}
