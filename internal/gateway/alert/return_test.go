package alert

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

type sharedReceipts map[string]bool

func (r sharedReceipts) Claim(_ context.Context, key string) bool { return !r[key] }
func (r sharedReceipts) Confirm(_ context.Context, key string)    { r[key] = true }
func (r sharedReceipts) Delivered(key string) bool                { return r[key] }

func TestAResolvedAlertIsNotPostedAsFiringAgain(t *testing.T) {
	var last atomic.Value
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var list []Notification
		json.NewDecoder(r.Body).Decode(&list)
		last.Store(list[0].Status)
	}))
	defer hook.Close()
	allowed, _ := Allow([]string{hook.URL})
	rule := Rule{ID: "jam", Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: hook.URL}}
	post := func(when string, receipts Receipts, notifications []Notification, want string) {
		c := NewNotifier(&rule, allowed, receipts)
		c.Send(notifications)
		if err := c.deliver(t.Context()); err != nil || last.Load() != want {
			t.Fatalf("%s, the last post says %v, want %s (error: %v)", when, last.Load(), want, err)
		}
	}
	var cutOff, other State
	for end := 1; end <= 3; end++ {
		cutOff, other = rule.step(cutOff, window('G', end)), rule.step(other, window('E', end))
	}
	post("during the cut", nil, rule.Firing(cutOff), "firing") // No receipt reaches the coordinators.
	receipts := sharedReceipts{}
	post("after the cut", receipts, rule.notificationsOf(transitions(cutOff, rule.step(cutOff, window('E', 4)))), "resolved")
	if len(receipts) != 1 {
		t.Fatalf("the post left the receipts %v", receipts)
	}
	_, adopted := rule.Adopt(other, cutOff)
	post("once the other gateway has read the saved state", receipts, adopted, "resolved")
}

func TestAReturningGatewayResolvesNothingAtAlertmanagerDuringASecondJam(t *testing.T) {
	r := afterWindows(api.AlertmanagerFormat, "BBBXXXXX")
	r.readRecordOf(afterWindows(api.AlertmanagerFormat, "BBBC"))
	r.readRecordOf(afterWindows(api.AlertmanagerFormat, "BBBCBBB"))
	if r.goOn("E"); slices.Contains(r.heard, "Speed 5 resolved") {
		t.Errorf("heard %q, under the labels that the second jam fires with", r.heard)
	}
}

func TestAReturningGatewayRepeatsTheSecondJamToAlertmanagerAndResolvesIt(t *testing.T) {
	r := afterWindows(api.AlertmanagerFormat, "BBBXXXXX")
	r.readRecordOf(afterWindows(api.AlertmanagerFormat, "BBBC"))
	r.readRecordOf(afterWindows(api.AlertmanagerFormat, "BBBCBBB"))
	r.hear(r.matches.Firing())
	r.goOn("EC")
	r.expect(t, "Speed 25 firing, Speed 25 resolved")
}

// cutSince is the Keeper of a gateway that has reached nobody since some time.
type cutSince time.Time

func (cutSince) Review(context.Context) error            { return nil }
func (cutSince) Save(context.Context, int) (bool, error) { return false, context.DeadlineExceeded }
func (cutSince) CatchUp(context.Context) error           { return context.DeadlineExceeded }
func (c cutSince) LastCut() (from, until time.Time)      { return time.Time(c), time.Now().Add(time.Hour) }

func TestOldNewsOfSpeedsIsNotPostedToAlertmanagerAfterACut(t *testing.T) {
	rule := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: "http://ops/api/v2/alerts"}}
	c, jam := NewNotifier(&rule, nil, nil), rule.step(State{}, window('B', 1))
	c.Keeper = cutSince(time.Now().Add(time.Minute))
	c.Send(rule.Changes(jam, rule.step(jam, window('C', 2))))
	if c.Withdraw(time.Now().Add(time.Minute)); c.Idle() {
		t.Error("it is withdrawn, though no other gateway can have posted it")
	}
	if c.Withdraw(time.Now().Add(-time.Hour)); !c.Idle() {
		t.Error("it still waits")
	}
}

func TestAGatewayThatPostedAnAlertOnItsOwnWordAlsoPostsItsResolution(t *testing.T) {
	expectOwnResolution(t, cutSince{})
}

func expectOwnResolution(t *testing.T, keeper Keeper) {
	t.Helper()
	var posts atomic.Int32
	hook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { posts.Add(1) }))
	defer hook.Close()
	allowed, _ := Allow([]string{hook.URL})
	rule, receipts := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: hook.URL}}, sharedReceipts{}
	c, jam := NewNotifier(&rule, allowed, receipts), rule.step(State{}, window('B', 1))
	c.Keeper = keeper
	for _, notifications := range [][]Notification{rule.Firing(jam), rule.Changes(jam, rule.step(jam, window('C', 2)))} {
		c.Send(notifications)
		if err := c.deliver(t.Context()); err != nil {
			t.Fatal(err)
		}
		receipts[notifications[0].ID+" resolved"] = true // Another had posted that before, as this gateway now learns.
	}
	if posts.Load() != 2 || len(c.exposed) > 0 {
		t.Errorf("%d posts, and it remembers %v", posts.Load(), c.exposed)
	}
}

// outOfDate is the Keeper of a gateway that hears the mergers, and gets no news from the coordinators. Its writes may still reach them.
type outOfDate struct {
	cutSince
	saving error
}

func (k outOfDate) Save(context.Context, int) (bool, error) { return k.saving == nil, k.saving }
func (outOfDate) LastCut() (from, until time.Time)          { return from, until }

func TestAnAlertThatIsPostedWithoutTheNewestReceiptsIsResolvedByTheSameGateway(t *testing.T) {
	for _, saving := range []error{nil, context.DeadlineExceeded} {
		expectOwnResolution(t, outOfDate{saving: saving})
	}
}

// anothersTurn is the Logbook of a gateway that leaves the posting to another, which has delivered these events.
type anothersTurn []uint64

func (anothersTurn) Turn(context.Context, bool) bool   { return false }
func (anothersTurn) Confirm(context.Context, []uint64) {}
func (l anothersTurn) Confirmed() [][]uint64           { return [][]uint64{l} }

func TestAResolutionThatIsOwedDespiteItsReceiptDoesNotWaitForTheTurn(t *testing.T) {
	hook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer hook.Close()
	m, q := newReceiver(anyJam, 0).matches, roadWithLimit("q", 20)
	m.Step(nil, q, medianAt(1, 1), answer.Flow{})
	b := waiting(m.Step(m.Step(nil, q, medianAt(2, 19), answer.Flow{}), roadWithLimit("other", 20), medianAt(2, 1), answer.Flow{})...)
	resolution, other := b.waiting[0], b.waiting[1]
	b.allowed, _ = Allow([]string{hook.URL})
	b.url, b.logbook, b.exposed[resolution.key] = hook.URL, anothersTurn{resolution.key}, true
	if _, err := b.deliver(t.Context()); err != nil || !resolution.done || other.done {
		t.Errorf("posted the resolution: %v, and the other's alert: %v; %v", resolution.done, other.done, err)
	}
}
