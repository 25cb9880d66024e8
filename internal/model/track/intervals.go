package track

import (
	"fmt"
	"maps"
	"sync"

	"github.com/gridline/gridline/internal/model/reading"
)

// Each reading counts alike, so a vehicle that reports every second outweighs thirty that report every 30 s. Python's sender has the same rules.
const (
	// mostMeasured is how many vehicles a Meter follows. Of a larger fleet it takes a sample.
	mostMeasured = 4096
	// leastSteps between two readings show a feed's intervals. Once it has mostSteps, older ones count half.
	leastSteps, mostSteps = 200, 1 << 18
	// The common interval is the one that usualTime of the vehicles' time is within. A vehicle is frequent if it reports frequentTimes as often.
	usualTime, frequentTimes = 0.75, 3
	// leastExcess is by how much frequent vehicles' share of the readings exceeds their share of the time, in a feed that is unequal.
	leastExcess = 0.2
)

// Unequal describes a feed in which vehicles that report often outweigh the others.
type Unequal struct {
	EveryS   int     `json:"every_s"`  // the interval to thin it to
	Readings float64 `json:"readings"` // the share that comes from vehicles which report at least three times as often
	Time     float64 `json:"time"`     // their share of all vehicles' time
}

func (u *Unequal) String() string {
	return fmt.Sprintf("vehicles that report often send %.0f%% of the readings for %.0f%% of the time on the road, and outweigh those that report every %d s",
		100*u.Readings, 100*u.Time, u.EveryS)
}

// A Meter measures the intervals at which a feed's vehicles report. The zero value is ready, and safe for concurrent use.
type Meter struct {
	mu       sync.Mutex
	lastMS   map[uint64]int64 // by vehicle
	halvings int              // of the share of the vehicles that it follows
	count    int64
	steps    [MaxStepMS/stepUnitMS + 1]stepTotals // by length
}

const stepUnitMS = 250

type stepTotals struct{ count, ms int64 }

// spread is a hash of a vehicle's id that is the same in every run.
func spread(vehicle uint64) uint64 {
	const odd = 0x94d049bb133111eb
	hash := (vehicle ^ vehicle>>30) * odd
	return (hash ^ hash>>31) * odd
}

// Note takes each vehicle's readings in order of time. It skips a reading that is out of order.
func (m *Meter) Note(readings []reading.Reading) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.lastMS == nil {
		m.lastMS = map[uint64]int64{}
	}
	for i := range readings {
		r := &readings[i]
		if !m.follows(r.Vehicle) {
			continue
		}
		last, known := m.lastMS[r.Vehicle]
		step := r.Time - last
		if known && -MaxStepMS <= step && step <= 0 {
			continue
		}
		m.lastMS[r.Vehicle] = r.Time
		if known && 0 < step && step <= MaxStepMS {
			m.count++
			totals := &m.steps[(step+stepUnitMS/2)/stepUnitMS]
			totals.count, totals.ms = totals.count+1, totals.ms+step
		} else if len(m.lastMS) > mostMeasured {
			m.makeRoom(r.Time)
		}
	}
	if m.count > mostSteps {
		m.halve()
	}
}

func (m *Meter) follows(vehicle uint64) bool { return spread(vehicle)>>(64-m.halvings) == 0 }

// makeRoom forgets the vehicles that have gone, and then half of the others if they are still many.
func (m *Meter) makeRoom(nowMS int64) {
	maps.DeleteFunc(m.lastMS, func(_ uint64, ms int64) bool { return ms < nowMS-MaxStepMS })
	if len(m.lastMS) > mostMeasured/2 && m.halvings < 64 {
		m.halvings++
		m.halve()
		maps.DeleteFunc(m.lastMS, func(vehicle uint64, _ int64) bool { return !m.follows(vehicle) })
	}
}

func (m *Meter) halve() {
	m.count /= 2
	for i, s := range m.steps {
		m.steps[i] = stepTotals{s.count / 2, s.ms / 2}
	}
}

// Unequal describes how frequent vehicles outweigh the others in the feed. It returns nil if they do not, or if too little has been
// measured.
func (m *Meter) Unequal() *Unequal {
	m.mu.Lock()
	defer m.mu.Unlock()
	upTo := func(last int) (sum stepTotals) {
		for _, s := range m.steps[:last+1] {
			sum = stepTotals{sum.count + s.count, sum.ms + s.ms}
		}
		return sum
	}
	all := upTo(len(m.steps) - 1)
	if all.count < leastSteps {
		return nil
	}
	common := 0
	for ms := m.steps[0].ms; float64(ms) < usualTime*float64(all.ms); ms += m.steps[common].ms {
		common++
	}
	frequent := upTo(common / frequentTimes)
	u := &Unequal{max(1, (common*stepUnitMS+500)/1000), float64(frequent.count) / float64(all.count), float64(frequent.ms) / float64(all.ms)}
	if u.Readings-u.Time < leastExcess {
		return nil
	}
	return u
}
