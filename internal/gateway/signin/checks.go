package signin

import (
	"bytes"
	"context"
	"crypto/cipher"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
)

// Sessions are the cluster's records of sessions and of their renewals, by id.
type Sessions interface {
	// Person returns whose a session is, unless it has ended.
	Person(id string) (_ Person, lasts bool)
	// End ends a session, if it has not ended.
	End(ctx context.Context, id string) error
	// SwapRenewal replaces a renewal's record if it is still old. An empty one is absent.
	SwapRenewal(ctx context.Context, id string, old, next []byte) error
}

// Checks end every session that the provider does not keep confirming. They are safe for concurrent use.
//
// Providers word a removal in many ways, and some not at all, so no reason is read. Any refusal ends a session at once,
// and any other failure ends it within LongestUnconfirmed.
//
// A provider may accept each refresh token only once, so only one gateway may use it. Every gateway waits until a session's renewal record
// has been unchanged for a while, and the one that then changes it first, by compare-and-swap, has the turn. Only a gateway's first wait
// for a session depends on another gateway's clock.
type Checks struct {
	mu      sync.Mutex
	timers  map[string]*timer
	checker *checker
}

type timer struct {
	*time.Timer
	record []byte
}

// A checker asks the sign-in provider whether sessions are still valid, and renews them.
type checker struct {
	provider *Provider
	sessions Sessions
	web      *http.Client
	seal     cipher.AEAD
	log      *slog.Logger
	running  chan struct{} // a semaphore
}

// Start makes the checks that fall due from now on. All gateways must have the same secret.
// A gateway without a provider has nil, and still ends the sessions that no other confirms.
func (c *Checks) Start(p *Provider, sessions Sessions, web *http.Client, secret string, log *slog.Logger) {
	const atOnce = 32
	c.mu.Lock()
	defer c.mu.Unlock()
	c.checker = &checker{p, sessions, web, nil, log, make(chan struct{}, atOnce)}
	if p != nil {
		c.checker.seal = sealer(secret, p.ClientSecret)
	}
}

// Add has a new session checked from now on. It must come after Start.
func (c *Checks) Add(ctx context.Context, id string, r Renewal) error {
	return c.checker.sessions.SwapRenewal(ctx, id, nil, c.checker.recordOf(id, r))
}

// Changed is told of each change to a renewal's record. The checks go on until that is empty, or ctx ends.
func (c *Checks) Changed(ctx context.Context, id string, record []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.timers[id]
	if old != nil {
		if bytes.Equal(old.record, record) {
			return
		}
		old.Stop()
		delete(c.timers, id)
	}
	var r Renewal
	if json.Unmarshal(record, &r) != nil {
		return
	}
	if c.timers == nil {
		c.timers = map[string]*timer{}
	}
	every := r.interval()
	wait := every/2 + mathrand.N(every/2)
	if r.Turn != "" {
		wait = max(wait, Timeout)
	}
	first := wait
	if old == nil { // A restart must not begin the wait again.
		due := wait
		if r.Turn != "" { // It may be in use.
			due = LongestUnconfirmed - longestCheck
		}
		first = min(wait, due-r.unconfirmed())
	}
	timer := &timer{record: record}
	current := func() (*checker, bool) {
		return c.checker, c.timers[id] == timer && ctx.Err() == nil
	}
	timer.Timer = time.AfterFunc(first, func() {
		c.mu.Lock()
		checker, due := current()
		c.mu.Unlock()
		if checker != nil && due {
			checker.check(ctx, id, r, record)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if _, unchanged := current(); unchanged {
			timer.Reset(wait)
		}
	})
	c.timers[id] = timer
}

func (c *checker) recordOf(id string, r Renewal) []byte {
	r.Token = c.seal.Seal(nil, nil, r.Token, []byte(id))
	record, _ := json.Marshal(r)
	return record
}

// check asks about one session. A record that it fails to write is either another gateway's by then, or is tried again later.
func (c *checker) check(ctx context.Context, id string, r Renewal, record []byte) {
	var crowded error
	select {
	case c.running <- struct{}{}:
		defer func() { <-c.running }()
	case <-time.After(Timeout):
		crowded = errors.New("the provider is too slow for so many sessions")
	}
	person, lasts := c.sessions.Person(id)
	if !lasts {
		_ = c.sessions.SwapRenewal(ctx, id, record, nil)
		return
	}
	held, next, err := record, record, crowded
	if err == nil {
		held, next, err = c.ask(ctx, id, r, record, person)
	}
	switch {
	case errors.Is(err, errNoTurn):
		return
	case errors.Is(err, ErrRefused), err != nil && r.isLastCheck():
		c.log.Info("ending a session", "person", person.Name, "reason", err)
		c.persist(ctx, func() error { return c.sessions.End(ctx, id) })
		next = nil
	case err != nil && c.provider != nil:
		c.log.Warn("cannot ask the provider about a session, which ends unless that works soon", "person", person.Name, "error", err)
	}
	if !bytes.Equal(held, next) {
		c.persist(ctx, func() error { return c.sessions.SwapRenewal(ctx, id, held, next) })
	}
}

var errNoTurn = errors.New("another gateway has the turn, or no coordinator leads")

// ask takes this session's turn to renew, and uses the refresh token. It returns the record as it now stands, and the record that should replace it.
func (c *checker) ask(ctx context.Context, id string, r Renewal, record []byte, person Person) (held, next []byte, _ error) {
	if c.provider == nil {
		return record, record, errors.New("no gateway with --sign-in has confirmed it")
	}
	token, err := c.seal.Open(nil, nil, r.Token, []byte(id))
	if err != nil {
		return record, record, errors.New("it was opened under another client_secret or root token")
	}
	asking, cancel := context.WithTimeout(oidc.ClientContext(ctx, c.web), Timeout)
	defer cancel()
	provider, flow, err := c.provider.discover(asking, "")
	if err != nil {
		return record, record, err
	}
	turn := r
	turn.Turn = rand.Text()
	taken, _ := json.Marshal(turn)
	if c.sessions.SwapRenewal(asking, id, record, taken) != nil {
		c.persist(ctx, func() error { return c.sessions.SwapRenewal(ctx, id, taken, record) }) // it may have been written all the same
		return nil, nil, errNoTurn
	}
	renewed, err := c.provider.renew(asking, provider, flow, string(token), person.Rights)
	if renewed == nil {
		return taken, taken, err
	}
	if err != nil {
		renewed.ConfirmedMS = r.ConfirmedMS
	}
	return taken, c.recordOf(id, *renewed), err
}

// ErrChanged is matched by the error of a SwapRenewal that found another record.
var ErrChanged = errors.New("the renewal has changed")

// persist repeats a write until the coordinators have answered it, since the provider would not say the same again.
func (c *checker) persist(ctx context.Context, write func() error) {
	for err := write(); err != nil && !errors.Is(err, ErrChanged) && ctx.Err() == nil; err = write() {
		time.Sleep(time.Second)
	}
}
