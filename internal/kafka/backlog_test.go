package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

func TestAFloodOfOldReadingsIsLeftToTheBacklogAndIsNotCommittedBeforeThatIsSettled(t *testing.T) {
	s := newSource(reading.Reading{Time: time.Now().Add(time.Hour).UnixMilli()}, reading.Reading{Time: time.Now().Add(-time.Minute).UnixMilli()})
	s.Stations.city.Schedule, _ = schedule.New(500, 60, 3600).With([]int{3600_500}, 0)
	l := s.ledgers.of(topicPartition{"readings", 0})
	mustBeSettledUpTo := func(want int64) {
		t.Helper()
		if got, _ := l.settledUpTo(); got.Offset != want {
			t.Fatalf("offset %d would be committed, and not %d", got.Offset, want)
		}
	}
	var records []*kgo.Record
	for offset, full := range []int64{0, 1, 1, 0, 1, 0} {
		s.live.unsettled.Store(full * maxUnsettled)
		b := s.read(t.Context(), lastMessage(int64(offset)))
		b.ranges[0].from.release()
		if len(b.readings) != 2-int(full) {
			t.Fatalf("of message %d, %d readings are sent", offset, len(b.readings))
		}
		records = append(records, &kgo.Record{Offset: int64(offset), Value: []byte{byte(offset)}})
	}
	mustBeSettledUpTo(1)

	p := newPass(s.backlog.take()[0])
	var reread []byte
	decode := func(message []byte) ([]reading.Reading, []error) {
		reread = append(reread, message...)
		return nil, nil
	}
	_, first := p.take(records[1:4], p.wants, decode, s.Tally)
	halfway := p.isDone()
	_, second := p.take(records[4:], p.wants, decode, s.Tally)
	if !slices.Equal(reread, []byte{1, 2, 4}) || halfway || !p.isDone() {
		t.Fatalf("messages %v were read again", reread)
	}
	p.at.release()
	mustBeSettledUpTo(1)
	first.from.release()
	mustBeSettledUpTo(4)
	second.from.release()
	mustBeSettledUpTo(6)
}

func TestAnIntervalThatBeganInTheBacklogIsLeftToIt(t *testing.T) {
	var readings []reading.Reading
	for second := range int64(600) {
		readings = append(readings, reading.Reading{Time: time.Now().Add(time.Hour).UnixMilli() + 1000*second})
	}
	s := newSource(readings...)
	s.Thinner.Every, s.jumpedAt = time.Hour, time.Now()
	if b := s.read(t.Context(), lastMessage(0)); len(s.backlog.take()) != 1 || len(b.readings) == len(readings) {
		t.Errorf("right after a jump, the live reader chooses among %d readings", len(b.readings))
	}
	s.jumpedAt = time.Now().Add(-time.Hour)
	if b := s.read(t.Context(), lastMessage(1)); len(s.backlog.take()) != 0 || len(b.readings) != len(readings) {
		t.Errorf("an interval later, it chooses among %d readings", len(b.readings))
	}
}
