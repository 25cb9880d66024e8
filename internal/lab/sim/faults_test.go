package sim_test

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// faultState is what is wrong at the moment. It keeps the faults within those that the cluster claims to survive.
type faultState struct {
	healed       bool // for good
	unhealed     int
	impatient    bool     // queries may have any patience
	wrongClock   *machine // its clock is far off, or lately was
	lostData     *machine // it has lost data, and not yet caught up
	disksLost    bool     // several of one group
	healthySince time.Duration
	backups      map[*machine]memdisk.Image
	triggers     []func(from, to string, m wire.Message) bool // each is shown messages until it has injected its fault
}

// A fault acts on a machine, and returns a function that heals it. It returns nil if it cannot be injected now.
type fault func(c *cluster, m *machine) (heal func())

// inject makes a fault last for a while.
func (c *cluster) inject(f fault, m *machine, lasting time.Duration) {
	told := len(c.lines)
	heal := f(c, m)
	if heal == nil {
		return
	}
	if told < len(c.lines) {
		c.lines[told] += ", for " + lasting.Round(ms).String()
	}
	c.unhealed++
	c.After(lasting, func() { c.unhealed--; heal() })
}

// announce logs a fault, and counts it under its format string.
func (c *cluster) announce(format string, args ...any) {
	c.tally["fault: "+format]++
	c.logf(format, args...)
}

func crash(c *cluster, m *machine) func() {
	c.announce("%s is killed", m.Name)
	m.Kill()
	m.diedAt = c.Millis()
	return func() { c.start(m) }
}

func powerLoss(c *cluster, m *machine) func() {
	c.announce("%s loses power", m.Name)
	return c.powerOff(m)
}

func (c *cluster) powerOff(machines ...*machine) (heal func()) {
	for _, m := range machines {
		m.PowerOff()
		m.diedAt = c.Millis()
		if m.disk != nil {
			m.disk.PowerLoss()
		} else if m.folder != nil {
			m.folder.PowerLoss()
		}
	}
	return func() { c.startAll(machines) }
}

func (c *cluster) startAll(machines []*machine) {
	for _, m := range machines {
		c.later(c.Between(0, 300*ms), func() { c.start(m) })
	}
}

// later schedules a step of healing a fault.
func (c *cluster) later(d time.Duration, do func()) {
	c.unhealed++
	c.After(d, func() { c.unhealed--; do() })
}

func pause(c *cluster, m *machine) func() {
	if c.Chance(0.3) {
		c.announce("%s is suspended, with its monotonic clock", m.Name)
		m.Suspend()
	} else {
		c.announce("%s is paused", m.Name)
		m.Pause()
	}
	return m.Resume
}

// duplicate starts a second process in the name of a merger or gateway that is paused, and later resumes the first.
func duplicate(c *cluster, _ *machine) func() {
	m := pick(c, c.all(view.Merger, view.Gateway)...)
	if !m.Awake() || !m.attached.Started() || m.lost || m.retired {
		return nil
	}
	c.announce("%s is paused, and another process is started in its name", m.Name)
	wake := m.Supersede(func(err error) {
		c.logf("the old %s stops: %v", m.Name, err)
		if !strings.Contains(err.Error(), "superseded") {
			c.violation("the old %s stops for another reason: %v", m.Name, err)
		}
	})
	c.start(m)
	return wake
}

func cutOff(c *cluster, m *machine) func() {
	c.announce("%s is cut off", m.Name)
	return c.Impair(sim.Around(m.Name), sim.Conditions{Cut: true})
}

// oneWay is a cut that connections feel, or a silent loss of everything.
func (c *cluster) oneWay() sim.Conditions {
	return pick(c, sim.Conditions{Cut: true}, sim.Conditions{Loses: 1})
}

func dropIncoming(c *cluster, m *machine) func() {
	c.announce("%s receives nothing", m.Name)
	return c.Impair(sim.To(m.Name), c.oneWay())
}

func dropOutgoing(c *cluster, m *machine) func() {
	c.announce("%s can send nothing", m.Name)
	return c.Impair(sim.From(m.Name), c.oneWay())
}

func cutPair(c *cluster, m *machine) func() {
	other := pick(c, c.machines...)
	c.announce("%s and %s are cut apart", m.Name, other.Name)
	return c.Impair(sim.Across(m.Name, other.Name), sim.Conditions{Cut: true})
}

// cutFromPeers breaks the connections between a node and those of its own role, which replace it at once, while it still reaches the
// rest.
func cutFromPeers(c *cluster, m *machine) func() {
	c.announce("%s loses its connections to every other %s", m.Name, m.self.Role)
	samePeers := names(c.all(m.self.Role)...)
	return c.Impair(func(from, to string) bool {
		return sim.Around(m.Name)(from, to) && slices.Contains(samePeers, from) && slices.Contains(samePeers, to)
	}, sim.Conditions{Breaks: 1})
}

func partition(c *cluster, _ *machine) func() {
	side := names(slices.DeleteFunc(slices.Clone(c.machines), func(*machine) bool { return c.Chance(0.6) })...)
	c.announce("%v are cut off together", side)
	return c.Impair(sim.Around(side...), sim.Conditions{Cut: true})
}

func badLinks(c *cluster, m *machine) func() {
	conditions := pick(c,
		sim.Conditions{Delay: c.Between(20*ms, 600*ms), Jitter: 100 * ms}, sim.Conditions{Breaks: 0.1},
		sim.Conditions{Loses: 0.2}, sim.Conditions{Repeats: 0.3, Reorders: 0.1})
	if c.Chance(0.5) {
		c.announce("all links are bad: %+v", conditions)
		return c.Impair(sim.Everywhere, conditions)
	}
	c.announce("the links of %s are bad: %+v", m.Name, conditions)
	return c.Impair(sim.Around(m.Name), conditions)
}

func wrongClock(c *cluster, m *machine) func() {
	m = cmp.Or(c.wrongClock, m)
	c.wrongClock = m
	m.Skew = pick(c, time.Hour, -time.Hour, time.Hour, -time.Hour, 3*s, -3*s)
	c.announce("the clock of %s is off by %v", m.Name, m.Skew)
	return func() { m.Skew = 0 }
}

// blackout cuts the power of all stations, and perhaps of everything, right after an acknowledgement.
func blackout(c *cluster, _ *machine) func() {
	victims := pick(c, c.all(view.Station), c.machines)
	c.announce("%d machines lose power at the next acknowledgement", len(victims))
	c.onSaved = func() { c.powerOff(victims...) }
	return func() { c.onSaved = nil; c.startAll(victims) }
}

// killRole kills all the nodes of a role.
func killRole(c *cluster, m *machine) func() {
	c.announce("every %s is killed", m.self.Role)
	victims := c.all(m.self.Role)
	for _, m := range victims {
		m.Kill()
	}
	return func() { c.startAll(victims) }
}

// failedCreation has the leading coordinator fail while it creates a query.
func failedCreation(c *cluster, _ *machine) func() {
	c.announce("%s is about to fail in the creation of a query", c.leader().Name)
	c.create(c.drawQuery(), 0)
	if leader := c.leader(); c.term.Holds() && c.Chance(0.4) {
		c.term.Tear(c.Random.IntN(3))
	} else {
		c.later(c.Between(0, 3*ms+c.Delay), func() { c.inject(pick(c, crash, pause, cutOff), leader, c.Between(s, 6*s)) })
	}
	return func() {}
}

// burstOfQueries creates so many queries at once that mergers backfill them in one scan, or asks about the past.
func burstOfQueries(c *cluster, _ *machine) func() {
	if len(c.queries) > 30 {
		return nil
	}
	if c.Chance(0.8) {
		c.announce("a question is asked about the past")
		question := c.drawQuery()
		question.RefreshS = 1
		c.create(question, c.Second()-reading.Second(c.Random.IntN(15)))
		c.create(c.withMeasures(question), c.Second()-reading.Second(c.Random.IntN(15)))
		return func() {}
	}
	c.announce("a burst of queries is created")
	for range 35 {
		c.create(c.drawQuery(), 0)
	}
	for range 5 {
		c.create(c.withMeasures(c.drawQuery()), 0)
	}
	return func() {}
}

func stalledSubscriber(c *cluster, _ *machine) func() {
	sub := pick(c, c.subscribers...)
	c.announce("a subscriber to %v stops reading", sub.queries)
	sub.stalled = true
	return func() { sub.stalled = false }
}

func drain(c *cluster, m *machine) func() {
	if m.self.Role != view.Station && m.self.Role != view.Merger {
		return nil
	}
	c.announce("%s is drained", m.Name)
	drained := false
	c.call(control.Request{Drain: &m.Name}, func(*control.Reply) { drained = true })
	var undrain func()
	undrain = func() {
		if !drained {
			c.later(s, undrain)
			return
		}
		c.unhealed++
		c.call(control.Request{Undrain: &m.Name}, func(*control.Reply) { c.unhealed-- })
	}
	return undrain
}

// growth adds a station or a pair of mergers.
func growth(c *cluster, _ *machine) func() {
	if len(c.machines) > 20 {
		return nil
	}
	added := []*machine{c.add(pick(c, view.Station, view.Merger))}
	if added[0].self.Role == view.Merger {
		added = append(added, c.add(view.Merger))
	}
	c.announce("%v are added", names(added...))
	c.startAll(added)
	return func() {}
}

// overload makes a cell so hot that the planner splits it, and thins it if its station's uplink is narrow.
func overload(c *cluster, _ *machine) func() {
	if len(c.surges) > 1 {
		return nil
	}
	hot := &surge{grid.Cell(c.Random.IntN(c.city.Grid.Cells())), pick(c, 60, 120)}
	home := c.all(view.Station)[c.city.Shard(hot.cell)]
	if c.Chance(0.6) {
		home.SetUplink(hot.narrowUplink())
	}
	c.announce("cell %d of %s surges, with an uplink of %d", hot.cell, home.Name, home.Uplink())
	c.surges = append(c.surges, hot)
	return func() {
		c.surges = slices.DeleteFunc(c.surges, func(other *surge) bool { return other == hot })
		home.SetUplink(0)
	}
}

// narrowUplink is a limit, in bytes a second, that the surge fills.
func (hot *surge) narrowUplink() int { return 110 * hot.perTick * int(s/trafficTick) }
