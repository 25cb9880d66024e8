package access

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
)

const (
	// A request over the rate waits for up to this long, and one that would have to wait longer is refused after as long.
	longestWait = time.Second
	// A revoked token's connections stay for this long, so that one which revokes itself hears that it did.
	lastWords = 250 * time.Millisecond
	// turns is how many of a token's short requests a gateway works on at a time.
	turns = 4
	// toilShare is the part of a core that checking a token's areas may take.
	toilShare = 0.25
)

// A Principal is one token at one node: its rights, and what it is using. It is safe for concurrent use.
type Principal struct {
	Name   string // empty for the root
	Limits api.Limits

	rights  Rights
	digest  Digest
	record  string
	revoked context.Context
	revoke  context.CancelFunc

	requests, in, out, history, toil meter

	turns   chan struct{}
	toiling sync.Mutex

	mu   sync.Mutex
	left [stocks]int
}

func rootPass() *Principal { return &Principal{rights: everything, revoked: context.Background()} }

func newPass(r Record, record string) *Principal {
	l := WithDefaults(r.Limits)
	p := &Principal{
		Name: r.Name, Limits: l, rights: RightsOf(r.Rights), digest: r.Digest, record: record,
		requests: meter{perSecond: float64(l.RequestsPerS), credit: 2 * time.Second},
		in:       meter{perSecond: float64(l.BytesInPerS), credit: time.Second},
		out:      meter{perSecond: float64(l.BytesOutPerS), credit: time.Second},
		history:  meter{perSecond: float64(l.HistoryPerS), credit: 10 * time.Minute},
		toil:     meter{perSecond: toilShare * float64(time.Second), credit: 20 * time.Second},
		turns:    make(chan struct{}, turns), left: stocksOf(l),
	}
	p.revoked, p.revoke = context.WithCancel(context.Background())
	return p
}

// Limited reports whether the pass is not the root's.
func (p *Principal) Limited() bool { return p.revoke != nil }

// Has reports whether the token has all of some rights.
func (p *Principal) Has(r Rights) bool { return r&everything&^p.rights == 0 }

// Owns reports whether the token may change what a token of that name made.
func (p *Principal) Owns(owner string) bool { return p.Name == owner || p.Has(Administer) }

// Admit lets in one request, or one connection of another protocol, that needs some rights.
func (p *Principal) Admit(needs Rights) error {
	if !p.Limited() {
		return nil
	}
	before, _ := p.requests.spend(time.Now(), 1, longestWait)
	p.sleep(min(before, longestWait))
	switch {
	case p.revoked.Err() != nil:
		return refuse(http.StatusUnauthorized, "the token has been revoked")
	case before > longestWait:
		return p.Exceeds("requests_per_s", p.Limits.RequestsPerS)
	case !p.Has(needs):
		return refuse(http.StatusForbidden, "token %q lacks the right to %s", p.Name, strings.Join((needs&everything&^p.rights).Names(), " and "))
	}
	return nil
}

// Exceeds is the refusal for going over a limit, which is named as in api.Limits.
func (p *Principal) Exceeds(limit string, value int) *Refusal {
	return refuse(http.StatusTooManyRequests, "token %q is at its limit: %s is %d", p.Name, limit, value)
}

// Acquire takes some of a stock, which must be released.
func (p *Principal) Acquire(s Quota, amount int) error {
	if !p.Limited() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if amount > p.left[s] {
		return p.Exceeds(stockNames[s], stocksOf(p.Limits)[s])
	}
	p.left[s] -= amount
	return nil
}

// Release gives back what Hold took.
func (p *Principal) Release(s Quota, amount int) {
	if p.Limited() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.left[s] += amount
	}
}

// Connect counts a connection as the token's until leave is called, and closes it if the token is revoked.
func (p *Principal) Connect(conn io.Closer) (leave func(), err error) {
	if err := p.Acquire(Connections, 1); err != nil {
		return nil, err
	}
	spare := context.AfterFunc(p.revoked, func() { time.AfterFunc(lastWords, func() { conn.Close() }) })
	return func() {
		spare()
		p.Release(Connections, 1)
	}, nil
}

// ChargeInput counts bytes that have come in, for a caller that must not wait.
func (p *Principal) ChargeInput(bytes int) {
	if p.Limited() {
		p.in.charge(bytes)
	}
}

// InputExhausted reports whether no more bytes may come in for now.
func (p *Principal) InputExhausted() bool { return p.Limited() && p.in.charge(0) > 0 }

// ThrottleInput counts bytes that have come in, and waits until more may follow.
func (p *Principal) ThrottleInput(bytes int) {
	if p.Limited() {
		p.sleep(p.in.charge(bytes))
	}
}

// ThrottleOutput counts bytes that are to go out, and waits until they may.
func (p *Principal) ThrottleOutput(bytes int) {
	if p.Limited() {
		p.sleep(p.out.charge(bytes))
	}
}

// ReadHistory counts cell-seconds of saved readings. One read may be of any size, and the next then waits its turn.
func (p *Principal) ReadHistory(cellSeconds int) error {
	if !p.Limited() || cellSeconds == 0 {
		return nil
	}
	if debt, _ := p.history.spend(time.Now(), cellSeconds, 0); debt > 0 {
		r := p.Exceeds("history_per_s", p.Limits.HistoryPerS)
		r.RetryAfter = debt
		return r
	}
	return nil
}

// LimitConcurrency calls f when few of the token's other requests are being worked on, unless ctx ends first.
func (p *Principal) LimitConcurrency(ctx context.Context, f func()) {
	if p.Limited() {
		select {
		case p.turns <- struct{}{}:
			defer func() { <-p.turns }()
		case <-ctx.Done():
			return
		}
	}
	f()
}

// RunExpensive calls f, which may compute for long, when no other call for the token does, and keeps all such calls to a part of one core.
func (p *Principal) RunExpensive(f func()) {
	if p.Limited() {
		p.toiling.Lock()
		defer p.toiling.Unlock()
		p.sleep(p.toil.charge(0))
		defer func(began time.Time) { p.toil.charge(int(time.Since(began))) }(time.Now())
	}
	f()
}

func (p *Principal) sleep(d time.Duration) {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-p.revoked.Done():
		}
	}
}

type passKey struct{}

// PrincipalOf returns the pass with which a Router let a request in. It is nil for a route that needed none.
func PrincipalOf(ctx context.Context) *Principal {
	p, _ := ctx.Value(passKey{}).(*Principal)
	return p
}
