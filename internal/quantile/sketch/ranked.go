package sketch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// Ranked is a sketch as a list of its speeds, for callers that sum very many small sketches in memory of their own.
type Ranked struct {
	Totals
	Slack uint64
	Prefixes

	Speeds  []reading.Speed // the speeds that have weight, ascending
	Running []uint64        // the weight at or below each
}

// Window returns a window that answers for the sketch. Nothing can be added to it.
func (r *Ranked) Window() Window {
	return Window{totals: r.Totals, slack: r.Slack, prefixes: &r.Prefixes, ranked: r}
}

func (r *Ranked) at(rank uint64) reading.Speed {
	i, _ := slices.BinarySearch(r.Running, rank)
	return r.Speeds[i]
}

func (r *Ranked) upTo(speed reading.Speed) uint64 {
	if n := Below(r.Speeds, speed+1); n > 0 {
		return r.Running[n-1]
	}
	return 0
}
