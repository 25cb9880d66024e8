package store

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyTheBucketThatAGatewayMarkedOrWhereItWasMovedIsWritten(t *testing.T) {
	serveBucket(t, func(*http.Request) {})
	ctx := t.Context()
	open := func(location, mark string) *bucket {
		s, err := Open(location)
		check(t, err)
		s.(Marked).Expect(mark)
		return s.(*bucket)
	}
	_, mark, err := open("s3://traffic/right", "").Propose()
	check(t, err)

	folder := PerhapsMounted(Folder(filepath.Join(t.TempDir(), "history")), filepath.Join(t.TempDir(), "note"))
	folder.Expect(mark)
	other := open("s3://traffic/other", mark)
	for _, stray := range []Store{folder, other} {
		if stray.Write(ctx, "c/a", nil) == nil {
			t.Errorf("a file went to a stray %T", stray)
		}
		if _, err := stray.List(ctx, "c"); err == nil {
			t.Errorf("a stray %T passes for an empty store", stray)
		}
	}

	emptied := open("s3://traffic/right/", mark)
	check(t, emptied.Remove(ctx, mark))
	check(t, emptied.Write(ctx, "c/a", nil))

	check(t, open("s3://traffic/other", "").Write(ctx, mark, nil))
	_, moved, err := other.Propose()
	check(t, err)
	check(t, open("s3://traffic/other", moved).Write(ctx, "c/a", nil))
	if open("s3://traffic/right", moved).Write(ctx, "c/b", nil) == nil {
		t.Error("a file went to where the store was before its move")
	}
}

func TestABucketOfTheSameNameOnAnotherServerIsNotWritten(t *testing.T) {
	onNewServer := func() *bucket {
		serveBucket(t, func(*http.Request) {})
		s, err := Open("s3://traffic/right")
		check(t, err)
		return s.(*bucket)
	}
	_, mark, err := onNewServer().Propose()
	check(t, err)
	namesake := onNewServer()
	namesake.Expect(mark)
	if namesake.Write(t.Context(), "c/a", nil) == nil {
		t.Error("a file went to another server")
	}
}

// Each machine may have a server of its own under one name, such as localhost.
func TestOnlyANodeThatHasSeenTheMarkAtAnAddressPutsItBack(t *testing.T) {
	serveBucket(t, func(*http.Request) {})
	ctx, note := t.Context(), filepath.Join(t.TempDir(), "note")
	start := func(note, mark string) *bucket {
		s, err := Open("s3://traffic/right")
		check(t, err)
		b := WithNote(s, note).(*bucket)
		b.Expect(mark)
		return b
	}
	gateway := start(note+"-gateway", "")
	_, mark, err := gateway.Propose()
	check(t, errors.Join(err, start(note, mark).Verify(), gateway.Remove(ctx, mark)))

	stranger := start(note+"-new", mark)
	if stranger.Write(ctx, "c/a", nil) == nil {
		t.Error("a new node takes a bucket without the mark for the store")
	}
	check(t, start(note, mark).Write(ctx, "c/a", nil))
	check(t, stranger.Write(ctx, "c/a", nil))

	if _, wanted, err := start(note+"-gateway", mark).Propose(); err != nil || wanted != mark {
		t.Errorf("a gateway that restarts wants %s for %s (%v)", wanted, mark, err)
	}
	serveBucket(t, func(*http.Request) {})
	if start(note, mark).Verify() == nil {
		t.Error("a node takes its mark to another server")
	}
}

func TestANewNodeGetsAnEmptiedBucketInTimeToMakeItsBins(t *testing.T) {
	serveBucket(t, func(*http.Request) {})
	open := func() *bucket {
		s, err := Open("s3://traffic/right")
		check(t, err)
		return s.(*bucket)
	}
	gateway, merger := open(), open()
	_, mark, err := gateway.Propose()
	gateway.Expect(mark)
	merger.Expect(mark)
	check(t, errors.Join(err, gateway.Remove(t.Context(), mark)))
	gateway.marks.foundAt = gateway.marks.foundAt.Add(-20 * time.Second)
	check(t, errors.Join(gateway.Verify(), merger.Write(t.Context(), "c/a", nil)))
}
