// Package ruler applies the alert rules to a gateway's answers, and delivers the alerts.
//
// The view names one gateway as the owner of all alerts, with a term. Only the owner raises and resolves. Each transition is
// committed at the coordinators, in one record with its entry in an outbox (record.go, commit.go), and only then posted
// (sender.go). A new owner loads the records and judges the windows after them. It asks again for the windows that it comes too late for
// (again.go). A notice names any window that is not judged.
//
// The other gateways judge the same answers, only to show the rules' states. They take the alerts that fire from the records.
//
// A Ruler is a state machine without sockets or clocks, like the gateway that it reads from. It has a lock of its own,
// so that a large rule delays no subscriber.
//
// The package uses these words:
//
//   - A match is a query or a segment that a rule watches, with its alert.State.
//   - A shard is the part of a rule's matches that is saved in one record. It has nothing to do with a city's shards.
//   - A shard's outbox has the notifications that the webhook has yet to take. Its older entries may be spilled to files, called pages.
//   - A mark is a position in the gateway's answers. It has nothing to do with an epoch's mark.
//   - A rule is retired once it is deleted or replaced, and stays until it owes no more notifications.
package ruler

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/model/wallclock"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// tickEvery is how often the ruler looks for what no answer announces, such as a deleted query.
	tickEvery = time.Second
	// After a silence of pausedAfter, the ruler takes it that its process did not run.
	pausedAfter = 2 * tickEvery

	// An owner that hears no mergers leaves its gaps unread for up to holdGapsFor, in which the leader can name a gateway that
	// has the answers. Once it hears them again, it gives them replayTime to fill the gaps.
	holdGapsFor, replayTime = 10 * time.Second, 2 * time.Second
)

// Env is every side effect that a Ruler can have. Each then is called as a method of the Ruler would be.
type Env interface {
	// Gateway calls f at once with the gateway's lock held, unless the gateway has stopped.
	Gateway(f func(node.Now, *gateway.Gateway))
	// Wake asks for a call of Advance. It is called with the gateway's lock held.
	Wake()
	// Call puts a request to the leading coordinator, as control.Client does.
	Call(request *control.Request, then func(node.Now, error))
	// Post calls a webhook once.
	Post(url string, body []byte, then func(node.Now, error))
	// Background is as in node.Env.
	Background(work func(), then func(node.Now))
}

// Config is what a Ruler is started with.
type Config struct {
	Gateway string // its name
	Log     *slog.Logger
	Store   store.Store // of history
	Shelf   store.Store // on the gateway's own disk; may be nil
	Usual   UsualReader
	Ask     Asker // may be nil
	// MatchesOf returns how many queries and segments a token's rules may match, or 0 for no limit of its own. It may be nil.
	MatchesOf func(owner string) int
	// Reach asks a webhook for any reply at all. It is called in the background, and may be nil.
	Reach func(url string) error
	// LongOutbox is how many entries of one outbox are spilled to the store in any case. With 0 it is longOutbox.
	LongOutbox int
}

// A Ruler's methods must be called one at a time, except for ApplyView, Webhooks and Lag.
type Ruler struct {
	Config
	env  Env
	news news // guarded by the gateway's lock

	seen     gatewayState
	zone     *time.Location // of the city
	loaded   bool
	loadedAt time.Duration
	term     int64 // 0 unless this gateway is the owner
	ended    int64 // a term that the leader has said is over

	rules []*rule
	byKey map[string]*rule
	byID  map[string][]*rule // includes retired rules
	turns turns

	asked *questions

	reader
	committer
	pager
	shelver
	prober
	upgrader

	lastRun      node.Now
	awakeSince   time.Duration
	nextTick     time.Duration
	isolatedFrom time.Duration // when the gateway last lost the mergers
	replayUntil  time.Duration
}

// news is what has happened at the gateway since the ruler last looked.
type news struct {
	changed map[string]bool // records
	woken   []*rule
}

// gatewayState is what the ruler last saw of the gateway.
type gatewayState struct {
	cluster   string
	millis    int64 // the cluster's time
	queries   int64 // their revision
	memory    int
	isolated  bool
	retention time.Duration // of readings; no answer is kept for longer
	upgraded  bool
	version   version.Cluster
	retained  reading.Second // the stations have the readings from it on
}

// New returns a ruler that knows no rules yet.
func New(config Config, env Env) *Ruler {
	if config.LongOutbox == 0 {
		config.LongOutbox = longOutbox
	}
	return &Ruler{Config: config, env: env, zone: time.UTC, asked: new(questions), news: news{changed: map[string]bool{}}}
}

func isRulersRecord(key string) bool {
	return strings.HasPrefix(key, control.RulePrefix) || strings.HasPrefix(key, recordPrefix) || isOldRecord(key)
}

// ApplyView must be called after the gateway's, with the gateway's lock held.
func (r *Ruler) ApplyView(u *view.Update) {
	for _, key := range slices.AppendSeq(slices.Clone(u.Records.Drop), maps.Keys(u.Records.Put)) {
		if isRulersRecord(key) {
			r.news.changed[key] = true
		}
	}
	r.env.Wake()
}

// CatchUp brings the rules up to the gateway's view.
func (r *Ruler) CatchUp(now node.Now) {
	var reload bool
	var woken []*rule
	records := map[string][]byte{}
	r.env.Gateway(func(at node.Now, g *gateway.Gateway) {
		v := g.View()
		if v == nil {
			return
		}
		r.seen = gatewayState{
			v.Cluster.ID, g.Millis(at), g.QueriesRevision(), g.Memory, g.Isolated(), time.Duration(v.City.RetentionS) * time.Second, v.Cluster.IsUpgraded(),
			v.Cluster.Version, v.City.Schedule.Retained(reading.SecondOf(g.Millis(at))),
		}
		if name := cmp.Or(v.Cluster.TimeZone, "UTC"); name != r.zone.String() {
			zone, _ := wallclock.Zone(name) // It was checked when it was set.
			r.zone = cmp.Or(zone, time.UTC)
		}
		term := v.TermOf(view.AlertDuty, r.Config.Gateway)
		if term == r.ended || r.seen.millis == 0 { // It cannot date anything until it knows the time.
			term = 0
		}
		reload, r.term, r.loaded = term != r.term || !r.loaded, term, true
		keys := maps.Keys(r.news.changed)
		if reload {
			keys = maps.Keys(v.Records)
		}
		for key := range keys {
			if isRulersRecord(key) {
				records[key] = v.Records[key]
			}
		}
		clear(r.news.changed)
		woken, r.news.woken = r.news.woken, nil
	})
	if reload {
		r.load(now, records)
		return
	}
	r.applyRecords(now, records)
	for _, w := range woken {
		r.markReadable(w)
	}
}

// Advance does what is due, and returns how long the ruler can sleep.
func (r *Ruler) Advance(now node.Now) time.Duration {
	r.noteTime(now)
	r.CatchUp(now)
	if r.unmarked && r.unmarkedUntilMS == 0 {
		r.unmarkedUntilMS = r.seen.millis
	}
	if now.Mono >= r.nextTick {
		r.nextTick = now.Mono + tickEvery
		r.tick(now)
	}
	r.askAgain(now)
	more := !r.holdsGaps(now) && !r.awaitsStore() && now.Mono >= r.settlesAt && r.read(now)
	wake := r.nextTick
	for _, w := range r.rules {
		r.shorten(now, w)
		wake = min(wake, r.send(now, w))
	}
	wake = min(wake, r.commit(now))
	if more {
		return 0
	}
	return wake - now.Mono
}

// noteTime detects that the process has been paused, after which this gateway may no longer be the owner. It goes by the wall clock too,
// since the monotonic clock may stand still while the whole machine is suspended.
func (r *Ruler) noteTime(now node.Now) {
	slept := now.Mono - r.lastRun.Mono
	if max(slept, time.Duration(now.Wall-r.lastRun.Wall)*time.Millisecond) > pausedAfter {
		r.awakeSince = now.Mono
		r.forgetConfirmation()
	} else if r.write != nil {
		r.unanswered += slept
	}
	r.lastRun = now
}

// holdsGaps reports whether the owner should leave its answers unread for now, because it has lost the mergers (see holdGapsFor).
func (r *Ruler) holdsGaps(now node.Now) bool {
	if r.seen.isolated {
		if now.Mono >= r.replayUntil {
			r.isolatedFrom = now.Mono
		}
		r.replayUntil = now.Mono + replayTime
	}
	return r.term != 0 && now.Mono < min(r.replayUntil, r.isolatedFrom+holdGapsFor)
}

func (r *Ruler) tick(now node.Now) {
	r.takeLeftovers(now)
	r.countQueued()
	r.warnOfNoLeader()
	r.unshelve(now)
	r.probeWebhooks(now)
	r.limitMatches()
	r.measureLag()
	for _, w := range r.rules {
		if w.retiredMS != 0 {
			r.giveUpIfOld(now, w)
			continue
		}
		w.checkDue = true
		w.endEmptyOutages(now)
		r.markReadable(w) // It may have no answers for long, and must still note how far it has come.
	}
}

func (r *Ruler) add(w *rule) {
	r.rules, r.byKey[w.key], r.byID[w.ID] = append(r.rules, w), w, append(r.byID[w.ID], w)
}

func (r *Ruler) remove(w *rule) {
	isIt := func(other *rule) bool { return other == w }
	r.rules, r.byID[w.ID] = slices.DeleteFunc(r.rules, isIt), slices.DeleteFunc(r.byID[w.ID], isIt)
	delete(r.byKey, w.key)
	if len(r.byID[w.ID]) == 0 {
		delete(r.byID, w.ID)
	}
}

// standing returns the rule that has an id, or nil.
func (r *Ruler) standing(id string) *rule {
	for _, w := range r.byID[id] {
		if w.retiredMS == 0 {
			return w
		}
	}
	return nil
}
