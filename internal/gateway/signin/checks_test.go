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
)

var signingKey = sync.OnceValue(func() *rsa.PrivateKey { key, _ := rsa.GenerateKey(rand.Reader, 2048); return key })

const idleAtProvider = 30 * time.Minute

var officeProvider = &Provider{Issuer: "https://id", ClientID: "gridline", Read: []string{"staff"}, Manage: []string{"roads"}, GroupsClaim: "groups"}

// An office has a provider that takes each refresh token once, three gateways, and the records of one session.
type office struct {
	t        *testing.T
	gateways [3]Checks

	mu                                sync.Mutex
	group, reason                     string // the second is given with a refusal
	removed, down, losesReply, noLead bool
	noIDToken, noUserInfo, noKeys     bool
	status                            int // of a refusal
	code                              string
	token, reads, refusals            int // the first is the refresh token that is valid
	renewed                           time.Time
	ended                             bool
	record                            []byte
}

func inOffice(t *testing.T, name string, f func(*office)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			o := &office{t: t, group: "roads", status: http.StatusBadRequest, code: "invalid_grant", renewed: time.Now()}
			for i := range o.gateways {
				o.gateways[i].Start(officeProvider, o, NewClient(o), "secret", slog.New(slog.DiscardHandler))
			}
			if err := o.gateways[0].Add(t.Context(), "id", Renewal{Token: []byte("refresh-0"), Every: longestUnchecked, ConfirmedMS: time.Now().UnixMilli()}); err != nil {
				t.Fatal(err)
			}
			o.after(time.Hour, func() {}, false)
			f(o)
		})
	})
}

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
	case r.URL.Path == "/userinfo" && o.noUserInfo:
		w.WriteHeader(o.status)
	case r.URL.Path == "/keys" && o.noKeys:
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.URL.Path == "/userinfo":
		fmt.Fprint(w, strings.Replace(fmt.Sprintf(`{"groups": %q, "sub": "ann"}`, o.group), `"groups": "", `, "", 1))
	case r.URL.Path == "/.well-known/openid-configuration":
		o.reads++
		fmt.Fprint(w, `{"issuer": "https://id", "token_endpoint": "https://id/token", "jwks_uri": "https://id/keys", "userinfo_endpoint": "https://id/userinfo"}`)
	case r.Method == http.MethodGet:
		o.reads++
		discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: signingKey().Public(), KeyID: "key", Algorithm: oidc.RS256}}}
		discovery.SetIssuer("https://id")
		discovery.ServeHTTP(w, r)
	case o.removed || r.FormValue("refresh_token") != fmt.Sprint("refresh-", o.token) || time.Since(o.renewed) > idleAtProvider:
		o.refusals++
		w.WriteHeader(o.status)
		fmt.Fprintf(w, `{"error": %q, "error_description": %q}`, o.code, o.reason)
	default:
		o.token, o.renewed = o.token+1, time.Now()
		if o.losesReply {
			return nil, errors.New("connection reset")
		}
		claims := fmt.Sprintf(`{"iss": "https://id", "aud": "gridline", "sub": "ann", "groups": %q, "exp": %d}`, o.group, time.Now().Unix()+3600)
		claims = strings.Replace(claims, `"groups": "", `, "", 1)
		signed := oidctest.SignIDToken(signingKey(), "key", oidc.RS256, claims)
		if o.noIDToken {
			signed = ""
		}
		fmt.Fprintf(w, `{"access_token": "a", "expires_in": 3600, "refresh_token": "refresh-%d", "refresh_expires_in": %v, "id_token": %q}`,
			o.token, idleAtProvider.Seconds(), signed)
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
	for name, change := range map[string]func(*office){
		"removed without a reason":       func(o *office) { o.removed = true },
		"disabled":                       func(o *office) { o.removed, o.reason = true, "User disabled" },
		"disabled in other words":        func(o *office) { o.removed, o.reason = true, "AADSTS50057: The user account is disabled." },
		"refused with another code":      func(o *office) { o.removed, o.status, o.code = true, http.StatusForbidden, "access_denied" },
		"refused without a code":         func(o *office) { o.removed, o.status, o.code = true, http.StatusForbidden, "" },
		"refused at UserInfo":            func(o *office) { o.noIDToken, o.noUserInfo, o.status = true, true, http.StatusUnauthorized },
		"signed out there":               func(o *office) { o.token, o.reason = -1, "Session not active" },
		"in no group":                    func(o *office) { o.group = "" },
		"in no listed group":             func(o *office) { o.group = "canteen" },
		"with fewer rights":              func(o *office) { o.group = "staff" },
		"with fewer rights, by UserInfo": func(o *office) { o.noIDToken, o.group = true, "staff" },
		"in no group, by UserInfo":       func(o *office) { o.noIDToken, o.group = true, "" },
	} {
		inOffice(t, name, func(o *office) { o.after(5*time.Minute, func() { change(o) }, true) })
	}
	inOffice(t, "after a short outage", func(o *office) {
		o.after(4*time.Minute, func() { o.down, o.removed = true, true }, false)
		o.after(5*time.Minute, func() { o.down = false }, true)
	})
	inOffice(t, "as the leader goes", func(o *office) {
		o.after(time.Hour, func() { o.removed, o.noLead = true, true }, false)
		o.after(2*time.Second, func() { o.noLead = false }, true)
	})
}

func TestASessionThatTheProviderDoesNotConfirmEndsWithinAQuarterOfAnHour(t *testing.T) {
	for name, change := range map[string]func(*office){
		"out of reach": func(o *office) { o.down = true },
		"failing": func(o *office) {
			o.removed, o.status, o.code = true, http.StatusServiceUnavailable, "temporarily_unavailable"
		},
		"renewing, but failing at UserInfo": func(o *office) { o.noIDToken, o.noUserInfo, o.status = true, true, http.StatusBadGateway },
		"without its keys":                  func(o *office) { o.noKeys = true },
		"losing its replies":                func(o *office) { o.losesReply = true },
	} {
		inOffice(t, name, func(o *office) { o.after(15*time.Minute, func() { change(o) }, true) })
	}
}

func TestASessionLastsWhileTheProviderConfirmsIt(t *testing.T) {
	inOffice(t, "a day of checks", func(o *office) {
		o.after(24*time.Hour, func() {}, false)
		o.after(0, func() {
			if o.refusals > 0 || o.token > 25*24 {
				o.t.Errorf("%d checks, and %d refusals", o.token, o.refusals)
			}
		}, false)
	})
	inOffice(t, "by UserInfo alone", func(o *office) { o.after(time.Hour, func() { o.noIDToken = true }, false) })
	inOffice(t, "through a short outage", func(o *office) {
		o.after(4*time.Minute, func() { o.down = true }, false)
		o.after(time.Hour, func() { o.down = false }, false)
	})
	inOffice(t, "through a short outage of the keys", func(o *office) {
		o.after(5*time.Minute, func() { o.noKeys = true }, false)
		o.after(time.Hour, func() { o.noKeys = false }, false)
	})
	inOffice(t, "beside a gateway without the provider's file", func(o *office) {
		o.after(24*time.Hour, func() { o.gateways[0].Start(nil, o, nil, "secret", slog.New(slog.DiscardHandler)) }, false)
	})
	inOffice(t, "through a short overload", func(o *office) {
		o.after(4*time.Minute, func() { o.removed, o.status, o.code = true, http.StatusTooManyRequests, "slow_down" }, false)
		o.after(time.Hour, func() { o.removed = false }, false)
	})
}

func TestTheRenewalOfASessionThatHasEndedIsRemoved(t *testing.T) {
	inOffice(t, "signed out", func(o *office) { o.after(5*time.Minute, func() { o.ended = true }, true) })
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

// restart stops the gateways, and starts others on the same record.
func (o *office) restart(p *Provider) {
	for i := range o.gateways {
		o.gateways[i].Changed(o.t.Context(), "id", nil)
		o.gateways[i].Start(p, o, NewClient(o), "secret", slog.New(slog.DiscardHandler))
		o.gateways[i].Changed(o.t.Context(), "id", o.record)
	}
}

// often does something every 10 s for a while, and then expects the session to have ended or not.
func (o *office) often(during time.Duration, act func(), ended bool) {
	o.t.Helper()
	for range during / (10 * time.Second) {
		o.mu.Lock()
		act()
		o.mu.Unlock()
		time.Sleep(10 * time.Second)
	}
	o.after(0, func() {}, ended)
}

func TestNothingThatHappensToTheGatewaysPutsOffTheEndOfASession(t *testing.T) {
	for name, act := range map[string]func(*office){
		"restarts": func(o *office) { o.restart(officeProvider) },
		"whole views": func(o *office) {
			for i := range o.gateways {
				o.gateways[i].Changed(o.t.Context(), "id", o.record)
			}
		},
	} {
		inOffice(t, name+" and a removal", func(o *office) {
			o.often(time.Hour, func() { act(o) }, false)
			o.often(5*time.Minute, func() { o.removed = true; act(o) }, true)
		})
		inOffice(t, name+" and an outage", func(o *office) {
			o.often(15*time.Minute, func() { o.removed, o.status = true, http.StatusBadGateway; act(o) }, true)
		})
	}
	inOffice(t, "a restart without the provider's file", func(o *office) { o.after(15*time.Minute, func() { o.restart(nil) }, true) })
	inOffice(t, "checks of other sessions that hang", func(o *office) {
		o.after(15*time.Minute, func() {
			for i := range o.gateways {
				for running := o.gateways[i].checker.running; len(running) < cap(running); {
					running <- struct{}{}
				}
			}
		}, true)
		for i := range o.gateways {
			<-o.gateways[i].checker.running
		}
	})
}
