package client

import (
	"fmt"
	"testing"
	"time"
)

func TestRoutesThatResendInVainShareTheFreeAllowance(t *testing.T) {
	const batch, seconds = 100, 100
	for _, troubled := range []int{1, 12} {
		s := idleRoute().Sender
		s.byWriter = map[string]*route{}
		for i := range 12 {
			s.byWriter[fmt.Sprint(i)] = &route{Sender: s}
		}
		resent, now := make([]int, troubled), time.Now()
		for range seconds * time.Second / pollInterval {
			now = now.Add(pollInterval)
			for i := range resent {
				for s.byWriter[fmt.Sprint(i)].afford(now, batch, true) {
					resent[i] += batch
				}
			}
		}
		for i, readings := range resent {
			if share := freeRate * seconds / troubled; readings < share || readings > share+2*freeRate {
				t.Errorf("route %d of %d has resent %d, and its share is %d", i, troubled, readings, share)
			}
		}
	}
}
