//go:build linux

package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAScheduleDrawsEveryFaultAndNeverTwoBadDisksAtOnce(t *testing.T) {
	d, _ := newSchedule(nil)
	random := rand.New(rand.NewPCG(1, 1))
	undrawn := Names()
	for count := 0; count < len(d.all); {
		drawn := d.draw(random, 3)
		disks := 0
		for _, c := range drawn {
			undrawn = without(undrawn, c.name)
			if c.damages == "disk" {
				disks++
			}
		}
		count += len(drawn)
		if disks > 1 || len(drawn) > 1 && slices.ContainsFunc(drawn, func(c faultType) bool { return c.role == "" }) {
			t.Errorf("%v run together", drawn)
		}
	}
	if len(undrawn) > 0 {
		t.Errorf("never drawn: %v", undrawn)
	}
}
