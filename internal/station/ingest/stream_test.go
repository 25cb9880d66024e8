package ingest

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

func dial(t *testing.T, url string, o client.SendOptions) *client.Stream {
	t.Helper()
	o.Timeout, o.Backlog = time.Minute, 1<<24
	stream, err := client.DialStream(context.Background(), url, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stream.Close() })
	return stream
}

// sendChecked sends n readings of mixed statuses, and checks their acks.
func sendChecked(t *testing.T, stream *client.Stream, done *sync.WaitGroup, n int) {
	readings, want := make([]reading.Reading, n), make([]reading.Status, n)
	for i := range readings {
		readings[i].Vehicle = uint64((n + i/3) % 11)
		want[i] = statusOf(readings[i])
	}
	done.Add(1)
	err := stream.Send(readings, func(got []reading.Status) {
		defer done.Done()
		if !slices.Equal(got, want) {
			t.Errorf("a batch of %d got the wrong ack", n)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// newCollectableTLSServer wraps its sockets as a node does.
func newCollectableTLSServer(h http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(h)
	server.Listener = access.UnderTLSListener{Listener: server.Listener}
	server.StartTLS()
	return server
}

func TestEveryBatchGetsItsOwnAckWhileRoundsGoOn(t *testing.T) {
	for _, start := range []func(http.Handler) *httptest.Server{httptest.NewServer, newCollectableTLSServer} {
		s := newStation()
		server := start(s.mux)
		defer server.Close()
		stream := dial(t, server.URL, client.SendOptions{TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
		ctx, stop := context.WithCancel(context.Background())
		go func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				s.release()
				s.hold()
				s.do(s.Collect)
			}
		}()
		var done sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 2))
		for i := range 400 {
			sendChecked(t, stream, &done, random.IntN(1+batch.MaxReadings>>random.IntN(15)))
			time.Sleep(time.Duration(i%3) * 100 * time.Microsecond)
		}
		done.Wait()
		stop()
	}
}

func TestABusyStreamWaitsToBeCollectedAndAnIdleOneDoesNot(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("streams are collected on Linux only")
	}
	t.Run("plain", func(t *testing.T) {
		s := newStation()
		collectUntilIdle(t, s, dial(t, s.listen(t), client.SendOptions{}))
	})
	t.Run("TLS", func(t *testing.T) {
		s := newStation()
		server := newCollectableTLSServer(s.mux)
		defer server.Close()
		collectUntilIdle(t, s, dial(t, server.URL, client.SendOptions{TLS: server.Client().Transport.(*http.Transport).TLSClientConfig}))
	})
}

func collectUntilIdle(t *testing.T, s *fakeStation, stream *client.Stream) {
	var done sync.WaitGroup
	s.do(s.Collect)
	sendChecked(t, stream, &done, 1)
	done.Wait()
	s.do(func(node.Now) {}) // or one wake-up could read both batches
	sendChecked(t, stream, &done, 1)
	done.Wait()
	s.awaitConns(t, "the stream was collected", func() bool { return len(s.collected) == 1 })

	sendChecked(t, stream, &done, 1)
	time.Sleep(20 * time.Millisecond)
	s.await(t, "a round took the batch", func() bool { s.Collect(node.Now{}); return len(s.offered) == 3 })
	done.Wait()

	s.do(func(node.Now) { s.Collect(node.Now{Mono: idleGap}) })
	s.awaitConns(t, "the idle stream was let go", func() bool { return len(s.collected) == 0 })
	sendChecked(t, stream, &done, 1)
	done.Wait()
}

func TestAStreamIsHeldBackWhileItsAcksAreOutstanding(t *testing.T) {
	s := newStation()
	s.hold()
	stream := dial(t, s.listen(t), client.SendOptions{})
	var done sync.WaitGroup
	for range 2 * streamWindow / batch.MaxReadings {
		sendChecked(t, stream, &done, batch.MaxReadings)
	}
	s.awaitOffered(t, streamWindow)
	time.Sleep(50 * time.Millisecond)
	s.do(func(node.Now) {
		if len(s.offered) > streamWindow*5/4 {
			t.Errorf("%d readings were taken in, with a window of %d", len(s.offered), streamWindow)
		}
	})
	s.release()
	done.Wait()
}

func TestAFewReadingsThatWaitDoNotFillAStreamsWindow(t *testing.T) {
	s := newStation()
	s.hold()
	stream := dial(t, s.listen(t), client.SendOptions{})
	var done sync.WaitGroup
	for range 2 * streamWindow / batch.MaxReadings {
		sendChecked(t, stream, &done, batch.MaxReadings)
	}
	s.await(t, "all were taken in", func() bool {
		for _, progress := range s.progress {
			progress(1)
		}
		return len(s.offered) == 2*streamWindow
	})
	s.release()
	done.Wait()
	s.await(t, "nothing waits", func() bool { return s.waiting.total == 0 })
}

// The harness's clock stands at 0, as if the process had been paused ever since it was read.
func TestABatchIsJudgedByTheTimeAtWhichItWasRead(t *testing.T) {
	s := newStation()
	stream := dial(t, s.listen(t), client.SendOptions{})
	sent := time.Now().UnixMilli()
	var done sync.WaitGroup
	sendChecked(t, stream, &done, 1)
	done.Wait()
	s.do(func(node.Now) {
		if s.offeredAt.Wall < sent {
			t.Errorf("a batch that was sent at %d was offered at %d", sent, s.offeredAt.Wall)
		}
	})
}

func TestTheStreamThatHasLongestLeftABatchUnfinishedIsEndedForLackOfMemory(t *testing.T) {
	s := newStation()
	url := s.listen(t)
	full := batch.Append(nil, 1, make([]reading.Reading, batch.MaxReadings))
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, "GET "+batch.Path+" HTTP/1.1\r\nHost: station\r\nUpgrade: "+batch.Protocol+"\r\n\r\n")
	if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
		t.Fatal(err)
	}
	conn.Write(full[:len(full)-1])
	s.awaitConns(t, "all but the last byte were read", func() bool {
		for st := range s.buffering {
			if len(st.in) == len(full)-1 {
				st.heardAt = -time.Second
				s.buffered += maxBufferedBytes - 3*len(full)/2 // as if other streams had the rest
				return true
			}
		}
		return false
	})
	var done sync.WaitGroup
	sendChecked(t, dial(t, url, client.SendOptions{}), &done, batch.MaxReadings)
	done.Wait()
	if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the stream was not ended: %v", err)
	}
}

func TestAnOverloadedStationShedsWithoutOffering(t *testing.T) {
	s := newStation()
	s.do(func(node.Now) { s.waiting.total = maxWaiting })
	ack := make(chan reading.Status)
	if err := dial(t, s.listen(t), client.SendOptions{}).Send([]reading.Reading{good}, func(v []reading.Status) { ack <- v[0] }); err != nil {
		t.Fatal(err)
	}
	got := <-ack
	s.do(func(node.Now) {
		if got != reading.Shed || len(s.offered) > 0 || s.shed != 1 {
			t.Errorf("got %v, with %d offered and %d counted as shed", got, len(s.offered), s.shed)
		}
	})
}

// exchange sends a request for a stream with bytes right behind it, closes its own side, and returns all that comes back.
func exchange(t *testing.T, url, protocol string, b []byte) []byte {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write(append([]byte("GET "+batch.Path+" HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n"), b...))
	conn.(*net.TCPConn).CloseWrite()
	r := bufio.NewReader(conn)
	if response, err := http.ReadResponse(r, nil); err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(response, err)
	}
	rest, _ := io.ReadAll(r)
	return rest
}

func TestCompleteBatchesAreAcknowledgedHoweverAStreamEnds(t *testing.T) {
	first := batch.Append(nil, 7, slices.Repeat([]reading.Reading{good}, 300))
	for name, tail := range map[string][]byte{"cleanly": nil, "cut short": first[:20], "malformed": bytes.Repeat([]byte{0xff}, 8)} {
		s := newStation()
		if got := exchange(t, s.listen(t), batch.Protocol, slices.Concat(first, tail)); !bytes.Equal(got, batch.WithAges.Append(nil, 7, nil)) {
			t.Errorf("%s: got % x", name, got)
		}
	}
}

func TestTheFirstVersionOfTheStreamIsStillTaken(t *testing.T) {
	b := batch.Append(nil, 7, []reading.Reading{good})
	b = b[:len(b)-3]
	want := slices.Repeat(batch.WithAges.Append(nil, 7, nil), 2)
	if got := exchange(t, newStation().listen(t), "gridline-readings/1", slices.Repeat(b, 2)); !bytes.Equal(got, want) {
		t.Errorf("got % x", got)
	}
}

func TestAPlainGetIsToldHowToAskForAStream(t *testing.T) {
	w := httptest.NewRecorder()
	newStation().mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, batch.Path, nil))
	if w.Code != http.StatusUpgradeRequired || w.Header().Get("Upgrade") != "gridline-readings/4, gridline-readings/3, gridline-readings/2, gridline-readings/1" {
		t.Errorf("%d %v", w.Code, w.Header())
	}
}
