// Package admission decides how much of its work a station sheds, so that the rest is done on time.
//
// It reads how long work has waited, whether for a core, for room in a log or for the uplink. That notices a shortage whatever
// its cause. As in CoDel, only a wait that lasts counts, so one stall sheds nothing. A disk or a link that is merely slow makes
// no queue, and sheds nothing either.
//
// Where many stations share a machine, only the largest wait long, and they alone cannot make room. So even a short wait
// counts while the machine's cores are hardly ever idle. All its stations see that at once, and shed alike. But without a surge only a long wait
// costs a station its usual load: what is shed comes back as resends, which would keep the cores full.
//
// A shortage is met in three steps. Readings that are too old to be saved are shed. The station takes little more each second
// than it did before the shortage. And if the shortage goes on, it lowers that limit in each round, and raises it when there is room.
// Afterwards old readings are let in by degrees, since their senders all ask again at once.
//
// All that takes the usual load to fit. One that does not, as when a cluster starts overloaded, shows as a writer that stays behind
// on full cores. The writer and its routers then take only half of the load for the usual one, and the rest for a surge (behind.go).
//
// The Controller sets those limits, and every way in is held to them by one Quota (quota.go).
//
// # Words
//
//   - The demand is the readings a second that the station is asked to forward or to save, whether it takes them or not. The
//     usual demand is its average while there is no limit, and a surge is a demand well above that.
//   - Here live readings are all that can still be saved, punctual or delayed. Old readings can only be looked up.
//   - A station is light if its own work is too little to explain why it waits for a core.
//   - The past is work that no live answer needs: lookups, backfill and repair.
package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// Work that waits longWait in two rounds running shows a shortage. If the cores are full, so does mediumWait. A busy
	// neighbour can cause shortWait by itself, so that counts only if demand has surged as well.
	shortWait, mediumWait, longWait = 30 * time.Millisecond, 75 * time.Millisecond, 150 * time.Millisecond
	// The cores are full if they are idle for less than the fraction leastIdle of the time. A limit begins without a second
	// round's evidence if a timer is longWait late, and they are idle for less than lowIdle of that round.
	leastIdle, lowIdle = 0.07, 0.1
	// While the cores are idle for ampleIdle of the time and all is calm, their idle time is measured only once in calmSample.
	ampleIdle, calmSample = 0.6, 5 * time.Second
	// Old readings are shed for pastSpan after a shortage, or after a shortWait in two rounds running.
	pastSpan = 2 * time.Second

	// The first limit is margin times the demand before the shortage. The limit is lifted once it is margin times the present
	// demand.
	margin = 1.2
	// If the demand is this much above the limit, JSON is refused undecoded until the limit is lifted.
	floodMargin = 1.5
	// Demand that is surge times the usual is a surge. On cores that are never idle, each round keeps only keptOfSurge of the
	// part of the limit that exceeds the usual demand.
	surge, keptOfSurge = 1.4, 0.8
	// The limit is lowered only once the shortage has lasted for patience, or if the demand has surged to margin times the first
	// limit.
	patience = 1500 * time.Millisecond
	// If the cores are what is short, their idle share says how far to move the limit, and it rises by at least the factor creep.
	// Otherwise the limit is multiplied by cut or by rise. A change takes two rounds to show, so the steps are small.
	creep, cut, rise = 1.01, 0.9, 1.03
	// At least fixedShare of the cores' work does not grow with the readings, so the readings may grow by more than the work may.
	fixedShare = 0.35
	// The steps grow while nothing waits. During a surge they grow only if the cores could do ampleRoom times their work.
	ampleRoom = 2
	// leastLimit is so few readings a second that a station's cost hardly depends on them, so shedding more would not help.
	leastLimit = 1000
	// A station's own thread is full when it works for this share of the time. Its timers are then punctual, and readings wait in its sockets.
	fullThread = 0.95
	// The controller's steps suit two rounds a second. Where a station has more, they are joined into rounds of at least
	// leastSpan.
	leastSpan = 400 * time.Millisecond
	// Rounds that keep waiting hopelessWait make answers late, so even a light station then sheds its usual load.
	hopelessWait = 1500 * time.Millisecond
	// Traffic begins with a trickle from vehicles whose clocks are fast, so the demand of its first rounds says nothing of the usual.
	firstRounds = 10
	// readingsPerWeight readings a second cost about as much as the rounds of a station without readings.
	readingsPerWeight = 8000
	// The usual demand is an average over about usualRounds rounds.
	usualRounds = 20
	// A round's allowance of old readings is halved by a shortage, down to leastOld, and grows by margin while it is used in full or is more than enough.
	leastOld, mostOld = 500, 1 << 30
)

// A round is what happened between two calls of EndRound.
type round struct {
	span, idle time.Duration
	wait       time.Duration // the longest that any of the round's work waited
	queued     time.Duration // the longest wait for room in a log or for the uplink
	delay      time.Duration // the longest that any timer was late
	live, old  int           // readings that were offered
	delayed    int           // the live readings that have missed their own second's seal
	own        int           // the live readings from the station's own senders
	asked      bool          // a writer asked the station to shed punctual readings
	unread     int           // about how many more were refused before they were decoded
	oldTaken   int           // the old readings that were taken from the station's own senders
	demand     float64       // live readings a second, in this round and the one before
	pressure   float64       // the demand, including the unread readings
	forwarded  float64       // how much of the demand other stations sent, or shed for this one
	taken      float64       // how much of the demand the limit allowed
	oldDemand  float64       // old readings a second, in this round and the one before
}

// sendersAreBehind reports whether most readings came too late to be saved. The live ones then say nothing of the real demand.
func (r *round) sendersAreBehind() bool { return r.oldDemand > r.demand }

// A Controller is one station's admission control. Its zero value admits everything.
type Controller struct {
	// IdleTime, if set, says for how long the cores that the station shares have had nothing to do.
	IdleTime func() time.Duration
	// Light says that the station's own work is too little to be why it waits for a core.
	Light bool
	// Thread is the share of its CPU limit that the station used in the last second.
	Thread float64

	present            round
	began              time.Duration
	idleBefore, idleAt time.Duration // what IdleTime said at the end of a round, and when
	ended              [5]round      // the last rounds, newest first
	withTraffic        int           // how many rounds in a row have had traffic

	// The following are in live readings a second.
	limit      float64 // 0 for none
	firstLimit float64
	untroubled float64 // a little less than the limit that was last too high
	usual      float64 // the demand while there is no limit

	decodingLimit float64 // readings a second; 0 for none

	quota      Quota
	decoding   decoding
	refilledAt time.Duration

	oldAllowance float64 // the old readings that a round may take; 0 for any number

	// surged says that the demand has been well above the first limit, or that senders were behind. It stays set until a round
	// has neither a shortage nor a surge.
	surged       bool
	doubted      bool          // the usual demand has been halved since the limit began
	ofCores      bool          // the last shortage was of cores, and not of the disk or the uplink
	calmAt       time.Duration // when there last was no shortage
	crowdedUntil time.Duration
	noPastUntil  time.Duration
	noPast       bool
}

// NoteWait records that some work has waited in a queue for d.
func (c *Controller) NoteWait(d time.Duration) {
	c.present.queued = max(c.present.queued, d)
	c.NoteLateRound(d)
}

// NoteLateRound records that a round has waited for a core for d.
func (c *Controller) NoteLateRound(d time.Duration) { c.present.wait = max(c.present.wait, d) }

// NoteDelay records that a timer was late by d. If that is long, or the demand has just surged, and the cores are full too, the
// limit begins at once, before the readings that have piled up meanwhile are taken.
func (c *Controller) NoteDelay(now node.Now, d time.Duration) {
	surging := c.withTraffic > usualRounds && max(c.ended[0].demand, 2*float64(c.present.live)) > surge*surge*max(c.usual, c.ended[3].demand)
	c.present.delay = max(c.present.delay, d)
	if (d > longWait || surging && d > shortWait) && c.limit == 0 && isLow(c.idleSoFar(now), now.Mono-c.began) {
		c.beginLimit(true)
		c.crowdedUntil = now.Mono + pastSpan
	}
}

// NoteOffered counts readings that the station was asked to forward or to save, whether it took them or not.
func (c *Controller) NoteOffered(live, old int) {
	c.present.live += live
	c.present.old += old
}

// NoteDelayed counts readings that have missed their own second's seal, and are not late. They are part of the live demand, and the first of it to be shed.
func (c *Controller) NoteDelayed(readings int) {
	c.present.live += readings
	c.present.delayed += readings
}

// Split divides a share of the live demand that is to be shed between the punctual readings and the delayed ones. All delayed
// readings go before any punctual one.
func (c *Controller) Split(shed reading.Share) (punctual, delayed reading.Share) {
	part := 0.0
	for _, r := range []*round{&c.present, &c.ended[0]} {
		part = max(part, float64(r.delayed)/float64(r.live+1))
	}
	switch all := shed.Fraction(); {
	case part == 0:
		return shed, shed
	case all <= part:
		return 0, reading.Share(all / part * float64(reading.Whole))
	default:
		return reading.Share((all - part) / (1 - part) * float64(reading.Whole)), reading.Whole
	}
}

// NoteUnread counts readings that were refused before they were decoded.
func (c *Controller) NoteUnread(now node.Now, readings int) {
	c.present.unread += readings
	c.refill(now)
}

// NoteLead says that the station has become a group's writer, and how many readings a second all the groups that it writes
// usually save. A small station would otherwise take a busy group's usual load for a surge, and shed nearly all of it.
func (c *Controller) NoteLead(usual int) {
	c.usual = max(c.usual, float64(usual))
	if least := margin * float64(usual); c.limit > 0 && least > c.firstLimit {
		c.limit, c.firstLimit, c.untroubled = max(c.limit, least), least, least
	}
}

// EndRound is the controller's step. It works out the demand and the waits of the round that has ended, decides whether there is
// a shortage, and begins, lowers, raises or lifts the limit. It then sets the limits on decoding and on old readings.
func (c *Controller) EndRound(now node.Now) {
	if now.Mono-c.began < leastSpan {
		return
	}
	copy(c.ended[1:], c.ended[:])
	c.ended[0], c.present = c.present, round{}
	last, before := &c.ended[0], &c.ended[1]
	last.span, c.began = now.Mono-c.began, now.Mono
	// Readings that wait in a socket are counted a round later than others, so these two rounds' readings came in parts of three.
	seconds := max(before.span+(last.span+c.ended[2].span)/2, longWait).Seconds()
	last.demand = float64(last.live+before.live) / seconds
	last.pressure = last.demand + float64(last.unread+before.unread)/seconds
	last.oldDemand = float64(last.old+before.old) / seconds
	last.forwarded = last.demand - float64(last.own+before.own)/seconds
	last.taken = min(cmp.Or(c.limit, last.demand), last.demand)
	c.measureIdle(now)

	c.withTraffic++
	if last.demand == 0 && c.usual < 1 {
		c.withTraffic = 0
	}

	wait := min(last.wait, before.wait)
	room := (1 - leastIdle) / max(1-c.Idle(), 0.01) // the factor by which the cores' work may grow
	delay := min(last.delay, before.delay)
	behind := room < 1 && c.isBehind()
	c.doubtUsual(behind || room < 1 && last.asked && c.longestDelay() > shortWait)
	heldUp := c.isOnlyHeldUp(now)
	// A surge that fills the cores only by degrees has lasted for some rounds when the limit begins. So there it is judged by the usual demand.
	crowding := (c.withTraffic > usualRounds || c.doubted) && min(last.pressure, c.ended[2].pressure) > surge*c.usual && (room < 1 || c.surged && room < ampleRoom)
	surged := crowding || c.limit > 0 && !heldUp && last.pressure > margin*c.firstLimit
	if crowding { // The idle share is the same for all of a machine's stations, and one station's delays are partly luck.
		heldUp, c.firstLimit = false, margin*c.usual
	}
	c.surged = c.surged || surged || c.limit > 0 && last.sendersAreBehind()
	saturated := c.Thread > fullThread
	full := saturated || room < 1 && (delay > mediumWait || surged && delay > shortWait || crowding && c.longestDelay() > mediumWait)
	if full || room < 1 && c.longestDelay() > shortWait {
		c.crowdedUntil = now.Mono + pastSpan
	}
	room = min(room, fullThread/max(c.Thread, 0.01))
	short := behind || wait > longWait || saturated && last.sendersAreBehind() || full && (surged || delay > longWait || last.taken > c.firstLimit)
	if !short {
		c.calmAt = now.Mono
	}
	switch {
	case c.limit == 0 && (full || last.delay > longWait && isLow(last.idle, last.span)):
		c.beginLimit(true)
	case c.limit == 0 && wait > longWait:
		c.beginLimit(false)
	case c.calmAt == now.Mono:
		if c.surged && !surged { // The surge is over, and a limit that was too high during it says nothing now.
			c.limit, c.untroubled, c.surged = max(c.limit, c.firstLimit), c.firstLimit, false
		}
		c.raiseLimit(room)
	case surged || now.Mono-c.calmAt > patience && !heldUp:
		c.lowerLimit(room)
	}
	if c.limit == 0 {
		c.followDemand()
		c.surged, c.doubted = false, false
	}
	flood := c.decodingLimit > 0 || c.ofCores && (last.pressure > floodMargin*c.limit || full && last.sendersAreBehind())
	c.decodingLimit = 0
	if c.limit > 0 && !heldUp && flood { // What other stations forward has been decoded already, so it goes first.
		c.decodingLimit = max(c.limit-last.demand+float64(last.own+before.own)/seconds, c.limit/4)
	}
	if full || wait > shortWait {
		c.noPastUntil = now.Mono + pastSpan
	}
	c.noPast = now.Mono < c.noPastUntil && last.demand+last.oldDemand > leastLimit
	switch {
	case full || short || c.shedsLive():
		c.oldAllowance = max(min(cmp.Or(c.oldAllowance, math.Inf(1)), float64(last.oldTaken+before.oldTaken)/2)/2, leastOld)
	case !c.noPast && (float64(last.oldTaken) >= c.oldAllowance || last.oldDemand < c.oldAllowance):
		c.oldAllowance = min(margin*c.oldAllowance, mostOld)
	}
	c.carryQuota()
}

// isOnlyHeldUp reports whether a light station with its usual load waits for a core that others have. Shedding would not get it
// one sooner. Its readings come in heaps between its turns, which would pass for a surge, so this goes by all the rounds that are
// remembered.
func (c *Controller) isOnlyHeldUp(now node.Now) bool {
	if c.limit < c.firstLimit || !c.waitsForOthers() {
		return false
	}
	live, old, span := c.present.live+c.present.unread, c.present.old, now.Mono-c.began
	for i, r := range c.ended {
		span += r.span
		if i < len(c.ended)-1 { // Readings that wait in a socket are counted a round later.
			live, old = live+r.live+r.unread, old+r.old
		}
	}
	allowed := c.firstLimit * span.Seconds()
	return float64(live) <= allowed && float64(live+old) <= 2*allowed
}

func (c *Controller) longestDelay() (delay time.Duration) {
	for _, r := range c.ended {
		delay = max(delay, r.delay)
	}
	return delay
}

// UsualDemand returns how many live readings a second the station is offered while it has no limit.
func (c *Controller) UsualDemand() int { return int(c.usual) }

// Weight returns the share of full cores that the station should ask for, as a multiple of an idle station's. Full cores are
// otherwise shared equally, so the busiest stations, which most answers need, would get less than even their usual load takes,
// while the small ones noticed nothing. The weight follows the usual demand. But a new writer cannot wait until its load has
// become usual, so readings that are forwarded to it count at once.
func (c *Controller) Weight() float64 {
	return 1 + max(c.usual, c.ended[0].forwarded)/readingsPerWeight
}

// Limit returns how many live readings a second the station takes, or 0 for any number.
func (c *Controller) Limit() int { return int(c.limit) }

// Shedding returns the share of the vehicles whose readings are now shed.
func (c *Controller) Shedding(now node.Now) reading.Share {
	if c.limit == 0 || c.isOnlyHeldUp(now) {
		return 0
	}
	last, before := c.ended[0], c.ended[1]
	soFar := float64(c.present.live) / max(now.Mono-c.began, last.span, 500*time.Millisecond).Seconds()
	// A burst that is over, such as a neighbour's readings that its sender has hedged, is no reason to shed what follows it.
	lasting := float64(min(last.live, before.live)) / max(min(last.span, before.span), longWait).Seconds()
	demand := max(min(last.demand, lasting), soFar/margin)
	if soFar > c.limit {
		demand = max(demand, last.demand)
	}
	return reading.Share(max(0, 1-c.limit/demand) * float64(reading.Whole))
}

// ShedsOld reports whether readings that are too old to be saved are now shed. If there are only a few, they are shed only while
// live ones are too. Their senders would ask again, and on a machine that stays busy they would never learn what became of them.
func (c *Controller) ShedsOld() bool {
	return c.shedsLive() || c.noPast && max(c.ended[0].oldDemand, float64(c.present.old)) > leastLimit
}

func (c *Controller) shedsLive() bool { return c.limit > 0 && c.limit < c.ended[0].demand }

// DecodingLimit returns how many readings a second may be decoded from JSON, or 0 for any number.
// To shed a reading by its vehicle it must be decoded first, which costs more than to save it. So that is done only in a mild overload.
func (c *Controller) DecodingLimit() float64 { return c.decodingLimit }

// Crowded reports whether work has lately waited on cores that were full. A peer that is slow is then probably short of them too.
func (c *Controller) Crowded() bool { return c.began < c.crowdedUntil }

// HasRoomForThePast reports whether work that no live answer needs may be done.
func (c *Controller) HasRoomForThePast() bool {
	return !c.noPast && !c.shedsLive()
}
