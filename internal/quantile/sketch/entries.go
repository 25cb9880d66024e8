package sketch

import (
	"cmp"
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// An Entry is the weight that a pane has at one speed: a number of readings, or the sum of their speeds if the query weighs by distance.
type Entry struct {
	Speed  reading.Speed
	Weight uint64
}

// Slack is the most by which any rank in the pane is wrong.
func (p Pane) Slack() uint64 { return p.decode().slack }

// Entries returns the pane's entries, one for each speed, in ascending order.
func (p Pane) Entries() []Entry {
	c := p.decode()
	all := make([]Entry, 0, len(c.heavy)+len(c.light)+len(c.listed.moving))
	if weight := c.listed.stoppedWeight(); weight > 0 {
		all = append(all, Entry{0, weight})
	}
	for _, speed := range c.listed.moving {
		all = append(all, Entry{speed, c.listed.weight(speed)})
	}
	for _, e := range c.light {
		all = append(all, Entry{reading.Speed(e.speed()), e.units() * c.unit})
	}
	for speed, units := range c.packedCounts() {
		all = append(all, Entry{reading.Speed(speed), units * c.unit})
	}
	for _, e := range c.heavy {
		all = append(all, Entry{reading.Speed(e.speed()), e.weight()})
	}
	for _, e := range c.huge {
		all = append(all, Entry{reading.Speed(e.speed()), e.weight()})
	}
	sortEntries(all)
	distinct := all[:0]
	for _, e := range all {
		if n := len(distinct); n > 0 && distinct[n-1].Speed == e.Speed {
			distinct[n-1].Weight += e.Weight
		} else {
			distinct = append(distinct, e)
		}
	}
	return distinct
}

// sortEntries merges ascending runs, of which a pane that was rounded has few.
func sortEntries(all []Entry) {
	const fewRuns = 6
	bySpeed := func(a, b Entry) int { return cmp.Compare(a.Speed, b.Speed) }
	for sorted, runs := 0, 0; sorted < len(all); runs++ {
		if runs == fewRuns {
			slices.SortFunc(all, bySpeed)
			return
		}
		end := sorted + 1
		for end < len(all) && all[end-1].Speed <= all[end].Speed {
			end++
		}
		if sorted > 0 {
			i, run := sorted, slices.Clone(all[sorted:end])
			for j := len(run); j > 0; {
				if i > 0 && all[i-1].Speed > run[j-1].Speed {
					all[i+j-1], i = all[i-1], i-1
				} else {
					all[i+j-1], j = run[j-1], j-1
				}
			}
		}
		sorted = end
	}
}

// PaneOf is the inverse of Entries, Slack and Totals. The pane is smallest if the weights are multiples of 2·slack + 1.
func PaneOf(ascending []Entry, slack uint64, totals Totals) (Pane, error) {
	if len(ascending) == 0 && totals == (Totals{}) {
		return Pane{}, nil
	}
	c := contents{summary: summary{Totals: totals, slack: slack}, unit: 2*slack + 1}
	if len(ascending) > 0 {
		c.least, c.greatest = uint64(ascending[0].Speed), uint64(ascending[len(ascending)-1].Speed)
	}
	for _, e := range ascending {
		if units := e.Weight / c.unit; units-1 < maxLight && units*c.unit == e.Weight {
			c.light = append(c.light, light(e.Speed)<<lightBits|light(units-1))
		} else {
			c.addHeavy(uint(e.Speed), e.Weight)
		}
	}
	if !c.consistent() {
		return Pane{}, errors.New("malformed pane")
	}
	return c.encode(), nil
}
