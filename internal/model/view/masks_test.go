package view

import (
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestMasksAreTheSecondsThatWereLastMasked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var masks Masks
	var want [40]bool
	for range 2000 {
		from, masked := reading.Second(random.IntN(30)), random.IntN(2) == 0
		span, before, changed := Span{From: from, Through: from + reading.Second(random.IntN(9))}, masks, false
		masks = masks.With(span, masked)
		for s := span.From; s <= span.Through; s++ {
			changed, want[s] = changed || want[s] != masked, masked
		}
		for s, is := range want {
			if masks.Has(reading.Second(s)) != is || changed != (masks.Changes > before.Changes) {
				t.Fatalf("%v, with %v masked: %v, is %v", before, span, masked, masks)
			}
		}
	}
}
