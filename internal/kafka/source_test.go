package kafka

import (
	"errors"
	"log"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

func TestAWarningIsNotRepeatedAtEveryAttempt(t *testing.T) {
	var logged strings.Builder
	log.SetOutput(&logged)
	defer log.SetOutput(os.Stderr)
	var w warnings
	for range 5 {
		w.Log(kgo.LogLevelWarn, "no connection")
		w.Log(kgo.LogLevelWarn, "no group")
	}
	if strings.Count(logged.String(), "no connection") != 1 || strings.Count(logged.String(), "no group") != 1 {
		t.Error(logged.String())
	}
}

// newSource returns one whose messages all hold the same readings.
func newSource(readings ...reading.Reading) *Source {
	return &Source{
		Stations: &Stations{city: new(city.City)}, Tally: NewTally(), cursors: map[topicPartition]*cursor{}, live: reader{streaks: map[topicPartition]streak{}, headings: new(track.Filler)},
		Decode: func([]byte) ([]reading.Reading, []error) { return readings, nil },
	}
}

func lastMessage(offset int64) kgo.Fetches {
	partition := kgo.FetchPartition{HighWatermark: offset + 1, Records: []*kgo.Record{{Offset: offset, Value: []byte("{}")}}}
	return kgo.Fetches{{Topics: []kgo.FetchTopic{{Topic: "readings", Partitions: []kgo.FetchPartition{partition}}}}}
}

func TestOldReadingsAreSentOnlyOnceTheSourceHasCaughtUp(t *testing.T) {
	s := newSource(reading.Reading{Time: time.Now().Add(-time.Minute).UnixMilli()})
	for offset, want := range []int{0, 1, 1} {
		if got := s.read(t.Context(), lastMessage(int64(offset))).readings; len(got) != want {
			t.Errorf("of fetch %d, %d readings are sent", offset, len(got))
		}
	}
}

func TestAVehicleThatStopsKeepsItsHeading(t *testing.T) {
	soon, eastwards := time.Now().Add(time.Minute).UnixMilli(), reading.AttributesOf(91, reading.Car)
	s := newSource(reading.Reading{Time: soon, Speed: 300, Attributes: eastwards}, reading.Reading{Time: soon + 1000, Attributes: reading.AttributesOf(reading.NoHeading, reading.Car)})
	if got := s.read(t.Context(), lastMessage(0)).readings; len(got) != 2 || got[1].Attributes != eastwards {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyAnErrorThatWaitingCannotCureEndsTheSource(t *testing.T) {
	ofGroup := func(err error) kgo.FetchError { return kgo.FetchError{Err: &kgo.ErrGroupSession{Err: err}} }
	for _, c := range []struct {
		failure kgo.FetchError
		every   time.Duration
		want    string
	}{
		{ofGroup(kerr.GroupAuthorizationFailed), time.Second, "GROUP_AUTHORIZATION_FAILED"},
		{ofGroup(kerr.InconsistentGroupProtocol), 5 * time.Second, "another --group"},
		{ofGroup(kerr.InvalidSessionTimeout), time.Hour, "--session-timeout"},
		{kgo.FetchError{Topic: "readings", Partition: 2, Err: kerr.TopicAuthorizationFailed}, time.Second, "readings, partition 2: TOPIC_AUTH"},
		{kgo.FetchError{Topic: "readings", Err: errors.New("wrong checksum")}, time.Second, "wrong checksum"},
		{ofGroup(kerr.CoordinatorNotAvailable), time.Second, ""},
		{ofGroup(errors.New("connection refused")), time.Second, ""},
		{ofGroup(kerr.UnknownMemberID), time.Minute, ""},
	} {
		s, got := newSource(), ""
		for i := range time.Duration(30) {
			if err := s.handle(&s.live, []kgo.FetchError{c.failure}, time.Unix(1e9, 0).Add(i*c.every)); err != nil {
				got = err.Error()
			}
		}
		if (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("after %v every %v: %q", c.failure.Err, c.every, got)
		}
	}
}
