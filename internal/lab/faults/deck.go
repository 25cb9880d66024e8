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

// A card is a fault that can be dealt.
type card struct {
	name string
	play func(*scene)
	role view.Role // of its victim; without one it chooses its own, and is played alone
	// No two cards that spoil the same thing are played together, since a group of three survives one bad disk or clock.
	spoils string
	// within, if set, says that the fault alone costs no window, and how long an answer may then take.
	within func(usualMS int64) int64
	copies int // in a deck
}

// toAnyNode are the faults that strike one node of any role.
var toAnyNode = []card{
	{name: "kill", play: kill},
	{name: "pause", play: pause},
	{name: "power", play: cutPower},
	{name: "cut", play: cut(true, true)},
	{name: "mute", play: cut(true, false)},
	{name: "deafen", play: cut(false, true)},
	{name: "sever", play: sever},
	{name: "slow-link", play: slowLink},
	{name: "lossy-link", play: lossyLink},
	{name: "clock", play: skewClock, spoils: "clock"},
	{name: "empty-disk", play: emptyDisk, spoils: "disk"},
	{name: "old-disk", play: oldDisk, spoils: "disk"},
	{name: "torn-tail", play: tearTails, spoils: "disk"},
	{name: "flipped-bit", play: flipBits, spoils: "disk"},
	{name: "missing-file", play: loseFiles, spoils: "disk"},
	{name: "full-disk", play: fillDisk, spoils: "disk"},
	{name: "failed-sync", play: failSyncs, spoils: "disk"},
	{name: "slow-sync", play: slowSyncs},
}

// toTheCluster are the faults that strike several nodes, or need an operator.
var toTheCluster = []card{
	{name: "blackout", play: blackout, copies: 4},
	{name: "blackout-bad-disk", play: blackoutWithBadDisk, copies: 3},
	{name: "split", play: split, copies: 3},
	{name: "lose-two", play: loseTwo, copies: 3},
	{name: "lose-two-for-good", play: loseTwoForGood, copies: 1},
	{name: "three-empty-disks", play: loseDisks(0), copies: 1},
	{name: "three-old-disks", play: loseDisks(3), copies: 1},
	{name: "two-empty-one-old", play: loseDisks(1), copies: 1},
	{name: "stay-away", play: stayAway, copies: 2},
	{name: "drain", play: drain, copies: 2},
	{name: "duplicate-coordinator", play: duplicateCoordinator, copies: 2},
	{name: "duplicate-station", play: duplicateStation, copies: 3},
	{name: "failover", play: failover, copies: 4},
	{name: "no-coordinators", play: loseAll(view.Coordinator), copies: 2, within: hardlyLater},
	{name: "no-mergers", play: loseAll(view.Merger), copies: 2},
	{name: "no-mergers-for-long", play: loseMergersForLong, copies: 1},
	{name: "missed-deletion", play: missDeletion, copies: 1},
	{name: "deaf-gateway", play: deafGateway, copies: 2, within: func(int64) int64 { return 5000 }},
	{name: "stalled-subscriber", play: stallSubscribers, copies: 1, within: hardlyLater},
}

func hardlyLater(usualMS int64) int64 { return usualMS + 250 }

func allCards() []card {
	cards := slices.Clone(toTheCluster)
	for _, role := range []view.Role{view.Station, leader, view.Coordinator, view.Merger, view.Gateway} {
		for _, c := range toAnyNode {
			if c.spoils == "clock" && !clock.Available {
				continue
			}
			if c.copies = 1; c.name == "kill" {
				c.within = hardlyLater
			}
			if role == view.Station {
				if c.copies = 4; c.name == "kill" {
					c.within = func(int64) int64 { return 2000 }
				}
			}
			c.name, c.role = c.name+"-"+string(role), role
			cards = append(cards, c)
		}
	}
	for _, role := range []view.Role{view.Merger, view.Gateway} {
		cards = append(cards, card{name: "duplicate-" + string(role), play: duplicate, role: role, copies: 1})
	}
	return cards
}

// Names lists every fault.
func Names() (names []string) {
	for _, c := range allCards() {
		names = append(names, c.name)
	}
	return names
}

// A deck deals every one of its cards before it deals any again.
type deck struct{ all, left []card }

// newDeck takes the cards whose names match. If there are patterns, it has one copy for each that does.
func newDeck(patterns []string) (*deck, error) {
	d := &deck{}
	for _, pattern := range patterns {
		matching := slices.DeleteFunc(allCards(), func(c card) bool {
			matches, _ := path.Match(pattern, c.name)
			return !matches
		})
		if len(matching) == 0 {
			return nil, fmt.Errorf("--only: no fault is called %q; see --list", pattern)
		}
		d.all = append(d.all, matching...)
	}
	if len(patterns) == 0 {
		for _, c := range allCards() {
			d.all = append(d.all, slices.Repeat([]card{c}, c.copies)...)
		}
	}
	return d, nil
}

// deal returns the next card, and up to n-1 later ones that can be played with it.
func (d *deck) deal(random *rand.Rand, n int) (hand []card) {
	if len(d.left) == 0 {
		d.left = slices.Clone(d.all)
		random.Shuffle(len(d.left), func(i, j int) { d.left[i], d.left[j] = d.left[j], d.left[i] })
	}
	d.left = slices.DeleteFunc(d.left, func(c card) bool {
		fits := len(hand) < n && !slices.ContainsFunc(hand, c.clashes)
		if fits {
			hand = append(hand, c)
		}
		return fits
	})
	return hand
}

func (c card) clashes(other card) bool {
	return c.role == "" || other.role == "" || c.spoils != "" && c.spoils == other.spoils ||
		c.role == other.role && c.role != view.Station // so that each has a victim of its own
}
