package track

import (
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// maxVisits is how many visits are kept of one vehicle, and maxAllVisits of all the recent ones.
	maxVisits, maxAllVisits = 64, 4 * maxVehicles
	// A vehicle that stands where it was noTurnMS ago has not turned since.
	noTurnMS = 2000
)

// A Run names readings that were read in order, with none left out between them.
type Run uint32

// Tracks gives headings as Headings does, for a feed that is read out of order: some parts late, and some twice.
// For that it keeps each vehicle's stops, and the last place that each run saw. The zero value is ready, and safe for concurrent use.
type Tracks struct {
	mu            sync.Mutex
	rules         Headings           // it remembers no vehicle
	recent, older map[uint64][]visit // in order of time
	visits        int                // in recent
	sinceMS       int64              // when recent was begun
	nowMS, keepMS int64              // as Expire was last told
	lastRun       Run
	sought        map[uint64]*stand // by a Search
}

// A visit is a vehicle's time at one place.
type visit struct {
	place
	fromMS int64
	run    Run  // the last that saw it there
	stop   bool // its readings there needed a heading
}

// NewRun begins a run.
func (t *Tracks) NewRun() Run {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastRun++
	return t.lastRun
}

// HasHeadings reports whether any vehicle's heading is known.
func (t *Tracks) HasHeadings() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.recent)+len(t.older) > 0
}

// Expire forgets what no reading of the last keepMS needs. Call it now and then with the time, in Unix milliseconds.
func (t *Tracks) Expire(nowMS, keepMS int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.nowMS, t.keepMS = nowMS, keepMS; nowMS-t.sinceMS > keepMS+MaxStepMS || len(t.recent) >= maxVehicles || t.visits >= maxAllVisits {
		t.older, t.recent, t.visits, t.sinceMS = t.recent, nil, 0, nowMS
	}
}

// Complete gives headings to those of a run's next readings that need one.
func (t *Tracks) Complete(readings []reading.Reading, run Run) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range readings {
		t.tellSearch(&readings[i])
		t.complete(&readings[i], run, false)
	}
}

// CompleteSure is Complete while a part of the feed is unread. It takes out the readings whose heading may depend on that part.
func (t *Tracks) CompleteSure(readings []reading.Reading, run Run) (sure, unsure []reading.Reading) {
	return t.completeSome(readings, run, true)
}

// CompleteUnsought is Complete, but takes out the readings whose heading a Search is still looking for.
func (t *Tracks) CompleteUnsought(readings []reading.Reading, run Run) (sure, unsure []reading.Reading) {
	return t.completeSome(readings, run, false)
}

// tellSearch shows a reading to the Search for its vehicle, if there is one, and reports whether it needs what that looks for.
func (t *Tracks) tellSearch(r *reading.Reading) (sought bool) {
	of := t.sought[r.Vehicle]
	return of != nil && of.lastsUntil(r)
}

func (t *Tracks) completeSome(readings []reading.Reading, run Run, onlyIfSure bool) (sure, unsure []reading.Reading) {
	t.mu.Lock()
	defer t.mu.Unlock()
	sure = readings[:0]
	for _, r := range readings {
		if !t.tellSearch(&r) && t.complete(&r, run, onlyIfSure) {
			sure = append(sure, r)
		} else {
			unsure = append(unsure, r)
		}
	}
	return sure, unsure
}

func (t *Tracks) complete(r *reading.Reading, run Run, onlyIfSure bool) (taken bool) {
	visits, counted := t.visitsOf(r.Vehicle)
	next := len(visits) // the first visit that began after the reading
	for next > 0 && visits[next-1].fromMS > r.Time {
		next--
	}
	var last visit
	if next > 0 {
		last = visits[next-1]
	}
	stands := MayGetHeading(r)
	if stands && r.Time <= last.seenMS && last.lend(r) {
		return true
	}
	if stands && onlyIfSure && last.run != run {
		if r.Time-last.seenMS > noTurnMS || Metres(last.position, r.Position) >= wanderMetres {
			return false
		}
		run = last.run // Its next reading is no surer for this one.
	}
	here, telling := t.rules.follow(r, last.place, next > 0)
	if !telling {
		if stands && next < len(visits) && visits[next].fromMS-r.Time <= MaxStepMS {
			visits[next].lend(r) // it has been overtaken by a later reading
		}
		return true
	}
	if next > 0 && r.Time <= last.seenMS {
		return true
	}
	if stands && last.stop && here.position == last.position && here.heading == last.heading {
		visits[next-1].place, visits[next-1].run = here, run
	} else {
		visits = t.pruned(slices.Insert(visits, next, visit{here, r.Time, run, stands}), r.Time, run)
	}
	t.setVisits(r.Vehicle, visits, counted)
	return true
}

// visitsOf returns a vehicle's visits, and how many of them count as recent.
func (t *Tracks) visitsOf(vehicle uint64) (visits []visit, counted int) {
	if visits, isRecent := t.recent[vehicle]; isRecent {
		return visits, len(visits)
	}
	return t.older[vehicle], 0
}

func (t *Tracks) setVisits(vehicle uint64, visits []visit, counted int) {
	if t.recent == nil {
		t.recent = make(map[uint64][]visit, len(t.older))
	}
	t.recent[vehicle] = visits
	t.visits += len(visits) - counted
}

// lend gives a reading the visit's heading if it is at the same place, and reports whether it is. Only a stop overrules a heading of 0.
func (v visit) lend(r *reading.Reading) bool {
	lends := Metres(v.position, r.Position) < wanderMetres && (v.stop || r.Attributes.Heading() == reading.NoHeading)
	if lends {
		r.Attributes = reading.AttributesOf(v.heading, r.Attributes.Class())
	}
	return lends
}

// pruned leaves out the visits that are not needed once a run has added one at some time.
func (t *Tracks) pruned(visits []visit, addedMS int64, run Run) []visit {
	wrongDate := addedMS > t.nowMS+MaxStepMS
	visits = slices.DeleteFunc(visits, func(v visit) bool {
		return !wrongDate && (v.seenMS < addedMS-t.keepMS-MaxStepMS || v.seenMS < addedMS && v.run == run && !v.stop)
	})
	if len(visits) > maxVisits {
		oldest := slices.IndexFunc(visits, func(v visit) bool { return v.fromMS != addedMS })
		visits = slices.Delete(visits, oldest, oldest+1)
	}
	return visits
}
