package httpapi

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// catchUpTimeout is how long a read waits for a leader. That is enough for most failovers.
const catchUpTimeout = 4 * time.Second

// A backend is how request goroutines reach the gateway and the leading coordinator.
//
// The gateway is not safe for concurrent use. Except for Isolated, its methods may be called
// only while the node's lock is held, that is, inside a function passed to do or inspect.
type backend struct {
	*gateway.Gateway
	host    Host
	control *control.Client
	changed chan struct{} // closed and replaced when the view changes; guarded by the node's lock

	receiving bool    // a message, under the node's lock
	woken     []*feed // by that message

	diskNearlyFull atomic.Bool // of the store of history
}

func newBackend(host Host) *backend {
	b := &backend{Gateway: gateway.New(host), host: host, control: control.NewClient(), changed: make(chan struct{})}
	b.control.TokenOf = tokenOf
	return b
}

type authorKey struct{}

// inNameOf makes the gateway write on its own authority, but under a token's name in the audit log.
func inNameOf(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, authorKey{}, name)
}

// tokenOf returns the token of a request's user. There is none for the root, or for the gateway's own work.
func tokenOf(ctx context.Context) control.Token {
	if name, ok := ctx.Value(authorKey{}).(string); ok {
		return control.Token{Name: name}
	}
	if p := access.PrincipalOf(ctx); p != nil {
		return control.Token{Name: p.Name, Digest: string(p.Digest())}
	}
	return control.Token{}
}

// ApplyView passes a view update on, and wakes the requests that wait in awaitView.
func (b *backend) ApplyView(now node.Now, v *view.View, u *view.Update) {
	b.Gateway.ApplyView(now, v, u)
	b.control.ApplyView(v, u)
	close(b.changed)
	b.changed = make(chan struct{})
}

var errStopping = errors.New("this gateway is stopping")

// do calls f with the node's lock held, and returns its error.
func (b *backend) do(f func(node.Now) error) error {
	err := errStopping
	b.host.Do(func(now node.Now) { err = f(now) })
	return err
}

// inspect calls f with the node's lock held, and returns its result.
func inspect[T any](b *backend, f func(node.Now) T) (found T, err error) {
	err = b.do(func(now node.Now) error { found = f(now); return nil })
	return found, err
}

// catchUp waits until the view shows every change that has been acknowledged, through any gateway.
func (b *backend) catchUp(ctx context.Context) error { return b.catchUpWithin(ctx, catchUpTimeout) }

// catchUpToWrite is catchUp for a change. A change can do nothing without a leader, so it waits for a leader as long as its write would.
func (b *backend) catchUpToWrite(ctx context.Context) error {
	return b.catchUpWithin(ctx, control.LeaderTimeout)
}

func (b *backend) catchUpWithin(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	revision, err := b.control.Revision(ctx)
	if err != nil {
		return err
	}
	err = b.awaitView(ctx, func(v *view.View) bool { return v.Revision >= revision })
	if err != nil && ctx.Err() != nil {
		return errors.New("this gateway has not received the newest changes from the coordinators")
	}
	return err
}

// awaitView waits until something is true of the view.
func (b *backend) awaitView(ctx context.Context, holds func(*view.View) bool) error {
	for {
		changed, err := inspect(b, func(node.Now) chan struct{} {
			if holds(b.View()) {
				return nil
			}
			return b.changed
		})
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// clusterID returns "" until the gateway has joined its cluster.
func (b *backend) clusterID() (id string) {
	b.host.Do(func(node.Now) {
		if v := b.View(); v != nil {
			id = v.Cluster.ID
		}
	})
	return id
}

// learnTime runs until the gateway knows the cluster's time. A gateway that starts while every
// merger is down can learn it only from the leader, and needs it to give gaps.
func (b *backend) learnTime(ctx context.Context) {
	for {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		if b.do(b.Ready) == nil {
			return
		}
		b.askTime(ctx)
	}
}

// askTime takes the leader's time only if the stations' clocks back it. A window that is given up too early cannot be answered again.
func (b *backend) askTime(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	switch reply, err := b.control.Call(ctx, &control.Request{Status: true}); {
	case err != nil:
	case reply.StationTimeMS != 0:
		b.host.Do(func(now node.Now) { b.SetClusterTime(now, reply.StationTimeMS) })
	case reply.PassedTimeMS != 0:
		b.host.Do(func(now node.Now) { b.SetPassedTime(now, reply.PassedTimeMS) })
	}
}

func (b *backend) leaderStatus(ctx context.Context) (*api.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return b.control.Status(ctx)
}

func (b *backend) city() (*city.City, error) {
	return inspect(b, func(node.Now) *city.City { return b.View().City })
}

func (b *backend) listing() (gateway.Listing, error) {
	return inspect(b, func(node.Now) gateway.Listing { return b.Listing() })
}

// record returns a record as the view has it.
func (b *backend) record(key string) []byte {
	value, _ := inspect(b, func(node.Now) []byte { return b.View().Records[key] })
	return value
}

// standingQuery returns a query from the view, or nil if there is none or it is a one-off question.
func (b *backend) standingQuery(id string) *gateway.Query {
	if q := b.Query(id); q != nil && !q.Once {
		return q
	}
	return nil
}

// requireQueries fails unless all the queries exist. It asks the leader only if one is missing from the view.
func (b *backend) requireQueries(ctx context.Context, field string, ids ...string) error {
	check := func(node.Now) error {
		for _, id := range ids {
			if b.standingQuery(id) == nil {
				return unknownQuery(field, id)
			}
		}
		return nil
	}
	if b.do(check) == nil {
		return nil
	}
	if err := b.catchUp(ctx); err != nil {
		return err
	}
	return b.do(check)
}

func (b *backend) hasAnyQuery(ids []string) bool {
	known, _ := inspect(b, func(node.Now) bool {
		return slices.ContainsFunc(ids, func(id string) bool { return b.standingQuery(id) != nil })
	})
	return known
}

// sleep reports false if the context ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
