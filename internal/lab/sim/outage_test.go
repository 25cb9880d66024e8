package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/station/framestore"
)

// Nobody can know whether other senders gave up meanwhile.
func TestASecondOfAnOutageCountsItsResentReadingAndStaysUnobserved(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.LateS = 20 })
		c.settle()
		c.observeOnlyViews()
		only, start := c.freshReading(), c.powerOff(c.all(view.Station)...)
		c.Run(2 * s)
		start()
		c.Run(10 * s)
		status := c.statusAt(c.firstMembers()[0], only)
		q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0), GraceMS: c.city.GraceMS + 20_000}, only.Second()+1)
		c.Run(20 * s)
		for _, sub := range c.subscribers {
			for _, a := range sub.got[q] {
				if a.Observed == 1 || a.Count != 1 {
					c.violation("the second's one reading is %v, and its answer is %s, but %v is observed", status, a.Status, a.Observed)
				}
			}
		}
	}, nil)
}

// The status tells only of the seconds after the record.
func TestOnlySecondsInDoubtWaitForADeadPair(t *testing.T) {
	t.Parallel()
	killAPairJustAfterASeal(t, 0) // It would be the epoch's first record.
	killAPairJustAfterASeal(t, 5*s)
}

func killAPairJustAfterASeal(t *testing.T, after time.Duration) {
	checkSeeds(t, 10, func(c *cluster) {
		c.changeCity(func(f *city.File) { f.GraceMS, f.CommitMS = 500, 1000 })
		c.settle()
		// Every fifth second is recorded. Stop just before the round in which the spare is sent the frame of one.
		c.Run(after + 5*s - c.Elapsed()%(5*s) + 2250*ms)
		group := c.city.Stations[0].ID
		epochs := c.view.Groups[group].Epochs
		seat := func(n int) *machine { return c.machine(epochs[len(epochs)-1].Members[n].Station.Name()) }
		c.powerOff(seat(0), seat(1))
		c.Run(30 * s)
		for e := range c.view.Groups[group].Closing {
			frames := c.framesOn(seat(2))
			for second := e.First; second <= e.Record.Second; second++ {
				if !frames.Has(framestore.Series{Group: group}, second) {
					c.violation("second %.0f is not in doubt, but only the dead pair has it", at(second.Millis()))
				}
			}
		}
	}, nil)
}
