package store

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
)

// Marked is a store that can tell whether it is the cluster's, by a mark that the coordinators keep.
type Marked interface {
	// Expect sets the cluster's mark, which is empty until it has one. It never waits.
	Expect(mark string)
	// Propose fails unless this is the cluster's store. It returns the cluster's mark, and what that should be.
	Propose() (current, wanted string, _ error)
}

// bucketMark is how the name of a bucket's mark begins.
const bucketMark = markFolder + "bucket-"

// A bucket's mark is named after its location, so the same location is the store even if it has been emptied.
// Any other bucket, prefix or folder is the store only if the mark was moved there with the files.
type bucketMarks struct {
	expected atomic.Value // the cluster's, as a string
	found    atomic.Value // the last of those that was found here
	left     atomic.Bool  // this process has written the bucket's own
}

func (b *bucket) location() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) ownMark() string {
	return fmt.Sprintf("%s%.16x", bucketMark, sha256.Sum256([]byte(b.location())))
}

func (b *bucket) Expect(mark string) { b.marks.expected.Store(mark) }

func (b *bucket) Propose() (current, wanted string, err error) {
	ctx := context.Background()
	if current, err = b.verify(ctx); err == nil && current != b.ownMark() && !b.marks.left.Load() {
		err = b.Write(ctx, b.ownMark(), nil)
		b.marks.left.Store(err == nil)
	}
	return current, b.ownMark(), err
}

// verify returns the cluster's mark, and fails unless the bucket is the store.
func (b *bucket) verify(ctx context.Context) (mark string, _ error) {
	mark, _ = b.marks.expected.Load().(string)
	if mark == "" || mark == b.ownMark() || mark == b.marks.found.Load() {
		return mark, nil
	}
	marks, err := b.list(ctx, path.Clean(markFolder))
	if err != nil {
		return mark, err
	}
	if !slices.ContainsFunc(marks, func(e Entry) bool { return markFolder+e.Name == mark }) {
		return mark, errNotTheStore(b.location(), "make the empty file "+b.location()+"/"+mark)
	}
	b.marks.found.Store(mark)
	return mark, nil
}

func errNotTheStore(location, remedy string) error {
	return fmt.Errorf("%s is not the cluster's store: give all mergers and gateways the same --history-store, or if it was replaced on purpose, %s", location, remedy)
}
