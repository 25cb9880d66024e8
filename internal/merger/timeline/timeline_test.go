package timeline

import (
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestRunsAgreeWithATableOfSeconds(t *testing.T) {
	const span = 40
	choices := []Missing{{}, {}, {1, []city.StationID{1}}, {1, []city.StationID{2}}}
	r := rand.New(rand.NewPCG(1, 2))
	var line Timeline
	table := map[reading.Second]Missing{}
	for range 5000 {
		from := reading.Second(r.IntN(span))
		to, missing, action := from+reading.Second(r.IntN(8)), choices[r.IntN(len(choices))], r.IntN(20)
		switch {
		case action == 0:
			line.Forget(to)
			from = 0
		case action < 4:
			line.Clear(from, to)
		default:
			line.Set(from, to, missing)
		}
		for s := from; s < to; s++ {
			table[s] = missing
			if action < 4 {
				delete(table, s)
			}
		}
		from = reading.Second(r.IntN(span))
		compare(t, &line, table, from, from+1+reading.Second(r.IntN(10)))
	}
}

func compare(t *testing.T, line *Timeline, table map[reading.Second]Missing, from, to reading.Second) {
	at, complete := from, true
	for run := range line.Runs(from, to) {
		for ; at < run.To; at++ {
			missing, known := table[at]
			if one := line.At(at); at < run.From || run.Unknown == known || one.Unknown == known || !missing.equal(run.Missing) || !missing.equal(one.Missing) {
				t.Fatalf("second %d: got %+v and %+v, want %+v, known %v", at, run, one, missing, known)
			}
			complete = complete && known && missing.None()
		}
	}
	if at != to || line.Complete(from, to) != complete || line.Seconds() != len(table) {
		t.Fatalf("from %d to %d, %+v is not %v", from, to, line.runs, table)
	}
}
