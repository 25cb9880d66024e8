package main

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A siege is a cluster whose mergers and gateways have little memory, with two ordinary queries whose every answer is checked.
// The test registers hostile queries beside them. How long the answers take is for "gridline-lab bench --attack" to measure.
type siege struct {
	*harness.Cluster
	t    *testing.T
	cell grid.Box    // in the middle of the city
	busy atomic.Bool // half of all readings are in that cell, at any speed; otherwise none is
}

const siegeMemoryMB = 400

func startSiege(t *testing.T, form string) *siege {
	long.Only(t, "hostile queries take much CPU")
	t.Parallel()
	s := &siege{t: t, Cluster: harness.Start(t, harness.SmallCity(), func(n cluster.Node) []string {
		return map[view.Role][]string{
			view.Merger:      {"--memory-mb", strconv.Itoa(siegeMemoryMB)},
			view.Gateway:     {"--memory-mb", strconv.Itoa(siegeMemoryMB)},
			view.Coordinator: {"--form", form},
		}[n.Role]
	})}
	g := &s.Target.City.Grid
	s.cell = g.Bounds(g.At(g.Cols/2, g.Rows/2))
	s.busy.Store(true)
	s.AddQuery("city", api.Query{Area: area([]grid.Point{g.Box.Min, {X: g.Box.Max.X, Y: g.Box.Min.Y}, g.Box.Max}), Quantiles: []float64{0.5}, WindowS: 5, Epsilon: 0.01})
	s.AddQuery("cell", api.Query{Area: s.corner(0), Quantiles: []float64{0.5}, WindowS: 2})
	s.SubscribeTo("city", "cell")
	vehicles := load.Synthetic(traffic.New(s.Target.City, 4000, 1), new(load.Stadium).Surge)
	s.Send(func(second *load.StationSecond) {
		vehicles(second)
		for i := range second.Readings {
			if r := &second.Readings[i]; s.busy.Load() && i%2 == 0 {
				r.Position = grid.Point{X: s.cell.Min.X + rand.Int32N(g.Width), Y: s.cell.Min.Y + rand.Int32N(g.Height)}
				r.Speed = rand.N(reading.MaxSpeed)
			} else if s.cell.Contains(r.Position) {
				r.Position.X += g.Width
			}
		}
	})
	s.AwaitAnswers()
	return s
}

// endure waits for some more answers, about two seconds each. No node may have died or exceeded its memory, and the ordinary queries must have had every answer.
func (s *siege) endure(answers int) {
	for range answers {
		s.AwaitAnswers()
	}
	s.CheckAnswers()
	for _, n := range s.Nodes() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
		peak := regexp.MustCompile(`VmHWM:\s+(\d+) kB`).FindSubmatch(status)
		if !s.Running(n.Name) {
			s.t.Errorf("%s has died: %s", n.Name, s.ExitReason(n.Name))
		} else if peak != nil {
			if kB, _ := strconv.Atoi(string(peak[1])); kB > siegeMemoryMB<<10 {
				s.t.Errorf("%s took %d MB", n.Name, kB>>10)
			}
		}
	}
}

// offer registers queries until one is refused. It returns how many were accepted, and that refusal.
func (s *siege) offer(n int, query func(i int) api.Query) (accepted int, refusal error) {
	for i := range n {
		q := query(i)
		q.WindowS, q.RefreshS = max(q.WindowS, 1), max(q.RefreshS, 1)
		if q.Quantiles == nil {
			q.Quantiles = []float64{0.5}
		}
		if _, err := s.Gateways.PutQuery(s.t.Context(), fmt.Sprint("hostile-", i), q); err != nil {
			return i, err
		}
	}
	return n, nil
}

// flood registers queries for the corners of the cell, a thousand at a time, and waits for room if it must.
func (s *siege) flood(thousands int, c api.Collection, corner func(i int) int32) {
	c.Quantiles = []float64{0.5}
	for batch := range thousands {
		c.Areas = api.FeatureCollection{Type: "FeatureCollection"}
		for i := batch * 1000; i < (batch+1)*1000; i++ {
			c.Areas.Features = append(c.Areas.Features, api.Feature{ID: fmt.Sprint("hostile-", i), Geometry: s.corner(corner(i))})
		}
		s.Await("room for the queries", func() bool {
			_, err := s.Gateways.PutCollection(s.t.Context(), c)
			return err == nil
		})
	}
}

func (s *siege) wantRefusal(err error, status int, words string) {
	s.t.Helper()
	if client.StatusOf(err) != status || !strings.Contains(err.Error(), words) {
		s.t.Errorf("got %v, and not %d with %q", err, status, words)
	}
}

func area(rings ...[]grid.Point) api.Geometry {
	parts := make([][][][2]float64, len(rings))
	for i, ring := range rings {
		positions := make([][2]float64, len(ring)+1)
		for j := range positions {
			positions[j][0], positions[j][1] = ring[j%len(ring)].Degrees()
		}
		parts[i] = [][][2]float64{positions}
	}
	return api.MultiPolygon(parts...)
}

// corner returns a triangle that is about half of the cell, and differs for each n.
func (s *siege) corner(n int32) api.Geometry {
	return area([]grid.Point{s.cell.Min, {X: s.cell.Max.X - n%1000, Y: s.cell.Min.Y}, {X: s.cell.Min.X, Y: s.cell.Max.Y - n/1000}})
}

// comb returns a ring with so many upright edges in a box, whose tips lean to the east by slant.
func comb(box grid.Box, edges, slant int32) (ring []grid.Point) {
	width := int64(box.Max.X - box.Min.X - slant)
	for i := range edges | 1 {
		x := box.Min.X + int32(width*int64(i)/int64(edges))
		ring = append(ring, [...]grid.Point{{X: x, Y: box.Min.Y + 8}, {X: x + slant, Y: box.Max.Y}}[i%2])
	}
	return append(ring, grid.Point{X: ring[len(ring)-1].X, Y: box.Min.Y}, box.Min)
}

func TestAreasWhoseEdgesCrossHurtNobodyElseAtAMergerOrAStation(t *testing.T) {
	for _, form := range []string{"plain", "compact"} {
		t.Run(form, func(t *testing.T) {
			s := startSiege(t, form)
			_, err := s.offer(4, func(i int) api.Query {
				var combs [][]grid.Point
				for k := range int32(64) {
					combs = append(combs, comb(grid.Box{Min: s.cell.Min, Max: grid.Point{X: s.cell.Max.X, Y: s.cell.Max.Y - int32(i)}}, 148, 80*k))
				}
				return api.Query{Area: area(combs...), Epsilon: 0.5}
			})
			check(t, err)
			s.endure(5)
		})
	}
}

func TestManyCombsInOneCellHurtNobodyElse(t *testing.T) {
	s := startSiege(t, "plain")
	accepted, _ := s.offer(100, func(i int) api.Query {
		return api.Query{Area: area(comb(grid.Box{Min: s.cell.Min, Max: grid.Point{X: s.cell.Max.X, Y: s.cell.Max.Y - int32(i)}}, 9000, 0))}
	})
	if accepted == 0 {
		t.Error("none was accepted")
	}
	s.endure(5)
}

func TestAnAreaIsRefusedBeyondTheLimitsAndIndexedInTheBackgroundWithinThem(t *testing.T) {
	s := startSiege(t, "plain")
	g := &s.Target.City.Grid
	over := func(cells, edgesInEach int32) func(int) api.Query {
		box := grid.Box{Min: s.cell.Min, Max: grid.Point{X: s.cell.Min.X + cells*g.Width - 1, Y: s.cell.Min.Y + cells*g.Height - 1}}
		return func(int) api.Query { return api.Query{Area: area(comb(box, cells*edgesInEach, 0))} }
	}
	_, err := s.offer(1, over(7, 7000))
	s.wantRefusal(err, http.StatusUnprocessableEntity, "pass through 3")
	_, err = s.offer(1, func(int) api.Query {
		return api.Query{Area: area(slices.Repeat([][]grid.Point{comb(s.cell, 7000, 0)}, 3)...)}
	})
	s.wantRefusal(err, http.StatusUnprocessableEntity, "through one cell")
	_, err = s.offer(1, over(7, 5000))
	s.wantRefusal(err, http.StatusTooManyRequests, "mergers are short of memory")
	_, err = s.offer(1, over(4, 700))
	check(t, err)
	s.endure(5)
}

func TestAPositionCannotBePadded(t *testing.T) {
	s := startSiege(t, "plain")
	_, err := s.offer(1, func(int) api.Query {
		q := api.Query{Area: s.corner(1)}
		q.Area.Coordinates = []byte(strings.Replace(string(q.Area.Coordinates), "],[", "],[0,0"+strings.Repeat(",0", 100_000)+"],[", 1))
		return q
	})
	s.wantRefusal(err, http.StatusUnprocessableEntity, "at most 4")
	s.endure(1)
}

func TestGatewaysKeepNoMoreAnswersThanTheyHaveMemoryFor(t *testing.T) {
	s := startSiege(t, "plain")
	accepted, err := s.offer(300, func(int) api.Query {
		return api.Query{Area: s.corner(1), Quantiles: slices.Repeat([]float64{0.5}, 128), PatienceS: new(3600.0), Epsilon: 0.5}
	})
	s.wantRefusal(err, http.StatusTooManyRequests, "gateways are short of memory")
	if accepted == 0 {
		t.Error("none was accepted")
	}
	s.Kill("gateway-0")
	check(t, s.Restart("gateway-0"))
	s.endure(5)
}

func TestQueriesThatAllGrowAtOnceStayWithinTheMergersMemory(t *testing.T) {
	s := startSiege(t, "plain")
	s.busy.Store(false)
	for range 4 {
		s.AwaitAnswers()
	}
	s.flood(15, api.Collection{WindowS: 1, RefreshS: 30, Epsilon: 0.01}, func(i int) int32 { return int32(i) })
	s.busy.Store(true)
	s.endure(16)
}

func TestWindowsThatAllEndTogetherHurtNobodyElse(t *testing.T) {
	s := startSiege(t, "plain")
	s.flood(1, api.Collection{WindowS: 5, RefreshS: 5}, func(int) int32 { return 1 })
	s.endure(6)
}
