package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
)

// newHarnessWithTokens has one gateway, whose root token is "root".
func newHarnessWithTokens(t *testing.T, webhooks ...string) *harness {
	r := newHarness(t, 0, webhooks...)
	r.root = access.DigestOf("root")
	r.start()
	return r
}

func (r *harness) as(token string) *client.Client {
	c, err := client.New(client.Options{API: []string{r.gateways[0].web.URL}, Token: token})
	r.must(err)
	r.t.Cleanup(c.Close)
	return c
}

// tenant makes a token that may read and manage.
func (r *harness) tenant(name string, limits api.Limits) *client.Client {
	token, err := r.as("root").CreateToken(r.t.Context(), name, api.Grant{Rights: []string{api.RightRead, api.RightManage}, Limits: limits})
	r.must(err)
	return r.as(token.Secret)
}

func errorOf[T any](_ T, err error) error { return err }

func (r *harness) refused(err error, status int, naming string) {
	r.t.Helper()
	if client.StatusOf(err) != status || !strings.Contains(err.Error(), naming) {
		r.t.Errorf("got %d %v, want %d naming %s", client.StatusOf(err), err, status, naming)
	}
}

func TestEachLimitRefusesByNameAndDoesNotAffectOtherTokens(t *testing.T) {
	r := newHarnessWithTokens(t)
	ctx := t.Context()
	other := r.tenant("other", api.Limits{})
	long := someQuery()
	long.WindowS = 600
	for _, id := range []string{"a", "b"} {
		r.must(errorOf(other.PutQuery(ctx, id, someQuery())))
		r.must(errorOf(other.Query(ctx, id)))
	}
	made := 0
	put := func(c *client.Client) error { made++; return errorOf(c.PutQuery(ctx, fmt.Sprint(made), long)) }
	watch := func(c *client.Client) error {
		s, err := c.Watch(ctx, client.WatchOptions{Queries: []string{"a", "b"}})
		if err == nil {
			t.Cleanup(func() { s.Close() })
		}
		return err
	}
	rule := func(c *client.Client) error {
		made++
		if err := errorOf(c.PutRule(ctx, fmt.Sprint(made), api.Rule{Query: "a", Quantile: 0.5, BelowMPS: new(1.0)})); err != nil {
			return err
		}
		return errorOf(c.Alerts(ctx))
	}
	for _, c := range []struct {
		name    string
		limits  api.Limits
		try     func(*client.Client) error
		allowed int
		status  int
	}{
		{"vertices", api.Limits{Vertices: 4}, put, 0, 422},
		{"bytes", api.Limits{BodyBytes: 50}, put, 0, 413},
		{"history_per_s", api.Limits{HistoryPerS: 1}, put, 1, 429},
		{"stored_bytes_per_day", api.Limits{StoredPerDay: 6000}, put, 2, 429},
		{"subscribers", api.Limits{Subscribers: 2}, watch, 2, 429},
		{"followed", api.Limits{Followed: 5}, watch, 2, 429},
		{"rules", api.Limits{Rules: 2}, rule, 2, 429},
	} {
		limited := r.tenant(c.name, c.limits)
		for range c.allowed {
			r.must(c.try(limited))
		}
		r.refused(c.try(limited), c.status, c.name)
		r.must(c.try(other))
	}
}

func TestOneOffQuestionsAreLimitedForEachToken(t *testing.T) {
	r := newHarnessWithTokens(t)
	c := r.tenant("asker", api.Limits{Questions: 1})
	question := api.Question{Area: someQuery().Area, Quantiles: []float64{0.5}, WindowS: 1}
	outcomes := make(chan error, 2)
	for range 2 {
		go func() { outcomes <- errorOf(c.Ask(t.Context(), question)) }()
	}
	r.refused(<-outcomes, http.StatusTooManyRequests, "questions")
}

func TestARefusedQuestionAndAFinishedExportGiveBackTheirQuotas(t *testing.T) {
	r := newHarnessWithTokens(t)
	token, err := r.as("root").CreateToken(t.Context(), "tenant", api.Grant{Rights: []string{api.RightRead, api.RightManage}})
	r.must(err)
	question := api.Question{Area: api.Box(50, 50, 51, 51), Quantiles: []float64{0.5}, WindowS: 1}
	for range 20 {
		r.refused(errorOf(r.as(token.Secret).Ask(t.Context(), question)), http.StatusUnprocessableEntity, "outside the city")
		response := r.request("GET", "/v1/export", "", "Authorization", "Bearer "+token.Secret)
		if text := r.text(response); response.StatusCode == http.StatusTooManyRequests {
			t.Fatal(text)
		}
	}
}

func TestOnlyALargeBodyWaitsForItsTurnToBeDecoded(t *testing.T) {
	for size, waits := range map[int]bool{1000: false, 100_000: true} {
		body := &bodyInTurn{ReadCloser: io.NopCloser(strings.NewReader(strings.Repeat(" ", size))), principal: &access.Principal{}, turn: new(sync.Mutex)}
		if _, err := io.ReadAll(body); err != nil || body.hasTurn != waits {
			t.Errorf("%d bytes: %v, %v", size, body.hasTurn, err)
		}
		body.decoded()
	}
	r := newHarnessWithTokens(t)
	c := r.tenant("tenant", api.Limits{BodyBytes: 32 << 10})
	large := someQuery()
	large.Area.Coordinates = []byte("[[" + strings.Repeat("[0,0],", 5000) + "[0.01,0],[0,0.01],[0,0]]]")
	for range 10 { // a refusal too ends the turn, and gives back the quota
		large.WindowS = 0
		r.refused(errorOf(c.PutQuery(t.Context(), "q", large)), http.StatusUnprocessableEntity, "window_s")
		large.WindowS = 1
		r.must(errorOf(c.PutQuery(t.Context(), "q", large)))
	}
}

func TestAShortBodyWithManyValuesWaitsForItsTurnToBeDecoded(t *testing.T) {
	for values, waits := range map[int]bool{100: false, 8000: true} {
		body := &bodyInTurn{ReadCloser: io.NopCloser(strings.NewReader(strings.Repeat("0,", values))), principal: &access.Principal{}, turn: new(sync.Mutex)}
		body.limitValues(0, true)
		if _, err := io.ReadAll(body); err != nil || body.hasTurn != waits {
			t.Errorf("%d values: %v, %v", values, body.hasTurn, err)
		}
	}
}

// An unreadReply is that of a client who reads nothing.
type unreadReply struct {
	*httptest.ResponseRecorder
	begin func()
	end   <-chan struct{}
}

func (w unreadReply) Write([]byte) (int, error) {
	w.begin()
	<-w.end
	return 0, io.ErrClosedPipe
}

func TestARefusalThatIsNeverReadHoldsUpNoOtherTokensBody(t *testing.T) {
	r := newHarnessWithTokens(t)
	token, err := r.as("root").CreateToken(t.Context(), "deaf", api.Grant{Rights: []string{api.RightManage}})
	r.must(err)
	request := httptest.NewRequest(http.MethodPut, "/v1/queries/q", strings.NewReader(strings.Repeat("[", 20_000)))
	request.Header.Set("Authorization", "Bearer "+token.Secret)
	begun, begin := context.WithCancel(t.Context())
	go r.gateways[0].web.Config.Handler.ServeHTTP(unreadReply{httptest.NewRecorder(), begin, t.Context().Done()}, request)
	<-begun.Done()

	large := someQuery()
	large.Area.Coordinates = []byte("[[" + strings.Repeat("[0,0],", 5000) + "[0.01,0],[0,0.01],[0,0]]]")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	r.must(errorOf(r.tenant("other", api.Limits{}).PutQuery(ctx, "q", large)))
}

func TestATokenCannotImportToADayThatHasTooManyFiles(t *testing.T) {
	r, ctx := newHarnessWithTokens(t), t.Context()
	c := r.tenant("tenant", api.Limits{})
	r.must(errorOf(c.PutQuery(ctx, "a", someQuery())))
	r.must(c.ImportHistory(ctx, twoBins("a")))
	for i := range history.MaxFilesOfDay {
		r.must(r.files.Write(ctx, fmt.Sprintf("test/day=%s/%d", time.UnixMilli(hourAgo).UTC().Format(time.DateOnly), i), nil))
	}
	for i := range uint32(history.SureFilesOfToken - 1) { // which others' files cannot take from it
		different := twoBins("a")
		different.Queries[0].Bins[0].Counts[0] = 2 + i
		r.must(c.ImportHistory(ctx, different))
	}
	r.refused(c.ImportHistory(ctx, twoBins("a")), http.StatusTooManyRequests, "files")
	r.must(r.as("root").ImportHistory(ctx, twoBins("a")))
}

func TestOneTokenCannotUseUpADaysFilesOrStoreMoreThanItsQuota(t *testing.T) {
	r, ctx := newHarnessWithTokens(t), t.Context()
	greedy, other := r.tenant("greedy", api.Limits{}), r.tenant("other", api.Limits{StoredPerDay: 5 * history.LeastFileBytes / 2})
	r.must(errorOf(greedy.PutQuery(ctx, "a", someQuery())))
	r.must(errorOf(other.PutQuery(ctx, "b", someQuery())))
	r.must(greedy.ImportHistory(ctx, twoBins("a")))
	folder := "test/day=" + time.UnixMilli(hourAgo).UTC().Format(time.DateOnly)
	made, err := r.files.List(ctx, folder)
	r.must(err)
	for i := range history.MaxFilesOfToken { // as if it had made more
		r.must(r.files.Write(ctx, folder+"/"+strings.Replace(made[0].Name, "_g", fmt.Sprint("_g", i+1), 1), nil))
	}
	r.refused(greedy.ImportHistory(ctx, twoBins("a")), http.StatusTooManyRequests, "files")
	r.must(other.ImportHistory(ctx, twoBins("b")))
	for i := 0; i < 2 && err == nil; i++ {
		err = other.ImportHistory(ctx, twoBins("b"))
	}
	r.refused(err, http.StatusTooManyRequests, "stored_bytes_per_day")
}

func TestTheLargeRequestsOfAllTokensShareOneLimit(t *testing.T) {
	const mb = 1 << 20
	pool := &requestMemory{queries: new(40 * mb), byToken: map[*access.Principal]int{}}
	a, b, c := new(access.Principal), new(access.Principal), new(access.Principal)
	request := func(p *access.Principal, bytes int, fits bool) *reservation {
		t.Helper()
		held := &reservation{pool: pool, principal: p}
		if err := reserve(context.WithValue(t.Context(), reservationKey{}, held), bytes); (err == nil) != fits {
			t.Fatalf("%d bytes on top of %d: %v", bytes, pool.used, err)
		}
		return held
	}
	first := request(a, 100*mb, true)
	request(a, mb, false)
	request(b, 10*mb, true)
	request(c, mb, false)
	request(c, smallRequest, true)
	first.release()
	request(c, mb, true)
}

func TestAQueryOrRuleIsItsOwnersAndAWebhookIsHiddenFromOthers(t *testing.T) {
	const webhook = "http://127.0.0.1:9/hooks/secret"
	r, ctx := newHarnessWithTokens(t, "http://127.0.0.1:9/hooks"), t.Context()
	owner := r.tenant("owner", api.Limits{})
	other := r.tenant("other", api.Limits{})
	rule := api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(100.0), Webhook: webhook}
	r.must(errorOf(owner.PutQuery(ctx, "q", someQuery())))
	r.must(errorOf(owner.PutRule(ctx, "slow", rule)))
	r.send(r.ok("q", 1, 500))
	await(func() bool { a, _ := owner.Alert(ctx, "slow"); return a.DeliveryError != "" && a.Webhook == webhook })

	one, _ := other.Alert(ctx, "slow")
	all, _ := other.Alerts(ctx)
	if shown := fmt.Sprint(one, all); strings.Contains(shown, "127.0.0.1") || one.Webhook != api.Hidden || len(all) != 1 {
		t.Errorf("another token is shown %s", shown)
	}
	r.refused(errorOf(other.PutRule(ctx, "slow", rule)), http.StatusConflict, "slow") // or it could test its guesses
	r.refused(other.DeleteRule(ctx, "slow"), http.StatusForbidden, "administer")
	r.refused(other.DeleteQuery(ctx, "q"), http.StatusForbidden, "administer")
	r.must(owner.DeleteRule(ctx, "slow"))
	r.must(r.as("root").DeleteQuery(ctx, "q"))
}

func TestATokenIsKeptAndListedWithoutItsSecret(t *testing.T) {
	r := newHarnessWithTokens(t)
	ctx := t.Context()
	grant := api.Grant{Rights: []string{api.RightRead}}
	root := r.as("root")
	made, err := root.CreateToken(ctx, "page", grant)
	r.must(err)
	r.refused(errorOf(root.CreateToken(ctx, "page", grant)), http.StatusConflict, "page")
	listed, err := root.Tokens(ctx)
	r.must(err)
	if kept := fmt.Sprintf("%v %s", listed, r.view.Records); len(listed) != 1 || strings.Contains(kept, made.Secret) {
		t.Errorf("the cluster keeps %s", kept)
	}
	r.must(root.RevokeToken(ctx, "page"))
	r.refused(root.RevokeToken(ctx, "page"), http.StatusNotFound, "page")
	r.refused(errorOf(r.as(made.Secret).Queries(ctx)), http.StatusUnauthorized, "revoked")
}

func TestATokenThatRevokesItselfGetsItsReply(t *testing.T) {
	for name, mishap := range map[string]func(*harness, *control.RecordWrite){
		"the leader is slow after the write": func(_ *harness, write *control.RecordWrite) {
			if write == nil {
				time.Sleep(500 * time.Millisecond)
			}
		},
		"an earlier try has taken effect": func(r *harness, write *control.RecordWrite) {
			if write != nil {
				r.swap(write)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newHarnessWithTokens(t)
			token, err := r.as("root").CreateToken(t.Context(), "own", api.Grant{Rights: []string{api.RightAdminister}})
			r.must(err)
			web := httptest.NewUnstartedServer(r.gateways[0].web.Config.Handler)
			web.Listener = access.NewAuthenticator(web.Config, web.Listener)
			web.Start()
			defer web.Close()
			own, err := client.New(client.Options{API: []string{web.URL}, Token: token.Secret})
			r.must(err)
			defer own.Close()
			r.mu.Lock()
			r.arriving = func(in *control.Request) { mishap(r, in.WriteRecord) }
			r.mu.Unlock()

			r.must(own.RevokeToken(t.Context(), "own"))
			r.refused(errorOf(r.as(token.Secret).Tokens(t.Context())), http.StatusUnauthorized, "revoked")
		})
	}
}

func TestAWholeNumberMayBeSpeltWithAPointOrAnExponent(t *testing.T) {
	r := newHarness(t, 1)
	for i, spelling := range []string{"60.0", "60", "6e1", "600E-1"} {
		response := r.request("PUT", "/v1/queries/q", strings.Replace(goodBody, `"window_s":60`, `"window_s":`+spelling, 1))
		if response.StatusCode != putStatus(i == 0) {
			t.Errorf("%s: %s", spelling, r.text(response))
		}
	}
}

func FuzzRespellingNumbersChangesNoValue(f *testing.F) {
	f.Add([]byte(`{"a": [5.0, 1e2, 0.5, -3.000, "4.0", 1e300, 9007199254740993]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var before, after any
		plain := withPlainIntegers(text)
		if json.Unmarshal(text, &before) == nil && (json.Unmarshal(plain, &after) != nil || !reflect.DeepEqual(before, after)) {
			t.Errorf("%s became %s", text, plain)
		}
	})
}
