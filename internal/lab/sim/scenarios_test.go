package sim_test

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// runSeed runs a seed from the bootstrap to the audit.
func (c *cluster) runSeed() {
	scenario := pick(c, (*cluster).oneAtATime, (*cluster).oneAtATime, (*cluster).outage, (*cluster).turnover, (*cluster).mergerOutage,
		(*cluster).overlappingFaults, (*cluster).overlappingFaults, (*cluster).overlappingFaults, (*cluster).overlappingFaults, (*cluster).overlappingFaults)
	c.runScenario(scenario)
}

func (c *cluster) runScenario(scenario func(*cluster)) {
	c.backups = map[*machine]memdisk.Image{}
	c.Every(500*ms, c.watchDisks)
	c.Run(pick(c, 0, 2*s, 2*s))
	c.Every(trafficTick, c.drive)
	c.subscribe()
	c.subscribe()
	for range 4 {
		c.create(c.drawQuery(), 0)
	}
	for range 2 {
		c.create(c.withMeasures(c.drawQuery()), 0)
	}
	scenario(c)
	c.awaitRecovery()
	c.checkHistory()
	c.checkArchive()
	c.rereadHistory()
	c.audit()
	for _, m := range c.machines {
		if m.Superseded() > 0 && !m.lost { // On a machine without power, nothing can tell it.
			c.violation("a superseded process of %s still runs", m.Name)
		}
	}
}

var allRoles = []view.Role{view.Station, view.Merger, view.Gateway, view.Coordinator}

// victim chooses a machine, most often a station.
func (c *cluster) victim() *machine {
	return pick(c, c.all(pick(c, view.Station, view.Station, view.Station, pick(c, allRoles...), view.Merger))...)
}

// await lets time pass until something is so, and reports whether it came to be within the limit.
func (c *cluster) await(limit time.Duration, so func() bool) bool {
	for end := c.Elapsed() + limit; !so(); c.Run(250 * ms) {
		if c.Elapsed() >= end || c.violated != "" {
			return false
		}
	}
	return true
}

// steady waits until nothing is broken, and all stations have been well for a moment.
func (c *cluster) steady() {
	if !c.await(time.Minute, func() bool { return c.unhealed == 0 && c.Elapsed()-c.healthySince > 2*s }) {
		c.violation("the stations do not recover: %v", c.unhealthy())
	}
}

// oneAtATime injects a fault into one node, and waits until the cluster is healthy before the next. No window may then be incomplete,
// or take over two seconds with the default grace. The death of a merger, a gateway or a coordinator may add only a little latency.
func (c *cluster) oneAtATime() {
	c.logf("faults come one at a time")
	c.Run(2 * s)
	c.steady()
	c.mayBeIncomplete = func(*query) bool { return false }
	for range 5 {
		f := pick[fault](c, powerLoss, pause, cutOff, slowDisk, wrongClock, badDisk, lossyDisk, drain, growth, overload)
		victim := c.victim()
		endCalm := c.expectFullyObserved()
		c.Run(3 * s)
		c.promptFrom = c.Millis()
		c.promptWithin = 1500 * ms
		if c.Chance(0.3) {
			f = crash
			if victim.self.Role != view.Station {
				c.promptWithin = normalDelay + 150*ms
			}
		} else {
			endCalm()
			endCalm = func() {} // a crash alone costs no reading
		}
		c.inject(f, victim, c.Between(200*ms, 8*s))
		c.After(c.Between(0, 3*s), func() { c.create(c.drawQuery(), 0) })
		c.Run(s)
		c.steady()
		endCalm()
		c.promptFrom = 0
	}
}

// outage takes away two members of a group. Only the queries that need a group without a pair may
// suffer. The members come back, or others take over, after which they may come back as well.
func (c *cluster) outage() {
	c.Run(2 * s)
	c.steady()
	for range 4 {
		c.create(c.drawQuery(), 0)
	}
	c.Run(c.Between(3*s, 4*s))
	members := slices.Clone(c.view.Groups[pick(c, c.city.Stations...).ID].Members)
	spared := c.Random.IntN(len(members))
	members = slices.Delete(members, spared, spared+1)
	var victims []*machine
	for _, id := range members {
		victims = append(victims, c.machine(id.Name()))
	}
	forGood := len(c.city.Stations) >= 5 && c.Chance(0.5)
	c.announce("two members are lost: %v, for good: %v", names(victims...), forGood)
	c.expectOutage(members)
	heal := c.powerOff(victims...)
	c.Run(c.Between(8*s, 20*s))
	c.offlineUntil = min(c.offlineUntil, c.Millis())
	if forGood {
		c.abandon(victims...)
		c.awaitTakeovers()
	} else {
		heal()
	}
	if forGood && c.Chance(0.5) {
		c.await(time.Minute, func() bool { return len(c.lostGroups()) == 0 })
		c.announce("the members that were replaced come back")
		victims[0].lost, victims[1].lost = false, false
		heal()
	}
}

// turnover is an operator who replaces all the members of a group, and some mergers, by new machines. Each old
// one is taken away for good as soon as the coordinators call it drained. Nobody may notice, then or later.
func (c *cluster) turnover() {
	c.Run(c.Between(4*s, 20*s))
	c.steady()
	c.mayBeIncomplete = func(*query) bool { return false }
	defer c.expectFullyObserved()()
	var old []*machine
	for _, id := range c.view.Groups[pick(c, c.city.Stations...).ID].Members {
		old = append(old, c.machine(id.Name()))
	}
	old = append(old, c.all(view.Merger)[:c.Random.IntN(3)]...)
	for _, m := range old {
		c.start(c.add(m.self.Role))
	}
	c.announce("%v are to be replaced by new machines", names(old...))
	c.Run(s)
	for batch := range slices.Chunk(old, pick(c, 1, len(old))) {
		for _, m := range batch {
			c.call(control.Request{Drain: &m.Name}, func(*control.Reply) { c.retire(m) })
		}
		if !c.await(2*time.Minute, func() bool { return !slices.ContainsFunc(batch, (*machine).Running) }) {
			c.violation("%v are never drained", names(batch...))
		}
	}
}

func (c *cluster) retire(m *machine) {
	c.call(control.Request{Status: true}, func(reply *control.Reply) {
		if !slices.ContainsFunc(reply.Status.Nodes, func(n api.NodeStatus) bool { return n.Name == m.Name && n.Drained }) {
			c.After(200*ms, func() { c.retire(m) })
			return
		}
		c.logf("%s is drained, and taken away", m.Name)
		m.Kill()
		m.retired = true
		c.later(5*s, func() { c.call(control.Request{Forget: &m.Name}, func(*control.Reply) {}) })
	})
}

var overlappingKinds = []fault{
	crash, crash, powerLoss, powerLoss, pause, pause, cutOff, dropIncoming, dropOutgoing, cutPair, cutFromPeers, partition, badLinks, badLinks,
	slowDisk, wrongClock, badDisk, lossyDisk, lossyDisk, loseNewestEntries, loseNewestEntries, zombieStation, zombieStation, blackout, killRole, failedCreation, missedDeletion, stalledSubscriber,
	burstOfQueries, drain, growth, overload, overload, targetedFault, targetedFault, duplicate,
	lostAfterSpeculation, lostAfterSpeculation,
}

// overlappingFaults injects many faults at once. Each seed uses only some kinds, so that rare pairs meet more often.
func (c *cluster) overlappingFaults() {
	c.logf("overlapping faults begin")
	c.impatient = true
	faults := []fault{pick(c, overlappingKinds...)}
	for range c.Random.IntN(12) {
		faults = append(faults, pick(c, overlappingKinds...))
	}
	if c.Chance(0.35) {
		faults = append(faults, overload, targetedFault, targetedFault)
		c.inject(overload, nil, c.Between(8*s, 20*s))
	}
	if len(c.city.Stations) >= 5 && c.Chance(0.25) {
		c.later(c.Between(3*s, 20*s), pick(c, c.loseStations, c.loseGroup))
	}
	if c.Chance(0.04) { // longer than anything is remembered
		c.After(c.Between(5*s, 25*s), func() {
			c.inject(pick(c, killRole, partition, pause, stalledSubscriber), pick(c, c.machines...), pick(c, 80*s, 80*s, 340*s))
		})
	}
	gap := pick(c, 700*ms, 1500*ms, 3*s, 7*s)
	victim := c.victim
	if c.Chance(0.3) {
		group := pick(c, c.city.Stations...).ID
		victim = func() *machine {
			return c.machine(pick(c, append([]city.StationID{group}, c.view.Groups[group].Members...)...).Name())
		}
	}
	for end := c.Elapsed() + c.Between(25*s, 40*s); c.Elapsed() < end && c.violated == ""; {
		c.inject(pick(c, faults...), victim(), c.Between(0, pick(c, s, 2*gap, 4*gap, 14*s)))
		switch {
		case c.Chance(0.2) && len(c.standing()) < 12:
			c.create(c.drawQuery(), 0)
		case c.Chance(0.1):
			c.deleteAny()
		}
		c.Run(c.Between(0, gap))
	}
	c.triggers = nil
}

// loseStations takes away a station or two for good.
func (c *cluster) loseStations() {
	for range 1 + c.Random.IntN(2) {
		m := pick(c, c.all(view.Station)...)
		c.announce("%s is lost for good", m.Name)
		c.powerOff(m)
		c.abandon(m)
	}
}

// loseGroup takes away two members of a group whose members have never changed, whatever else is going on.
func (c *cluster) loseGroup() {
	id := pick(c, c.city.Stations...).ID
	initialMembers := c.view.Groups[id].InitialMembers
	if len(initialMembers) == 0 || c.regrouped[id] {
		return
	}
	victims := []*machine{c.machine(initialMembers[c.Random.IntN(2)].Name()), c.machine(initialMembers[2].Name())}
	c.announce("%v of group %d are lost", names(victims...), id)
	comeBack := c.powerOff(victims...)
	c.abandon(victims...)
	if c.Chance(0.5) {
		c.later(c.Between(15*s, 40*s), func() { victims[0].lost, victims[1].lost = false, false; comeBack() })
	}
}

func (c *cluster) abandon(machines ...*machine) {
	for _, m := range machines {
		m.lost, m.besides = true, c.lostData
	}
}

// lostGroups returns the groups that cannot go on, when nothing is wrong but that stations are lost for good.
func (c *cluster) lostGroups() (lost []city.StationID) {
	if !slices.ContainsFunc(c.machines, func(m *machine) bool { return m.lost }) {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
		if c.ledAt[id] < c.Elapsed()-3*s && !c.view.Groups[id].Retired {
			lost = append(lost, id)
		}
	}
	return lost
}
