package bench

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/nation"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A sampledStreet has the rows of one street's two directions, and the readings that the checker matches to them.
type sampledStreet struct {
	id       string
	reach    grid.Box     // no reading outside it can match the street
	rivals   *audit.Roads // all that a reading inside it can match
	claims   [2][]audit.Claim
	readings [2][][]countedReading // by second of the run
}

type countedReading struct {
	client.Reading
	from audit.CountedFrom
}

func directionOf(backward bool) int {
	if backward {
		return 1
	}
	return 0
}

// reachOf returns a box that leaves about 100 m round a street. That is twice as far as the matching rule reaches.
func reachOf(street api.Street) grid.Box {
	const lon, lat = 0.0015, 0.0009
	var xs, ys []float64
	for _, vertex := range street.Geometry.Coordinates {
		xs, ys = append(xs, vertex[0]), append(ys, vertex[1])
	}
	low, _ := grid.PointAt(slices.Min(xs)-lon, slices.Min(ys)-lat)
	high, _ := grid.PointAt(slices.Max(xs)+lon, slices.Max(ys)+lat)
	return grid.Box{Min: low, Max: high}
}

func newSampledStreet(land *nation.Nation, street, seconds int) *sampledStreet {
	s := &sampledStreet{id: land.Streets[street].ID, reach: reachOf(land.Streets[street])}
	s.rivals = audit.NewRoads(slices.DeleteFunc(slices.Clone(land.Town(street)), func(other api.Street) bool {
		b := reachOf(other)
		return b.Max.X < s.reach.Min.X || b.Min.X > s.reach.Max.X || b.Max.Y < s.reach.Min.Y || b.Min.Y > s.reach.Max.Y
	}), nation.AccuracyM, false)
	s.readings = [2][][]countedReading{make([][]countedReading, seconds), make([][]countedReading, seconds)}
	return s
}

// checkRows checks the sampled rows exactly.
func (r *Record) checkRows(ctx context.Context, m *world, truth audit.Truth) (result audit.Result, err error) {
	land := m.land
	var queries [networkQueries]*audit.Query
	for index := range queries {
		id, asked := r.Profile.networkQuery(m.City, index)
		if queries[index], err = asAudited(asked, api.Registered{ID: id}); err != nil {
			return result, err
		}
	}
	streets, byTown := map[int]*sampledStreet{}, make([][]*sampledStreet, nation.TownOf(len(land.Streets)))
	for _, row := range r.Answers.Rows {
		if streets[row.Street] == nil {
			streets[row.Street] = newSampledStreet(land, row.Street, r.Profile.Seconds)
			byTown[nation.TownOf(row.Street)] = append(byTown[nation.TownOf(row.Street)], streets[row.Street])
		}
		claims := &streets[row.Street].claims[directionOf(row.Backward)]
		*claims = append(*claims, audit.Claim{Query: queries[row.Query], Answer: row.Answer})
	}

	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for second := truth.First; second < truth.End && ctx.Err() == nil; second++ {
		workers.Go(func() error {
			truth.Second(second, func(batch []client.Reading, from audit.CountedFrom) {
				for _, one := range batch {
					for _, s := range byTown[nation.TownOf(land.StreetOf(one.Vehicle, reading.Second(second)))] {
						s.offer(second-truth.First, countedReading{one, from})
					}
				}
			})
			return nil
		})
	}
	_ = workers.Wait() // none fails

	var merging sync.Mutex
	for _, s := range streets {
		for direction, claims := range s.claims {
			workers.Go(func() error {
				checked := audit.Verify(ctx, claims, narrowed(truth, s.readings[direction]))
				merging.Lock()
				defer merging.Unlock()
				result.Merge(checked)
				return nil
			})
		}
	}
	err = workers.Wait()
	return result, err
}

// offer keeps a reading if it matches the street. Calls for different seconds may be concurrent.
func (s *sampledStreet) offer(second int64, r countedReading) {
	if !s.reach.Contains(r.Position) {
		return
	}
	if match := s.rivals.Match(r.Reading); match.Street == s.id {
		kept := &s.readings[directionOf(match.Backward)][second]
		*kept = append(*kept, r)
	}
}

// narrowed returns a truth with only some of another's readings.
func narrowed(truth audit.Truth, bySecond [][]countedReading) audit.Truth {
	truth.Rate = 0
	truth.Second = func(second int64, take func([]client.Reading, audit.CountedFrom)) {
		one := make([]client.Reading, 1)
		for _, r := range bySecond[second-truth.First] {
			one[0] = r.Reading
			take(one, r.from)
		}
	}
	return truth
}
