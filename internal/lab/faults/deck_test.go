//go:build linux

package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestADeckDealsEveryFaultAndNeverTwoBadDisksAtOnce(t *testing.T) {
	d, _ := newDeck(nil)
	random, undealt := rand.New(rand.NewPCG(1, 1)), Names()
	for dealt := 0; dealt < len(d.all); {
		hand, disks := d.deal(random, 3), 0
		for _, c := range hand {
			if undealt = without(undealt, c.name); c.spoils == "disk" {
				disks++
			}
		}
		if dealt += len(hand); disks > 1 || len(hand) > 1 && slices.ContainsFunc(hand, func(c card) bool { return c.role == "" }) {
			t.Errorf("%v are played together", hand)
		}
	}
	if len(undealt) > 0 {
		t.Errorf("never dealt: %v", undealt)
	}
}
