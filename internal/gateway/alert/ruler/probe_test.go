package ruler

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
)

func TestAnotherGatewayOffersToPostOnlyWhatItAloneCan(t *testing.T) {
	w := newWorld(t, "q")
	owner, other := w.startOwner(), w.start()
	w.addRule("jam", api.Rule{Query: "q"})
	offersWithin := func(d time.Duration) (offers bool) {
		for range d / s {
			w.Run(s)
			offers = offers || other.ruler.Webhooks().ReachesMoreThan(owner.ruler.Webhooks())
		}
		return offers
	}
	w.hookDown = true
	w.flap(1)
	downForAll := offersWithin(2 * time.Minute)
	w.hookDown = false
	if returned := offersWithin(time.Minute); downForAll || returned {
		t.Errorf("it offers while the receiver is down: %v, and when that returns: %v", downForAll, returned)
	}
	w.expect("Speed firing", "Speed resolved")
	owner.noHook = true
	w.flap(1)
	if !offersWithin(20 * s) {
		t.Fatal("it does not offer to post what the owner cannot")
	}
	w.giveAlertsTo(other)
	w.Run(5 * s)
	w.expect("Speed firing", "Speed resolved")
	if owner.ruler.Webhooks() != nil || other.ruler.Webhooks() != nil {
		t.Error("the gateways go on trying a receiver that works")
	}
}
