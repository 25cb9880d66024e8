package alert

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
)

// A gateway turns to the coordinators before it posts. It saves an alert first, so that any other gateway can resolve it. And if a
// notification has waited while the gateway was cut off, it finds out whether that is still true and still owed.
// Only when no coordinator answers does it post on its own word.

// A Keeper is a rule's way to the coordinators. An error means that they did not answer.
type Keeper interface {
	// Review calls Withdraw, if there is anything in Doubt.
	Review(ctx context.Context) error
	// Save has them keep the states and debts of one shard. It reports false if that is to be tried again shortly.
	Save(ctx context.Context, shard int) (bool, error)
	// CatchUp brings the gateway's copy of their records up to date.
	CatchUp(ctx context.Context) error
	// LastCut returns when the gateway was last out of touch with the mergers. The end is in the future while that lasts.
	LastCut() (from, until time.Time)
}

// A ticket is what a courier knows of a notification that waits.
type ticket struct {
	Alarm
	episodeKey uint64 // the same for an alert and its resolution
	resolves   bool
	ofSpeed    bool
	at         time.Time // when it was queued
	blindSince time.Time // unless it is zero, it is an alarm for the answers that this gateway has lacked since it was cut off then
	firstTryMS int64     // the end of the windows that could have been answered when a resolution was first about to be posted
	waits      int32     // how many tries there have been
	done       bool      // it has been delivered or withdrawn
}

// An Alarm names an episode. Its query is empty if the rule has only one.
type Alarm struct {
	Of      string
	SinceMS int64
}

// A courier posts for a Notifier or a Batcher.
type courier struct {
	webhook
	// Keeper must be set before anything is sent. Without one, the gateway always posts on its own word.
	Keeper Keeper
	// These may be set likewise.
	Pace     Pace
	Notebook Notebook
	Shelf    *Shelf

	rule    *Rule
	hasPage bool // the shelf's oldest has been taken up
	unread  int  // how often that has failed

	savedAt [Shards]time.Time // what was queued before has been saved

	mu      sync.Mutex // also guards the tickets
	waiting []*queued
	page    []*queued // what is left of the shelf's oldest (overflow.go)
	failure error
	// The unresolved episodes whose alerts went out after a cut, without the coordinators, or beside another gateway's post.
	// With true, that may have come after another's resolution, so this gateway must post its own.
	exposed map[uint64]bool
	// The unresolved episodes whose alerts may have gone out unsaved, or must be resolved by this gateway (unsaved.go).
	notes        map[uint64]Note
	notesVersion int
}

func (c *courier) init(r *Rule, allowed Allowlist) {
	c.rule, c.webhook, c.Shelf = r, webhook{url: r.Webhook, format: FormatOf(r.Rule), allowed: allowed}, shelfInMemory()
	c.exposed, c.notes = map[uint64]bool{}, map[uint64]Note{}
}

// tickets yields those in memory. The lock must be held.
func (c *courier) tickets(yield func(*ticket) bool) {
	for _, queue := range [...][]*queued{c.page, c.waiting} {
		for _, e := range queue {
			if !yield(&e.ticket) {
				return
			}
		}
	}
}

// errPutOff says that no post was made, and that the queue is to be looked at again shortly.
var errPutOff = errors.New("the post was put off")

var errUnsaved = errors.New("the alert could not be saved in time")

func (c *courier) goesByLabels() bool { return c.format == api.AlertmanagerFormat }

// issue returns the ticket for an event.
func (c *courier) issue(of *Event, episodeKey uint64, resolves bool) ticket {
	t := ticket{episodeKey: episodeKey, resolves: resolves, at: time.Now()}
	if c.Keeper == nil {
		return t
	}
	if t.SinceMS, t.ofSpeed = of.episode.SinceMS, of.alert == SpeedAlert; c.rule.Selector != "" {
		t.Of = of.Query
	}
	if !t.ofSpeed && !resolves && of.state.unanswered && of.episode == of.state.Data {
		if from, until := c.Keeper.LastCut(); t.at.Before(until) {
			t.blindSince = from
		}
	}
	return t
}

// doubtedSince returns the time since which another gateway must have been in touch for a notification to be withdrawn, or zero.
// That holds for an alarm that is due to this gateway's own blindness. It also holds for news of speeds from before the cut, if the
// receiver goes by labels: it has had that from the other, and would now take it for news of a later jam.
func (c *courier) doubtedSince(t *ticket, cut time.Time) time.Time {
	if _, heard := c.exposed[t.episodeKey]; heard || t.done {
		return time.Time{}
	}
	if c.goesByLabels() && t.ofSpeed && t.at.Before(cut) {
		return t.at
	}
	return t.blindSince
}

// Doubt reports whether anything waits that Withdraw might take back.
func (c *courier) Doubt() bool {
	cut, _ := c.Keeper.LastCut()
	c.mu.Lock()
	defer c.mu.Unlock()
	for t := range c.tickets {
		if !c.doubtedSince(t, cut).IsZero() {
			return true
		}
	}
	return false
}

// Withdraw takes back what is in doubt, given that another gateway has been in touch since some time. It returns the false alarms,
// which the states must forget before they take another step.
func (c *courier) Withdraw(coveredSince time.Time) (alarms []Alarm) {
	cut, _ := c.Keeper.LastCut()
	c.mu.Lock()
	defer c.mu.Unlock()
	isFalse := map[uint64]bool{}
	for t := range c.tickets {
		switch {
		case isFalse[t.episodeKey]:
			t.done = true
		case coveredSince.Before(c.doubtedSince(t, cut)):
			if t.done = true; !t.ofSpeed {
				isFalse[t.episodeKey], alarms = true, append(alarms, t.Alarm)
			}
		}
	}
	return alarms
}

// mustResolve reports whether a notification is to be posted whatever the receipts say. The lock must be held.
func (c *courier) mustResolve(t *ticket) bool { return t.resolves && c.exposed[t.episodeKey] }

// finish marks a notification as delivered. The lock must be held.
func (c *courier) finish(t *ticket) {
	if t.done = true; t.resolves {
		delete(c.exposed, t.episodeKey)
		c.forgetNote(t.episodeKey)
	}
}

// carry posts the notifications of some tickets, or returns errPutOff. Overtaken reports whether another gateway has delivered any of them.
func (c *courier) carry(ctx context.Context, tickets []*ticket, notifications []*Notification, overtaken func() bool) error {
	if c.Keeper == nil {
		return c.post(ctx, nil, notifications)
	}
	unanswered := c.Keeper.Review(ctx)
	if unanswered == nil {
		unanswered = c.save(ctx, tickets)
	}
	if errors.Is(unanswered, errPutOff) || overtaken() || c.anyDone(tickets) {
		return errPutOff
	}
	if unanswered != nil {
		c.note(tickets, notifications)
	}
	var connected func() bool
	// The webhook may be out of reach for as long as the coordinators are. So they are asked again once it has been reached.
	if _, until := c.Keeper.LastCut(); tickets[0].at.Before(until) {
		connected = func() bool {
			alone := c.Keeper.Review(ctx) != nil || c.Keeper.CatchUp(ctx) != nil
			goes := !overtaken() && c.expose(tickets, alone)
			if goes && unanswered != nil {
				c.note(tickets, notifications)
			}
			return goes
		}
	}
	err := c.post(ctx, connected, notifications)
	if errors.Is(err, errPutOff) {
		lookAfresh(tickets)
	}
	// Only receipts that are up to date show that an alert has not come after another gateway's resolution.
	mayBeLast := err == nil && !c.goesByLabels() && slices.ContainsFunc(tickets, func(t *ticket) bool { return !t.resolves })
	if mayBeLast && (unanswered != nil || c.Keeper.CatchUp(ctx) != nil || overtaken()) {
		c.expose(tickets, true)
		c.note(tickets, notifications)
	}
	return err
}

func (c *courier) anyDone(tickets []*ticket) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(tickets, isDone)
}

func isDone(t *ticket) bool { return t.done }

// expose notes that the receiver may hear some alerts, unless any has been withdrawn.
func (c *courier) expose(tickets []*ticket, mustResolve bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.ContainsFunc(tickets, isDone) {
		return false
	}
	for _, t := range tickets {
		if !t.resolves {
			c.exposed[t.episodeKey] = c.exposed[t.episodeKey] || mustResolve
		}
	}
	return true
}

// save returns errPutOff if some alerts are to wait for their record. None waits for longer than takeOverAfter, or for absent coordinators:
// any other error says that some go unsaved.
// A receiver that goes by labels needs no record, since it ends an alert that nobody repeats.
func (c *courier) save(ctx context.Context, tickets []*ticket) (putOff error) {
	var tried [Shards]bool
	for _, t := range tickets {
		shard, began := shardIndex(t.Of), time.Now()
		if c.goesByLabels() || t.resolves || tried[shard] || t.at.Before(c.savedAt[shard]) {
			continue
		}
		tried[shard] = true
		switch saved, err := c.Keeper.Save(ctx, shard); {
		case err != nil:
			return err
		case saved:
			c.savedAt[shard] = began
		case began.Sub(t.at) < takeOverAfter:
			putOff = errPutOff
		case putOff == nil:
			putOff = errUnsaved
		}
	}
	return putOff
}
