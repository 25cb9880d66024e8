// Package etcd keeps the coordinators' rows in etcd, embedded or external, and says who may write them.
//
// The coordinator that last wrote the leader key holds the Term. Each of its transactions compares
// that key's revision, so a deposed leader, however long it was paused, can neither write nor
// confirm a read. With an embedded etcd the term follows etcd's own Raft leader, and a failover
// costs one election. With an external one it follows a lease.
//
// Raft assumes that a disk never loses writes. An embedded member does not: before every start it obtains a log that is
// known to hold everything it ever acknowledged (package quorum). Every transaction also writes a digest of all rows, so a
// damaged database is detected before it is used.
//
// # Words
//
//   - A member is one coordinator's embedded etcd. It is in Raft while etcd's server runs, and out of Raft while it compares or
//     copies logs.
//   - A run is a random id of one stay in Raft. Peers admit the requests of only one run of each member (fence.go).
//   - A generation is a fresh start of the Raft log, which members agree on when they cannot simply join (package quorum).
//   - An image is a copy of a member's log and database. It is staged, that is checked and written to a temporary folder, and
//     then installed in place of the member's own files.
package etcd

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Keys, after a prefix.
const (
	leaderKey = "leader"
	digestKey = "digest"
	rowsKey   = "rows/"
	probeKey  = "probe"
)

const (
	requestTimeout = 10 * time.Second
	loadPage       = 5000
)

var (
	// ErrDeposed means that another coordinator has begun a term.
	ErrDeposed = errors.New("another coordinator has become the leader")
	// ErrDamaged means that the rows which were read differ from the rows that were written.
	ErrDamaged = errors.New("etcd's rows do not match their digest")
)

// A Row is a key and its value. Writing an empty value removes the row.
type Row struct {
	Key   string
	Value []byte
}

// A Backend is an etcd in which coordinators elect a leader.
type Backend interface {
	Roster
	// Start returns when the backend can be used.
	Start(ctx context.Context) error
	// Campaign returns when this coordinator has begun a term. Meanwhile it calls follow with each leader that it learns of.
	Campaign(ctx context.Context, follow func(leader string)) (*Term, error)
	// ReadLocal returns the rows whose keys have a prefix. It needs no leader, and may be out of date.
	ReadLocal(ctx context.Context, prefix string) ([]Row, error)
	// HandOver asks another coordinator to lead. It reports whether another may lead, once this coordinator has resigned.
	HandOver(ctx context.Context) bool
	// Obstacle says, for the operator, why this coordinator can neither lead nor follow. It is usually empty.
	Obstacle() string
	Close()
}

func readLocal(ctx context.Context, client *clientv3.Client, start, prefix string) (rows []Row, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	found, err := client.Get(ctx, start+prefix, clientv3.WithPrefix(), clientv3.WithSerializable())
	if err != nil {
		return nil, err
	}
	for _, kv := range found.Kvs {
		rows = append(rows, Row{strings.TrimPrefix(string(kv.Key), start), kv.Value})
	}
	return rows, nil
}

// limits are what one transaction may hold.
type limits struct{ rows, bytes int }

// A Term is the right to write. Its methods must be called one at a time, except for Done and Resign.
type Term struct {
	Memory int // the process's memory in bytes, of which Load takes at most half; 0 for no limit

	client *clientv3.Client
	prefix string
	limits limits
	fence  int64 // the revision at which this term wrote the leader key, which is its fencing token

	ctx    context.Context
	cancel context.CancelCauseFunc

	entryBytes int // a transaction is padded to one log entry for each entryBytes; 0 for no padding

	hashes map[string]uint64
	digest uint64 // the sum of the hashes of all rows
}

func newTerm(ctx context.Context, client *clientv3.Client, prefix string, l limits, fence int64) *Term {
	t := &Term{client: client, prefix: prefix, limits: l, fence: fence, hashes: map[string]uint64{}}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	go func() {
		awaitChange(t.ctx, client, prefix+leaderKey, fence)
		t.cancel(ErrDeposed)
	}()
	return t
}

// awaitChange returns when key has changed after a revision, or can no longer be watched.
func awaitChange(ctx context.Context, client *clientv3.Client, key string, revision int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for r := range client.Watch(ctx, key, clientv3.WithRev(revision+1)) {
		if len(r.Events) > 0 {
			return
		}
	}
}

// Done is closed when the term is known to be over. It may be over sooner.
func (t *Term) Done() <-chan struct{} { return t.ctx.Done() }

// Err says why the term is over.
func (t *Term) Err() error { return context.Cause(t.ctx) }

// Resign ends the term.
func (t *Term) Resign() { t.cancel(errors.New("resigned")) }

// MaxRowBytes is the size of the largest row that can be written.
func (t *Term) MaxRowBytes() int { return t.limits.bytes }

// Load reads every row, and returns ErrDamaged unless they match the stored digest. It must precede Commit.
func (t *Term) Load() ([]Row, error) {
	var rows []Row
	bytes := 0
	start := t.prefix + rowsKey
	page := []clientv3.OpOption{clientv3.WithRange(clientv3.GetPrefixRangeEnd(start)), clientv3.WithLimit(loadPage)}
	for from, more := start, true; more; {
		r, err := t.fenced(clientv3.OpGet(from, page...))
		if err != nil {
			return nil, err
		}
		found := r.Responses[0].GetResponseRange()
		for _, kv := range found.Kvs {
			row := Row{strings.TrimPrefix(string(kv.Key), start), kv.Value}
			t.updateDigest(row)
			rows = append(rows, row)
			from, bytes = string(kv.Key)+"\x00", bytes+len(kv.Value)
		}
		if t.Memory > 0 && bytes > t.Memory/2 {
			return nil, fmt.Errorf("%w: its first rows take %d MB, and its machine, control group or resource limits allow %d in all", ErrTooLarge, bytes>>20, t.Memory>>20)
		}
		more = found.More
	}
	r, err := t.fenced(clientv3.OpGet(t.prefix + digestKey))
	if err != nil {
		return nil, err
	}
	written := encodeDigest(0)
	for _, kv := range r.Responses[0].GetResponseRange().Kvs {
		written = string(kv.Value)
	}
	if written != encodeDigest(t.digest) {
		return nil, ErrDamaged
	}
	return rows, nil
}

// Commit makes rows with distinct keys durable, in order. Without rows it only confirms that
// the term still holds. After an error the term is over, and any prefix of the rows may be written.
func (t *Term) Commit(rows []Row) error {
	if len(rows) == 0 {
		_, err := t.fenced()
		return err
	}
	for len(rows) > 0 {
		var ops []clientv3.Op
		size := 0
		for ; len(rows) > 0 && len(ops) < t.limits.rows; rows = rows[1:] {
			row := rows[0]
			if size+len(row.Key)+len(row.Value) > t.limits.bytes && len(ops) > 0 {
				break
			}
			size += len(row.Key) + len(row.Value)
			t.updateDigest(row)
			if key := t.prefix + rowsKey + row.Key; len(row.Value) == 0 {
				ops = append(ops, clientv3.OpDelete(key))
			} else {
				ops = append(ops, clientv3.OpPut(key, string(row.Value)))
			}
		}
		if _, err := t.fenced(append(ops, clientv3.OpPut(t.prefix+digestKey, encodeDigest(t.digest)))...); err != nil {
			return err
		}
		t.pad(size)
	}
	return nil
}

// pad follows a large transaction with empty ones, one for each entryBytes. etcd keeps a fixed number of log entries in memory,
// and reads a fixed number back when it starts, whatever their size. Padding makes those numbers limits on bytes too.
func (t *Term) pad(size int) {
	if t.entryBytes == 0 || size < t.entryBytes {
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, requestTimeout)
	defer cancel()
	var puts sync.WaitGroup
	for range size / t.entryBytes {
		puts.Go(func() { _, _ = t.client.Put(ctx, t.prefix+probeKey, "") }) // If etcd is failing, the next transaction will report it.
	}
	puts.Wait()
}

// fenced runs a linearizable transaction that takes effect only within the term.
func (t *Term) fenced(ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	if t.ctx.Err() != nil {
		return nil, t.Err()
	}
	ctx, cancel := context.WithTimeout(t.ctx, requestTimeout)
	defer cancel()
	leader := t.prefix + leaderKey
	// etcd serves a transaction from its local copy unless one of its reads says otherwise.
	r, err := t.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(leader), "=", t.fence)).
		Then(ops...).Else(clientv3.OpGet(leader)).Commit()
	switch {
	case err != nil:
		t.cancel(fmt.Errorf("etcd: %w", err))
	case !r.Succeeded:
		t.cancel(ErrDeposed)
	default:
		return r, nil
	}
	return nil, t.Err()
}

func (t *Term) updateDigest(row Row) {
	t.digest -= t.hashes[row.Key]
	delete(t.hashes, row.Key)
	if len(row.Value) > 0 {
		h := row.hash()
		t.hashes[row.Key] = h
		t.digest += h
	}
}

func (r Row) hash() uint64 {
	h := xxhash.NewWithSeed(xxhash.Sum64String(r.Key))
	h.Write(r.Value)
	return h.Sum64()
}

func encodeDigest(d uint64) string { return string(binary.BigEndian.AppendUint64(nil, d)) }

// ErrTooLarge matches the error of a Load that would run out of memory.
var ErrTooLarge = errors.New("this coordinator has too little memory for the cluster's store")
