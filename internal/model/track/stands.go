package track

import (
	"maps"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Search reads a feed backwards from some time, for the headings of the vehicles that stood then. It takes
// readings in any order, and keeps only a few of each vehicle however long that has stood. One goroutine uses it.
type Search struct {
	tracks  *Tracks
	untilMS int64
	stands  map[uint64]*stand // the lock of tracks guards each, once it is sought
	begun   bool
}

// A stand is what is known of how a vehicle came to stand.
type stand struct {
	before  reading.Reading // its last reading with a heading of its own
	driven  bool            // some reading needed no heading
	spells  []spell         // since then, in order of time
	at      reading.Reading // the one whose heading is sought
	endedMS int64           // when it next had one of its own
}

// A spell is readings that need a heading, with no long silence between them.
type spell struct{ first, last reading.Reading }

// movesWithoutHeading reports whether a reading neither gets a heading nor has one. Its vehicle keeps the last, as through a silence.
func movesWithoutHeading(r *reading.Reading) bool {
	return !MayGetHeading(r) && r.Attributes.Heading() == reading.NoHeading
}

func (s *stand) add(r reading.Reading) {
	s.driven = s.driven || !MayGetHeading(&r)
	if r.Time <= s.before.Time || movesWithoutHeading(&r) {
		return
	}
	if !MayGetHeading(&r) {
		s.before = r
		s.spells = slices.DeleteFunc(s.spells, func(p spell) bool { return p.last.Time <= r.Time })
		return
	}
	joined, from := spell{r, r}, 0
	for from < len(s.spells) && s.spells[from].last.Time < r.Time-MaxStepMS {
		from++
	}
	to := from
	for ; to < len(s.spells) && s.spells[to].first.Time <= r.Time+MaxStepMS; to++ {
		if p := s.spells[to]; p.first.Time < joined.first.Time {
			joined.first = p.first
		}
		if p := s.spells[to]; p.last.Time > joined.last.Time {
			joined.last = p.last
		}
	}
	if s.spells = slices.Replace(s.spells, from, to, joined); len(s.spells) > maxVisits {
		s.spells = s.spells[1:]
	}
}

// sought returns the spell that has the reading whose heading is sought.
func (s *stand) sought() spell {
	for _, p := range s.spells {
		if p.first.Time <= s.at.Time && s.at.Time <= p.last.Time {
			p.last.Time = min(p.last.Time, s.endedMS-1)
			return p
		}
	}
	return spell{s.at, s.at}
}

// lastsUntil takes a reading that is to be completed, and reports whether it needs the heading that is sought.
func (s *stand) lastsUntil(r *reading.Reading) bool {
	if !MayGetHeading(r) && !movesWithoutHeading(r) && r.Time > s.at.Time {
		s.endedMS = min(s.endedMS, r.Time)
	}
	lasts := MayGetHeading(r) && r.Time < s.endedMS
	if lasts && Metres(s.at.Position, r.Position) < wanderMetres {
		s.add(*r)
	}
	return lasts
}

// NewSearch returns one that goes back from a time.
func (t *Tracks) NewSearch(untilMS int64) *Search {
	return &Search{tracks: t, untilMS: untilMS, stands: map[uint64]*stand{}}
}

// Add takes readings. Once the search has begun, only those of the vehicles that it seeks matter.
func (s *Search) Add(readings []reading.Reading) {
	s.tracks.mu.Lock()
	defer s.tracks.mu.Unlock()
	for _, r := range readings {
		of := s.stands[r.Vehicle]
		if of == nil && !s.begun && len(s.stands) < 2*maxVehicles {
			of = &stand{endedMS: math.MaxInt64}
			s.stands[r.Vehicle] = of
		}
		if of != nil && r.Time <= s.untilMS+MaxStepMS {
			of.add(r)
		}
	}
}

// Begin is told that all readings since a time were added. It seeks the vehicles that may have stood since before then,
// unless they were last heard before heardMS.
func (s *Search) Begin(sinceMS, heardMS int64) {
	t, driven := s.tracks, 0
	t.mu.Lock()
	defer t.mu.Unlock()
	open := map[uint64]*stand{}
	for vehicle, of := range s.stands {
		if of.driven {
			driven++
		}
		if len(of.spells) > 0 && t.sought[vehicle] == nil {
			if of.at = of.spells[len(of.spells)-1].last; of.at.Time >= heardMS && of.mayBeginBefore(sinceMS) {
				open[vehicle] = of
			}
		}
	}
	if driven >= TellingDrives && len(t.recent)+len(t.older) == 0 { // The feed has no headings.
		clear(open)
	}
	if s.stands, s.begun = open, true; t.sought == nil {
		t.sought = map[uint64]*stand{}
	}
	maps.Copy(t.sought, open)
}

func (s *stand) mayBeginBefore(ms int64) bool {
	return s.before.Time < ms && s.sought().first.Time-MaxStepMS < ms
}

// Done reports whether no vehicle is sought any more.
func (s *Search) Done() bool { return len(s.stands) == 0 }

// Reach is told that all readings since a time were added. The vehicles that have stopped since then get their headings, if they had any.
func (s *Search) Reach(sinceMS int64) {
	t := s.tracks
	t.mu.Lock()
	defer t.mu.Unlock()
	for vehicle, of := range s.stands {
		if !of.mayBeginBefore(sinceMS) {
			delete(s.stands, vehicle)
			delete(t.sought, vehicle)
			t.addStand(of.before, of.sought())
		}
	}
}

// addStand makes one visit of a spell, with the heading that its first reading gets from the one before.
func (t *Tracks) addStand(before reading.Reading, p spell) {
	heading := before.Attributes.Heading()
	if heading == reading.NoHeading || before.Time >= p.last.Time {
		return
	}
	if p.first.Time <= before.Time { // It had also stood just before, and the spell began there.
		p.first = p.last
		p.first.Time = before.Time + 1 + int64(1000*Metres(before.Position, p.last.Position)/fastestMPS)
	}
	here, telling := t.rules.follow(&p.first, place{before.Position, heading, heading != North, before.Time}, true)
	if telling && Metres(here.position, p.last.Position) >= wanderMetres { // It has crept on.
		here.seenMS = max(here.seenMS, p.last.Time-MaxStepMS)
		here, telling = t.rules.follow(&p.last, here, true)
	}
	if !telling {
		return
	}
	here.seenMS = p.last.Time
	visits, counted := t.visitsOf(before.Vehicle)
	later := slices.DeleteFunc(visits, func(v visit) bool { return v.fromMS <= here.seenMS })
	t.setVisits(before.Vehicle, slices.Insert(later, 0, visit{place: here, fromMS: p.first.Time, stop: true}), counted)
}
