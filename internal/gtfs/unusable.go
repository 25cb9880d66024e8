package gtfs

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/track"
)

// A bridge is not at work after so many reports in a row that lack a time, or a speed and the means to derive one.
const unusableInARow = 10

// Vehicles without a position do not count, since they may stand in a depot all night.
var unusableReasons = []string{NoTime, NoSpeed, BadSpeed, NoID, NoFixTime}

// unusable tells whether a feed has stopped giving readings though it has reports.
type unusable struct {
	reports int // since the last that became a reading
	drives  int // of vehicles that have given readings, since the last reading that was more than a repeated position

	version feedVersion // the one that is being read
}

type feedVersion struct {
	current int // unchanged reports of vehicles that have lately given a reading
	lapsed  int // unusable reports of vehicles that have lately given one
	read    bool
	moves   bool
}

func (u *unusable) tooMany() bool { return max(u.reports, u.drives) >= unusableInARow }

func (v *vehicle) readLately(now time.Time) bool {
	return now.Sub(v.read) < track.MaxStepMS*time.Millisecond
}

func (u *unusable) noteUnchanged(v *vehicle, now time.Time) {
	if v.readLately(now) {
		u.version.current++
	}
}

// noteNew takes a report, and why it is skipped, if it is.
func (u *unusable) noteNew(r *report, why string, now time.Time) {
	switch {
	case why == "":
		u.version.read = true
		u.version.moves = u.version.moves || r.statedMPS != nil || !r.step.isRepeat()
	case slices.Contains(unusableReasons, why) && !r.vehicle.read.IsZero():
		if r.vehicle.readLately(now) {
			u.version.lapsed++
		}
		if r.step.isDrive() {
			u.drives++
		}
	}
}

// endVersion does not count a few strays, which have lately given no reading, while the other vehicles are only between two reports.
func (u *unusable) endVersion(poll *Poll) {
	skipped := 0
	for _, why := range unusableReasons {
		skipped += poll.Skipped[why]
	}
	switch {
	case u.version.read || poll.Vehicles == 0:
		u.reports = 0
	case skipped < u.version.current:
		u.reports += u.version.lapsed
	default:
		u.reports += skipped
	}
	if u.version.moves || poll.Vehicles == 0 {
		u.drives = 0
	}
	u.version = feedVersion{}
}
