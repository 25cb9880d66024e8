package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/ingest"
	"github.com/gridline/gridline/internal/node"
)

// A scriptedStation answers by a function, and never if it has none.
type scriptedStation struct {
	url     string
	verdict func(Reading) Verdict

	mu    sync.Mutex
	heard int
}

const stationToken = "secret"

func startStation(t *testing.T, verdict func(Reading) Verdict) *scriptedStation {
	s, mux := &scriptedStation{verdict: verdict}, http.NewServeMux()
	ingest.New(func(f func(node.Now)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		f(node.Now{})
	}, s).Mount(mux)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer "+stationToken {
			http.Error(w, "who are you?", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *scriptedStation) Offer(_ node.Now, readings []Reading, settled func([]Verdict)) {
	if s.heard += len(readings); s.verdict == nil {
		return
	}
	var verdicts []Verdict
	for _, r := range readings {
		verdicts = append(verdicts, s.verdict(r))
	}
	settled(verdicts)
}

func startSender(t *testing.T, o SendOptions, stations ...string) *Sender {
	sender, err := NewSender(stations, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { sender.Close() })
	return sender
}

func TestASenderResendsOnlyWhatIsUnknownPastDeadAndSilentStations(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	half := startStation(t, func(r Reading) Verdict { return []Verdict{Late, Unknown}[r.Vehicle%2] })
	last := startStation(t, func(Reading) Verdict { return Saved })
	readings := make([]Reading, 2*MaxBatch+2)
	for i := range readings {
		readings[i].Vehicle = uint64(i)
	}
	sender := startSender(t, SendOptions{Token: stationToken, Timeout: 2 * time.Second}, dead.URL, startStation(t, nil).url, half.url, last.url)
	verdicts, err := sender.Send(t.Context(), readings)
	if err != nil || !slices.Equal(verdicts, slices.Repeat([]Verdict{Late, Saved}, len(readings)/2)) {
		t.Errorf("verdicts begin %v; error %v", verdicts[:4], err)
	}
}

func TestASenderDoesNotRetryARefusedToken(t *testing.T) {
	_, err := startSender(t, SendOptions{Token: "wrong"}, startStation(t, nil).url).Send(t.Context(), make([]Reading, 1))
	if refusal, ok := errors.AsType[*StreamRefusal](err); !ok || refusal.Code != http.StatusUnauthorized {
		t.Errorf("got %v", err)
	}
}

func TestASenderGivesUpWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	station := startStation(t, func(Reading) Verdict { cancel(); return Unknown })
	verdicts, err := startSender(t, SendOptions{Token: stationToken}, station.url).Send(ctx, make([]Reading, 1))
	if !errors.Is(err, context.Canceled) || verdicts[0] != Unknown {
		t.Errorf("got %v, %v", verdicts, err)
	}
}

func TestAStreamBoundsItsBacklogAndSettlesItWhenClosed(t *testing.T) {
	stream, err := DialStream(t.Context(), startStation(t, nil).url, SendOptions{Token: stationToken, Backlog: 3})
	if err != nil {
		t.Fatal(err)
	}
	var got []Verdict
	settled := func(v []Verdict) { got = append(got, v...) }
	if first, second := stream.Send(make([]Reading, 2), settled), stream.Send(make([]Reading, 2), settled); first != nil || second != ErrBacklog {
		t.Errorf("errors are %v and %v", first, second)
	}
	stream.Close()
	if !slices.Equal(got, []Verdict{Unknown, Unknown}) || stream.Send(nil, settled) == nil {
		t.Errorf("got %v, or could send after the end", got)
	}
}
