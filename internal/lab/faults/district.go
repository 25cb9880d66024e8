//go:build linux

package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
)

// takeoverLimit is how long a group of pairs that has one member left may save nothing.
const takeoverLimit = 30 * time.Second

// darken takes the power from the westernmost of so many parts of the city. With no operator, every group that has a member elsewhere
// must save again in time. The stations then return, so the audit of history at the end of the run requires every second to be complete.
func darken(parts int) func(*injection) {
	return func(s *injection) {
		dark := s.westernmost(parts)
		s.powerOff(dark...)
		began := time.Now()
		s.burstOfQueries()
		s.awaitTakeovers(began, dark)
		s.hold()
		for _, name := range dark {
			s.powerOn(name, nil)
		}
		s.restart(dark...)
		s.awaitSettledSeconds()
	}
}

func (s *injection) westernmost(parts int) (names []string) {
	stations := slices.SortedFunc(slices.Values(s.city.Stations), func(a, b city.Station) int { return cmp.Compare(a.Lon, b.Lon) })
	for _, station := range stations[:len(stations)/parts] {
		names = append(names, station.ID.Name())
	}
	return names
}

// awaitTakeovers waits until every group that had a member besides some lost stations has sealed a second from after their loss.
func (s *injection) awaitTakeovers(lostAt time.Time, lost []string) {
	const marked = 5 * time.Second // the seconds that the lost stations may have reserved
	saved := s.require(s.await(s.ctx, func(ctx context.Context) error {
		status, err := s.status(ctx)
		for _, g := range status.Groups {
			i := slices.IndexFunc(s.before.Groups, func(before api.GroupStatus) bool { return before.Group == g.Group })
			survives := i >= 0 && len(without(namesOf(s.before.Groups[i].Members), lost...)) > 0
			if survives && (g.Leader == "" || g.SealedMS < lostAt.Add(marked).UnixMilli() || g.SealedMS > status.TimeMS) {
				return fmt.Errorf("group %d saves nothing: %s", g.Group, g.Repair)
			}
		}
		return err
	}))
	took := time.Since(lostAt)
	s.say("every group with a survivor saves after %.1f s", took.Seconds())
	if saved && s.Timed && took > takeoverLimit {
		s.violation(Slow, "with %s lost, a group saved nothing for %.1f s, and %v are allowed", list(lost), took.Seconds(), takeoverLimit)
	}
}
