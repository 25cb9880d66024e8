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

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ingest"
)

// A scriptedStation answers by a function, and never if it has none.
type scriptedStation struct {
	url    string
	server *httptest.Server
	status func(client.Reading) client.ReadingStatus

	mu       sync.Mutex
	received int
	times    schedule.Schedule
	writers  api.Writers
}

const stationToken = "secret"

func startStation(t *testing.T, status func(client.Reading) client.ReadingStatus) *scriptedStation {
	s := &scriptedStation{status: status}
	mux := access.NewRouter(access.NewKeyring(access.DigestOf(stationToken)))
	mux.Keyring().ApplyView(nil)
	senders := ingest.New(func(f func(node.Now)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		f(node.Now{})
	}, s)
	senders.Writers = func() api.Writers { return s.writers }
	senders.Mount(mux)
	s.server = mockserver.Start(mux)
	t.Cleanup(s.server.Close)
	s.url = s.server.URL
	return s
}

// The server sheds nothing in these tests.
func (*scriptedStation) Shed(node.Now, []client.Reading) []client.ReadingStatus { panic("shed") }
func (*scriptedStation) Invalid(int)                                            {}
func (*scriptedStation) MayDecode(int) bool                                     { return true }
func (*scriptedStation) Decoded(int)                                            {}
func (*scriptedStation) Refused(node.Now, int, []reading.Reading)               { panic("refused") }
func (*scriptedStation) LiveFrom(node.Now) int64                                { return 0 }

func (s *scriptedStation) Schedule() schedule.Schedule { return s.times }

func (s *scriptedStation) OfferWithProgress(_ node.Now, readings []client.Reading, _ func(int), settled func([]client.ReadingStatus)) {
	s.received += len(readings)
	if s.status == nil {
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
	dead := mockserver.Start(nil)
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

func TestASenderFillsInHeadingsUnlessItIsToldNotTo(t *testing.T) {
	for _, asGiven := range []bool{false, true} {
		var got []reading.Heading
		station := startStation(t, func(r client.Reading) client.ReadingStatus {
			got = append(got, r.Attributes.Heading())
			return client.Saved
		})
		north, _ := reading.HeadingOf(0)
		now := time.Now().Add(time.Minute).UnixMilli()
		readings := []client.Reading{{Time: now, Speed: 300, Attributes: reading.AttributesOf(north, reading.Bus)}, {Time: now + 1000}}
		_, err := startSender(t, client.SendOptions{Token: stationToken, NoHeadingFill: asGiven}, station.url).Send(t.Context(), readings)
		station.mu.Lock()
		if err != nil || got[0] != north || (got[1] == north) == asGiven || readings[1].Attributes != 0 {
			t.Errorf("as given: %v; the station got %v, the caller has %+v, and the error is %v", asGiven, got, readings, err)
		}
		station.mu.Unlock()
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

// liveReadings can be saved for the next hour, however slow the test is.
func liveReadings(n int) []client.Reading {
	return slices.Repeat([]client.Reading{{Time: time.Now().Add(time.Hour).UnixMilli()}}, n)
}

func always(status client.ReadingStatus) func(client.Reading) client.ReadingStatus {
	return func(client.Reading) client.ReadingStatus { return status }
}

func (s *scriptedStation) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.received
}

func connectedSender(t *testing.T, o client.SendOptions, stations ...*scriptedStation) *client.Sender {
	var urls []string
	for _, s := range stations {
		urls = append(urls, s.url)
	}
	o.Token = stationToken
	o.Timeout = time.Hour
	sender := startSender(t, o, urls...)
	if err := sender.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	return sender
}

func TestASenderLeavesASilentStationLongBeforeTheTimeout(t *testing.T) {
	silent := startStation(t, nil)
	sender := connectedSender(t, client.SendOptions{}, silent, startStation(t, always(client.Saved)))
	for range 2 {
		if statuses, err := sender.Send(t.Context(), liveReadings(1)); err != nil || statuses[0] != client.Saved || silent.count() != 1 {
			t.Errorf("got %v, %v, and the silent station was sent %d", statuses, err, silent.count())
		}
	}
}

func TestASenderGetsPastADistrictThatIsCutOffButAnswers(t *testing.T) {
	t.Parallel()
	for name, inDistrict := range map[string]func(client.Reading) client.ReadingStatus{
		"and saves nothing": always(client.Unknown),
		"and saves its own readings": func(r client.Reading) client.ReadingStatus {
			return []client.ReadingStatus{client.Unknown, client.Saved}[r.Vehicle]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stations []*scriptedStation
			for range 6 {
				stations = append(stations, startStation(t, inDistrict))
			}
			sender := connectedSender(t, client.SendOptions{}, append(stations, startStation(t, always(client.Saved)))...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			own := liveReadings(1)
			own[0].Vehicle = 1
			var feed sync.WaitGroup
			feed.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					sender.Submit(own, func([]client.ReadingStatus) {})
				}
			})
			if statuses, err := sender.Send(ctx, liveReadings(1)); err != nil || statuses[0] != client.Saved {
				t.Errorf("got %v, %v", statuses, err)
			}
			cancel()
			feed.Wait()
		})
	}
}

func TestTheAckOfASlowStationCountsAfterItsReadingsWentElsewhereToo(t *testing.T) {
	slow, other := startStation(t, always(client.Saved)), startStation(t, nil)
	sender := connectedSender(t, client.SendOptions{Silence: time.Millisecond}, slow, other)
	settled := make(chan client.ReadingStatus, 2)
	slow.mu.Lock()
	sender.Submit(liveReadings(1), func(statuses []client.ReadingStatus) { settled <- statuses[0] })
	for other.count() == 0 {
		time.Sleep(time.Millisecond)
	}
	slow.mu.Unlock()
	status := <-settled
	sender.Close()
	if status != client.Saved || len(settled) > 0 {
		t.Errorf("got %v, and then %d more", status, len(settled))
	}
}

func TestResendsInVainStayWithinTheBudget(t *testing.T) {
	const batches, size = 200, 100
	halfShed := func(r client.Reading) client.ReadingStatus {
		return []client.ReadingStatus{client.Saved, client.Shed}[r.Vehicle%2]
	}
	sender := connectedSender(t, client.SendOptions{Silence: time.Hour}, startStation(t, halfShed), startStation(t, halfShed))
	readings := liveReadings(size)
	for i := range readings {
		readings[i].Vehicle = uint64(i)
	}
	began := time.Now()
	for range batches {
		if statuses, err := sender.Send(t.Context(), readings); err != nil || statuses[0] != client.Saved || statuses[1] != client.Shed {
			t.Fatalf("got %v, %v", statuses[:2], err)
		}
	}
	free := (1 + uint64(time.Since(began)/time.Second)) * 2000
	if resent := sender.Resent(); resent > batches*size/2/10+free {
		t.Errorf("%d were resent, for %d saved", resent, batches*size/2)
	}
}

func TestAnUnknownStandsWhenTheResendIsShed(t *testing.T) {
	replies := []client.ReadingStatus{client.Unknown, client.Shed, client.Late}
	station := startStation(t, func(client.Reading) (status client.ReadingStatus) {
		status, replies = replies[0], replies[1:]
		return status
	})
	if statuses, err := connectedSender(t, client.SendOptions{}, station).Send(t.Context(), liveReadings(1)); err != nil || statuses[0] != client.Late {
		t.Errorf("got %v, %v", statuses, err)
	}
}

func TestABacklogDoesNotHoldUpLiveReadings(t *testing.T) {
	var order []bool
	station := startStation(t, func(r client.Reading) client.ReadingStatus {
		order = append(order, r.Time > 0)
		return client.Late
	})
	readings := append(make([]client.Reading, 10*client.MaxBatch), liveReadings(1)...)
	if _, err := connectedSender(t, client.SendOptions{}, station).Send(t.Context(), readings); err != nil || station.count() != len(readings) || !order[0] {
		t.Errorf("the live reading came at %d of %d; error %v", slices.Index(order, true), len(order), err)
	}
}

func TestASenderOutlastsAStationThatDoesNotKnowItsToken(t *testing.T) {
	stale := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	defer stale.Close()
	// The first two are dialled together, so the third is reached only after a refusal.
	sender := startSender(t, client.SendOptions{Token: stationToken}, stale.URL, stale.URL, startStation(t, always(client.Saved)).url)
	if statuses, err := sender.Send(t.Context(), liveReadings(1)); err != nil || statuses[0] != client.Saved {
		t.Errorf("got %v, %v", statuses, err)
	}
	if _, err := startSender(t, client.SendOptions{}, stale.URL, stale.URL).Send(t.Context(), liveReadings(1)); !client.RefusesToken(err) {
		t.Errorf("where every station refuses, got %v", err)
	}
}

func TestEarlySettlesAReadingWithAWrongDateThatWasUnknown(t *testing.T) {
	status := client.Unknown
	station := startStation(t, func(client.Reading) client.ReadingStatus {
		defer func() { status = client.Early }()
		return status
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	statuses, err := connectedSender(t, client.SendOptions{}, station).Send(ctx, []client.Reading{{Time: time.Now().UnixMicro()}})
	if err != nil || statuses[0] != client.Early {
		t.Errorf("got %v, %v", statuses, err)
	}
}

func TestConnectDoesNotWaitForASilentStation(t *testing.T) {
	t.Parallel()
	silent := mockserver.Start(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	t.Cleanup(silent.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sender := startSender(t, client.SendOptions{Token: stationToken, Timeout: 5 * time.Second}, silent.URL, startStation(t, always(client.Saved)).url)
	if err := sender.Connect(ctx); err != nil {
		t.Error(err)
	}
}
