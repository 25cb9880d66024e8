package delivery

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestExactlyOneOfTwoPartnersIsSentAGroupsFrames(t *testing.T) {
	var s Sender
	var now node.Now
	subscribe := func(from string, m wire.SubscribeFrames, claim bool) {
		now.Mono += time.Second
		m.Groups = []wire.GroupSubscription{{Group: 0, Claim: claim}, {Group: 1}}
		s.subscribe(now, from, &m)
	}
	want := func(why, routes string) {
		t.Helper()
		got := ""
		for _, r := range append(s.routes(now, 0), s.routes(now, 1)...) {
			got += fmt.Sprintf("%d:%s%s ", r.Group, r.to, r.relayTo)
		}
		if got != routes {
			t.Errorf("%s: got %q, want %q", why, got, routes)
		}
	}
	subscribe("a", wire.SubscribeFrames{Partner: "b"}, false)
	want("its partner has not subscribed", "0:a 1:a ")
	subscribe("b", wire.SubscribeFrames{}, false)
	want("its partner does not rely on it", "0:a 0:b 1:a 1:b ")
	subscribe("b", wire.SubscribeFrames{Partner: "a"}, false)
	want("they share the groups", "0:ab 1:ba ")
	subscribe("a", wire.SubscribeFrames{Partner: "b", Standby: true}, false)
	want("one is catching up", "0:ba 1:ba ")
	subscribe("b", wire.SubscribeFrames{Partner: "a"}, true)
	subscribe("a", wire.SubscribeFrames{Partner: "b"}, true)
	subscribe("b", wire.SubscribeFrames{Partner: "a"}, false)
	want("the last claim wins", "0:ab 1:ba ")
	subscribe("b", wire.SubscribeFrames{Partner: "a"}, true)
	subscribe("b", wire.SubscribeFrames{Partner: "a"}, false)
	want("a claim outlasts a renewal", "0:ba 1:ba ")
	s.Lost(now, "b")
	want("its partner is lost", "0:a 1:a ")
}
