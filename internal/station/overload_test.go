package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// sharedLoad is traffic at every station of a cluster that has one core, sent by senders that never back off.
type sharedLoad struct {
	*cluster
	perTick        int
	hasty          bool // a live reading that is shed is sent again in the next tick
	offered, saved map[reading.Second]int
	unsaved        map[groupSecond]int
}

const (
	loadTick = 50 * ms
	// usualPerTick is 1,500 readings a second at each station, which take about half of the core. So it can save about twice that.
	usualPerTick = 75
)

func newSharedLoad(t *testing.T, seed uint64, adjust ...func(*city.File)) *sharedLoad {
	l := &sharedLoad{cluster: newCluster(t, seed, adjust...), perTick: usualPerTick, offered: map[reading.Second]int{}, saved: map[reading.Second]int{}}
	l.unsaved = map[groupSecond]int{}
	cpu := &sim.CPU{PerTurn: 300 * time.Microsecond, PerByte: time.Microsecond}
	for _, s := range l.nodes {
		s.CPU = cpu
		s.admission.IdleTime = func() time.Duration { return cpu.IdleTime(l.Elapsed()) }
	}
	l.Every(loadTick, func() {
		for id := city.StationID(0); id < citySize && !l.stopped; id++ {
			readings := make([]reading.Reading, l.perTick)
			for i := range readings {
				home := (id + city.StationID(i%3/2)) % citySize // a third are the neighbour's
				readings[i] = l.newVehicle(l.city.CellsOf(home)[0], l.Millis())
				l.statuses[readings[i]] = reading.Shed
				l.unsaved[l.placeOf(readings[i])]++
			}
			l.offered[l.Second()] += len(readings)
			l.send(l.nodes[id], readings)
		}
	})
	return l
}

func (l *sharedLoad) placeOf(r reading.Reading) groupSecond {
	cell, _, _ := l.city.Grid.Locate(r.Position)
	return groupSecond{l.city.Shard(cell), r.Second()}
}

// mustTellOfShedding demands that a second had readings shed, and that just the groups that lack some say so. A mild overload may spare a group.
func (l *sharedLoad) mustTellOfShedding(second reading.Second) {
	if l.saved[second] == l.offered[second] {
		l.Fatalf("nothing of second %d was shed", second)
	}
	for _, n := range l.nodes {
		at := groupSecond{n.id, second}
		if missed := missedOf(l.frames[at]); (missed > 0) != (l.unsaved[at] > 0) {
			l.Fatalf("%+v lacks %d readings, and says that it missed %v", at, l.unsaved[at], missed)
		}
	}
}

func (l *sharedLoad) send(to *testNode, readings []reading.Reading) {
	to.Do(func(now node.Now) {
		to.Offer(now, readings, func(statuses []reading.Status) {
			var again, shed []reading.Reading
			for i, r := range readings {
				if statuses[i] != reading.Shed {
					l.statuses[r] = statuses[i]
				}
				switch l.statuses[r] {
				case reading.Unknown:
					again = append(again, r)
				case reading.Saved:
					l.saved[r.Second()]++
					l.unsaved[l.placeOf(r)]--
				case reading.Shed:
					if l.hasty && l.Millis() < r.Second().Millis()+1350 {
						shed = append(shed, r)
					}
				}
			}
			if len(shed) > 0 {
				l.After(loadTick, func() { l.send(to, shed) })
			}
			if len(again) > 0 {
				l.After(500*ms, func() { l.send(l.nodes[(to.id+1)%citySize], again) })
			}
		})
	})
}

// newVehicle makes up the reading of a vehicle that has no other.
func (c *cluster) newVehicle(cell grid.Cell, time int64) reading.Reading {
	r := c.reading(cell, time)
	r.Vehicle, r.Speed = c.made, reading.Speed(c.Random.IntN(4000))
	return r
}

// newVehicles makes up such readings of the present, for group 0.
func (c *cluster) newVehicles(n int) (readings []reading.Reading) {
	for range n {
		readings = append(readings, c.newVehicle(0, c.Millis()))
	}
	return readings
}

// oldestUndelivered returns the first second of which some group's frame has not come.
func (c *cluster) oldestUndelivered() reading.Second {
	for second := c.first; ; second++ {
		for _, n := range c.nodes {
			if c.deliveredAt[groupSecond{n.id, second}] == 0 {
				return second
			}
		}
	}
}

func TestAnOverloadShedsWhatDoesNotFitAndEndsWhenItsCauseDoes(t *testing.T) {
	t.Parallel()
	const peakSeconds, settling = 14, 5
	for seed := range long.Choose[uint64](1, 6) {
		l := newSharedLoad(t, seed)
		l.Run(6 * sec)
		for at, f := range l.frames {
			if at.second >= l.first && missedOf(f) > 0 {
				t.Fatalf("%+v is not fully observed before the peak", at)
			}
		}
		began := l.Second()
		l.perTick *= 4 + int(seed)
		l.Run(settling * sec)
		l.first = l.oldestUndelivered()
		l.Run((peakSeconds - settling) * sec)
		ended := l.Second()
		l.perTick = usualPerTick
		l.Run((settling + 3) * sec)
		last := l.stop()

		usual := l.offered[began-1]
		for second := began + settling; second < last; second++ {
			saved, offered := l.saved[second], l.offered[second]
			t.Logf("seed %d, second %d: %d of %d", seed, second-began, saved, offered)
			if second < ended {
				l.mustTellOfShedding(second)
			}
			if second < ended && saved < usual || second >= ended+settling && saved < offered {
				t.Errorf("seed %d: in second %d of an overload of %d, %d of %d readings were saved", seed, second-began, peakSeconds, saved, offered)
			}
		}
		l.mustBePrompt(last, 2*sec)
		l.first, l.nodes[0].CPU.PerByte = began+settling, 0 // The audit's fetches are no part of the load.
		l.audit(last)
	}
}

func TestHastyResendsDoNotMakeQuietStationsShedWhatTheyHaveRoomForInASurge(t *testing.T) {
	long.Only(t, "it simulates half a minute of load")
	t.Parallel()
	const settling = 6
	l := newSharedLoad(t, 1)
	l.hasty, l.perTick = true, 30
	l.Run(8 * sec)
	began := l.Second()
	l.perTick = 200 // a little more than fits
	l.Run(14 * sec)
	for second, last := began+settling, l.stop(); second < last; second++ {
		if l.saved[second] < l.offered[second]*3/4 {
			t.Errorf("in second %d of the surge, %d of %d readings were saved", second-began, l.saved[second], l.offered[second])
		}
	}
}

// An idler is a process that does nothing by itself.
type idler struct{}

func (idler) Receive(node.Now, string, wire.Message) {}
func (idler) Lost(node.Now, string)                  {}
func (idler) Advance(node.Now) time.Duration         { return time.Hour }

// neighbour adds a program to the core that the stations share. It returns a function that has it work for some time, and then call done.
func (c *cluster) neighbour(name string) func(work time.Duration, done func()) {
	h := c.Host(name)
	h.CPU = c.nodes[0].CPU
	h.Start(func(node.Env) node.Logic { return idler{} })
	return func(work time.Duration, done func()) {
		h.Do(func(node.Now) {
			h.Sent += int(work / h.CPU.PerByte) // which is what a turn is charged for
			c.After(work, done)
		})
	}
}

func TestAStationThatIsBehindShedsMostOfAHeapThatComesInOneBatch(t *testing.T) {
	t.Parallel()
	const heap = 20_000
	l := newSharedLoad(t, 1)
	l.Run(8 * sec)
	s, held, told := l.nodes[0], 0, map[reading.Status]int{}
	s.Do(func(now node.Now) {
		s.admission.IdleTime = func() time.Duration { return 0 }
		s.admission.NoteDelay(now, sec)
		s.Offer(now, l.newVehicles(heap), func(statuses []reading.Status) {
			for _, status := range statuses {
				told[status]++
			}
		})
		held, _ = s.router.Held()
	})
	l.Run(sec)
	if held == 0 || held > heap/5 || told[reading.Shed] < heap-held {
		t.Errorf("it holds %d readings, and the sender is told %v", held, told)
	}
}

func TestALoadThatFitsBetweenAnotherProgramsTurnsOnTheCoreIsSaved(t *testing.T) {
	long.Only(t, "it simulates half a minute of load")
	t.Parallel()
	l := newSharedLoad(t, 1)
	l.perTick = 40
	work := l.neighbour("host")
	l.Run(10 * sec)
	began := l.Second()
	l.Every(1300*ms, func() {
		if !l.stopped {
			work(1100*ms, func() {})
		}
	})
	l.Run(20 * sec)
	saved, offered := 0, 0
	for second, last := began, l.stop(); second < last; second++ {
		saved += l.saved[second]
		offered += l.offered[second]
	}
	if saved < offered*9/10 {
		t.Errorf("%d of %d readings were saved", saved, offered)
	}
}

func TestALoadThatFittedBeforeAPeakIsSavedInFullSoonAfterIt(t *testing.T) {
	long.Only(t, "it simulates three minutes of load")
	t.Parallel()
	const settling, watched = 5, 20
	for _, machine := range []struct {
		name    string
		perTick int
		taken   time.Duration // from the core, in every 1.3 s
	}{{"a busy core", 110, 0}, {"a core that is often taken away", 100, 200 * ms}} {
		// leastSaved returns the smallest share of a second's readings that is saved once the stations should have settled.
		leastSaved := func(peak int) float64 {
			l := newSharedLoad(t, 1)
			l.perTick = machine.perTick
			work := l.neighbour("host")
			l.Run(6 * sec)
			l.Every(1300*ms, func() { work(machine.taken, func() {}) })
			l.Run(4 * sec)
			l.perTick *= peak
			l.Run(8 * sec)
			l.perTick = machine.perTick
			ended, least := l.Second(), 1.0
			l.Run(watched * sec)
			for second, last := ended+settling, l.stop(); second < last; second++ {
				least = min(least, float64(l.saved[second])/float64(l.offered[second]))
			}
			return least
		}
		if without, with := leastSaved(1), leastSaved(5); with < without-0.01 {
			t.Errorf("on %s, a second long after the peak has %.2f of its readings saved, and without a peak each has %.2f", machine.name, with, without)
		}
	}
}

func TestALoadThatFittedIsSavedInFullSoonAfterAPeakInWhichItsSendersStalled(t *testing.T) {
	long.Only(t, "it simulates most of a minute of load")
	t.Parallel()
	const usual, settling = 115, 5
	l := newSharedLoad(t, 1)
	for _, phase := range []struct{ perTick, seconds int }{{usual, 10}, {6 * usual, 15}, {0, 5}, {6 * usual, 1}} {
		l.perTick = phase.perTick
		l.Run(time.Duration(phase.seconds) * sec)
	}
	l.perTick = usual
	ended := l.Second()
	l.Run((settling + 5) * sec)
	for second, last := ended+settling, l.stop(); second < last; second++ {
		if l.saved[second] < l.offered[second]*99/100 {
			t.Fatalf("%d s after the peak, %d of %d readings were saved", second-ended, l.saved[second], l.offered[second])
		}
	}
}

func TestAReadingThatAPeakLeftUnknownIsSettledWithinTheResendHorizon(t *testing.T) {
	long.Only(t, "it simulates half a minute of load")
	t.Parallel()
	l := newSharedLoad(t, 1, func(f *city.File) { f.ResendHorizonS = 10 })
	l.Run(6 * sec)
	l.perTick *= 10
	l.Run(12 * sec)
	l.perTick = usualPerTick
	l.Run(12 * sec)
	l.stop()
	unsettled := 0
	for _, status := range l.statuses {
		if status == reading.Unknown || status == reading.Expired {
			unsettled++
		}
	}
	if unsettled > 0 {
		t.Errorf("the senders never learn whether %d readings were saved", unsettled)
	}
}

func TestANewLeaderTakesItsGroupsLoadForItsUsualDemand(t *testing.T) {
	t.Parallel()
	const perTick = 25
	c := newCluster(t, 1)
	c.Every(loadTick, func() { c.nodes[0].offer(c.newVehicles(perTick)...) })
	c.Run(20 * sec)
	backup := c.members(0)[1]
	c.nodes[0].kill()
	c.Run(20 * ms)
	if usual, want := backup.admission.UsualDemand(), perTick*int(sec/loadTick); usual != want {
		t.Errorf("its usual demand is %d, and the group's is %d", usual, want)
	}
}

func TestAStallOrASlowDiskShedsNothing(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testNode){
		"stall":     func(s *testNode) { s.Pause(); s.cluster.After(2*sec, s.Resume) },
		"slow disk": func(s *testNode) { s.WorkTime = 450 * ms },
	} {
		l := newSharedLoad(t, 1)
		l.Run(6 * sec)
		for _, s := range l.nodes {
			s.CPU.PerByte = 50
			fault(s)
		}
		from := l.Second() + 2
		l.Run(8 * sec)
		l.stop()
		for r, status := range l.statuses {
			if status == reading.Shed && r.Second() >= from {
				t.Fatalf("%s: a reading of %d s later was shed", name, r.Second()-from+2)
			}
		}
	}
}

func TestOnFullCoresASilentWriterIsSparedAndReplacedLater(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	writer := c.nodes[0]
	backup, router := c.members(0)[1], c.members(0)[2]
	c.Every(loadTick, func() {
		router.offer(c.newVehicles(1)...)
		for _, s := range c.others(writer) {
			s.admission.IdleTime = func() time.Duration { return 0 }
			s.Do(func(now node.Now) { s.admission.NoteDelay(now, 100*ms) })
		}
	})
	c.Run(10 * sec)
	writer.Pause()
	writes := func() bool { return backup.findGroup(0).newestWriter() != nil }
	c.Run(sec)
	if writes() {
		t.Error("it was replaced within a second")
	}
	c.Run(sec)
	if !writes() {
		t.Fatal("it was not replaced")
	}
	backup.Pause()
	c.Run(2 * sec)
	got := router.offer(c.newVehicles(1)...)
	c.Run(10 * ms)
	expect(t, got, reading.Shed)
}

// The coordinator reaches both sides, so some groups get a writer on one side and a backup on the other.
func TestSheddingEndsWithinFiveSecondsOfACutBetweenStations(t *testing.T) {
	t.Parallel()
	checkSheddingAfterACut(t, 2, 45*sec)
}

func TestSheddingEndsWithinFiveSecondsOfACutAroundOneStation(t *testing.T) {
	t.Parallel()
	checkSheddingAfterACut(t, 1, 20*sec)
}

func checkSheddingAfterACut(t *testing.T, stations int, length time.Duration) {
	c := newRing(t, 1)
	side, lastShed := c.nodes[:stations], time.Duration(0)
	c.Every(loadTick, func() {
		readings, at := make([]reading.Reading, 1000), c.Elapsed()
		for i := range readings {
			readings[i] = c.newVehicle(grid.Cell(i%3*3), c.Millis())
		}
		side[0].Do(func(now node.Now) {
			side[0].Offer(now, readings, func(statuses []reading.Status) {
				if slices.Contains(statuses, reading.Shed) {
					lastShed = max(lastShed, at)
				}
			})
		})
	})
	c.Run(15 * sec)
	var heals []func()
	for _, other := range c.others(side...) {
		for _, s := range side {
			heals = append(heals, c.Impair(sim.Across(s.Name, other.Name), sim.Conditions{Cut: true}))
		}
	}
	c.Run(length)
	for _, heal := range heals {
		heal()
	}
	healed := c.Elapsed()
	c.Run(20 * sec)
	if lastShed > healed+5*sec {
		t.Errorf("readings were shed %v after the cut had healed", lastShed-healed)
	}
}
