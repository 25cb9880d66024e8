package etcd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// leaseSeconds is how long a dead leader keeps the others waiting.
const leaseSeconds = 3

// An etcd with its default settings takes 128 operations and 1.5 MiB in a transaction.
var externalLimits = limits{rows: 120, bytes: 5 << 18}

// External is an etcd cluster that is run separately from Gridline.
type External struct {
	client       *clientv3.Client
	urls         []string
	name, prefix string
	compactEvery time.Duration
}

// Dial returns the etcd at the given URLs, as used by the coordinator of that name. All keys start with prefix.
func Dial(urls []string, prefix, name string, security *tls.Config) (*External, error) {
	dial := func(urls ...string) (*clientv3.Client, error) {
		return clientv3.New(clientv3.Config{
			Endpoints: urls, TLS: security, Logger: zap.NewNop(),
			DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 3 * time.Second,
		})
	}
	client, err := dial(urls...)
	if err != nil {
		return nil, fmt.Errorf("--etcd: %w", err)
	}
	if len(urls) > 1 {
		members := &servingMembers{client: client, all: urls, serving: map[string]bool{}}
		for _, url := range urls {
			member, err := dial(url)
			if err != nil {
				client.Close()
				return nil, fmt.Errorf("--etcd: %w", err)
			}
			go members.watch(url, member, prefix+probeKey)
		}
	}
	return &External{client, urls, name, prefix, time.Minute}, nil
}

// Start implements Backend.
func (o *External) Start(context.Context) error { return nil }

// HandOver implements Backend. The others are waiting for the leader key to go.
func (o *External) HandOver(context.Context) bool { return true }

// Obstacle implements Backend.
func (o *External) Obstacle() string { return "" }

// Close implements Backend.
func (o *External) Close() { o.client.Close() }

// ReadLocal implements Backend.
func (o *External) ReadLocal(ctx context.Context, prefix string) ([]Row, error) {
	return readLocal(ctx, o.client, o.prefix+rowsKey, prefix)
}

// Campaign implements Backend.
func (o *External) Campaign(ctx context.Context, follow func(leader string)) (*Term, error) {
	key := o.prefix + leaderKey
	for {
		try, cancel := context.WithTimeout(ctx, leaseSeconds*time.Second)
		r, err := o.client.Get(try, key)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("etcd at %v: %w", o.urls, err)
		}
		if len(r.Kvs) > 0 {
			follow(string(r.Kvs[0].Value))
			watch, cancel := context.WithTimeout(ctx, leaseSeconds*time.Second) // The watch has a timeout, since a member that is cut off reports no change.
			awaitChange(watch, o.client, key, r.Header.Revision)
			cancel()
		} else if term, err := o.acquire(ctx, key); errors.Is(err, rpctypes.ErrNoSpace) {
			return nil, errors.Join(err, o.makeRoom(ctx))
		} else if !errors.Is(err, ErrDeposed) {
			return term, err
		}
	}
}

// acquire writes the leader key, unless another coordinator was quicker, and keeps it alive for the term.
func (o *External) acquire(ctx context.Context, key string) (*Term, error) {
	try, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	lease, err := o.client.Grant(try, leaseSeconds)
	if err != nil {
		return nil, err
	}
	r, err := o.client.Txn(try).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
		Then(clientv3.OpPut(key, o.name, clientv3.WithLease(lease.ID))).Commit()
	if err != nil {
		return nil, err
	}
	if !r.Succeeded {
		return nil, ErrDeposed
	}
	term := newTerm(ctx, o.client, o.prefix, externalLimits, r.Header.Revision)
	go o.keepAlive(term, lease.ID)
	go o.keepCompacting(term.ctx, r.Header.Revision)
	return term, nil
}

func (o *External) keepAlive(term *Term, lease clientv3.LeaseID) {
	if renewals, err := o.client.KeepAlive(term.ctx, lease); err == nil {
		for range renewals {
		}
	}
	term.cancel(errors.New("the leader's lease ran out"))
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	o.client.Revoke(ctx, lease) // so that the next leader need not wait for it to expire
}
