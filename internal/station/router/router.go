// Package router takes readings from senders, packs them into batches, and forwards each batch to the leader of the group that
// owns its slots. It holds a reading until that leader has acknowledged it, or until a timeout.
//
// Nothing that is acknowledged depends on a router's disk (kept.go), and all that it knows about owners and leaders is a guess.
// It may send a batch twice, or to the wrong group. That is safe, since only a group's ledger calls a reading saved or late, and
// only from entries that are committed.
//
// # Words
//
//   - A group's leader is its writer. A station has a vote in a group if it may become the leader.
//   - A reading is live while its second is not sealed, delayed while late_s can still save it, and old after that, when it can
//     only be looked up.
//   - A block is a square of neighbouring cells (package packed). A lane is the batches for one group in one block.
//   - A transfer is a loan of some of a cell's slots, for a range of seconds.
//   - A reading is held while its sender waits for its status. It is kept if the sender was told unknown, and the router goes on
//     trying by itself.
//   - A lot counts some delayed readings of one second that were shed, and names a few of them. A lot of package kept is
//     something else: a file of kept readings.
//   - A distant group is one that the station's partial view lacks.
package router

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/admission"
	"github.com/gridline/gridline/internal/station/kept"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// MaxHeldPerGroup bounds the readings that wait for one group, so that a group in trouble cannot fill the router.
	MaxHeldPerGroup    = 1 << 20
	maxHeld            = 1 << 22
	maxBatchesPerGroup = 1 << 13
	maxBatches         = 1 << 16
)

// Config is what a Router needs.
type Config struct {
	Self     string // the station's name
	Run      uint64 // random, and different each time that the station starts
	Secret   uint64 // random too, and known to no other node
	Env      node.Env
	View     *view.View
	Schedule *rounds.Schedule
	Quota    *admission.Quota // optional

	// Queue is where kept readings are on disk. Up to KeptInMemory of them, by default MaxKept, are in memory too.
	Queue        *kept.Store
	KeptInMemory int

	// ForwardLocal is called in place of Env.Send for the groups that are led by this station.
	ForwardLocal func(node.Now, *wire.Forward)
	// QueueLimit returns the bytes in a peer's queue at which no more readings are added to it.
	QueueLimit func() int
	// Uplink returns the stated width of the station's uplink in bytes a second, or 0.
	Uplink func() float64
	// Strained reports whether the station's work has lately had to wait.
	Strained func() bool
	// Crowded, if set, reports whether the station's work has lately waited because the cores were full.
	Crowded func() bool
	// Asked, if set, is called when a writer asks for punctual readings to be shed.
	Asked func()
	// KnowsTime reports whether the clock is reliable enough to call a reading early or expired.
	KnowsTime func(node.Now) bool
	// IgnoresLeap, if set, reports whether the station's clock has leapt ahead, and the station goes by the time without that
	// leap.
	IgnoresLeap func(node.Now) bool
	// Answered is told the statuses of each request, and how long they took.
	Answered func([]reading.Status, time.Duration)
}

// Counts are numbers of readings.
type Counts struct {
	Received    int // from senders
	NoRoom      int // of Received, shed because the router was full
	NotAdmitted int // of Received, shed by admission control
	Redirected  int // forwarded again, to another group
	NotKept     int // called unknown, and then given up for lack of room or time

	Late     int // refused as late or expired, at an age that a longer late_s could have saved
	Misdated int // refused as early, or as older than any late_s allows
	Outside  int // invalid, as for a position outside the city
	schedule.Lateness
}

// A Router is not safe for concurrent use.
type Router struct {
	Config
	Counts Counts // the caller may reset them

	requests  requests
	routes    routes
	queues    []*sendQueue    // in order of group
	recent    [256]*sendQueue // a cache of queues, by the low byte of the group
	crowded   []*sendQueue    // the queues that have gained burstShare readings since their last flush
	awaited   int             // how many batches have been sent, and wait for their acks
	lastRound time.Duration   // when the last of the leaders commits to which a round has forwarded batches
	wake      time.Duration
	overdueAt time.Duration // when an ack is next overdue

	batches    map[uint64]*batch   // all that are not done
	displaced  map[batchKey]*batch // batches that can take more readings, but are not in their lanes' slots
	ids        *rand.ChaCha8
	held       int // how many readings the batches have
	heldOf     [kinds]int
	kept       map[uint64]*kept.Lot // by the hash of each kept reading in memory; nil for a reading that a resend has saved
	keptResent int                  // how many entries of kept are nil
	newestKept reading.Second       // the newest second of any kept reading

	lateKnownBefore reading.Second // the view is sure to have the late_s of the seconds before this one

	sheddingUntil time.Duration // the latest sheddingUntil of any queue
	shedLive      shedSet
	roomInLots    int // how many more shed readings lots may count, while the cores are full
	lotBudget     LotBudget
	demandDrop    demandDrop
}

// New returns a router that holds no readings.
func New(c Config) *Router {
	c.Quota, c.KeptInMemory = cmp.Or(c.Quota, new(admission.Quota)), cmp.Or(c.KeptInMemory, MaxKept)
	c.Queue = cmp.Or(c.Queue, new(kept.Store))
	return &Router{
		Config:    c,
		routes:    newRoutes(c.View),
		wake:      rounds.Never,
		overdueAt: rounds.Never,
		batches:   map[uint64]*batch{},
		displaced: map[batchKey]*batch{},
		shedLive:  shedSet{hashes: map[reading.Second]map[uint64]struct{}{}},
		ids:       newIDs(c.Run, c.Secret),
	}
}

// Offer takes a sender's readings, and calls done exactly once with the status of each. It does not keep the slice. It sheds the
// readings that shedding names, and those that their groups' leaders have asked for. It returns how many were of each kind, for
// admission control.
func (r *Router) Offer(now node.Now, readings []reading.Reading, shedding wire.Shedding, done func([]reading.Status)) Offered {
	return r.OfferWithProgress(now, readings, shedding, nil, done)
}

// OfferWithProgress is like Offer. Until it calls done, it also tells progress how many readings still wait for their status,
// each time that this has fallen by an eighth.
func (r *Router) OfferWithProgress(now node.Now, readings []reading.Reading, shedding wire.Shedding, progress func(int), done func([]reading.Status)) (offered Offered) {
	req := r.requests.add(&request{statuses: make([]reading.Status, len(readings)), offered: now.Mono, progress: progress, done: done})
	clock := r.Schedule.Clock(now)
	oldest, newest := min(clock-r.View.City.Schedule.ExpiryMS(), r.lateKnownBefore.Millis()), clock+limits.MaxReadingAheadMS
	ages := r.ages(now)
	oldBefore := ages.live
	urgentBefore := clock - (ages.live - ages.delayed).Millis() - 1000*int64(r.View.City.ResendHorizonS)/urgentDivisor
	r.shedLive.keep(oldBefore, reading.SecondOf(newest))
	liveFrom := oldBefore.Millis()
	if r.Quota.TakesAllLive(shedding.Vehicles) {
		liveFrom = math.MaxInt64
	}
	usualFrom := max(0, oldest, oldBefore.Millis())
	takesAll := liveFrom == math.MaxInt64 && now.Mono >= r.sheddingUntil
	if !takesAll {
		r.demandDrop.note(readings, oldBefore)
	}
	shedBefore := r.Counts.NotAdmitted + r.Counts.NoRoom
	var ahead [locatedAtOnce]located
	for i, end := 0, 0; i < len(readings); i++ {
		if i == end {
			end += r.locate(&ahead, readings[i:], ages)
		}
		if takesAll { // The fast path stops before the last located reading, so the cases below always have one.
			i += r.addUsual(ahead[i%locatedAtOnce:], readings[i:end-1], usualFrom, newest, req, int32(i))
		}
		switch in, at := &readings[i], &ahead[i%locatedAtOnce]; {
		case at.lane == nil:
			req.statuses[i] = reading.Invalid
			r.Counts.Outside++
		case in.Time > newest && !r.KnowsTime(now): // If this clock is slow, such readings may be all the traffic that the road has.
			req.statuses[i] = reading.Unknown
			r.refuse(now, in)
		case in.Time > newest && in.Time <= now.Wall+limits.MaxReadingAheadMS:
			// Peers whose messages are held up seem to have slow clocks, so they cannot overrule this station's own.
			req.statuses[i] = reading.Unknown
			if r.IgnoresLeap != nil && r.IgnoresLeap(now) { // The leap may be true, and then such readings are all the traffic.
				r.refuse(now, in)
			}
		case in.Time > newest:
			req.statuses[i] = reading.Early
			r.refuse(now, in)
		case in.Time < 0 || in.Time < oldest && r.KnowsTime(now): // With the time in doubt, the leader decides instead: a station in no group has no clock but its own.
			req.statuses[i] = reading.Expired
			r.refuse(now, in)
		case in.Time >= liveFrom && !r.Quota.TakeLive(r.demandDrop.ease(shedding.Vehicles, at.second), in.Vehicle):
			req.statuses[i] = reading.Shed
			r.Counts.NotAdmitted++
			r.countShedDelayed(ages, at.second, at.lane.block, at.record)
			if r.shedLive.add(at.second, in) {
				r.countShedOffered(now, at.lane.queue, in, at.second)
			} else {
				offered.ShedAgain++
			}
		default:
			key, second, old := ages.key(at.second, at.lane), at.second, at.second < ages.delayed
			if old {
				offered.Old++
			} else if key.delayed {
				offered.Delayed++
			}
			if (second < ages.live || now.Mono < r.sheddingUntil) && r.sheds(now, shedding, key, in.Vehicle, old, in.Time < urgentBefore) {
				r.Counts.NotAdmitted++
			} else if r.add(now, key, second, at.record, req, int32(i)) {
				continue
			}
			req.statuses[i] = reading.Shed
			r.countShedDelayed(ages, second, at.lane.block, at.record)
			if key.delayed || second < oldBefore-countedSeconds {
				continue
			}
			if old || r.shedLive.add(second, in) {
				r.countShedOffered(now, key.queue, in, max(second, oldBefore-1))
			} else {
				offered.ShedAgain++
			}
		}
	}
	if r.Counts.NotAdmitted+r.Counts.NoRoom > shedBefore {
		r.wakeForShedCounts(now)
	}
	r.Counts.Received += len(readings)
	if r.hasBurst() {
		r.wake = now.Mono
	}
	r.answerIfDone(now, req)
	return offered
}

// oldBefore returns the newest second whose grace is over, which is the oldest that counts as live. A leader that is behind may
// still save its readings as punctual ones.
func (r *Router) oldBefore(now node.Now) reading.Second {
	return r.Schedule.Sealable(r.Schedule.Clock(now))
}

// Held returns how many readings wait for their status, and in how many batches.
func (r *Router) Held() (readings, batches int) { return r.held, len(r.batches) }

// ApplyPlan updates the routes, on the guess that changes of the plan are in force from the next second on.
func (r *Router) ApplyPlan(now node.Now, changes view.Changes[grid.Cell, view.CellPlan]) {
	from := r.Schedule.Second(now) + 1
	for cell := range changes.Put {
		r.routes.expect(cell, from)
	}
	for _, cell := range changes.Drop {
		r.routes.expect(cell, from)
	}
}
