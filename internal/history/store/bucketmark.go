package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"
)

// Marked is a store that can tell whether it is the cluster's, by a mark that the coordinators keep.
type Marked interface {
	// Expect sets the cluster's mark, which is empty until the cluster has a mark. It never blocks.
	Expect(mark string)
	// Demand makes all calls fail with the given error while the cluster has no mark. A plain default folder needs no mark.
	Demand(unmarked error)
	// Shut makes all calls fail with an error, or work again if the error is nil.
	Shut(reason error)
	// Verify fails unless this is the cluster's store. It must be called regularly.
	Verify() error
	// Propose is Verify that also returns the cluster's current mark, and the mark that the cluster should have: this node's own, if that
	// is newer.
	Propose() (current, wanted string, _ error)
	// Peek is List, whether or not this is the cluster's store.
	Peek(ctx context.Context, folder string) ([]Entry, error)
}

// WithNote returns a store that remembers the marks that it has seen, in a file at the path note on the node's own disk. A Folder
// becomes a Mount.
func WithNote(s Store, note string) Store {
	switch s := s.(type) {
	case Folder:
		return Mounted(s, note)
	case *bucket:
		s.marks.note = note
		s.marks.known, _ = readNote(note, s.address()) // Without it the node only cannot put a mark back.
	}
	return s
}

const (
	// bucketMark is how the name of a bucket's mark begins.
	bucketMark = markFolder + "bucket-"
	// A bucket charges for each request, so a mark that was found is looked for again only after a while.
	// New mergers wait for that if the bucket was emptied, and must then make its bins within 30 s.
	markFoundFor = 15 * time.Second
)

// bucketMarks is what a node knows of a bucket's marks. A bucket is the store only if it has the cluster's mark. Its name cannot show
// that: a server may have several names, and servers may share a name.
//
// A node that has seen the mark at this very address puts it back if it is missing, since the bucket may have been emptied, or have a
// rule for expiry. A gateway makes a new mark at an address that is new to it, so that a copy which was left behind does not pass for
// the store.
type bucketMarks struct {
	note string // the path of the node's note, if it has one

	mu       sync.Mutex // is not held during requests
	expected string     // the cluster's mark
	found    string     // the last cluster's mark that was found in this bucket
	foundAt  time.Time
	known    note
}

func (b *bucket) location() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) address() string { return b.location() + " at " + b.client.EndpointURL().Host }

func (b *bucket) Expect(mark string) {
	b.marks.mu.Lock()
	defer b.marks.mu.Unlock()
	b.marks.expected = mark
}

func (b *bucket) Peek(ctx context.Context, folder string) ([]Entry, error) {
	return b.list(ctx, folder)
}

func (b *bucket) Verify() error {
	_, err := b.verifyAfter(context.Background(), markFoundFor)
	return err
}

func (b *bucket) Propose() (current, wanted string, err error) {
	ctx, m := context.Background(), &b.marks
	if current, err = b.verifyAfter(ctx, markFoundFor); err != nil {
		return "", "", err
	}
	m.mu.Lock()
	own := m.known.own
	m.mu.Unlock()
	if own == "" {
		own = bucketMark + rand.Text()
		if err := b.put(ctx, own, nil); err != nil {
			return "", "", err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.known.own = own
	b.see(own)
	return current, m.known.newer(current), nil
}

// verify fails unless the bucket has been found to be the store.
func (b *bucket) verify(ctx context.Context) error {
	return b.pass(ctx, func() (bool, error) {
		mark, err := b.verifyAfter(ctx, 1<<63-1)
		return mark != "", err
	})
}

// verifyAfter returns the cluster's mark, or an error if the bucket is not the store. It lists the bucket's marks only if the
// cluster's was last found longer ago than age.
func (b *bucket) verifyAfter(ctx context.Context, age time.Duration) (string, error) {
	m := &b.marks
	m.mu.Lock()
	mark := m.expected
	sure, seen := mark == "" || mark == m.found && time.Since(m.foundAt) < age, slices.Contains(m.known.seen, mark)
	m.mu.Unlock()
	if sure {
		return mark, nil
	}
	marks, err := b.list(ctx, path.Clean(markFolder))
	switch {
	case err != nil || slices.ContainsFunc(marks, func(e Entry) bool { return markFolder+e.Name == mark }):
	case seen:
		err = b.put(ctx, mark, nil)
	default:
		err = errNotTheStore(b.address(), "make the empty file "+b.location()+"/"+mark)
	}
	if err != nil {
		return "", err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.found, m.foundAt = mark, time.Now()
	b.see(mark)
	return mark, nil
}

// see notes a mark that is in the bucket. The caller holds the lock.
func (b *bucket) see(mark string) {
	if m := &b.marks; !slices.Contains(m.known.seen, mark) {
		m.known.see(mark)
		if m.note != "" {
			_ = m.known.write(m.note, b.address()) // A sound store does not depend on the node's own disk.
		}
	}
}

func errNotTheStore(location, remedy string) error {
	return fmt.Errorf("%s is not the cluster's store: give all mergers and gateways the same --history-store, or if it was replaced on purpose, %s", location, remedy)
}
