package kafka

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/model/reading"
)

// partitionOf has a message for each letter: p is plain, t is in a transaction, and c and a commit and abort that.
func partitionOf(kinds string) (records []*kgo.Record) {
	for offset, kind := range kinds {
		r := &kgo.Record{Offset: int64(offset), Value: []byte{byte(offset)}, ProducerID: 7}
		r.Attrs = kgo.NewRecordAttrs(kgo.RecordAttrsOpts{Transactional: kind != 'p', Control: kind == 'c' || kind == 'a'})
		if kind == 'c' {
			r.Key = (&kmsg.ControlRecordKey{Type: kmsg.ControlRecordKeyTypeCommit}).AppendTo(nil)
		}
		records = append(records, r)
	}
	return records
}

// decodeAs gives so many readings for a message, whose vehicle is its offset.
func decodeAs(readings int) Decoder {
	return func(message []byte) ([]reading.Reading, []error) {
		return slices.Repeat([]reading.Reading{{Vehicle: uint64(message[0])}}, readings), nil
	}
}

// idleReplayer returns one whose consumer is never polled.
func idleReplayer(t *testing.T, s *Source) *replayer {
	s.Brokers = []string{"127.0.0.1:1"}
	s.Connection = []kgo.Opt{kgo.Dialer(func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed })}
	r, err := s.newReplayer(readsBacklog)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.consumer.Close)
	return r
}

func TestAnOpenTransactionHoldsBackNoOtherPartOfTheBacklog(t *testing.T) {
	s, records := newSource(), partitionOf("taptppptc")
	r, l := idleReplayer(t, s), s.ledgers.of(topicPartition{"readings", 0})
	for _, step := range []struct {
		from, until, end int64 // a new range, and how far the partition has grown
		want             []uint64
		settled          int64
	}{
		{3, 5, 5, []uint64{4}, 3},
		{6, 7, 7, []uint64{6}, 3},
		{0, 3, 7, []uint64{2}, 3}, // It goes back past the end of the producer's last transaction.
		{7, 8, 9, []uint64{3, 7}, 9},
	} {
		s.backlog.add(offsetRange{l.hold(kgo.EpochOffset{Offset: step.from}), step.until})
		r.assign()
		p := r.passes[l.topicPartition]
		readings, read := p.take(records[p.next:step.end], p.wants, decodeAs(1), s.Tally)
		read.from.release()
		settled, _ := l.settledUpTo()
		if !slices.EqualFunc(readings, step.want, func(r reading.Reading, want uint64) bool { return r.Vehicle == want }) || settled.Offset != step.settled {
			t.Fatalf("at %+v, %v are sent, and offset %d would be committed", step, readings, settled.Offset)
		}
	}
}

func TestATransactionThatIsTooLargeToKeepIsReadAgainIfItIsCommitted(t *testing.T) {
	const each = maxUncommitted / 2
	for kinds, want := range map[string]int{"tttc": 3 * each, "ttta": 0} {
		records, tally := partitionOf(kinds), NewTally()
		live := cursor{ledger: newLedger(topicPartition{})}
		readings, read := live.take(records, func(int64) bool { return true }, decodeAs(each), tally)
		read.from.release()
		if ranges := live.takeReread(); ranges != nil {
			if settled, _ := live.ledger.settledUpTo(); settled.Offset != 0 {
				t.Errorf("offset %d would be committed first", settled.Offset)
			}
			p := newPass(ranges)
			readings, _ = p.take(records, p.wants, decodeAs(each), tally)
		}
		if unsent := tally.Take().Outcomes; len(readings) != want || len(unsent) > 0 {
			t.Errorf("of %s, %d readings are sent, and %v are not", kinds, len(readings), unsent)
		}
	}
}

func TestATransactionOutlastsMessagesThatWereCompactedAway(t *testing.T) {
	s, records := newSource(reading.Reading{Time: time.Now().Add(time.Hour).UnixMilli()}), partitionOf("tppc")
	var sent []reading.Reading
	for _, offset := range []int64{0, 3} {
		fetches := lastMessage(offset)
		fetches[0].Topics[0].Partitions[0].Records[0] = records[offset]
		sent = append(sent, s.read(t.Context(), fetches).readings...)
	}
	if len(sent) != 1 {
		t.Errorf("%v are sent", sent)
	}
}
