package signin

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
)

var signingKey = sync.OnceValue(func() *rsa.PrivateKey { key, _ := rsa.GenerateKey(rand.Reader, 2048); return key })

const idleAtProvider = 30 * time.Minute

// An office has a provider that takes each refresh token once, three gateways, and the records of one session.
type office struct {
	t        *testing.T
	gateways [3]Checks

	mu                                sync.Mutex
	group, reason                     string // the second is given with a refusal
	removed, down, losesReply, noLead bool
	token, reads, refusals            int // the first is the refresh token that is valid
	renewed                           time.Time
	ended                             bool
	record                            []byte
}

func inOffice(t *testing.T, name string, f func(*office), preparations ...func(*office, *Provider)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			o := &office{t: t, group: "roads", renewed: time.Now()}
			p := &Provider{Issuer: "https://id", ClientID: "gridline", Read: []string{"staff"}, Manage: []string{"roads"}, GroupsClaim: "groups"}
			for _, prepare := range preparations {
				prepare(o, p)
			}
			for i := range o.gateways {
				o.gateways[i].Start(p, o, NewClient(o), "secret", slog.New(slog.DiscardHandler))
			}
			if err := o.gateways[0].Add(t.Context(), "id", &Renewal{Token: []byte("refresh-0"), Every: longestUnchecked}); err != nil {
				t.Fatal(err)
			}
			o.after(time.Hour, func() {}, false)
			f(o)
		})
	})
}

func endWithProvider(_ *office, p *Provider) { p.EndWithProvider = true }

// after makes a change, waits, and expects the session to have ended or not.
func (o *office) after(wait time.Duration, change func(), ended bool) {
	o.t.Helper()
	o.mu.Lock()
	change()
	o.mu.Unlock()
	time.Sleep(wait)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ended != ended || ended && o.record != nil {
		o.t.Errorf("after %v the session has ended: %v, with the renewal %s", wait, o.ended, o.record)
	}
}

func (o *office) RoundTrip(r *http.Request) (*http.Response, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", "application/json")
	switch {
	case o.down:
		return nil, errors.New("connection refused")
	case r.Method == http.MethodGet:
		o.reads++
		discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: signingKey().Public(), KeyID: "key", Algorithm: oidc.RS256}}}
		discovery.SetIssuer("https://id")
		discovery.ServeHTTP(w, r)
	case o.removed || r.FormValue("refresh_token") != fmt.Sprint("refresh-", o.token) || time.Since(o.renewed) > idleAtProvider:
		o.refusals++
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprintf(w, `{"error": "invalid_grant", "error_description": %q}`, o.reason)
	default:
		if o.token, o.renewed = o.token+1, time.Now(); o.losesReply {
			return nil, errors.New("connection reset")
		}
		claims := fmt.Sprintf(`{"iss": "https://id", "aud": "gridline", "sub": "ann", "groups": %q, "exp": %d}`, o.group, time.Now().Unix()+3600)
		claims = strings.Replace(claims, `"groups": "", `, "", 1)
		fmt.Fprintf(w, `{"access_token": "a", "expires_in": 3600, "refresh_token": "refresh-%d", "refresh_expires_in": %v, "id_token": %q}`,
			o.token, idleAtProvider.Seconds(), oidctest.SignIDToken(signingKey(), "key", oidc.RS256, claims))
	}
	return w.Result(), nil
}

func (o *office) Person(string) (Person, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return Person{"ann", []string{api.RightRead, api.RightManage, api.RightMonitor}}, !o.ended
}

func (o *office) End(context.Context, string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.noLead {
		return errors.New("no coordinator leads")
	}
	o.ended = true
	return nil
}

func (o *office) SwapRenewal(_ context.Context, id string, old, next []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if bytes.Equal(o.record, next) {
		return nil
	} else if !bytes.Equal(o.record, old) {
		return ErrChanged
	}
	if r := (Renewal{}); json.Unmarshal(next, &r) == nil && bytes.Contains(r.Token, []byte("refresh-")) {
		o.t.Errorf("a record shows the token %s", r.Token)
	}
	o.record = next
	for i := range o.gateways {
		o.gateways[i].Changed(o.t.Context(), id, next)
	}
	return nil
}

func TestASessionEndsWithinFiveMinutesOfTheProvidersWord(t *testing.T) {
	inOffice(t, "removed", func(o *office) { o.after(5*time.Minute, func() { o.removed = true }, true) }, endWithProvider)
	inOffice(t, "disabled", func(o *office) { o.after(5*time.Minute, func() { o.removed, o.reason = true, "User disabled" }, true) })
	inOffice(t, "in no group", func(o *office) { o.after(5*time.Minute, func() { o.group = "" }, true) })
	inOffice(t, "in no listed group", func(o *office) { o.after(5*time.Minute, func() { o.group = "canteen" }, true) })
	inOffice(t, "with fewer rights", func(o *office) { o.after(5*time.Minute, func() { o.group = "staff" }, true) })
	inOffice(t, "after a short outage", func(o *office) {
		o.after(15*time.Minute, func() { o.down, o.removed = true, true }, false)
		o.after(5*time.Minute, func() { o.down = false }, true)
	}, endWithProvider)
	inOffice(t, "as the leader goes", func(o *office) {
		o.after(time.Hour, func() { o.removed, o.noLead = true, true }, false)
		o.after(2*time.Second, func() { o.noLead = false }, true)
	}, endWithProvider)
}

func TestASessionOutlastsWhatSaysNothingOfItsPerson(t *testing.T) {
	inOffice(t, "a day of checks", func(o *office) {
		o.after(24*time.Hour, func() {}, false)
		o.after(0, func() {
			if o.refusals > 0 || o.token > 25*24 {
				o.t.Errorf("%d checks, and %d refusals", o.token, o.refusals)
			}
		}, false)
	})
	inOffice(t, "a long outage", func(o *office) {
		o.after(time.Hour, func() { o.down = true }, false)
		o.after(time.Hour, func() { o.down = false }, false)
	}, endWithProvider)
	inOffice(t, "a lost reply", func(o *office) { o.after(time.Hour, func() { o.losesReply = true }, false) }, endWithProvider)
}

func TestASessionOutlastsTheProvidersOwn(t *testing.T) {
	inOffice(t, "signed out there", func(o *office) { o.after(time.Hour, func() { o.token, o.reason = -1, "Session not active" }, false) })
	inOffice(t, "forgotten in a restart", func(o *office) {
		o.after(time.Minute, func() { o.down = true }, false)
		o.after(time.Hour, func() { o.down, o.token = false, -1 }, false)
	})
}

func TestASessionOutlastsRenewalsThatNameNoGroups(t *testing.T) {
	inOffice(t, "ever", func(o *office) { o.after(time.Hour, func() {}, false) }, func(o *office, _ *Provider) { o.group = "" })
}

func TestTheRenewalOfASessionThatHasEndedIsRemoved(t *testing.T) {
	inOffice(t, "signed out", func(o *office) { o.after(5*time.Minute, func() { o.ended = true }, true) })
}

func TestASessionEndsIfItsPersonIsRemovedAfterALongOutageOfTheProvider(t *testing.T) {
	known.Bug(t, "access-outlasts-its-removal")
	inOffice(t, "removed", func(o *office) {
		o.after(time.Hour, func() { o.down = true }, false)
		o.after(time.Hour, func() { o.down, o.removed = false, true }, true)
	}, endWithProvider)
}

func TestASessionEndsIfItsPersonIsRemovedAndTheProviderDoesNotSaySo(t *testing.T) {
	known.Bug(t, "access-outlasts-its-removal")
	inOffice(t, "removed", func(o *office) { o.after(5*time.Minute, func() { o.removed = true }, true) })
}

func TestAFloodOfBeginningsAndFalseVouchersCostsTheProviderLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, p := &office{t: t}, &Provider{Issuer: "https://id", ClientID: "gridline"}
		ctx := oidc.ClientContext(t.Context(), NewClient(o))
		stranger, _ := rsa.GenerateKey(rand.Reader, 2048)
		claims := fmt.Sprintf(`{"iss": "https://id", "aud": "gridline", "sub": "ann", "nonce": %q, "exp": %d}`, new(Attempt).nonce(), time.Now().Unix()+3600)
		forged := Attempt{Voucher: oidctest.SignIDToken(stranger, "other", oidc.RS256, claims)}
		good := Attempt{Voucher: oidctest.SignIDToken(signingKey(), "key", oidc.RS256, claims)}
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			_, began := p.Begin(ctx, "")
			_, ofStranger := p.Vouched(ctx, forged)
			_, ofOtherAttempt := p.Vouched(ctx, Attempt{Voucher: good.Voucher, Verifier: "other"})
			if account, _ := p.Vouched(ctx, good); began != nil || account != "ann" || !errors.Is(ofStranger, ErrRefused) || !errors.Is(ofOtherAttempt, ErrRefused) {
				t.Fatal(began, account, ofStranger, ofOtherAttempt)
			}
		}
		if o.reads > 6 {
			t.Errorf("the provider had %d requests in 3 s", o.reads)
		}
	})
}
