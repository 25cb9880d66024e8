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
		span, before, changed := SecondRange{From: from, Through: from + reading.Second(random.IntN(9))}, masks, false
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

func TestOnlyMasksThatWentBackHaveLostAnySeconds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	past := []Masks{{}}
	for range 200 {
		from := reading.Second(random.IntN(300))
		now := past[len(past)-1].With(SecondRange{From: from, Through: from + reading.Second(random.IntN(30))}, random.IntN(2) == 0)
		past = append(past, now)
		for _, then := range past {
			for _, span := range then.Spans {
				if lost := now.Lost(span, then.Changes); len(lost) > 0 {
					t.Fatalf("%v has lost %v of %v", now, lost, then)
				}
				for s := span.From; s <= span.Through; s++ {
					if snapshot := past[then.Changes/2]; (Masks{Spans: snapshot.Lost(span, then.Changes)}).Has(s) == snapshot.Has(s) {
						t.Fatalf("%v is wrong about second %d of %v", snapshot, s, then)
					}
				}
			}
		}
	}
}
