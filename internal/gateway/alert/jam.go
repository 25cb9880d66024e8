package alert

import (
	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

// A window keeps a vehicle's readings after it has gone, so one short stop is a breach for as long as the window.
// The hold time of a jam therefore also goes by when its readings were taken.
//
// Answers name no vehicles. A silence between two slow readings may be the wait for a standing bus's next report, or an empty
// road between two cars' stops. It counts towards the hold time only if it fits the rhythm in which the readings have come.

const (
	// A silence of up to usualSilenceS always counts. A feed whose readings are further apart than that is sparse.
	usualSilenceS = 5
	// Only the third sighting shows that a vehicle reports less often than the window is long. Two may be any two stops.
	sightingsOfAJam = 3
	// maxUnsightedMS is the longest run of empty windows between two such sightings. A new gateway can replay as much.
	maxUnsightedMS = 300_000
)

// A windowFlow is what a rule for slow traffic knows of a window besides its answer.
type windowFlow struct {
	answer.Flow
	seconds int
	step    int // its times are known to at most so many seconds
}

// A Rhythm is how the readings of a jam that does not fire yet have come.
type Rhythm struct {
	NewestMS  int64 `json:"newest_ms,omitempty"`  // when the newest was taken; between episodes, when the last of those ended
	IntervalS int32 `json:"interval_s,omitempty"` // the longest time between two in this episode; 0 while all are of one second
	Sightings int32 `json:"sightings,omitempty"`  // the sparse episodes before this one, with only empty windows after each
}

func (r *Rule) holdsByReadings() bool {
	_, below := r.limit()
	return below && r.HoldS > 0
}

// heldBackMS follows the rhythm of a breach's readings, and returns how much of its episode does not count towards the hold time.
func (r *Rule) heldBackMS(s *State, a *api.Answer) int64 {
	if !r.holdsByReadings() || s.Speed.Firing {
		return s.UnseenMS
	}
	w := r.window
	s.UnseenMS += s.Rhythm.follow(w, a, s)
	slow, _ := r.limit()
	if r.ThresholdMPS != nil {
		slow = *r.ThresholdMPS
	}
	switch {
	// In dense traffic a low percentile can be slow for good while the mean is not.
	case w.Newest.MPS() > slow && w.Thin(w.seconds, a.Count):
		return s.UnseenMS + 1000*int64(w.seconds)
	case s.Rhythm.Sightings+1 >= sightingsOfAJam && s.Rhythm.sparse():
		return s.UnseenMS
	}
	// The first reading may be from the end of its step, and the newest from the start of its own.
	return s.UnseenMS + 1000*int64(max(w.After-s.QuietS, 0)+max(w.step-1, 0))
}

// follow takes in the window after a state. It returns the silence that has ended in it, if that was out of rhythm.
func (y *Rhythm) follow(w windowFlow, a *api.Answer, s *State) (silenceMS int64) {
	newestMS := a.EndMS - 1000*int64(w.After)
	if s.Speed.SinceMS == 0 || y.NewestMS == 0 {
		y.NewestMS, y.IntervalS = newestMS, 0
		if span := int64(w.Span(w.seconds)); span > 1 && a.Count > 1 {
			y.IntervalS = int32(max((span-1)/int64(a.Count-1), 1))
		}
		return 0
	}
	sinceMS := max(newestMS-y.NewestMS, 0)
	silenceMS = sinceMS - (a.EndMS - s.EndMS)
	if y.IntervalS == 0 || silenceMS <= 1000*int64(max(2*y.IntervalS, usualSilenceS)) {
		silenceMS = 0
	}
	y.NewestMS, y.IntervalS = y.NewestMS+sinceMS, max(y.IntervalS, int32(sinceMS/1000))
	return silenceMS
}

func (y *Rhythm) sparse() bool { return y.IntervalS == 0 || y.IntervalS > usualSilenceS }

// afterEpisode returns what is remembered of the rhythm in a window that ends a state's episode, or follows its end.
func (r *Rule) afterEpisode(s *State, outcome Outcome, endMS int64) Rhythm {
	y := s.Rhythm
	switch {
	case !r.holdsByReadings() || !outcome.lacksReadings() || s.Speed.Firing || !y.sparse():
		return Rhythm{}
	case s.Speed.SinceMS != 0:
		return Rhythm{NewestMS: endMS, Sightings: y.Sightings + 1}
	case endMS-y.NewestMS > maxUnsightedMS:
		return Rhythm{}
	}
	return y
}
