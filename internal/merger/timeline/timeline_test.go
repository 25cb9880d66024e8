package timeline

import (
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestRunsAgreeWithATableOfSeconds(t *testing.T) {
	const span = 40
	lacks := []Missing{{}, {}, {1, []city.StationID{1}}, {1, []city.StationID{2}}}
	r := rand.New(rand.NewPCG(1, 2))
	var line Timeline
	table := map[reading.Second]Missing{}
	for range 5000 {
		from := reading.Second(r.IntN(span))
		to, lack, action := from+reading.Second(r.IntN(8)), lacks[r.IntN(len(lacks))], r.IntN(20)
		switch {
		case action == 0:
			line.Forget(to)
			from = 0
		case action < 4:
			line.Clear(from, to)
		default:
			line.Set(from, to, lack)
		}
		for s := from; s < to; s++ {
			if table[s] = lack; action < 4 {
				delete(table, s)
			}
		}
		from = reading.Second(r.IntN(span))
		compare(t, &line, table, from, from+1+reading.Second(r.IntN(10)))
	}
}

func compare(t *testing.T, line *Timeline, table map[reading.Second]Missing, from, to reading.Second) {
	at, whole := from, true
	for run := range line.Runs(from, to) {
		for ; at < run.To; at++ {
			lack, known := table[at]
			if one := line.At(at); at < run.From || run.Unknown == known || one.Unknown == known || !lack.equal(run.Missing) || !lack.equal(one.Missing) {
				t.Fatalf("second %d: got %+v and %+v, want %+v, known %v", at, run, one, lack, known)
			}
			whole = whole && known && lack.None()
		}
	}
	if at != to || line.Complete(from, to) != whole || line.Seconds() != len(table) {
		t.Fatalf("from %d to %d, %+v is not %v", from, to, line.runs, table)
	}
}
