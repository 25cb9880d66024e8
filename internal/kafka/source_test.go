package kafka

import (
	"log"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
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

func TestOldReadingsAreSentOnlyOnceTheSourceHasCaughtUp(t *testing.T) {
	old := reading.Reading{Time: time.Now().Add(-time.Minute).UnixMilli()}
	s := &Source{Stations: &Stations{city: new(city.City)}, Tally: NewTally(), Decode: func([]byte) ([]reading.Reading, []error) {
		return []reading.Reading{old}, nil
	}}
	for offset, want := range []int{0, 1, 1} {
		partition := kgo.FetchPartition{HighWatermark: int64(offset) + 1, LastStableOffset: int64(offset) + 1, Records: []*kgo.Record{{Offset: int64(offset)}}}
		fetches := kgo.Fetches{{Topics: []kgo.FetchTopic{{Topic: "readings", Partitions: []kgo.FetchPartition{partition}}}}}
		if got, _ := s.read(t.Context(), fetches); len(got) != want {
			t.Errorf("of fetch %d, %d readings are sent", offset, len(got))
		}
	}
}

func TestASourceHasCaughtUpThoughATransactionIsOpen(t *testing.T) {
	old := reading.Reading{Time: time.Now().Add(-time.Minute).UnixMilli()}
	s := &Source{Stations: &Stations{city: new(city.City)}, Tally: NewTally(), Decode: func([]byte) ([]reading.Reading, []error) {
		return []reading.Reading{old}, nil
	}}
	for offset, want := range []int{0, 1, 1} {
		next := int64(offset) + 1
		partition := kgo.FetchPartition{LastStableOffset: next, HighWatermark: next + 1000, Records: []*kgo.Record{{Offset: int64(offset)}}}
		fetches := kgo.Fetches{{Topics: []kgo.FetchTopic{{Topic: "readings", Partitions: []kgo.FetchPartition{partition}}}}}
		if got, _ := s.read(t.Context(), fetches); len(got) != want {
			t.Errorf("of fetch %d, %d readings are sent", offset, len(got))
		}
	}
}
