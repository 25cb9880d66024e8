package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A millisRange is a period in Unix milliseconds.
type millisRange struct{ from, until int64 }

// partOf returns the part of an answer's window that lies in the range.
func (s millisRange) partOf(a *api.Answer) float64 {
	return float64(max(0, min(s.until, a.EndMS)-max(s.from, a.StartMS))) / float64(a.EndMS-a.StartMS)
}

// checkObserved says what is wrong with a complete answer's observed fraction, or its silent stations.
func (c *cluster) checkObserved(q *query, a *api.Answer) string {
	q.last = *a
	faultFree := slices.ContainsFunc(c.faultFree, func(s millisRange) bool { return s.partOf(a) == 1 })
	if a.Refused > 0 {
		c.tally["answers with refused readings"]++
	}
	if a.Observed < 1 {
		c.tally["answers not fully observed"]++
		if faultFree && a.Refused <= a.Count {
			shed := c.shedWhileWaiting(q, a)
			if shed == 0 {
				return "though nothing kept a reading from being saved"
			}
			if a.Observed < float64(a.Count)/float64(a.Count+shed)-1e-6 {
				return fmt.Sprintf("though it counts %d readings, and only %d were shed", a.Count, shed)
			}
		}
	}
	if a.SilentStations > 0 {
		c.tally["answers with silent stations"]++
		wasDown := func(m *machine) bool {
			mayHaveLostCounts := m.diedAt+limits.MaxReadingAheadMS+1000 > a.StartMS
			return m.self.Role == view.Station && (!m.Running() || m.startedAt > a.StartMS-2000 || mayHaveLostCounts)
		}
		// A station that is cut off while a window waits may hold readings for it.
		waited := api.Answer{StartMS: a.StartMS, EndMS: a.EndMS + q.row.Delay.Millis()}
		if slices.ContainsFunc(c.faultFree, func(s millisRange) bool { return s.partOf(&waited) == 1 }) && !slices.ContainsFunc(c.machines, wasDown) {
			return fmt.Sprintf("and %d stations are silent, though all have run", a.SilentStations)
		}
	}
	g := c.footprintOf(q)
	var inCity, offline float64
	for _, cell := range g.near {
		inCity += g.parts[cell]
		if slices.Contains(c.offline, c.city.Shard(cell)) && c.destinations[cell] == nil {
			offline += g.parts[cell]
		}
	}
	if inCity == 0 {
		return ""
	}
	if before := (millisRange{0, c.view.Cluster.First.Millis()}).partOf(a); a.Observed > 1-before+1e-6 {
		return fmt.Sprintf("though %.3f of it was before the cluster began", before)
	}
	// The member that is left may still log the second in which the others were lost.
	during := millisRange{c.offlineFrom/1000*1000 + 1000, c.offlineUntil}.partOf(a)
	if least := (offline - footprintError) * during; least > 0 && a.Observed > 1-least {
		return fmt.Sprintf("though groups %v, with %.3f of its area, could save nothing for %.3f of it", c.offline, offline, during)
	}
	return ""
}

// A shedReading is a reading that a sender was told is shed, at a time when a fault was allowed to cost readings.
type shedReading struct {
	cellSecond
	toldMS int64
}

func (c *cluster) noteShed(r reading.Reading) {
	now := c.Millis()
	if !slices.ContainsFunc(c.faultFree, func(s millisRange) bool { return s.from <= now && now < s.until }) {
		cell, _, _ := c.city.Grid.Locate(r.Position)
		c.shed = append(c.shed, shedReading{cellSecond{cell, r.Second()}, now})
	}
}

// shedWhileWaiting returns how often a fault had readings of an answer's window and cells shed before its cut-off.
// A query with a later grace still takes readings when its window is over, and so when the next fault may have begun.
func (c *cluster) shedWhileWaiting(q *query, a *api.Answer) (times uint64) {
	if q.row.Delay == 0 {
		return 0
	}
	near := c.footprintOf(q).near
	for _, r := range c.shed {
		if start := r.second.Millis(); a.StartMS <= start && start < a.EndMS && r.toldMS <= a.CutoffMS && slices.Contains(near, r.cell) {
			times++
		}
	}
	return times
}

// expectFullyObserved requires every window from now on to be fully observed, until the returned function is called.
func (c *cluster) expectFullyObserved() (end func()) {
	const sealing = 500 // a fault can cost the seconds that are not sealed when it strikes
	i := len(c.faultFree)
	c.faultFree = append(c.faultFree, millisRange{c.Millis(), 1 << 62})
	return func() { c.faultFree[i].until = c.Millis() - int64(c.city.GraceMS) - sealing }
}

func TestEvenTheShortestRestartOfAWholeGroupIsNotFullyObserved(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		c.runScenario(func(c *cluster) {
			c.settle()
			c.Run(time.Duration(1700-c.Millis()%1000) * ms)
			end := c.Second() + 1
			c.powerOff(c.all(view.Station)...)()
			c.Run(s)
			c.steady()
			q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(15.0)}, end)
			c.Run(10 * s)
			for _, sub := range c.subscribers {
				if got := sub.got[q]; sub.subscribesTo(q) && (len(got) == 0 || got[0].Observed == 1) {
					c.violation("the second of the restart is called fully observed: %+v", got)
				}
			}
		})
	}, nil)
}

func TestASecondWhoseShedReadingsWereAllSavedLaterIsFullyObserved(t *testing.T) {
	t.Parallel()
	known.Bug(t, "observed-can-be-far-too-low")
	checkSeeds(t, 1, func(c *cluster) {
		const lateS = 40
		c.changeCity(func(f *city.File) { f.RetentionS, f.LateS = 3600, lateS })
		c.settle()
		c.observeOnlyViews()
		c.Run(5 * s)
		only, m := c.freshReading(), c.firstMembers()[0]
		c.Run(5 * s)
		m.Do(func(now node.Now) { m.station.Shed(now, []reading.Reading{only}) })
		c.Run(10 * s)
		status := c.statusAt(m, only)
		asked := api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0), GraceMS: c.city.GraceMS + 1000*lateS}
		q := c.create(asked, only.Second()+1)
		c.Run(lateS * s)
		if a := q.last; a.Count != 1 || a.Observed != 1 {
			c.violation("the second's one reading is %v, its answer counts %d, and %v is observed", status, a.Count, a.Observed)
		}
	}, nil)
}
