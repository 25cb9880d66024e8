package admission

import (
	"math"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A server does capacity readings a second, and queues the rest. Each of its rounds lasts half a second.
type server struct {
	Controller
	now              node.Now
	capacity, queued float64
	idle             time.Duration
	elsewhere        bool // the shortage is not of cores
}

// offer runs for some seconds, and returns the readings a second that were taken and the longest wait.
func (s *server) offer(rate float64, seconds int) (taken float64, longest time.Duration) {
	for range 2 * seconds {
		var admitted float64
		for range 10 { // batches
			admitted += rate / 20 * (1 - float64(s.Shedding(s.now))/float64(reading.Whole))
			s.NoteOffered(int(rate/20), 0)
		}
		if s.IdleTime == nil && !s.elsewhere {
			s.IdleTime = func() time.Duration { return s.idle }
		}
		s.idle += time.Duration(max(0, s.capacity/2-s.queued-admitted) / s.capacity * float64(time.Second))
		s.queued = max(0, s.queued+admitted-s.capacity/2)
		wait := time.Duration(s.queued / s.capacity * float64(time.Second))
		s.NoteWait(wait)
		s.now.Mono += 500 * time.Millisecond
		s.NoteDelay(s.now, wait)
		s.EndRound(s.now)
		taken, longest = taken+admitted/float64(seconds), max(longest, wait)
	}
	return taken, longest
}

func TestWhatIsTakenStaysNearTheCapacityHoweverMuchIsOffered(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{15_000, 30_000, 100_000} {
		for _, elsewhere := range []bool{false, true} {
			s := &server{capacity: 10_000, elsewhere: elsewhere}
			s.offer(7000, 10)
			s.offer(rate, 20)
			if taken, wait := s.offer(rate, 60); taken < 0.85*s.capacity || wait > 500*time.Millisecond {
				t.Errorf("of %v a second it took %.0f, and work waited %v", rate, taken, wait)
			}
			s.offer(7000, 5)
			if taken, _ := s.offer(7000, 10); taken < 7000 || !s.HasRoomForThePast() {
				t.Errorf("5 s after a peak of %v it takes only %.0f of 7000", rate, taken)
			}
		}
	}
}

func TestOneStallShedsNothing(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 10_000}
	s.offer(7000, 10)
	s.NoteWait(3 * time.Second)
	s.NoteDelay(s.now, 3*time.Second)
	if taken, _ := s.offer(7000, 2); taken < 7000 || !s.HasRoomForThePast() {
		t.Errorf("it took %.0f of 7000", taken)
	}
}

func TestOneStallShedsNothingThoughTheCoresWereFullThroughout(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 10_000}
	s.offer(7000, 10)
	s.now.Mono += 3 * time.Second
	s.NoteWait(3 * time.Second)
	s.NoteDelay(s.now, 3*time.Second)
	if taken, _ := s.offer(7000, 2); taken < 7000 || !s.HasRoomForThePast() {
		t.Errorf("it took %.0f of 7000", taken)
	}
}

func TestOldReadingsGiveWayBeforeLiveOnes(t *testing.T) {
	t.Parallel()
	// Where the cores are full, demand may rise by only a fifth at once.
	for before, elsewhere := range map[float64]bool{7000: true, 9000: false} {
		s := &server{capacity: 10_000, elsewhere: elsewhere}
		s.offer(before, 10)
		s.queued = 500
		if taken, _ := s.offer(10_000, 2); taken < 10_000 || s.HasRoomForThePast() {
			t.Errorf("it took %.0f of 10000 live ones, and has room for old ones: %v", taken, s.HasRoomForThePast())
		}
	}
}

func TestARiseInDemandThatTheCoresCanBearShedsNoLiveReading(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 10_000}
	s.offer(7000, 10)
	s.queued = 500
	if taken, _ := s.offer(10_000, 2); taken < 10_000 || s.HasRoomForThePast() {
		t.Errorf("it took %.0f of 10000 live ones, and has room for old ones: %v", taken, s.HasRoomForThePast())
	}
}

func TestABusyNeighbourThatDelaysTimersShedsNothing(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 1_000_000}
	s.IdleTime = func() time.Duration { return 0 }
	for round := range 60 {
		s.NoteDelay(s.now, 60*time.Millisecond)
		s.NoteOffered(5000, 0)
		s.now.Mono += 500 * time.Millisecond
		s.EndRound(s.now)
		if s.Shedding(s.now) > 0 {
			t.Fatalf("it sheds in round %d", round)
		}
	}
}

// crowd has the server offered a rate for some seconds, while its cores are full and its timers are late. It returns the largest share shed.
func (s *server) crowd(rate, seconds int, delay time.Duration) (most reading.Share) {
	for range 2 * seconds {
		s.NoteOffered(rate/2, 0)
		s.now.Mono += 500 * time.Millisecond
		s.NoteDelay(s.now, delay)
		s.EndRound(s.now)
		most = max(most, s.Shedding(s.now))
	}
	return most
}

func TestFullCoresCostTheUsualLoadOnlyIfWorkWaitsLong(t *testing.T) {
	t.Parallel()
	for delay, sheds := range map[time.Duration]bool{120 * time.Millisecond: false, 300 * time.Millisecond: true} {
		s := &server{capacity: 10_000}
		s.offer(7000, 10)
		if shed := s.crowd(7000, 30, delay); shed > 0 != sheds || s.HasRoomForThePast() {
			t.Errorf("with timers %v late it sheds %.2f, and has room for old ones: %v", delay, shed.Fraction(), s.HasRoomForThePast())
		}
	}
}

func TestDuringASurgeEvenAShortWaitOnFullCoresCostsSomeOfTheUsualLoad(t *testing.T) {
	t.Parallel()
	const usual, surge = 7000, 28_000
	s := &server{capacity: 10_000}
	s.offer(usual, 10)
	s.crowd(usual, 2, 120*time.Millisecond) // in which the limit begins
	s.crowd(surge, 15, 50*time.Millisecond)
	if taken := surge * (1 - s.Shedding(s.now).Fraction()); taken >= usual {
		t.Errorf("the cores are still full, and it takes %.0f readings a second", taken)
	}
}

func TestTrafficThatBeginsWithATrickleIsNoSurge(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 10_000}
	s.offer(20, 3)
	if shed := s.crowd(7000, 1, 200*time.Millisecond); shed > 0 {
		t.Errorf("it sheds %.2f", shed.Fraction())
	}
}

func TestALimitThatStallsCausedDuringASurgeSoonEnds(t *testing.T) {
	t.Parallel()
	for stalls, seconds := range map[int]int{1: 1, 3: 2} {
		s := &server{capacity: 1_000_000}
		s.offer(5000, 10)
		for range stalls {
			s.NoteOffered(50_000, 0)
			s.now.Mono += 500 * time.Millisecond
			s.NoteDelay(s.now, time.Second)
			if s.Shedding(s.now) == 0 {
				t.Fatal("the surge was not limited")
			}
			s.EndRound(s.now)
		}
		s.offer(100_000, seconds)
		if taken, _ := s.offer(100_000, 2); taken < 100_000 {
			t.Errorf("%d s after %d stalls it takes %.0f of 100000", seconds, stalls, taken)
		}
	}
}

func TestHoweverLowASurgeTookTheLimitItEndsSoonAfterTheSurge(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 300_000, elsewhere: true}
	s.offer(100_000, 10)
	for ; s.capacity > 2000; s.capacity *= 0.8 {
		s.offer(600_000, 10)
	}
	if taken, _ := s.offer(600_000, 10); taken > 3000 {
		t.Fatalf("it took %.0f during the surge", taken)
	}
	s.capacity = 300_000
	s.offer(100_000, 20)
	if taken, _ := s.offer(100_000, 2); taken < 100_000 {
		t.Errorf("20 s after the surge it takes %.0f of 100000", taken)
	}
}

// holdUp has the server fall behind for some rounds, in each of which it is offered so many readings.
func (s *server) holdUp(rounds, readings int) {
	for range rounds {
		s.NoteOffered(readings, 0)
		s.NoteWait(time.Second)
		s.now.Mono += 500 * time.Millisecond
		s.EndRound(s.now)
	}
}

func TestAStationThatLostItsGroupsInAPauseTakesTheirReadingsWhenItLeadsAgain(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 1_000_000, elsewhere: true}
	s.offer(20_000, 30)
	s.offer(5000, 2) // Its senders and its groups have left it.
	s.holdUp(2, 100_000)
	s.offer(20_000, 1)
	if taken, _ := s.offer(20_000, 4); taken < 20_000 {
		t.Errorf("it takes %.0f of its usual 20000", taken)
	}
}

func TestTheUsualLoadIsTakenAsSoonAsASurgeAndItsShortageAreOver(t *testing.T) {
	t.Parallel()
	for _, elsewhere := range []bool{false, true} {
		s := &server{capacity: 100_000, elsewhere: elsewhere}
		s.offer(60_000, 30)
		s.holdUp(60, 300_000)
		s.holdUp(6, 30_000) // The shortage outlasts the surge.
		s.offer(60_000, 2)
		if taken, _ := s.offer(60_000, 5); taken < 60_000 {
			t.Errorf("2 s later it takes %.0f of 60000", taken)
		}
	}
}

func TestALimitRisesEverFasterWhileNothingWaits(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 1_000_000, elsewhere: true}
	s.offer(5000, 30)
	s.holdUp(2, 2500)
	s.offer(20_000, 7) // It has become the leader of more groups.
	if taken, _ := s.offer(20_000, 2); taken < 20_000 {
		t.Errorf("7 s after a shortage it takes %.0f of 20000", taken)
	}
}

func TestDecodingIsLimitedOnlyWhileSheddingIsNotEnough(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 10_000}
	s.offer(7000, 10)
	s.offer(11_000, 20)
	if s.DecodingLimit() != 0 {
		t.Errorf("in a mild overload it decodes only %.0f readings a second", s.DecodingLimit())
	}
	s.queued = 20_000
	s.offer(100_000, 2)
	if s.DecodingLimit() == 0 {
		t.Error("it decodes all of a flood")
	}
	s.offer(100_000, 20)
	s.offer(7000, 5)
	if s.DecodingLimit() != 0 {
		t.Errorf("after the flood it decodes only %.0f readings a second", s.DecodingLimit())
	}
}

// replay has the server's senders offer old readings, and hardly any live ones, for some seconds. Its cores are full, and its timers late.
func (s *server) replay(seconds int, delay time.Duration) {
	for range 2 * seconds {
		s.NoteOffered(100, 100_000)
		s.now.Mono += 500 * time.Millisecond
		s.NoteDelay(s.now, delay)
		s.EndRound(s.now)
	}
}

func TestTheUsualLoadIsNoSurgeWhenItsSendersHaveCaughtUp(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 100_000}
	s.offer(60_000, 30)
	s.replay(30, 0)
	if shed := s.crowd(60_000, 10, 100*time.Millisecond); shed > 0 {
		t.Errorf("it sheds %.2f of its usual load", shed.Fraction())
	}
}

func TestALimitThatFellWhileSendersWereBehindEndsWithTheShortage(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 100_000}
	s.offer(60_000, 30)
	s.crowd(60_000, 1, 300*time.Millisecond)
	s.replay(3, 300*time.Millisecond)
	s.crowd(60_000, 1, 0)
	if shed := s.crowd(60_000, 10, 0); shed > 0 {
		t.Errorf("a second after the shortage it sheds %.2f of its usual load", shed.Fraction())
	}
}

// admit offers one batch from the station's own senders, and returns how many of its readings are taken.
func (s *server) admit(batch Offer, roomForOld int) (taken int) {
	shed, old := s.Shedding(s.now), s.ShedsOld()
	s.Admit(s.now, roomForOld, func() Offer {
		for i := range batch.Live + batch.Old {
			if i < batch.Live && s.Quota().TakeLive(shed, uint64(i)) || i >= batch.Live && s.Quota().TakeOld(old, false) {
				taken++
			}
		}
		return batch
	})
	return taken
}

// behind is a round in which all work waits a second on full cores, and the station reads so many readings. It returns how many it takes.
func (s *server) behind(readings int) int {
	s.NoteWait(time.Second)
	s.now.Mono += 500 * time.Millisecond
	s.NoteDelay(s.now, time.Second)
	s.EndRound(s.now)
	return s.admit(Offer{Live: readings}, 0)
}

func TestAStationThatIsFarBehindTakesLittleMoreThanUsualHoweverMuchWaitsInItsSockets(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 100_000}
	s.offer(60_000, 30)
	s.admit(Offer{}, 0)
	taken := 0
	for round := range 10 {
		taken += s.behind(1_000_000)
		if taken > 45_000*(round+3) { // It is two rounds behind.
			t.Errorf("by round %d it has taken %d, where 30000 are usual in each", round, taken)
		}
	}
}

func TestALightStationTakesHalfOfItsUsualLoadInASurgeThoughTheCoresStayFull(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 100_000}
	s.offer(5000, 30)
	s.Light = true
	s.crowd(15_000, 30, 300*time.Millisecond)
	if s.Limit() < 2450 || s.Limit() > 2500 {
		t.Errorf("its limit is %d, where 5000 are usual", s.Limit())
	}
}

func TestOfALargeBatchOfOldReadingsOnlyWhatTheUplinkHasRoomForIsTaken(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 100_000}
	s.offer(500, 10)
	if s.admit(Offer{Old: 5000}, 700) != 700 {
		t.Error("it takes another number")
	}
}

func TestAStationWhoseOwnThreadIsFullRefusesJSONUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 1_000_000}
	s.offer(100_000, 30)
	s.Thread = 1
	for range 8 { // The machine is idle, timers are punctual, and all that it reads has waited too long.
		s.NoteOffered(0, 75_000)
		s.now.Mono, s.idle = s.now.Mono+500*time.Millisecond, s.idle+400*time.Millisecond
		s.EndRound(s.now)
	}
	if limit := s.DecodingLimit(); limit == 0 || limit > 50_000 {
		t.Errorf("it decodes %.0f a second", limit)
	}
}

func TestTheUsualDemandIsNearlyKnownAfterTenSeconds(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 100_000}
	s.offer(60_000, 10)
	if s.UsualDemand() < 50_000 {
		t.Errorf("it takes %d for the usual 60000", s.UsualDemand())
	}
}

func TestALimitIsNotLiftedWhileSendersAreBehind(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 100_000}
	s.offer(60_000, 30)
	s.crowd(60_000, 1, 300*time.Millisecond)
	s.replay(2, 0)
	if s.Limit() == 0 {
		t.Error("it has no limit")
	}
}

func TestAStationThatIsOnlyHeldUpByAnotherProgramTakesReadingsInEveryRound(t *testing.T) {
	t.Parallel()
	for _, load := range []struct{ usual, present int }{{20, 20}, {20, 800}, {60_000, 60_000}} {
		s := &server{capacity: 100_000}
		s.offer(float64(load.usual), 30)
		for round := range 20 {
			if s.behind(load.present/2) == 0 {
				t.Errorf("in round %d it takes none of %d readings a second, where %d are usual", round, load.present, load.usual)
				break
			}
		}
	}
}

func TestASmallStationThatTakesTheLeadOfABusyGroupInAShortageTakesItsUsualLoad(t *testing.T) {
	t.Parallel()
	for _, limited := range []bool{false, true} {
		s := &server{capacity: 1_000_000}
		s.offer(5000, 30)
		if limited {
			s.crowd(5000, 1, 300*time.Millisecond)
		}
		s.NoteLead(60_000)
		if shed := s.crowd(60_000, 10, 100*time.Millisecond); shed > 0 {
			t.Errorf("it sheds %.2f (it had a limit already: %v)", shed.Fraction(), limited)
		}
	}
}

func TestALightStationThatWaitsForOthersWorkShedsOnlyWhatIsUnusualOrHopeless(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		light  bool
		factor float64
		wait   time.Duration
		sheds  bool
	}{{true, 1, time.Second, false}, {false, 1, time.Second, true}, {true, 2, time.Second, true}, {true, 1, 2 * time.Second, true}} {
		s := &server{capacity: 1_000_000}
		s.IdleTime, s.Light = func() time.Duration { return 0 }, c.light
		s.offer(7000, 20)
		sheds := false
		for range 20 {
			s.now.Mono += c.wait
			s.NoteDelay(s.now, c.wait)
			s.NoteLateRound(c.wait)
			s.EndRound(s.now)
			offered := int(c.factor * 7000 * c.wait.Seconds())
			taken := s.admit(Offer{Live: offered}, 0)
			sheds = sheds || s.Shedding(s.now) > 0 || taken < offered
		}
		if sheds != c.sheds {
			t.Errorf("%+v: it sheds: %v", c, sheds)
		}
	}
}

func TestDelayedReadingsAreShedBeforePunctualOnes(t *testing.T) {
	var c Controller
	c.NoteOffered(20_000, 0)
	c.NoteDelayed(80_000)
	for shed, want := range map[reading.Share][2]reading.Share{0: {0, 0}, 102: {0, 127}, 230: {130, reading.Whole}, reading.Whole: {reading.Whole, reading.Whole}} {
		if punctual, delayed := c.Split(shed); [2]reading.Share{punctual, delayed} != want {
			t.Errorf("%d is split into %d and %d, want %v", shed, punctual, delayed, want)
		}
	}
}

func TestABacklogLeavesRoomInTheCPUAndTheUplinkAndIsTakenWholeOnceItFits(t *testing.T) {
	var used node.Usage
	for _, resource := range []struct {
		name string
		used *time.Duration
		most float64
	}{{"CPU", &used.CPU, 0.85}, {"uplink", &used.Uplink, 0.6}} {
		var now node.Now
		used = node.Usage{}
		m := Meter{Usage: func(node.Now) node.Usage { return used }}
		const live = 0.2
		for _, backlog := range []float64{3, 0.3} {
			load := 0.0
			for range 12 {
				load = min(1, live+backlog*(1-m.ShedsDelayed().Fraction()))
				now.Mono += time.Second
				*resource.used += time.Duration(load * float64(time.Second))
				m.Busy(now)
			}
			if want := min(live+backlog, resource.most); math.Abs(load-want) > 0.02 {
				t.Errorf("with a backlog that would take %v of the %s, %.2f is used", backlog, resource.name, load)
			}
		}
	}
}

func TestASurgeThatFillsTheCoresByDegreesIsNotTakenForTheUsualLoad(t *testing.T) {
	t.Parallel()
	s := &server{capacity: 20_000}
	s.offer(5000, 30)
	s.offer(15_000, 2)
	s.crowd(15_000, 3, 100*time.Millisecond)
	if s.Limit() == 0 || s.Limit() > 11_000 {
		t.Errorf("after 3 s on full cores its limit is %d", s.Limit())
	}
}

func TestTheIdleTimeIsSeldomAskedForWhileAllIsCalm(t *testing.T) {
	t.Parallel()
	s, asked := &server{capacity: 100_000}, 0
	s.offer(5000, 30)
	s.IdleTime = func() time.Duration { asked++; return s.idle }
	s.offer(5000, 50)
	if asked != 10 || math.Abs(s.Idle()-0.95) > 0.01 {
		t.Errorf("it asked %d times, and takes the cores to be idle for %.2f", asked, s.Idle())
	}
}
