package ingest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// limitedStation knows the tokens "root" and "limited".
func limitedStation(limits api.Limits) *fakeStation {
	keyring := access.NewKeyring(access.DigestOf("root"))
	record, _ := json.Marshal(access.Record{
		Token: api.Token{Name: "limited", Grant: api.Grant{Rights: []string{api.RightSend}, Limits: limits}}, Digest: access.DigestOf("limited"),
	})
	keyring.ApplyView(map[string][]byte{access.RecordPrefix + "limited": record})
	return newStationWith(keyring)
}

func TestAStreamOverItsRateIsHeldBackAndOthersAreNot(t *testing.T) {
	s := limitedStation(api.Limits{BytesInPerS: 1})
	url := s.listen(t)
	stream := dial(t, url, client.SendOptions{Token: "limited"})
	for range 100 {
		stream.Send(make([]client.Reading, 1000), func([]client.ReadingStatus) {})
	}
	var done sync.WaitGroup
	sendChecked(t, dial(t, url, client.SendOptions{Token: "root"}), &done, 1)
	done.Wait()
	time.Sleep(50 * time.Millisecond)
	s.do(func(node.Now) {
		if len(s.offered) != 1 {
			t.Errorf("%d readings were taken at one byte a second", len(s.offered)-1)
		}
	})
}

func TestAStreamThatIsHeldBackLosesNothing(t *testing.T) {
	s := limitedStation(api.Limits{BytesInPerS: 4 << 20})
	server := newCollectableTLSServer(s.mux)
	defer server.Close()
	stream := dial(t, server.URL, client.SendOptions{Token: "limited", Timeout: time.Minute, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			s.do(s.Collect)
		}
	}()
	var done sync.WaitGroup
	for range 16 {
		sendChecked(t, stream, &done, batch.MaxReadings)
	}
	done.Wait()
}

func TestATokenCannotTakeTheWholeMemoryBudget(t *testing.T) {
	s := limitedStation(api.Limits{BodyBytes: 4 << 10, BytesInPerS: 1 << 30})
	url := s.listen(t)
	post := func(token string, invalid int) int {
		request, _ := http.NewRequest(http.MethodPost, url+"/v1/readings", strings.NewReader(`{"readings":[`+strings.Repeat("1,", invalid)+`1]}`))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		return response.StatusCode
	}
	got := [...]int{post("limited", 1000), post("root", 1000), post("limited", 3000), post("limited", 10)}
	if want := [...]int{503, 200, 413, 200}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func (s *fakeStation) limited(t *testing.T) *access.Principal {
	p, err := s.mux.Keyring().Find(t.Context(), "limited")
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestABacklogThatATokensRateHasMadeLateIsShedAtAFractionOfItsCost(t *testing.T) {
	const hour = 3600 // bytes
	s := limitedStation(api.Limits{BytesInPerS: 1})
	s.liveFrom = 1000
	p := s.limited(t)
	offer := func(millis int64, bytes int) {
		p.ChargeInput(bytes)
		s.newOffer(p).start(node.Now{}, []client.Reading{{Time: millis}, {Time: millis}, {Time: 5000}}, bytes)
	}
	offer(999, 0)
	if s.shed > 0 {
		t.Error("a token that is within its rate may ask about old readings")
	}
	offer(999, 4*hour)
	if s.shed != 3 {
		t.Errorf("over the rate, %d readings of a late batch were shed", s.shed)
	}
	offer(1000, 0)
	if s.shed != 3 {
		t.Error("a live batch was shed")
	}
	p.ChargeInput(-hour)
	if p.InputExhausted() {
		t.Error("the late batch cost more than a quarter of its bytes")
	}
}

func TestTokensThatTakeAllTheyCanLeaveRoomForAnother(t *testing.T) {
	room := shares{limit: maxWaiting}
	token := func() *access.Principal { return limitedStation(api.Limits{}).limited(t) }
	for range 8 {
		for p := token(); room.take(p, batch.MaxReadings); {
		}
	}
	if !room.take(token(), 1000) {
		t.Errorf("eight tokens hold %d of %d", room.total, room.limit)
	}
}

func TestInvalidReadingsAreNotKeptWhileTheirTokenPaysForThem(t *testing.T) {
	s := limitedStation(api.Limits{BytesInPerS: 1})
	memory := &reservation{server: s.Server, principal: s.limited(t)}
	refused := make(chan error)
	go func() {
		_, err := memory.decode([]byte(`{"readings":[`+strings.Repeat("0,", 140_000)+`0]}`), decodeRequest)
		refused <- err
	}()
	select {
	case err := <-refused:
		if err != errOverloaded || !memory.principal.InputExhausted() {
			t.Errorf("got %v, or the token was not charged", err)
		}
	case <-time.After(time.Minute):
		t.Error("the station still holds them")
	}
}

func TestASenderFarAboveItsRateHasSomeReadingsSaved(t *testing.T) {
	t.Parallel()
	long.Only(t, "it sends for six seconds")
	const rate, tick, lasts = 100_000, 100 * time.Millisecond, 6 * time.Second
	s := limitedStation(api.Limits{BytesInPerS: rate})
	stream := dial(t, s.listen(t), client.SendOptions{Token: "limited", Timeout: time.Minute})
	for began := time.Now(); time.Since(began) < lasts; time.Sleep(tick) {
		now := time.Now().UnixMilli()
		s.do(func(node.Now) { s.liveFrom = now - 1000 })
		stream.Send(slices.Repeat([]client.Reading{{Time: now}}, 4000), func([]client.ReadingStatus) {}) // about ten times the rate
	}
	s.do(func(node.Now) {
		if behind := s.liveFrom - s.offered[len(s.offered)-1].Time; behind > 1000 {
			t.Errorf("the last reading that was taken has been too old for %d ms", behind)
		}
	})
}

func TestTokensWithLargeBodiesLeaveMemoryForAnother(t *testing.T) {
	s := newStation()
	reserve := func() *reservation {
		return &reservation{server: s.Server, principal: limitedStation(api.Limits{}).limited(t)}
	}
	for range 8 {
		for memory := reserve(); memory.take(64<<10) == nil; {
		}
	}
	if err := reserve().take(minBodyBytes); err != nil {
		t.Error(err)
	}
}

func TestATokensLargeBodiesAreDecodedOneAtATime(t *testing.T) {
	s := limitedStation(api.Limits{})
	p := s.limited(t)
	var decoding atomic.Int32
	var done sync.WaitGroup
	for range 8 {
		done.Go(func() {
			s.decodeInTurn(p, make([]byte, smallBodyBytes+1), func([]byte) (submission, error) {
				if decoding.Add(1) > 1 {
					t.Error("two are decoded at once")
				}
				time.Sleep(5 * time.Millisecond)
				decoding.Add(-1)
				return submission{}, nil
			})
		})
	}
	done.Wait()
}

func TestTheStationIsToldOfJSONThatIsRefusedUnread(t *testing.T) {
	s := newStation()
	s.bodies.TryAcquire(maxBodiesBytes)
	const one = `{"vehicle":1,"time_ms":1800000000000,"lon":24.941234,"lat":60.171234,"speed_mps":12.5}`
	response := httptest.NewRecorder()
	s.mux.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/v1/readings", strings.NewReader(`{"readings":[`+strings.Repeat(one+",", 999)+one+`]}`)))
	if response.Code != http.StatusServiceUnavailable || s.refused < 1000 || s.refused > 1200 {
		t.Errorf("1,000 readings got %d, and the station was told of %d", response.Code, s.refused)
	}
}

func TestAllTokensTogetherShedOnlySoMuchOfTheirBacklogsAtNoCharge(t *testing.T) {
	const bytes = freeStaleBytes / 8
	s := newStation()
	for _, now := range []node.Now{{Mono: time.Minute}, {Mono: time.Minute + time.Second}} {
		var charges []int
		for _, st := range []*stream{nil, {}, {}, {}, {}, {}} { // the first is a message in JSON
			charges = append(charges, (&offer{server: s.Server, stream: st}).staleCharge(now, bytes))
		}
		if want := []int{0, 0, 0, 0, 0, bytes / staleDiscount}; !slices.Equal(charges, want) {
			t.Errorf("at %v they cost %v, want %v", now.Mono, charges, want)
		}
	}
}

func TestJSONThatTheStationHasNoTimeForIsRefusedAndCounted(t *testing.T) {
	const body = `{"readings":[{"vehicle":1,"time_ms":1800000000000,"lon":24.941234,"lat":60.171234,"speed_mps":12.5}]}`
	for _, length := range []int64{int64(len(body)), -1} {
		s := newStation()
		s.noTime.Store(true)
		request, response := httptest.NewRequest(http.MethodPost, "/v1/readings", strings.NewReader(body)), httptest.NewRecorder()
		request.ContentLength = length
		s.mux.ServeHTTP(response, request)
		if response.Code != http.StatusServiceUnavailable || s.refused != 2 {
			t.Errorf("with a length of %d it got %d, and the station was told of %d readings", length, response.Code, s.refused)
		}
	}
}

func TestJSONThatIsRefusedUndecodedIsPlacedLikeItsTokensLastReadings(t *testing.T) {
	s := limitedStation(api.Limits{})
	post := func(token string, speed int) {
		body := fmt.Sprintf(`{"readings":[{"vehicle":"a","time_ms":1800000000000,"lon":24.941234,"lat":60.171234,"speed_mps":%d}]}`, speed)
		request := httptest.NewRequest(http.MethodPost, "/v1/readings", strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+token)
		s.mux.ServeHTTP(httptest.NewRecorder(), request)
	}
	post("limited", 1)
	post("root", 2)
	s.noTime.Store(true)
	post("limited", 3)
	if len(s.refusedLike) != 1 || s.refusedLike[0].Speed != 100 {
		t.Errorf("the station was told that they lie like %v", s.refusedLike)
	}
}

func TestTheStationIsToldOfAnMQTTPacketThatIsRefusedUndecoded(t *testing.T) {
	s := newStation()
	s.noTime.Store(true)
	d := s.connect5(t)
	(&packets.Publish{PacketID: 1, QoS: 1, Topic: ReadingsTopic, Payload: make([]byte, 1000*jsonReadingBytes)}).WriteTo(d)
	ack := expect5[*packets.Puback](d)
	s.do(func(node.Now) {
		if ack.ReasonCode != sendAgain || s.refused != 1001 {
			t.Errorf("got %v, and the station was told of %d readings", ack, s.refused)
		}
	})
}

func TestATokenPaysForTheWholeOfABodyThatItOnlyAnnounces(t *testing.T) {
	for _, noTime := range []bool{true, false} { // It counts as refused readings, or it takes the time that others need.
		s := limitedStation(api.Limits{BytesInPerS: 1000}) // at which that takes an hour
		s.noTime.Store(noTime)
		request := httptest.NewRequest(http.MethodPost, "/v1/readings", strings.NewReader(""))
		request.Header.Set("Authorization", "Bearer limited")
		request.ContentLength = 4 << 20
		s.mux.ServeHTTP(httptest.NewRecorder(), request)
		if !s.limited(t).InputExhausted() {
			t.Errorf("it cost nothing, and the station was told of %d readings", s.refused)
		}
	}
}
