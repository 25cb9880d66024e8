package poll

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newSet(t *testing.T) *Set[string] {
	s := must(NewSet[string]())
	t.Cleanup(s.Close)
	return s
}

// connect adds a socket to a set, and returns its other end too.
func connect(t *testing.T, s *Set[string], name string) (*Socket, net.Conn) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	far := must(net.Dial("tcp", l.Addr().String()))
	t.Cleanup(func() { far.Close() })
	near := must(Take(must(l.Accept())))
	must(0, s.Add(near, name))
	if ready := s.Ready(); !slices.Equal(ready, []string{name}) {
		t.Fatalf("after %s was added, %q are ready", name, ready)
	}
	return near, far
}

func await(t *testing.T, s *Set[string], want ...string) {
	t.Helper()
	if ready, open := s.Wait(); !open || !slices.Equal(slices.Sorted(slices.Values(ready)), want) {
		t.Fatalf("%q are ready, want %q", ready, want)
	}
}

func TestASocketIsReadyUntilAllIsReadAndAtItsEnd(t *testing.T) {
	s, b := newSet(t), make([]byte, 1)
	near, far := connect(t, s, "a")
	connect(t, s, "silent")
	go far.Write([]byte("xy"))
	for _, want := range []byte("xy") {
		await(t, s, "a")
		if must(near.Read(b)) != 1 || b[0] != want {
			t.Fatalf("read %q", b)
		}
	}
	if len(s.Ready()) > 0 || must(near.Read(b)) > 0 {
		t.Error("there is more")
	}
	far.Close()
	await(t, s, "a")
	if _, err := near.Read(b); err != io.EOF {
		t.Error(err)
	}
	near.Close()
	if len(s.Ready()) > 0 {
		t.Error("it is still in the set")
	}
}

func TestASocketThatWasRemovedKeepsItsBytes(t *testing.T) {
	s := newSet(t)
	near, far := connect(t, s, "a")
	must(far.Write([]byte("x")))
	await(t, s, "a")
	s.Remove(near)
	if len(s.Ready()) > 0 {
		t.Error("it is still in the set")
	}
	go s.Add(near, "b")
	await(t, s, "b")
	if must(near.Read(make([]byte, 9))) != 1 {
		t.Error("the byte is gone")
	}
}

func TestAWaitEndsAtTheLastTimeThatWasSetAndWithTheSet(t *testing.T) {
	s := newSet(t)
	_, far := connect(t, s, "a")
	s.WakeAfter(time.Hour)
	s.Nap(time.Hour)
	began := time.Now()
	go s.WakeAfter(10 * time.Millisecond)
	await(t, s)
	if time.Since(began) < 10*time.Millisecond {
		t.Error("it was early")
	}
	go s.Close()
	if _, open := s.Wait(); open || len(must(io.ReadAll(far))) > 0 {
		t.Error("it is still open")
	}
}

func TestAWriteWaitsForRoomUntilTheSocketIsShutDown(t *testing.T) {
	s, sent, got := newSet(t), make([]byte, 32<<20), make([]byte, 32<<20)
	near, far := connect(t, s, "a")
	must(rand.Read(sent))
	failure := make(chan error)
	go func() {
		var err error
		for err == nil {
			_, err = near.Write(sent)
		}
		failure <- err
	}()
	must(io.ReadFull(far, got))
	if !bytes.Equal(got, sent) {
		t.Error("other bytes arrived")
	}
	near.Shutdown()
	<-failure
	await(t, s, "a")
	if _, err := near.Read(got); err == nil {
		t.Error("it can still be read")
	}
}
