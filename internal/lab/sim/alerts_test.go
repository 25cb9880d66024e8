package sim_test

// Here each gateway also runs its ruler, on a receiver and a store that have faults of their own. What the receiver has heard
// is checked in alertcheck_test.go.

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/gateway/alert/ruler"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/lab/mutants"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAlertsHoldThroughAnyFaults(t *testing.T) {
	t.Parallel()
	checkSomeSeeds(t, 2, 60, (*cluster).runWithAlerts, []string{
		"alerts checked", "windows checked for alerts", "windows judged by a later owner", "owners of alerts", "pages of outboxes",
		"notifications repeated", "notices: " + alert.NoLeaderAlert, "alerts for missing data",
	})
}

func TestAlertsOnSegmentsHoldThroughAnyFaults(t *testing.T) {
	t.Parallel()
	checkSomeSeeds(t, 1, 24, func(c *cluster) {
		c.useStore()
		c.addRoads()
		c.runWithAlerts()
		c.auditRoads()
	}, []string{"alerts of segments checked", "rows checked for alerts", "windows judged by a later owner", "tables of a second map"})
}

var alertBugs = []mutants.Bug{
	bug("an-alert-is-posted-before-it-is-committed", "gateway/alert/ruler", "e := &entry{s.lastSeq, event}", "s.savedSeq = s.lastSeq; s.rule.ruler.confirmedUntil = never; s.rule.ruler.nextShards = now.Mono + time.Second"),
	bug("a-former-owner-can-write", "coordinator", "record, _ := state.LookUp(l.state.View.Records, &b.Records, w.Duty.Key())", "w.Term = view.DecodeHolder(record).Term"),
	bug("a-new-owner-starts-at-the-present", "gateway/alert/ruler", "func (w *rule) resume(judged mark, earlier *rule) {", "if judged.After != 0 { judged.After += 8 }"),
	bug("the-checkpoint-passes-an-unsaved-hold", "gateway/alert/ruler", "c := checkpoint{Term: r.term, Number: r.checkpoints, Through: map[string]mark{}}", "for _, s := range r.unsaved { s.safe = s.rule.through }"),
	bug("a-new-owner-forgets-what-fires", "gateway/alert/ruler", "func (s *shard) load(record *shardRecord) {", "record.Matches = nil"),
	bug("a-post-does-not-wait-for-the-last-to-be-recorded", "gateway/alert/ruler", "func (r *Ruler) addProgress(w *write) {",
		"for _, rule := range r.rules { if rule.retiredMS == 0 { rule.progressSaved = rule.progressChanged } }"),
	bug("the-tail-overtakes-the-pages", "gateway/alert/ruler", "func (s *shard) first() []*entry {", "if len(s.tail) > 0 { return s.tail }"),
	bug("a-failed-post-counts-as-taken", "gateway/alert/ruler", "\t\tfailure := \"\"", "err = nil"),
}

// alerting is the part of a cluster that has rules.
type alerting struct {
	rules                  map[string]*alert.Rule
	outboxes               *memfiles.Store
	hookDown, outboxesDown bool
	alertFaultsOver        bool
	holderOfAlerts         view.Holder // by the newest view that any gateway was sent
	alertRecord
}

func (c *cluster) runWithAlerts() {
	c.alerting = &alerting{rules: map[string]*alert.Rule{}, alertRecord: newAlertRecord()}
	c.outboxes = &memfiles.Store{Before: func(call, _ string) error {
		if c.outboxesDown {
			return errors.New("the store fails")
		} else if call == "write" {
			c.tally["pages of outboxes"]++
		}
		return nil
	}}
	// Speeds average 11 m/s, so by chance each rule is breached in many windows.
	for id, rule := range map[string]api.Rule{
		"many":    {Selector: "kind!=none", AboveMPS: new(11.0)},
		"patient": {Selector: "kind!=none", AboveMPS: new(10.0), HoldS: 4},
		"one":     {Query: "q0", AboveMPS: new(10.5), WebhookFormat: api.AlertmanagerFormat},
	} {
		rule.Mean, rule.Webhook = true, "http://receiver/"+id
		c.rules[id] = &alert.Rule{ID: id, CreatedMS: c.Millis(), Rule: rule}
	}
	for _, id := range ruleIDs {
		record, _ := json.Marshal(c.rules[id])
		c.call(control.Request{WriteRecord: &control.RecordWrite{Key: control.RulePrefix + id, Value: record}}, func(*control.Reply) {})
	}
	c.Every(100*ms, c.watchHolder)
	c.Every(2*s, c.disturbReceiver)
	c.runScenario(pick(c, (*cluster).ownersInTurmoil, (*cluster).ownersInTurmoil, (*cluster).overlappingFaults, (*cluster).oneAtATime, (*cluster).mergerOutage))
	c.endAlerts()
	c.checkAlerts()
}

var ruleIDs = []string{"many", "one", "patient"}

// ownersInTurmoil aims at whichever gateway owns the alerts, and at the coordinators, beside all other faults.
func (c *cluster) ownersInTurmoil() {
	over := false
	c.Every(4*s, func() {
		switch {
		case over || c.holderOfAlerts.Term == 0:
		case c.Chance(0.5):
			c.inject(pick[fault](c, crash, powerLoss, pause, cutOff, cutFrom(view.Merger), cutFrom(view.Merger), cutFrom(view.Coordinator)), c.machine(c.holderOfAlerts.Gateway), c.Between(s, 25*s))
		case c.Chance(0.2):
			c.inject(killRole, c.leader(), c.Between(s, 30*s))
		case c.Chance(0.3) && c.term.Holds():
			c.term.Tear(c.Random.IntN(8))
		}
	})
	c.overlappingFaults()
	over = true
}

func cutFrom(role view.Role) fault {
	return func(c *cluster, m *machine) func() {
		c.announce("%s is cut off from each %s", m.Name, role)
		others := names(c.all(role)...)
		return c.Impair(func(from, to string) bool {
			return from == m.Name && slices.Contains(others, to) || to == m.Name && slices.Contains(others, from)
		}, sim.Conditions{Loses: 1})
	}
}

func (c *cluster) disturbReceiver() {
	if c.Chance(0.15) || c.alertFaultsOver {
		c.hookDown = !c.hookDown && !c.alertFaultsOver
	}
	if c.Chance(0.15) || c.alertFaultsOver {
		c.outboxesDown = !c.outboxesDown && !c.alertFaultsOver
	}
}

// endAlerts lets the owner catch up, and then deletes the rules. Nothing of them may be left.
func (c *cluster) endAlerts() {
	c.alertFaultsOver = true
	c.Run(20 * s)
	for _, id := range ruleIDs {
		c.call(control.Request{WriteRecord: &control.RecordWrite{Key: control.RulePrefix + id}}, func(*control.Reply) {})
	}
	left := func() (keys []string) {
		for key := range c.gatewayView.Records {
			if strings.HasPrefix(key, control.RulePrefix) || strings.HasPrefix(key, "alerts/") && key != "alerts/judged" {
				keys = append(keys, key)
			}
		}
		return slices.Sorted(slices.Values(keys))
	}
	if !c.await(2*time.Minute, func() bool { return len(left()) == 0 }) && c.violated == "" {
		c.violation("the rules are deleted, and these records stay: %v", left())
	}
}

// A rulingGateway is a gateway with its ruler, and is the ruler's Env.
type rulingGateway struct {
	node.Role
	node.Env
	cluster *cluster
	machine *machine
	run     uint64
	gateway *gateway.Gateway
	ruler   *ruler.Ruler
	now     node.Now
	witness *gateway.Subscriber
	tables  *gateway.Subscriber

	isolatedAt   time.Duration  // when it last was
	patientUntil *time.Duration // for so long after it lost the mergers, it must leave its gaps to a later owner
}

func (c *cluster) withRuler(m *machine, env node.Env) node.Role {
	g := &rulingGateway{Role: m.gateway, Env: env, cluster: c, machine: m, run: m.self.Run, gateway: m.gateway, patientUntil: new(time.Duration)}
	g.ruler = ruler.New(ruler.Config{Gateway: m.Name, Log: c.logOf(m), Store: c.outboxes, LongOutbox: 8}, g)
	return g
}

func (g *rulingGateway) ApplyView(now node.Now, v *view.View, u *view.Update) {
	g.Role.ApplyView(now, v, u)
	g.ruler.ApplyView(u)
	if g.tables != nil { // The ruler may now start again, and then reads the tables that have come in place of gaps.
		g.tables.Close()
		g.tables = nil
	}
}

func (g *rulingGateway) Receive(now node.Now, from string, m wire.Message) {
	g.Role.Receive(now, from, m)
	g.noteAnswers(m)
}

func (g *rulingGateway) Advance(now node.Now) time.Duration {
	g.now = now
	sleep := g.Role.Advance(now)
	g.noteGaps(now)
	if g.cluster.roadQueries != nil {
		g.noteTables(now)
	}
	return min(sleep, g.ruler.Advance(now))
}

func (g *rulingGateway) Gateway(f func(node.Now, *gateway.Gateway)) { f(g.now, g.gateway) }

// Wake has nothing to do, since Advance follows every call.
func (g *rulingGateway) Wake() {}

// Background is the process's own, so that nothing is done while it is paused or once it is dead.
func (g *rulingGateway) Background(work func(), then func(node.Now)) {
	g.Env.Background(work, func(now node.Now) {
		g.now = now
		then(now)
	})
}

func (g *rulingGateway) later(then func(node.Now)) { g.Background(func() {}, then) }

// Call does as control.Client does. Some tries are held up for so long that they arrive after later writes.
func (g *rulingGateway) Call(request *control.Request, then func(node.Now, error)) {
	g.try(*request, g.gateway.View().Revision, then)
}

func (g *rulingGateway) try(request control.Request, seen int64, then func(node.Now, error)) {
	c := g.cluster
	c.callFrom(g.machine, request, seen, !c.alertFaultsOver, func(reply *control.Reply) {
		g.later(func(now node.Now) {
			switch {
			case reply == nil:
				then(now, control.ErrUnavailable)
			case reply.Stale:
				g.try(request, reply.Revision, then)
			case reply.Failure != nil:
				c.After(100*ms, func() { g.later(func(now node.Now) { then(now, reply.Failure) }) })
			default:
				then(now, nil)
			}
		})
	})
}

// callFrom makes one try of a request at the leader, and calls then once: with nil if no reply has come in a second.
func (c *cluster) callFrom(from *machine, request control.Request, seen int64, mayBeHeldUp bool, then func(*control.Reply)) {
	request.Origin.Seen = seen
	waiting := true
	take := func(reply *control.Reply) {
		if waiting {
			waiting = false
			then(reply)
		}
	}
	c.After(s, func() { take(nil) })
	to, delay := c.leader(), c.Delay
	if c.Chance(0.01) && mayBeHeldUp {
		delay = c.Between(s, 10*s)
	}
	if !c.Reaches(from.Name, to.Name) {
		return
	}
	c.After(delay, func() {
		to.Do(func(node.Now) {
			to.coordinator.Handle(&request, func(reply *control.Reply) {
				if reply != nil && c.Reaches(to.Name, from.Name) {
					c.After(c.Delay, func() { take(reply) })
				}
			})
		})
	})
}

// Post may fail before the receiver has the list, or after.
func (g *rulingGateway) Post(_ string, body []byte, then func(node.Now, error)) {
	c := g.cluster
	err := errors.New("the receiver does not answer")
	g.Background(func() {
		if !c.hookDown && c.Reaches(g.machine.Name, "clients") {
			c.hear(g, body)
			if c.alertFaultsOver || !c.Chance(0.02) {
				err = nil
			}
		}
	}, func(now node.Now) { then(now, err) })
}
