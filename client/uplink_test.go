package client_test

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
)

// narrowUplink returns a URL by which a station gets at most 128 kB a second on each connection.
func narrowUplink(t *testing.T, station *scriptedStation) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	carry := func(from net.Conn) {
		defer from.Close()
		to, err := net.Dial("tcp", strings.TrimPrefix(station.url, "http://"))
		if err != nil {
			return
		}
		defer to.Close()
		go func() {
			_, _ = io.Copy(from, to)
			from.Close()
		}()
		for ; err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = io.CopyN(to, io.LimitReader(from, 1280), 1280)
		}
	}
	go func() {
		for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
			go carry(from)
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestABacklogGetsThroughAnUplinkThatCarriesNoFullBatchWithinTheTimeout(t *testing.T) {
	t.Parallel()
	url := narrowUplink(t, startLateStation(t, always(client.Saved)))
	sender := startSender(t, client.SendOptions{Token: stationToken, Timeout: 2 * time.Second}, url)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	statuses, err := sender.Send(ctx, readingsAged(client.MaxBatch, time.Minute))
	statuses = slices.Compact(statuses)
	if err != nil || !slices.Equal(statuses, []client.ReadingStatus{client.Saved}) {
		t.Errorf("got %v, %v", statuses, err)
	}
}

func TestLittleOfABacklogGoesAheadOfALiveReadingWhileTheStationHasReadNone(t *testing.T) {
	ahead, live := 0, make(chan int, 1)
	station := startLateStation(t, func(r client.Reading) client.ReadingStatus {
		if r.Vehicle == 0 {
			live <- ahead
		}
		ahead++
		return client.Saved
	})
	sender := connectedSender(t, client.SendOptions{}, station)
	station.mu.Lock()
	sender.Submit(readingsAged(4*client.MaxBatch, time.Minute), func([]client.ReadingStatus) {})
	sender.Submit(liveReadings(1), func([]client.ReadingStatus) {})
	station.mu.Unlock()
	if n := <-live; n > 512 {
		t.Errorf("%d readings went first", n)
	}
}

func TestSlowAcksAreNotTakenForANarrowUplink(t *testing.T) {
	station := startLateStation(t, nil)
	connectedSender(t, client.SendOptions{}, station).Submit(readingsAged(2*client.MaxBatch, time.Minute), func([]client.ReadingStatus) {})
	harness.Await(t, "a whole window at the station", func() bool { return station.count() == 2*client.MaxBatch })
}
