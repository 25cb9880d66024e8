package merger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/form"
)

// knownGraces is how far a merger's view is sure to have all graces.
//
// Only a first frame lists them, and an addition to history is made of later frames alone. So one of those
// is taken only once a first frame, or the leader, has shown that the view lacks no grace that is due by then.
type knownGraces struct {
	byGroup  map[city.StationID]reading.Second // the newest first frame that was taken
	byLeader reading.Second
	lastTold reading.Second
	outdated bool // a frame has shown that the view lacks one
}

// told takes the stations' time from the leader. It counts only with the next, since the view may be on its way behind it.
func (k *knownGraces) told(millis int64) {
	k.byLeader, k.lastTold = max(k.byLeader, k.lastTold), reading.SecondOf(millis)+view.GraceNotice/2
}

// takes reports whether a frame may be used. Others are fetched again.
func (k *knownGraces) takes(f *form.Frame, times *schedule.Schedule) bool {
	if f.Delay > 0 {
		before := f.Due() - 1
		return before <= k.byGroup[f.Group] || before <= k.byLeader && !k.outdated
	}
	isUnknown := func(delay reading.Second) bool {
		_, known := times.Find(delay)
		return !known
	}
	if slices.ContainsFunc(f.Later, isUnknown) {
		k.outdated = true
		return false
	}
	if k.byGroup == nil {
		k.byGroup = map[city.StationID]reading.Second{}
	}
	k.byGroup[f.Group] = max(k.byGroup[f.Group], f.Second)
	return true
}
