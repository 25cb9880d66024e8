package bench

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// In the feeds profile, three vehicles in four report to a supplier, which sends all that it has to one station, mostly late.
const (
	suppliers = 16
	repeatIn  = 20 // one reading in this many comes again, in the next grace
	drainPace = 4  // a supplier's backlog comes this many times as fast as it arose
	waitingIn = 4  // one query in this many waits for a later grace

	// Under faults, a copy that got no reply may have been saved in an earlier grace than the one that is acknowledged.
	// Only a resend after the last grace can tell, so the senders wait for one that is no longer than this.
	longestAwaitedGrace = 5 * time.Minute
)

// GracesUnderFaults are the later graces of feeds, but for the one that is too long to wait for.
var GracesUnderFaults = []int{5500, 30_500, 120_500}

// supplierDelays has points of the distribution of a supplier's delays. Between two of them the logarithm is uniform.
// Of all the city's readings, two thirds are then over 0.5 s late, half over 5 s, 4% over a minute and 1% over two.
var supplierDelays = [...]struct{ share, ms float64 }{
	{0, 1}, {1. / 9, 500}, {1. / 3, 5000}, {1 - 0.04/0.75, 60_000}, {1 - 0.01/0.75, 120_000}, {1, 45 * 60_000},
}

// supplierDelayMS has the delays at evenly spaced points of that distribution.
var supplierDelayMS = sync.OnceValue(func() *[1 << 14]uint32 {
	var delays [1 << 14]uint32
	piece := supplierDelays[:]
	for i := range delays {
		share := float64(i) / float64(len(delays))
		if share > piece[1].share {
			piece = piece[1:]
		}
		from, to := piece[0], piece[1]
		delays[i] = uint32(from.ms * math.Pow(to.ms/from.ms, (share-from.share)/(to.share-from.share)))
	}
	return &delays
})

// lateFeeds delays a source's readings, and moves them to their suppliers' stations. It leaves out what would come after the run.
// A supplier has readings from everywhere, so each second is made once for all stations, and kept until each has taken its part.
type lateFeeds struct {
	profile Profile
	source  load.Source
	graces  audit.Graces
	start   reading.Second

	mu      sync.Mutex
	seconds map[reading.Second]*feedsSecond
	spare   sync.Pool // of *feedsSecond
}

type feedsSecond struct {
	made      sync.Once
	byStation []load.StationSecond
	taken     int
}

func gracesOf(c *city.City) audit.Graces { return audit.GracesOf(c.GraceMS, c.Schedule.LaterMS()) }

func withLateFeeds(source load.Source, p Profile, c *city.City, start reading.Second) load.Source {
	f := &lateFeeds{profile: p, source: source, graces: gracesOf(c), start: start, seconds: map[reading.Second]*feedsSecond{}}
	f.spare.New = func() any { return &feedsSecond{byStation: make([]load.StationSecond, len(c.Stations))} }
	return f.take
}

func (f *lateFeeds) take(s *load.StationSecond) {
	all := f.second(s.Second)
	part := &all.byStation[s.Station]
	s.Readings = append(s.Readings, part.Readings...)
	s.ReceivedMS = append(s.ReceivedMS, part.ReceivedMS...)
	s.Duplicates = append(s.Duplicates, part.Duplicates...)
	s.Repeats[0] = append(s.Repeats[0], part.Repeats[0]...)

	f.mu.Lock()
	defer f.mu.Unlock()
	if all.taken++; all.taken == 1 && s.Second.Millis() > time.Now().UnixMilli() {
		go f.second(s.Second + 1) // so that the senders do not wait for it
	}
	if all.taken == len(all.byStation) {
		delete(f.seconds, s.Second)
		f.spare.Put(&feedsSecond{byStation: all.byStation})
	}
}

func (f *lateFeeds) second(second reading.Second) *feedsSecond {
	f.mu.Lock()
	all := f.seconds[second]
	if all == nil {
		all = f.spare.Get().(*feedsSecond)
		f.seconds[second] = all
	}
	f.mu.Unlock()
	all.made.Do(func() { f.make(all.byStation, second) })
	return all
}

func (f *lateFeeds) make(byStation []load.StationSecond, second reading.Second) {
	for station := range byStation {
		byStation[station].Reset(station, second)
	}
	random, delays := rand.NewPCG(f.profile.Seed, uint64(second)), supplierDelayMS()
	sinceStart := (second - f.start).Millis()
	runEnds := 1000*int64(f.profile.Seconds+1) - sinceStart
	if f.profile.Resends { // A fault must leave time to send a reading again.
		runEnds = min(runEnds, f.graces[len(f.graces)-1].MS*9/10)
	}
	var heard load.StationSecond
	for station := range byStation {
		heard.Reset(station, second)
		f.source(&heard)
		duplicates := heard.Duplicates
		for i, r := range heard.Readings {
			twice := len(duplicates) > 0 && int(duplicates[0]) == i
			if twice {
				duplicates = duplicates[1:]
			}
			to, received, draw := &byStation[station], int64(heard.ReceivedMS[i]), random.Uint64()
			if r.Vehicle%4 != 0 {
				supplier := int(r.Vehicle / 4 % suppliers)
				to = &byStation[supplier*len(byStation)/suppliers]
				if received += int64(delays[draw%uint64(len(delays))]); supplier%4 == 0 {
					received = f.afterOutage(sinceStart+received) - sinceStart
				}
			}
			if received >= runEnds {
				continue
			}
			index := int32(len(to.Readings))
			to.Readings, to.ReceivedMS = append(to.Readings, r), append(to.ReceivedMS, uint32(received))
			if twice {
				to.Duplicates = append(to.Duplicates, index)
			}
			if draw>>16%repeatIn == 0 {
				if again, ok := f.inNextGrace(received, random.Uint64()); ok && again < runEnds {
					to.Repeats[0] = append(to.Repeats[0], load.Repeat{Index: index, ReceivedMS: uint32(again)})
				}
			}
		}
	}
}

// afterOutage returns when a supplier that has the profile's outage sends what it would have sent at a time. Both count from the run's start.
func (f *lateFeeds) afterOutage(ms int64) int64 {
	from := 1000 * int64(f.profile.Seconds/2)
	if ms < from {
		return ms
	}
	return max(ms, from+1000*int64(f.profile.SupplierOutage)+(ms-from)/drainPace)
}

// inNextGrace draws a time in the grace after that of another. Both count from their second's start.
func (f *lateFeeds) inNextGrace(ms int64, draw uint64) (int64, bool) {
	rest := f.graces[f.graces.OpenAfter(ms-1000):]
	if len(rest) < 2 {
		return 0, false
	}
	return 1000 + rest[0].MS + 1 + int64(draw%uint64(rest[1].MS-rest[0].MS)), true
}
