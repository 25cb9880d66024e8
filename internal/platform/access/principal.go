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
	// A request over the rate waits for up to this long, and one that would have to wait longer is refused after this long.
	maxWait = time.Second
	// A revoked token's connections stay for this long, so that a client that revokes its own token gets the reply.
	revokeDelay = 250 * time.Millisecond
	// maxConcurrent is how many of a token's short requests a gateway works on at a time.
	maxConcurrent = 4
	// cpuShare is the part of a core that a token's expensive work may take.
	cpuShare = 0.25

	day = 24 * time.Hour
)

// A Principal is one token at one node: its rights, and what it is using. It is safe for concurrent use.
type Principal struct {
	Name   string // empty for the root
	Limits api.Limits
	Token  api.Token // without its secret

	// Decoding is held while one of its large bodies is decoded.
	Decoding sync.Mutex
	// StoreTurn is a semaphore that is held while one of its requests uses the store of history.
	StoreTurn chan struct{}

	rights  Rights
	digest  Digest
	record  string
	revoked context.Context
	revoke  context.CancelFunc

	requests, in, out, history, stored, cpu meter

	connections *connectionPool // which it shares with the node's other tokens
	running     chan struct{}   // a semaphore for LimitConcurrency
	expensiveMu sync.Mutex

	mu   sync.Mutex
	left [numQuotas]int
}

func newRoot() *Principal {
	return &Principal{Token: api.Token{Name: api.RootName, Grant: api.Grant{Rights: allRights.Names()}}, rights: allRights, revoked: context.Background()}
}

func newPrincipal(r Record, record string, connections *connectionPool) *Principal {
	l := WithDefaults(r.Limits)
	p := &Principal{
		Name: r.Name, Limits: l, Token: r.Token, rights: RightsOf(r.Rights), digest: r.Digest, record: record,
		requests: meter{perSecond: float64(l.RequestsPerS), burst: 2 * time.Second},
		in:       meter{perSecond: float64(l.BytesInPerS), burst: time.Second},
		out:      meter{perSecond: float64(l.BytesOutPerS), burst: time.Second},
		history:  meter{perSecond: float64(l.HistoryPerS), burst: 10 * time.Minute},
		stored:   meter{perSecond: float64(l.StoredPerDay) / day.Seconds(), burst: day},
		cpu:      meter{perSecond: cpuShare * float64(time.Second), burst: 20 * time.Second},
		running:  make(chan struct{}, maxConcurrent), left: quotasOf(l),
		StoreTurn: make(chan struct{}, 1), connections: connections,
	}
	p.revoked, p.revoke = context.WithCancel(context.Background())
	p.revokeOnExpiry()
	return p
}

// Limited reports whether the token has limits, as all but the root do.
func (p *Principal) Limited() bool { return p.revoke != nil }

// Digest returns the digest of the token's secret. It is empty for the root token.
func (p *Principal) Digest() Digest { return p.digest }

// Has reports whether the token has all of some rights.
func (p *Principal) Has(r Rights) bool { return r&allRights&^p.rights == 0 }

// Owns reports whether the token may change what a token of that name made.
func (p *Principal) Owns(owner string) bool { return p.Name == owner || p.Has(Administer) }

// Lifetime ends when the token expires or is revoked.
func (p *Principal) Lifetime() context.Context { return p.revoked }

// Admit checks the token's rights and its rate, for one HTTP request or one connection of another protocol. It may wait for up to maxWait.
func (p *Principal) Admit(needs Rights) error {
	if !p.Limited() {
		return nil
	}
	before, _ := p.requests.spend(time.Now(), 1, maxWait)
	p.sleep(nil, min(before, maxWait))
	switch {
	case p.revoked.Err() != nil:
		return p.ended()
	case before > maxWait:
		return p.Exceeds("requests_per_s", p.Limits.RequestsPerS)
	case !p.Has(needs):
		return refuse(http.StatusForbidden, "token %q lacks the right to %s", p.Name, strings.Join((needs&allRights&^p.rights).Names(), " and "))
	}
	return nil
}

// Exceeds is the refusal for going over a limit, which is named as in api.Limits.
func (p *Principal) Exceeds(limit string, value int) *Refusal {
	return refuse(http.StatusTooManyRequests, "token %q is at its limit: %s is %d", p.Name, limit, value)
}

// Acquire takes some of a quota, which must be released.
func (p *Principal) Acquire(q Quota, amount int) error {
	if !p.Limited() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if amount > p.left[q] {
		return p.Exceeds(quotaNames[q], quotasOf(p.Limits)[q])
	}
	p.left[q] -= amount
	return nil
}

// Release gives back what Acquire took.
func (p *Principal) Release(q Quota, amount int) {
	if p.Limited() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.left[q] += amount
	}
}

// Connect counts a connection as the token's until leave is called, and closes it if the token is revoked, or must give way to another.
func (p *Principal) Connect(conn io.Closer) (leave func(), err error) { return p.connect(conn, false) }

// ConnectPolled is Connect for a connection that has no goroutine and no buffers, and so takes less of the node's memory.
func (p *Principal) ConnectPolled(conn io.Closer) (leave func(), err error) {
	return p.connect(conn, true)
}

func (p *Principal) connect(conn io.Closer, polled bool) (leave func(), err error) {
	if !p.Limited() {
		return func() {}, nil
	}
	if err := p.Acquire(Connections, 1); err != nil {
		return nil, err
	}
	leavePool, err := p.connections.take(p, conn, polled)
	if err != nil {
		p.Release(Connections, 1)
		return nil, err
	}
	cancelClose := context.AfterFunc(p.revoked, func() {
		if c, ok := conn.(*Conn); ok {
			defer c.Spare()() // waits for a request that has spared it
		}
		time.AfterFunc(revokeDelay, func() { conn.Close() })
	})
	return func() {
		cancelClose()
		leavePool()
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

// InputIsScarce reports whether the token has used up its rate, or all but a moment of it.
func (p *Principal) InputIsScarce() bool { return p.Limited() && p.in.charge(0) > -50*time.Millisecond }

// ThrottleInput counts bytes that have come in, and waits until more may follow or conn is closed.
func (p *Principal) ThrottleInput(conn *Conn, bytes int) {
	if p.Limited() {
		p.sleep(conn, p.in.charge(bytes))
	}
}

// ThrottleOutput counts bytes that are to go out, and waits until they may or conn is closed.
func (p *Principal) ThrottleOutput(conn *Conn, bytes int) {
	if p.Limited() {
		p.sleep(conn, p.out.charge(bytes))
	}
}

// ReadHistory charges the token for reading past seconds from the stations, in cells times seconds.
// One read may be of any size, and later ones are then refused until the rate allows them.
func (p *Principal) ReadHistory(cellSeconds int) error {
	if !p.Limited() || cellSeconds == 0 {
		return nil
	}
	wait, _ := p.history.spend(time.Now(), cellSeconds, 0)
	return p.refuseFor(wait, "history_per_s", p.Limits.HistoryPerS)
}

// MayStore refuses a token that has put more into the store of history than its rate allows.
func (p *Principal) MayStore() error {
	if !p.Limited() {
		return nil
	}
	return p.refuseFor(p.stored.charge(0), "stored_bytes_per_day", p.Limits.StoredPerDay)
}

// ChargeStore counts bytes that the token has put into the store of history.
func (p *Principal) ChargeStore(bytes int) {
	if p.Limited() {
		p.stored.charge(bytes)
	}
}

func (p *Principal) refuseFor(wait time.Duration, limit string, value int) error {
	if wait <= 0 {
		return nil
	}
	r := p.Exceeds(limit, value)
	r.RetryAfter = wait
	return r
}

// LimitConcurrency calls f once fewer than maxConcurrent of the token's other calls are running, unless ctx ends first.
func (p *Principal) LimitConcurrency(ctx context.Context, f func()) {
	if p.Limited() {
		select {
		case p.running <- struct{}{}:
			defer func() { <-p.running }()
		case <-ctx.Done():
			return
		}
	}
	f()
}

// RunExpensive calls f, which may compute for a long time. A token's calls run one at a time,
// and together use at most cpuShare of a core.
func (p *Principal) RunExpensive(f func()) {
	if p.Limited() {
		p.expensiveMu.Lock()
		defer p.expensiveMu.Unlock()
		p.sleep(nil, p.cpu.charge(0))
		defer func(began time.Time) { p.cpu.charge(int(time.Since(began))) }(time.Now())
	}
	f()
}

func (p *Principal) sleep(conn *Conn, d time.Duration) {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-p.revoked.Done():
		case <-conn.closed():
		}
	}
}

type principalKey struct{}

// PrincipalOf returns the principal for which a Router admitted a request. It is nil for a route that needed none.
func PrincipalOf(ctx context.Context) *Principal {
	p, _ := ctx.Value(principalKey{}).(*Principal)
	return p
}

// OnBehalfOfReader is OnOwnBehalf for work whose results go to somebody who may not administer.
func OnBehalfOfReader(ctx context.Context) context.Context {
	p := newRoot()
	p.rights &^= Administer
	return context.WithValue(ctx, principalKey{}, p)
}

// OnOwnBehalf returns a context for work that a node does for no request, and so under no token's limits.
func OnOwnBehalf(ctx context.Context) context.Context {
	return context.WithValue(ctx, principalKey{}, newRoot())
}
