package epochs_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestMembersThatShareAMachineAreMovedApart(t *testing.T) {
	t.Parallel()
	checkMembersAreMovedApart(t, func(st *station) *string { return &st.host })
}

func TestMembersThatShareAZoneAreMovedApart(t *testing.T) {
	t.Parallel()
	checkMembersAreMovedApart(t, func(st *station) *string { return &st.zone })
}

// checkMembersAreMovedApart restarts nine stations in three places, so that each group is in one, as if that had been set up before the others.
func checkMembersAreMovedApart(t *testing.T, place func(*station) *string) {
	c := newCluster(t, 9)
	for _, st := range c.stations {
		for _, member := range c.membersOf(st.id) {
			*place(member) = fmt.Sprint("place-", st.id)
		}
	}
	powerOff(c.stations...)
	start(c.stations...)
	apart := func() bool {
		for _, st := range c.stations {
			places := map[string]bool{}
			for _, member := range c.membersOf(st.id) {
				places[*place(member)] = true
			}
			if len(places) < 3 {
				return false
			}
		}
		return c.settled()
	}
	c.Run(8 * s)
	c.await(10*s, "saving", c.allSave)
	from := c.Second()
	c.await(60*s, "the moves", apart)
	c.wantNoGap(from)

	away := c.stations[4]
	powerOff(away)
	c.Run(2 * replaceAfter)
	start(away)
	c.Run(60 * s)
	moves := strings.Count(c.log.String(), "changing a group")
	if c.Run(60 * s); !apart() || strings.Count(c.log.String(), "changing a group") > moves {
		t.Errorf("after a station's return the seats are not apart and at rest: %v", c.state.View.Groups)
	}
}
