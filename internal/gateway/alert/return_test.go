package alert

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
)

type sharedReceipts map[string]bool

func (r sharedReceipts) Claim(_ context.Context, key string) bool { return !r[key] }
func (r sharedReceipts) Confirm(_ context.Context, key string)    { r[key] = true }
func (r sharedReceipts) Delivered(key string) bool                { return r[key] }

func TestAResolvedAlertIsNotPostedAsFiringAgain(t *testing.T) {
	known.Bug(t, "a-resolved-alert-is-posted-as-firing-again")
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
		c := NewNotifier(rule.Rule, allowed, receipts)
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
	_, adopted := rule.Adopt(other, cutOff)
	post("once the other gateway has read the saved state", receipts, adopted, "resolved")
}

func TestAReturningGatewayResolvesNothingAtAlertmanagerDuringASecondJam(t *testing.T) {
	known.Bug(t, "a-returning-gateway-resolves-a-second-jam")
	r := afterWindows(api.AlertmanagerFormat, "BBBXXXXX")
	r.readRecordOf(afterWindows(api.AlertmanagerFormat, "BBBC"))
	r.readRecordOf(afterWindows(api.AlertmanagerFormat, "BBBCBBB"))
	if r.goOn("E"); slices.Contains(r.heard, "Speed 5 resolved") {
		t.Errorf("heard %q, under the labels that the second jam fires with", r.heard)
	}
}
