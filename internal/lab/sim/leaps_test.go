package sim_test

import (
	"math"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/view"
)

// In these scenarios the stations' clocks leap ahead, and the centre's are right.

// demandAnswers requires that a fresh reading is saved at once, and counted.
func (c *cluster) demandAnswers() {
	r := c.awaitSaving(2 * s)
	c.Run(2 * s)
	c.demandCounted(r)
}

func TestSavingGoesOnWhileAllStationsClocksLeapAndComeBack(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cluster){
		"and nothing else":           func(*cluster) {},
		"across a failover":          (*cluster).restartCoordinators,
		"with no leader for a while": func(c *cluster) { c.After(40*s, c.stopCoordinators()); c.Run(40 * s) },
		"and each restarts in turn": func(c *cluster) {
			for _, m := range c.all(view.Station) {
				c.powerOff(m)()
				c.Run(15 * s)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 4, func(c *cluster) {
				c.settle()
				c.Run(5 * s)
				setClocks(c.all(view.Station), pick(c, 25*s, 30*time.Minute, 24*time.Hour))
				c.Run(8 * s)
				meanwhile(c)
				c.Run(12 * s)
				c.demandAnswers()
				setClocks(c.all(view.Station), 0)
				c.Run(3 * s)
				c.demandAnswers()
			}, nil)
		})
	}
}

func TestSavingGoesOnAfterAllStationsHaveStartedWithClocksThatAreAhead(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.settle()
		c.Run(5 * s)
		start := c.powerOff(c.all(view.Station)...)
		c.Run(pick(c, 0, 20*s))
		setClocks(c.all(view.Station), pick(c, 25*s, 24*time.Hour))
		start()
		c.awaitSaving(30 * s)
		c.restartCoordinators()
		c.Run(20 * s)
		c.demandAnswers()
		setClocks(c.all(view.Station), 0)
		c.Run(3 * s)
		c.demandAnswers()
	}, nil)
}

func TestSavingGoesOnAfterALeapThatBeganWhileNoCoordinatorLed(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.settle()
		c.Run(5 * s)
		leaping := pick(c, c.firstMembers(), c.all(view.Station))
		start := c.stopCoordinators()
		c.Run(30 * s)
		setClocks(leaping, 30*time.Minute)
		c.Run(30 * s)
		c.awaitSaving(2 * s)
		setClocks(leaping, 0)
		start()
		c.Run(10 * s)
		c.demandAnswers()
	}, nil)
}

// slowDown sets the clocks of some machines back by a minute, and waits until the stations go by that.
func (c *cluster) slowDown(machines []*machine) {
	c.settle()
	c.observeOnlyViews()
	setClocks(machines, -time.Minute)
	c.Run(80 * s)
}

func TestStationsThatArePutRightInTurnSaveWhileNoCoordinatorLeads(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.slowDown(c.all(view.Station))
		c.stopCoordinators()
		c.Run(15 * s)
		for _, m := range c.all(view.Station) {
			m.Skew = 0
			c.Run(8 * s)
		}
		c.Run(15 * s)
		c.awaitSaving(2 * s)
	}, nil)
}

func TestStationsThatArePutRightBeforeTheCentreSaveOnceItIs(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.slowDown(c.machines)
		setClocks(c.all(view.Station), 0)
		c.Run(30 * s)
		setClocks(c.machines, 0)
		c.awaitSaving(15 * s)
	}, nil)
}

// offerSteadily offers some stations readings whose times are off by a skew.
func (c *cluster) offerSteadily(stations []*machine, skew *time.Duration) {
	c.Every(250*ms, func() {
		for _, m := range stations {
			r := c.anyReading()
			r.Time += skew.Milliseconds()
			c.offerOnce(m.Do, m.station, r)
		}
	})
}

func TestAFalseLeapIsNotFollowedForSendersThatShareIt(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		sharing     int
		leap, lasts time.Duration
	}{"all, briefly": {math.MaxInt, time.Hour, time.Minute}, "those of one station": {1, time.Minute, 2 * time.Minute}} {
		sharing, leap, lasts := fault.sharing, fault.leap, fault.lasts
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 4, func(c *cluster) {
				stations, skew := c.all(view.Station), new(time.Duration)
				c.settle()
				c.observeOnlyViews()
				c.offerSteadily(stations[:min(sharing, len(stations))], skew)
				c.offerSteadily(stations[min(sharing, len(stations)):], new(time.Duration))
				c.Run(5 * s)
				*skew = leap
				c.Run(5 * s)
				setClocks(stations, leap)
				c.Run(lasts)
				*skew = 0
				setClocks(stations, 0)
				c.Run(3 * s)
				c.awaitSaving(2 * s)
			}, nil)
		})
	}
}

func TestStationsThatArePutRightWhileNoCoordinatorLeadsSaveOnceTheCentreIs(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.slowDown(c.machines)
		start := c.stopCoordinators()
		c.Run(15 * s)
		setClocks(c.all(view.Station), 0)
		c.Run(30 * s)
		setClocks(c.machines, 0)
		start()
		c.awaitSaving(30 * s)
	}, nil)
}

// To the stations, these look like a leap.
func TestStationsFollowALeapThatIsTrue(t *testing.T) {
	t.Parallel()
	suspend := func(c *cluster, asleep []*machine) {
		for _, m := range asleep {
			m.Suspend()
		}
		c.Run(time.Minute)
		for _, m := range asleep {
			m.Resume()
		}
	}
	for name, scenario := range map[string]func(*cluster){
		"all were suspended": func(c *cluster) { suspend(c, c.all(view.Station)) },
		"all were slow": func(c *cluster) {
			c.skewStations(-time.Minute)
			c.Run(20 * s)
			c.skewStations(0)
		},
		"each is suspended in turn, with no leader": func(c *cluster) {
			c.stopCoordinators()
			c.Run(15 * s)
			for _, m := range c.firstMembers() {
				m.Suspend()
				c.Run(8 * s)
				m.Resume()
				c.Run(10 * s)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 4, func(c *cluster) {
				c.settle()
				c.Run(5 * s)
				scenario(c)
				c.awaitSaving(15 * s)
			}, nil)
		})
	}
}

func TestReadingsThatComeAtTheTimeOfAnIgnoredLeapLeaveTheRoadUnobserved(t *testing.T) {
	t.Parallel()
	checkOneSeed(t, func(c *cluster) {
		r := c.roadOfASmallCity()
		c.observeOnlyViews()
		r.Run(5 * s)
		setClocks(c.all(view.Station), time.Hour)
		r.Every(100*ms, func() { r.feed(r.home, 1, -time.Hour, nil) })
		r.Run(20 * s)
		r.expect("the senders go by the stations' clocks", 3*s, 10*s, func(a *api.Answer) bool { return a.Observed == 0 && a.Refused > 0 })
	})
}

// shareALeap has the senders' clocks leap by two minutes, and later the stations'. Saving must go on once both are back.
func (c *cluster) shareALeap(later time.Duration) {
	stations, skew := c.all(view.Station), new(time.Duration)
	c.settle()
	c.observeOnlyViews()
	c.offerSteadily(stations, skew)
	c.Run(5 * s)
	*skew = 2 * time.Minute
	c.Run(later)
	setClocks(stations, *skew)
	c.Run(time.Minute)
	*skew = 0
	setClocks(stations, 0)
	c.awaitSaving(30 * s)
}

func TestSavingGoesOnAfterALeapThatTheSendersHaveLongShared(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) { c.shareALeap(pick(c, 0, 2*s, 20*s)) }, nil)
}

func TestSavingGoesOnAfterALeapThatTheSendersMadeLongBefore(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) { c.shareALeap(45 * s) }, nil)
}

func TestSavingGoesOnAfterStationsHaveRestartedInTurnDuringALeapThatTheSendersShared(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		stations, skew := c.all(view.Station), new(time.Duration)
		c.settle()
		c.observeOnlyViews()
		c.offerSteadily(stations, skew)
		c.Run(5 * s)
		*skew = 2 * time.Minute
		setClocks(stations, *skew)
		for _, m := range stations {
			c.Run(10 * s)
			c.powerOff(m)()
		}
		c.Run(45 * s)
		*skew = 0
		setClocks(stations, 0)
		c.awaitSaving(30 * s)
	}, nil)
}

func TestStationsThatRestartWithTheLeaderAndClocksAheadSaveOnceTheTimeHasCaughtUp(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.settle()
		c.observeOnlyViews()
		start := c.powerOff(c.all(view.Station)...)
		setClocks(c.all(view.Station), 3*time.Minute)
		c.restartCoordinators()
		start()
		c.Run(30 * s)
		setClocks(c.all(view.Station), 0)
		c.Run(3 * time.Minute)
		c.awaitSaving(30 * s)
	}, nil)
}

// To the leader this looks like a start with clocks that are ahead.
func TestStationsThatRestartWithRightClocksSaveOnceTheCentreHasThemToo(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.offerSteadily(c.all(view.Station), new(time.Duration))
		c.slowDown(c.machines)
		setClocks(c.machines, -4*time.Minute)
		c.Run(200 * s)
		start := c.powerOff(c.all(view.Station)...)
		setClocks(c.all(view.Station), 0)
		start()
		c.Run(30 * s)
		setClocks(c.machines, 0)
		c.awaitSaving(30 * s)
	}, nil)
}

// To the stations this looks like a false leap that their senders share.
func TestStationsThatArePutRightSoonAfterAStepBackSaveOnceTheCentreIs(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 1, func(c *cluster) {
		c.offerSteadily(c.all(view.Station), new(time.Duration))
		c.settle()
		c.observeOnlyViews()
		c.Run(5 * s)
		setClocks(c.machines, -8*time.Minute)
		c.Run(100 * s)
		setClocks(c.all(view.Station), 0)
		c.Run(2 * time.Minute)
		setClocks(c.machines, 0)
		c.awaitSaving(30 * s)
	}, nil)
}

// leapAndReturn has all clocks be half an hour ahead for 40 s.
func (c *cluster) leapAndReturn() {
	c.changeCity(keepAnHour)
	c.settle()
	c.observeOnlyViews()
	setClocks(c.machines, 30*time.Minute)
	c.Run(40 * s)
	setClocks(c.machines, 0)
	c.Run(time.Minute)
}

func TestSavingGoesOnAfterAllClocksHaveLeaptAndComeBack(t *testing.T) {
	t.Parallel()
	known.Bug(t, "clocks-that-leap-stop-the-saving")
	checkSeeds(t, 1, func(c *cluster) {
		c.leapAndReturn()
		c.awaitSaving(30 * s)
	}, nil)
}

func TestSecondsThatALeapOfAllClocksHasSkippedAreNotEmpty(t *testing.T) {
	t.Parallel()
	known.Bug(t, "seconds-that-a-leap-skipped-are-empty")
	checkSeeds(t, 1, func(c *cluster) {
		c.leapAndReturn()
		r := c.freshReading()
		status := c.statusOf(r)
		c.Run(5 * s)
		if a := c.answerAbout(r.Second(), r.Second()+1, 15*s); a.Status == api.Empty {
			c.violation("a reading is %v, and its second is empty", status)
		}
	}, nil)
}

func TestStationsThatArePutRightBeforeTheCentreSaveMeanwhile(t *testing.T) {
	known.Bug(t, "stations-stay-slow-with-the-centre")
	checkSeeds(t, 1, func(c *cluster) {
		c.slowDown(c.machines)
		setClocks(c.all(view.Station), 0)
		c.awaitSaving(30 * s)
	}, nil)
}
