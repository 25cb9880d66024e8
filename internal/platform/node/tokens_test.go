package node

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/notary"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/wire"
)

// withTokens returns a gateway whose view at some revision has the given tokens, and has been saved.
func withTokens(folder disk.Folder, revision int64, names ...string) *diskNode {
	n := startOn(folder, view.Gateway, 1)
	n.admit(revision-1, 3)
	u := &view.Update{Since: revision - 1, Revision: revision}
	u.Records.Put = map[string][]byte{}
	for _, name := range names {
		u.Records.Put[access.RecordPrefix+name] = []byte(name)
	}
	n.apply(u)
	n.pass(time.Second)
	return n
}

// hearTokens has another node answer this one's latest request, under a name.
func (n *diskNode) hearTokens(name string, other *diskNode) {
	for _, m := range slices.Backward(n.sent) {
		if request, ok := m.(*wire.TokensRequest); ok {
			other.Receive(other.now, "gateway-0", request)
			n.Receive(n.now, name, other.sent[len(other.sent)-1])
			return
		}
	}
}

func TestANodeOnASavedViewDropsTheTokensThatANewerViewLacks(t *testing.T) {
	folder := memdisk.New(1)
	withTokens(folder, 10, "kept", "revoked", "revoked-later")
	n := startOn(folder, view.Gateway, 2)
	if n.pass(limits.OfflineStartAfter); n.Started() {
		t.Fatal("it started before it had heard from any other node")
	}
	expect := func(want ...string) {
		t.Helper()
		if got := slices.Sorted(maps.Keys(n.view.Records)); !slices.Equal(got, want) {
			t.Fatalf("it has %v, want %v", got, want)
		}
	}
	n.hearTokens("station-0", withTokens(memdisk.New(2), 5))
	n.hearTokens("station-1", withTokens(memdisk.New(3), 20, "kept", "revoked-later", "new"))
	expect("token/kept", "token/revoked-later")

	if n.pass(tokensWait); !n.Started() {
		t.Fatal("it waits for a node that is down")
	}
	n.sent = nil
	n.pass(time.Second)
	n.hearTokens("station-2", withTokens(memdisk.New(4), 30, "kept"))
	expect("token/kept")
}

func TestANodeOnASavedViewHearsOfARevocationFromOneThatKnewNothingAtFirst(t *testing.T) {
	folder := memdisk.New(1)
	withTokens(folder, 10, "revoked")
	n := startOn(folder, view.Gateway, 2)
	n.pass(limits.OfflineStartAfter)
	n.hearTokens("station-1", withTokens(memdisk.New(2), 10, "revoked"))
	n.pass(10 * time.Second)
	if n.hearTokens("station-1", withTokens(memdisk.New(2), 20)); len(n.view.Records) > 0 {
		t.Error("it accepts the token")
	}
}

func TestATokenThatWasDroppedStaysDroppedAfterARestart(t *testing.T) {
	folder := memdisk.New(1)
	withTokens(folder, 10, "revoked")
	n := startOn(folder, view.Gateway, 2)
	n.pass(limits.OfflineStartAfter)
	n.hearTokens("station-1", withTokens(memdisk.New(2), 20))
	n.pass(tokensWait + time.Second)

	n = startOn(folder, view.Gateway, 3)
	if n.pass(limits.OfflineStartAfter + tokensWait + time.Second); n.Started() && len(n.view.Records) > 0 {
		t.Error("it reaches no newer view, and accepts the token again")
	}
}

func TestANodeThatReachesNoNewerViewAcceptsNoTokenThatMayBeRevoked(t *testing.T) {
	known.Bug(t, "revoked-token-on-a-saved-view")
	folder := memdisk.New(1)
	withTokens(folder, 10, "revoked-meanwhile")
	n := startOn(folder, view.Gateway, 2)
	if n.pass(limits.OfflineStartAfter + tokensWait + time.Second); n.Started() && len(n.view.Records) > 0 {
		t.Error("it accepts the token")
	}
}

func TestANodeOnASavedViewHearsOfARevocationFromAnyStationThatKnows(t *testing.T) {
	const stations = 2 * stationsAsked
	folder := memdisk.New(1)
	before := withTokens(folder, 10, "revoked")
	joins := &view.Update{Since: 10, Revision: 11}
	joins.Nodes.Put = map[string]view.Node{}
	for id := range city.StationID(stations) {
		joins.Nodes.Put[id.Name()] = view.Node{Name: id.Name(), Role: view.Station, Station: id}
	}
	before.apply(joins)
	before.pass(time.Second)

	n := startOn(folder, view.Gateway, 2)
	n.pass(limits.OfflineStartAfter)
	for range stations {
		n.pass(tokensRound)
		n.hearTokens("station-3", withTokens(memdisk.New(2), 20)) // which is not in its sample
	}
	if len(n.view.Records) > 0 {
		t.Error("it accepts the token")
	}
}

func TestANodeOnASavedViewHearsOfARevocationFromACoordinatorThatDoesNotLead(t *testing.T) {
	folder := memdisk.New(1)
	withTokens(folder, 10, "revoked")
	n := startOn(folder, view.Gateway, 2)
	n.pass(limits.OfflineStartAfter)
	if n.Receive(n.now, n.coordinators[0], &wire.TokensReply{Revision: 20, Cluster: "city"}); len(n.view.Records) > 0 {
		t.Error("it accepts the token")
	}
}

func TestAStationsListOfTokensCountsOnlyIfACoordinatorHasSignedIt(t *testing.T) {
	// withList saves a view whose list of tokens has a signer.
	withList := func(folder disk.Folder, revision int64, signer notary.Of, names ...string) *diskNode {
		n := withTokens(folder, revision, names...)
		list := ListTokens(revision+1, n.view.Records)
		list.Signature = signer.Sign(list.Statement("city"))
		u := &view.Update{Since: revision, Revision: revision + 1}
		u.Records.Put = map[string][]byte{access.ListRecord: wire.EncodeOnce(list)}
		n.apply(u)
		n.pass(time.Second)
		return n
	}
	for name, c := range map[string]struct {
		own, other notary.Of
		dropped    bool
	}{
		"signed":                      {"coordinator-0", "coordinator-1", true},
		"invented":                    {"coordinator-0", "station-1", false},
		"unproved like the saved one": {"nobody", "nobody", true},
	} {
		folder := memdisk.New(1)
		withList(folder, 10, c.own, "fleet")
		n := startOn(folder, view.Gateway, 2)
		n.Notary = notary.Of("gateway-0")
		n.pass(limits.OfflineStartAfter)
		station := withList(memdisk.New(2), 20, c.other)
		station.registration.Self.Role = view.Station
		if n.hearTokens("station-1", station); (n.view.Records["token/fleet"] == nil) != c.dropped {
			t.Errorf("%s: it has %v", name, slices.Sorted(maps.Keys(n.view.Records)))
		}
	}
}

func TestAStolenStationTakesNoTokenAwayFromASavedViewThatHasNoSignedList(t *testing.T) {
	known.Bug(t, "revoked-token-on-a-saved-view")
	folder := memdisk.New(1)
	withTokens(folder, 10, "fleet")
	n := startOn(folder, view.Gateway, 2)
	n.Notary = notary.Of("gateway-0")
	n.pass(limits.OfflineStartAfter)
	if n.Receive(n.now, "station-1", &wire.TokensReply{Revision: 20}); len(n.view.Records) == 0 {
		t.Error("it has dropped the token")
	}
}

func TestACoordinatorOfAnotherClusterTakesNoTokenAway(t *testing.T) {
	folder := memdisk.New(1)
	withTokens(folder, 10, "fleet")
	n := startOn(folder, view.Gateway, 2)
	n.pass(limits.OfflineStartAfter)
	if n.Receive(n.now, n.coordinators[0], &wire.TokensReply{Revision: 20, Cluster: "earlier"}); len(n.view.Records) == 0 {
		t.Error("it has dropped the token")
	}
}
