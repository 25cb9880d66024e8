package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ingest"
)

// A scriptedStation answers by a function, and never if it has none.
type scriptedStation struct {
	url    string
	status func(client.Reading) client.ReadingStatus

	mu       sync.Mutex
	received int
}

const stationToken = "secret"

func startStation(t *testing.T, status func(client.Reading) client.ReadingStatus) *scriptedStation {
	s := &scriptedStation{status: status}
	mux := access.NewRouter(access.NewKeyring(access.DigestOf(stationToken)))
	mux.Keyring().ApplyView(nil)
	ingest.New(func(f func(node.Now)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		f(node.Now{})
	}, s).Mount(mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *scriptedStation) Offer(_ node.Now, readings []client.Reading, settled func([]client.ReadingStatus)) {
	if s.received += len(readings); s.status == nil {
		return
	}
	var statuses []client.ReadingStatus
	for _, r := range readings {
		statuses = append(statuses, s.status(r))
	}
	settled(statuses)
}

func startSender(t *testing.T, o client.SendOptions, stations ...string) *client.Sender {
	sender, err := client.NewSender(stations, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { sender.Close() })
	return sender
}

func TestASenderResendsOnlyWhatIsUnknownPastDeadAndSilentStations(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	half := startStation(t, func(r client.Reading) client.ReadingStatus {
		return []client.ReadingStatus{client.Late, client.Unknown}[r.Vehicle%2]
	})
	last := startStation(t, func(client.Reading) client.ReadingStatus { return client.Saved })
	readings := make([]client.Reading, 2*client.MaxBatch+2)
	for i := range readings {
		readings[i].Vehicle = uint64(i)
	}
	sender := startSender(t, client.SendOptions{Token: stationToken, Timeout: 2 * time.Second}, dead.URL, startStation(t, nil).url, half.url, last.url)
	statuses, err := sender.Send(t.Context(), readings)
	if err != nil || !slices.Equal(statuses, slices.Repeat([]client.ReadingStatus{client.Late, client.Saved}, len(readings)/2)) {
		t.Errorf("statuses begin %v; error %v", statuses[:4], err)
	}
}

func TestASenderDoesNotRetryARefusedToken(t *testing.T) {
	_, err := startSender(t, client.SendOptions{Token: "wrong"}, startStation(t, nil).url).Send(t.Context(), make([]client.Reading, 1))
	if refusal, ok := errors.AsType[*client.StreamRefusal](err); !ok || refusal.Code != http.StatusUnauthorized {
		t.Errorf("got %v", err)
	}
}

func TestASenderGivesUpWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	station := startStation(t, func(client.Reading) client.ReadingStatus { cancel(); return client.Unknown })
	statuses, err := startSender(t, client.SendOptions{Token: stationToken}, station.url).Send(ctx, make([]client.Reading, 1))
	if !errors.Is(err, context.Canceled) || statuses[0] != client.Unknown {
		t.Errorf("got %v, %v", statuses, err)
	}
}

func TestAStreamBoundsItsBacklogAndSettlesItWhenClosed(t *testing.T) {
	stream, err := client.DialStream(t.Context(), startStation(t, nil).url, client.SendOptions{Token: stationToken, Backlog: 3})
	if err != nil {
		t.Fatal(err)
	}
	var got []client.ReadingStatus
	settled := func(v []client.ReadingStatus) { got = append(got, v...) }
	if first, second := stream.Send(make([]client.Reading, 2), settled), stream.Send(make([]client.Reading, 2), settled); first != nil || second != client.ErrBacklog {
		t.Errorf("errors are %v and %v", first, second)
	}
	stream.Close()
	if !slices.Equal(got, []client.ReadingStatus{client.Unknown, client.Unknown}) || stream.Send(nil, settled) == nil {
		t.Errorf("got %v, or could send after the end", got)
	}
}

func TestASenderLeavesASilentStationLongBeforeTheTimeout(t *testing.T) {
	live := startStation(t, func(client.Reading) client.ReadingStatus { return client.Saved })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sender := startSender(t, client.SendOptions{Token: stationToken, Timeout: time.Hour}, startStation(t, nil).url, live.url)
	if statuses, err := sender.Send(ctx, make([]client.Reading, 1)); err != nil || statuses[0] != client.Saved {
		t.Errorf("got %v, %v", statuses, err)
	}
}

func TestAStreamGoesOnWhenASilentStationSpeaksAgain(t *testing.T) {
	station := startStation(t, func(client.Reading) client.ReadingStatus { return client.Saved })
	stream, err := client.DialStream(t.Context(), station.url, client.SendOptions{Token: stationToken, Timeout: time.Hour, Silence: time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	settled := make(chan client.ReadingStatus, 3)
	send := func() {
		if err := stream.Send(make([]client.Reading, 1), func(v []client.ReadingStatus) { settled <- v[0] }); err != nil {
			t.Error(err)
		}
	}
	station.mu.Lock()
	send()
	if status := <-settled; status != client.Unknown || !stream.Silent() {
		t.Errorf("got %v, and silent is %v", status, stream.Silent())
	}
	station.mu.Unlock()
	for stream.Silent() {
		time.Sleep(time.Millisecond)
	}
	if len(settled) > 0 || stream.Err() != nil {
		t.Errorf("the batch was settled twice, or the stream ended: %v", stream.Err())
	}
}
