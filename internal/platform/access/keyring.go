package access

import (
	"container/list"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/limits"
)

// A Keyring is the tokens that one node knows. It is safe for concurrent use.
type Keyring struct {
	rootDigest Digest // empty in an open cluster
	root       *Principal

	connections connectionPool
	held        atomic.Int32 // requests that wait, and count as no token's

	mu         sync.Mutex
	principals map[Digest]*Principal // nil until the first ApplyView
	changed    chan struct{}         // closed and replaced by ApplyView
}

// NewKeyring returns a keyring that knows only the root token. Without one, everybody is root.
func NewKeyring(root Digest) *Keyring {
	return &Keyring{rootDigest: root, root: newRoot(), connections: connectionPool{byToken: map[*Principal]*list.List{}}, changed: make(chan struct{})}
}

// Disabled reports whether the node asks for no tokens.
func (k *Keyring) Disabled() bool { return k.rootDigest == "" }

// Root returns the root token's digest.
func (k *Keyring) Root() Digest { return k.rootDigest }

// ApplyView loads the tokens from the view's records, and revokes tokens whose records have gone.
func (k *Keyring) ApplyView(records map[string][]byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	old := map[string]*Principal{}
	for _, p := range k.principals {
		old[p.record] = p
	}
	k.principals = map[Digest]*Principal{}
	for key, record := range records {
		if !IsRecord(key) {
			continue
		}
		var r Record
		if p := old[string(record)]; p != nil {
			k.principals[p.digest] = p
			delete(old, p.record)
		} else if json.Unmarshal(record, &r) == nil {
			k.principals[r.Digest] = newPrincipal(r, string(record), &k.connections)
		}
	}
	for _, p := range old {
		p.revoke()
	}
	close(k.changed)
	k.changed = make(chan struct{})
}

// MostFollowed returns the limit `followed` of the tokens with a name, or 0 if there is none.
func (k *Keyring) MostFollowed(name string) (most int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range k.principals {
		if p.Name == name {
			most = max(most, p.Limits.Followed)
		}
	}
	return most
}

// Administers reports whether the owner with a name has a token that may administer.
func (k *Keyring) Administers(name string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range k.principals {
		if p.Name == name && p.Has(Administer) && !p.expired() {
			return true
		}
	}
	return false
}

// Find returns the principal of a token.
func (k *Keyring) Find(ctx context.Context, secret string) (*Principal, error) {
	if k.Disabled() {
		return k.root, nil
	}
	if secret == "" {
		return nil, refuse(http.StatusUnauthorized, "this needs a token: send \"Authorization: Bearer TOKEN\", or in MQTT give it as the password")
	}
	// The time that a comparison of digests takes tells nothing about a secret.
	digest := DigestOf(secret)
	if digest == k.rootDigest {
		return k.root, nil
	}
	for deadline := time.Now().Add(limits.UnknownTokenWait); ; {
		k.mu.Lock()
		p := k.principals[digest]
		if p != nil && p.revoked.Err() != nil && !p.expired() { // it expired by a clock that has been set back since
			p = newPrincipal(Record{p.Token, digest}, p.record, &k.connections)
			k.principals[digest] = p
		}
		loaded := k.principals != nil
		changed := k.changed
		k.mu.Unlock()
		if p != nil && !p.expired() {
			return p, nil
		}
		if k.hold(ctx, time.Until(deadline), changed) {
			continue
		}
		if p != nil {
			return nil, p.ended()
		}
		if !loaded {
			return nil, refuse(http.StatusServiceUnavailable, "this node has not received the cluster's tokens yet")
		}
		return nil, refuse(http.StatusUnauthorized, "the token is not known, or has been revoked")
	}
}

// mostHeld is how many requests may wait for their refusals. Each keeps its header although its connection has closed.
const mostHeld = 1024

// hold delays a refusal, unless too many wait already. It reports whether changed has ended the wait.
func (k *Keyring) hold(ctx context.Context, d time.Duration, changed <-chan struct{}) bool {
	defer k.held.Add(-1)
	if k.held.Add(1) > mostHeld {
		return false
	}
	select {
	case <-changed:
		return true
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false
}
