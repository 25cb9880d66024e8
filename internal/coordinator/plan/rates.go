package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
)

// Loans take a surge within seconds, and give it back. Shards move only for a load that lasts, so a shard's rate is the least of
// its means over three periods. A period is long enough to even out a feed that sends a minute's readings at once.

const (
	defaultRegroupAfter = 3 * time.Minute
	ratePeriods         = 3
)

// shardRates averages each shard's readings a second, over the last few periods.
type shardRates struct {
	began   time.Duration // when the present period began
	samples int           // how many samples it has
	sums    map[city.ShardID]float64
	means   []map[city.ShardID]float64 // of the last periods, oldest first
}

func (s Settings) regroupAfter() time.Duration { return cmp.Or(s.RegroupAfter, defaultRegroupAfter) }

// sampleShards adds the groups' last reports. It is called once a second.
func (p *Planner) sampleShards(now time.Duration) {
	r := &p.shards
	if r.sums == nil {
		r.began, r.samples, r.sums = now, 0, map[city.ShardID]float64{}
	}
	r.samples++
	for _, g := range p.ordered {
		for _, load := range g.shards {
			if g.fresh(now) && p.view.Homes.Of(load.Shard).Newest() == g.id { // Only a shard's own home is believed, since a stolen station may report anything.
				r.sums[load.Shard] += float64(max(0, load.Readings))
			}
		}
	}
	for cell, row := range p.view.Plan { // What is lent counts too, or a lasting hot spot would stay lent.
		for _, t := range row.Transfers {
			if g := p.group(t.To); g.fresh(now) {
				r.sums[p.city.Shard(cell)] += float64(max(0, g.cellLoad(cell).Readings))
			}
		}
	}
	if now-r.began < p.settings.regroupAfter()/ratePeriods {
		return
	}
	for shard := range r.sums {
		r.sums[shard] /= float64(r.samples)
	}
	r.means, r.sums = append(r.means, r.sums), nil
	r.means = slices.Delete(r.means, 0, max(0, len(r.means)-ratePeriods))
}

// lasts reports whether the rates have been measured for all ratePeriods, so that they show a lasting load.
func (r *shardRates) lasts() bool { return len(r.means) == ratePeriods }

// of returns a shard's readings a second, as far as they are known.
func (r *shardRates) of(s *site) float64 {
	if len(r.means) == 0 {
		return r.sums[s.id] / float64(max(1, r.samples))
	}
	least := r.means[0][s.id]
	for _, means := range r.means {
		least = min(least, means[s.id])
	}
	return least
}
