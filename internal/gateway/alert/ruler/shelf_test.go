package ruler

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/known"
)

// overflow has far more alerts wait than an outbox holds, while the webhook and the store are down.
func overflow(t *testing.T, prepare func(owner *host)) (w *world, owner *host, episodes int) {
	w = newWorld(t, numbered(3)...)
	w.longest, w.shelves = 8, true
	owner = w.startOwner()
	prepare(owner)
	w.addRule("jam", api.Rule{})
	w.hookDown, w.storeAway = true, true
	w.flap(150)
	w.Run(5 * s)
	return w, owner, 3 * 150
}

func TestWithoutWebhookAndStoreAlertsWaitOnTheGatewaysDisk(t *testing.T) {
	for name, mend := range map[string]func(*world){
		"only the webhook returns": func(*world) {},
		"the store returns too":    func(w *world) { w.storeAway = false },
		"another gateway takes over": func(w *world) {
			w.startOwner()
			w.Run(10 * s)
			w.storeAway = false
		},
	} {
		w, owner, want := overflow(t, func(*host) {})
		mend(w)
		w.hookDown = false
		w.Run(3 * time.Minute)
		if n := w.episodes(); n != want || len(w.notices()) > 0 || len(owner.shelf.Files()) > 0 {
			t.Errorf("%s: %d of %d episodes came, with %v, and %d pages are left", name, n, want, w.notices(), len(owner.shelf.Files()))
		}
	}
}

func TestANewOwnerWaitsForThePagesOfAGatewayThatIsAwayAndThenNamesThem(t *testing.T) {
	for away, notices := range map[time.Duration]int{time.Minute: 0, time.Hour: 1} {
		w, owner, want := overflow(t, func(*host) {})
		owner.Pause()
		w.hookDown, w.storeAway = false, false
		w.startOwner()
		w.After(away, owner.Resume)
		w.Run(5 * time.Minute)
		if got := min(len(w.notices()), 1); got != notices || notices == 0 && w.episodes() != want {
			t.Errorf("after %v: heard %d notifications, with %v", away, len(w.heard), w.notices())
		}
	}
}

func TestAFullStoreStillGivesItsPages(t *testing.T) {
	w := newWorld(t, numbered(3)...)
	w.longest, w.hookDown = 8, true
	w.startOwner()
	w.addRule("jam", api.Rule{})
	w.flap(20)
	w.storeFull = true
	w.flap(10)
	w.hookDown = false
	w.Run(3 * time.Minute)
	if n := w.episodes(); n != 3*30 {
		t.Errorf("%d of %d episodes came", n, 3*30)
	}
}

func TestANewOwnerWaitsForShelvedPagesWhileTheStoreCannotTakeThem(t *testing.T) {
	w, _, want := overflow(t, func(*host) {})
	w.hookDown, w.storeAway, w.storeFull = false, false, true
	w.startOwner()
	w.Run(10 * time.Minute)
	w.storeFull = false
	w.Run(3 * time.Minute)
	if n := w.episodes(); n != want || len(w.notices()) > 0 {
		t.Errorf("%d of %d episodes came, with %v", n, want, w.notices())
	}
}

func TestTheResolutionOfAnAlertThatWasHeardOutlastsTheGatewaysDisk(t *testing.T) {
	known.Bug(t, "a-lost-shelf-takes-resolutions-with-it")
	w := newWorld(t, "q")
	w.longest, w.shelves = 8, true
	owner := w.startOwner()
	w.addRule("jam", api.Rule{Query: "q"})
	w.drive(jam, 5*s)
	heard := w.expect("Speed firing")[0]
	w.hookDown, w.storeAway = true, true
	w.drive(free, s)
	w.flap(150)
	owner.Kill()
	w.hookDown, w.storeAway = false, false
	w.startOwner()
	w.Run(5 * time.Minute)
	if !slices.ContainsFunc(w.heard, func(n alert.Notification) bool { return n.ID == heard.ID && n.Status == alert.ResolvedStatus }) {
		t.Error("the alert is never resolved")
	}
}

func TestWhatNoDiskHasRoomForIsCounted(t *testing.T) {
	w, _, want := overflow(t, func(owner *host) { owner.shelf.Before = func(string, string) error { return errors.New("it is full") } })
	w.hookDown = false
	w.Run(3 * time.Minute)
	dropped := 0
	for _, notice := range w.notices() {
		n, _ := strconv.Atoi(notice.Annotations["dropped"])
		dropped += n
	}
	if n := w.episodes(); dropped == 0 || n+dropped != want {
		t.Errorf("%d of %d episodes came, and %d are counted", n, want, dropped)
	}
}
