package track

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

const noonMS, hourMS = 1798761600_000, 3600_000

func report(ms int64, mps, degrees int) reading.Reading {
	heading, _ := reading.HeadingOf(float64(degrees))
	return reading.Reading{Vehicle: 7, Time: ms, Speed: reading.Speed(100 * mps), Attributes: reading.AttributesOf(heading, reading.Bus)}
}

// standing returns a report for every other second from one time to before another.
func standing(fromMS, untilMS int64, degrees int) (reports []reading.Reading) {
	for ms := fromMS; ms < untilMS; ms += 2000 {
		reports = append(reports, report(ms, 0, degrees))
	}
	return reports
}

// searchFromNoon has read the two minutes before it.
func searchFromNoon(tracks *Tracks, recent []reading.Reading) *Search {
	search := tracks.NewSearch(noonMS)
	tracks.Complete(recent, tracks.NewRun())
	search.Add(recent)
	search.Begin(noonMS-MaxStepMS, noonMS-MaxStepMS)
	return search
}

func TestASearchGoesBackToWhereAVehicleStopped(t *testing.T) {
	const stopped, recent, later = noonMS - hourMS, noonMS - MaxStepMS, noonMS + hourMS
	arrives := func(degrees int) []reading.Reading { return []reading.Reading{report(stopped-1000, 3, degrees)} }
	for name, c := range map[string]struct {
		past         []reading.Reading
		stated, want int
	}{
		"it gives none":         {append(arrives(90), standing(stopped, recent, none)...), none, 90},
		"it gives 0":            {append(arrives(90), standing(stopped, recent, 0)...), 0, 90},
		"it had stood before":   {slices.Concat(standing(stopped-60_000, stopped-30_000, none), arrives(90), standing(stopped, recent, none)), none, 90},
		"it rolled with none":   {slices.Concat(arrives(90), []reading.Reading{report(stopped-500, 2, none)}, standing(stopped, recent, none)), none, 90},
		"it moved up with none": {slices.Concat(arrives(90), standing(stopped, recent, none), []reading.Reading{report(recent-500, 2, none)}), none, 90},
		"it came northwards":    {append(arrives(0), standing(stopped, recent, 0)...), 0, 0},
		"it was silent since":   {append(arrives(90), standing(stopped+2*MaxStepMS, recent, none)...), none, none},
		"it never had one":      {standing(stopped, recent, none), none, none},
		"it only ever gave 0":   {standing(stopped, recent, 0), 0, 0},
	} {
		for range 2 {
			tracks := new(Tracks)
			search, run := searchFromNoon(tracks, standing(recent, noonMS, c.stated)), tracks.NewRun()
			tracks.Complete(standing(noonMS, later, c.stated), run) // These could not wait.
			other := report(later, 0, none)
			other.Vehicle++
			sure, unsure := tracks.CompleteUnsought([]reading.Reading{report(later, 0, c.stated), other}, run)
			if len(sure) != 1 || sure[0] != other {
				t.Fatalf("%s: %+v do not wait", name, sure)
			}
			slices.Reverse(c.past)
			search.Add(c.past)
			search.Reach(stopped - hourMS)
			if sure, _ = tracks.CompleteUnsought(unsure, run); !search.Done() || len(sure) != 1 || sure[0] != report(later, 0, c.want) {
				t.Errorf("%s: got %+v", name, sure)
			}
		}
	}
}

func TestAVehicleThatHasDrivenOnWaitsForNoSearch(t *testing.T) {
	tracks := new(Tracks)
	searchFromNoon(tracks, standing(noonMS-MaxStepMS, noonMS, none))
	sure, _ := tracks.CompleteUnsought([]reading.Reading{report(noonMS, 3, 270), report(noonMS+1000, 0, none)}, tracks.NewRun())
	if len(sure) != 2 || sure[1] != report(noonMS+1000, 0, 270) {
		t.Errorf("got %+v", sure)
	}
}

func TestAFeedWithoutHeadingsIsNotSearched(t *testing.T) {
	recent := standing(noonMS-MaxStepMS, noonMS, none)
	for id := range uint64(TellingDrives) {
		recent = append(recent, reading.Reading{Vehicle: 100 + id, Time: noonMS, Speed: 900})
	}
	if !searchFromNoon(new(Tracks), recent).Done() {
		t.Error("a parked vehicle is sought")
	}
}

func TestAVehicleThatMovesUpWithNoHeadingStillWaitsForTheSearch(t *testing.T) {
	tracks := new(Tracks)
	searchFromNoon(tracks, standing(noonMS-MaxStepMS, noonMS, none))
	if _, unsure := tracks.CompleteUnsought([]reading.Reading{report(noonMS, 2, none), report(noonMS+1000, 0, none)}, tracks.NewRun()); len(unsure) != 1 {
		t.Errorf("%+v wait", unsure)
	}
}
