//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/lab/faults/clock"
	"github.com/gridline/gridline/internal/model/view"
)

// leader stands for the role of the coordinator that leads.
const leader view.Role = "leader"

// A faultType is a fault that can be scheduled.
type faultType struct {
	name    string
	execute func(*injection)
	role    view.Role // of the node that it strikes; without a role, the fault chooses its own nodes and runs alone
	// Two faults that damage the same thing never run together, since a group of three survives only one bad disk or clock.
	damages string
	// latencyLimit, if set, says that this fault alone must leave every window complete, and how long an answer may then take.
	latencyLimit func(medianMS int64) int64
	copies       int // how often it occurs in one pass of the schedule
}

// toAnyNode are the faults that strike one node of any role.
var toAnyNode = []faultType{
	{name: "kill", execute: kill},
	{name: "pause", execute: pause},
	{name: "power", execute: cutPower},
	{name: "cut", execute: cut(true, true)},
	{name: "mute", execute: cut(true, false)},
	{name: "deafen", execute: cut(false, true)},
	{name: "sever", execute: sever},
	{name: "slow-link", execute: slowLink},
	{name: "lossy-link", execute: lossyLink},
	{name: "clock", execute: skewClock, damages: "clock"},
	{name: "empty-disk", execute: emptyDisk, damages: "disk"},
	{name: "old-disk", execute: oldDisk, damages: "disk"},
	{name: "torn-tail", execute: tearTails, damages: "disk"},
	{name: "flipped-bit", execute: flipBits, damages: "disk"},
	{name: "missing-file", execute: loseFiles, damages: "disk"},
	{name: "full-disk", execute: fillDisk, damages: "disk"},
	{name: "failed-sync", execute: failSyncs, damages: "disk"},
	{name: "slow-sync", execute: slowSyncs},
}

// toTheCluster are the faults that strike several nodes, or need an operator.
var toTheCluster = []faultType{
	{name: "blackout", execute: blackout, copies: 4},
	{name: "blackout-bad-disk", execute: blackoutWithBadDisk, copies: 3},
	{name: "blackout-one-coordinator-lost", execute: blackoutLosingCoordinator, copies: 2},
	{name: "blackout-all-coordinators-lost", execute: blackoutLosingCoordinators, copies: 2},
	{name: "restart-beside-dead-coordinator", execute: restartBesideDeadCoordinator, copies: 2},
	{name: "dark-restart", execute: restartBesideDarkCoordinators, copies: 1},
	{name: "old-majority", execute: returnOldMajority, copies: 1},
	{name: "remove-coordinator", execute: removeCoordinator, copies: 1},
	{name: "long-cut", execute: cutCoordinatorsForLong, copies: 1},
	{name: "firewall", execute: forgetConnections, copies: 1},
	{name: "black-hole", execute: loseLargePackets, copies: 2},
	{name: "split", execute: split, copies: 3},
	{name: "lose-two", execute: loseTwo, copies: 3},
	{name: "lose-two-for-good", execute: loseTwoForGood, copies: 1},
	{name: "lose-two-volumes-move", execute: moveTwoVolumes, copies: 1},
	{name: "lose-two-replaced", execute: replaceTwo, copies: 1},
	{name: "replace-cut-off", execute: replaceCutOff, copies: 1},
	{name: "dark-third", execute: darken(3), copies: 1},
	{name: "dark-half", execute: darken(2), copies: 2},
	{name: "cut-backhaul", execute: cutBackhaul, copies: 1},
	{name: "flapping-backhaul", execute: flapBackhaul, copies: 1},
	{name: "flapping-links", execute: flapLinks, copies: 1},
	{name: "three-empty-disks", execute: loseDisks(0), copies: 1},
	{name: "three-old-disks", execute: loseDisks(3), copies: 1},
	{name: "two-empty-one-old", execute: loseDisks(1), copies: 1},
	{name: "stay-away", execute: stayDown, copies: 2},
	{name: "blackout-but-one", execute: blackoutButOne, copies: 2},
	{name: "dead-and-restart", execute: deadAndRestart, copies: 3},
	{name: "flapping-station", execute: flap, copies: 1},
	{name: "heartbeats-only", execute: cutFromStations, copies: 1},
	{name: "drain", execute: drain, copies: 2},
	{name: "duplicate-coordinator", execute: duplicateCoordinator, copies: 2},
	{name: "duplicate-station", execute: duplicateStation, copies: 3},
	{name: "failover", execute: failover, copies: 4},
	{name: "no-coordinators", execute: loseAll(view.Coordinator), copies: 2, latencyLimit: slightlyLater},
	{name: "no-mergers", execute: loseAll(view.Merger), copies: 2},
	{name: "no-mergers-for-long", execute: loseMergersForLong, copies: 1},
	{name: "missed-deletion", execute: missDeletion, copies: 1},
	{name: "deaf-gateway", execute: isolateGateway, copies: 2, latencyLimit: func(int64) int64 { return 5000 }},
	{name: "full-store", execute: fillStore, copies: 1, latencyLimit: slightlyLater},
	{name: "slow-store", execute: stallStore, copies: 1, latencyLimit: slightlyLater},
	{name: "lost-store", execute: loseStore, copies: 1, latencyLimit: slightlyLater},
	{name: "stalled-subscriber", execute: stallSubscribers, copies: 1, latencyLimit: slightlyLater},
}

func slightlyLater(medianMS int64) int64 { return medianMS + 250 }

func allFaultTypes() []faultType {
	faults := slices.Clone(toTheCluster)
	for _, role := range []view.Role{view.Station, leader, view.Coordinator, view.Merger, view.Gateway} {
		for _, c := range toAnyNode {
			if c.damages == "clock" && !clock.Available {
				continue
			}
			c.copies = 1
			if c.name == "kill" {
				c.latencyLimit = slightlyLater
			}
			if role == view.Station {
				c.copies = 4
				if c.name == "kill" {
					c.latencyLimit = func(int64) int64 { return 2000 }
				}
			}
			c.name = c.name + "-" + string(role)
			c.role = role
			faults = append(faults, c)
		}
	}
	for _, role := range []view.Role{view.Merger, view.Gateway} {
		faults = append(faults, faultType{name: "duplicate-" + string(role), execute: duplicate, role: role, copies: 1})
	}
	return faults
}

// Names lists every fault.
func Names() (names []string) {
	for _, c := range allFaultTypes() {
		names = append(names, c.name)
	}
	return names
}

// A schedule hands out faults in random order, and all of them before it repeats any.
type schedule struct{ all, left []faultType }

// newSchedule takes the faults whose names match, once for each pattern that does. Without patterns it takes all.
func newSchedule(patterns []string) (*schedule, error) {
	d := &schedule{}
	possible := allFaultTypes()
	for _, pattern := range patterns {
		matching := slices.DeleteFunc(slices.Clone(possible), func(c faultType) bool {
			matches, _ := path.Match(pattern, c.name)
			return !matches
		})
		if len(matching) == 0 {
			return nil, fmt.Errorf("--only: no fault is called %q; see --list", pattern)
		}
		d.all = append(d.all, matching...)
	}
	if len(patterns) == 0 {
		for _, c := range possible {
			d.all = append(d.all, slices.Repeat([]faultType{c}, c.copies)...)
		}
	}
	return d, nil
}

// draw returns the next fault, and up to n-1 later ones that can run together with it.
func (d *schedule) draw(random *rand.Rand, n int) (drawn []faultType) {
	if len(d.left) == 0 {
		d.left = slices.Clone(d.all)
		random.Shuffle(len(d.left), func(i, j int) { d.left[i], d.left[j] = d.left[j], d.left[i] })
	}
	d.left = slices.DeleteFunc(d.left, func(c faultType) bool {
		fits := len(drawn) < n && !slices.ContainsFunc(drawn, c.conflictsWith)
		if fits {
			drawn = append(drawn, c)
		}
		return fits
	})
	return drawn
}

func (c faultType) conflictsWith(other faultType) bool {
	return c.role == "" || other.role == "" || c.damages != "" && c.damages == other.damages ||
		c.role == other.role && c.role != view.Station // so that each has a victim of its own
}
