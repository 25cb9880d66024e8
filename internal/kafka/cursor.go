package kafka

import (
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/model/reading"
)

// maxUncommitted is how many readings of one transaction wait for its end.
const maxUncommitted = 1 << 20

type topicPartition struct {
	topic  string
	number int32
}

// A cursor is a reader's place in a partition.
//
// A broker that is asked only for committed messages holds back everything behind a transaction that is open, so one producer that
// hangs would make all the others' readings late. The source asks for all messages, and holds back only those of that transaction.
type cursor struct {
	ledger   *ledger
	next     int64 // the offset that follows the last fetch
	at       *hold // where another source would have to begin, once all that was taken is settled
	caughtUp bool  // the last fetch reached the end

	open map[int64]*transaction // by producer
}

// A transaction is the readings that a producer has neither committed nor aborted yet.
type transaction struct {
	first    kgo.EpochOffset
	readings []reading.Reading
}

// take decodes the wanted messages of a fetch. The caller gets their readings, and the span from which they could be read again.
func (p *cursor) take(records []*kgo.Record, wanted func(offset int64) bool, decode Decoder, tally *Tally) ([]reading.Reading, span) {
	first, last := records[0], records[len(records)-1]
	if first.Offset != p.next {
		p.open = nil // their ends may be among the messages that the broker no longer has
	}
	from := p.at
	if from == nil || first.Offset < from.Offset {
		from = p.ledger.hold(kgo.EpochOffset{Epoch: first.LeaderEpoch, Offset: first.Offset})
		p.at.release()
	}
	readings := make([]reading.Reading, 0, len(records))
	for _, record := range records {
		if record.Attrs.IsControl() || wanted(record.Offset) {
			readings = append(readings, p.committedBy(record, decode, tally)...)
		}
	}
	p.next = last.Offset + 1
	resumeAt := kgo.EpochOffset{Epoch: last.LeaderEpoch, Offset: p.next}
	for _, t := range p.open {
		if t.first.Offset < resumeAt.Offset {
			resumeAt = t.first
		}
	}
	p.at = p.ledger.hold(resumeAt)
	return readings, span{from, p.next}
}

// committedBy returns the readings of an ordinary message, or those of the transaction that a marker commits.
func (p *cursor) committedBy(record *kgo.Record, decode Decoder, tally *Tally) []reading.Reading {
	if record.Attrs.IsControl() {
		ended := p.open[record.ProducerID]
		delete(p.open, record.ProducerID)
		var marker kmsg.ControlRecordKey
		if ended == nil || marker.ReadFrom(record.Key) != nil || marker.Type != kmsg.ControlRecordKeyTypeCommit {
			return nil
		}
		return ended.readings
	}
	readings, problems := decode(record.Value)
	for _, err := range problems {
		tally.addBad(record, err)
	}
	if !record.Attrs.IsTransactional() {
		return readings
	}
	t := p.open[record.ProducerID]
	if t == nil {
		if p.open == nil {
			p.open = map[int64]*transaction{}
		}
		t = &transaction{first: kgo.EpochOffset{Epoch: record.LeaderEpoch, Offset: record.Offset}}
		p.open[record.ProducerID] = t
	}
	if len(t.readings) < maxUncommitted {
		t.readings = append(t.readings, readings...)
	} else {
		tally.add(TooOld, int64(len(readings)))
	}
	return nil
}

// jumpTo moves on to an offset, and returns the span that is left unread. It includes the transactions that were open.
func (p *cursor) jumpTo(offset int64) span {
	left := span{p.at, offset}
	p.next, p.open, p.at = offset, nil, p.ledger.hold(kgo.EpochOffset{Epoch: -1, Offset: offset})
	return left
}

// skipTo gives up the messages before an offset, and returns how many there are, with the readings of open transactions.
func (p *cursor) skipTo(offset int64) (skipped int64) {
	skipped = offset - p.next
	for _, t := range p.open {
		skipped += int64(len(t.readings))
	}
	p.jumpTo(offset).from.release()
	return skipped
}
