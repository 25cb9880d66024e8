package router

import (
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestSheddingEasesWithTheFirstBatchOfACalmSecondAndNotBefore(t *testing.T) {
	const shed, first = reading.Whole / 3 * 2, reading.Second(1_800_000_000)
	for name, c := range map[string]struct {
		after     int // readings a second, where there were 30,000
		precision int64
		want      reading.Share
	}{
		"the surge goes on":    {30_000, 1, shed},
		"it grows":             {60_000, 1, shed},
		"it ends":              {8000, 1, 0},
		"times are in seconds": {30_000, 1000, shed},
	} {
		var e demandDrop
		random := rand.New(rand.NewPCG(1, 2))
		for second := first; second < first+6; second++ {
			rate, want := 30_000, shed
			if second >= first+3 {
				rate, want = c.after, c.want
			}
			for from := int64(0); from < 1000; from += 50 {
				batch := make([]reading.Reading, rate/20)
				for i := range batch {
					batch[i].Time = second.Millis() + (from+random.Int64N(50))/c.precision*c.precision
				}
				e.note(batch, second-1)
				if e.ease(shed, second) != want || e.ease(reading.Whole, second) != reading.Whole {
					t.Fatalf("%s: %d ms into second %d it sheds %d", name, from, second-first, e.ease(shed, second))
				}
			}
		}
	}
}
