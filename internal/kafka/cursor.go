package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/model/reading"
)

// maxUncommitted is how many readings of one transaction wait in memory for its end. A larger one is read again once it is committed.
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
	at       *hold // at next
	caughtUp bool  // the last fetch reached the end

	open   []*transaction
	reread []offsetRange // committed transactions that were too large to keep, for the backlog
}

// A transaction is the readings that a producer has neither committed nor aborted yet.
type transaction struct {
	producer int64
	first    *hold
	readings []reading.Reading
	tooLarge bool // its readings are not kept
}

// includes reports whether a message or a marker is of this transaction. After a cursor has gone back, it may be of an earlier one.
func (t *transaction) includes(record *kgo.Record) bool {
	return t.producer == record.ProducerID && t.first.Offset <= record.Offset
}

// passCompacted moves the cursor over a gap before a fetch, if compaction made the gap and not retention. Compaction leaves the markers of
// transactions in the log, so the open transactions can stay open. After any other gap, take drops them.
func (p *cursor) passCompacted(fetch kgo.FetchPartition) {
	if fetch.LogStartOffset <= p.next {
		p.next = max(p.next, fetch.Records[0].Offset)
	}
}

// take decodes the wanted messages of a fetch. The caller gets their readings, and the range from which they could be read again.
func (p *cursor) take(records []*kgo.Record, wanted func(offset int64) bool, decode Decoder, tally *Tally) ([]reading.Reading, offsetRange) {
	first, last := records[0], records[len(records)-1]
	if p.at == nil || first.Offset != p.next {
		// The ends of open transactions may be among the messages that the broker no longer has.
		p.moveTo(kgo.EpochOffset{Epoch: first.LeaderEpoch, Offset: first.Offset}).from.release()
	}
	read := offsetRange{p.at, last.Offset + 1}
	readings := make([]reading.Reading, 0, len(records))
	for _, record := range records {
		if record.Attrs.IsControl() {
			readings = append(readings, p.end(record, &read)...)
		} else if wanted(record.Offset) && len(record.Value) > 0 { // A tombstone has no value.
			decoded, problems := decode(record.Value)
			for _, err := range problems {
				tally.addBad(record, err)
			}
			if record.Attrs.IsTransactional() && !p.ledger.isCommitted(record) {
				p.holdBack(record, decoded)
			} else {
				readings = append(readings, decoded...)
			}
		}
	}
	p.next, p.at = read.until, p.ledger.hold(kgo.EpochOffset{Epoch: last.LeaderEpoch, Offset: read.until})
	return readings, read
}

// holdBack adds a message's readings to its transaction.
func (p *cursor) holdBack(record *kgo.Record, readings []reading.Reading) {
	i := slices.IndexFunc(p.open, func(t *transaction) bool { return t.includes(record) })
	if i < 0 {
		i = len(p.open)
		p.open = append(p.open, &transaction{producer: record.ProducerID, first: p.ledger.hold(kgo.EpochOffset{Epoch: record.LeaderEpoch, Offset: record.Offset})})
	}
	if t := p.open[i]; t.tooLarge || len(t.readings) >= maxUncommitted {
		t.readings, t.tooLarge = nil, true
	} else {
		t.readings = append(t.readings, readings...)
	}
}

// end handles a transaction's commit or abort marker. After a commit it returns the readings that were held back, and extends read back to
// the transaction's first message, so that they are read again if they cannot be settled. A transaction that was too large to keep is put
// in reread instead.
func (p *cursor) end(marker *kgo.Record, read *offsetRange) (committed []reading.Reading) {
	var key kmsg.ControlRecordKey
	commits := key.ReadFrom(marker.Key) == nil && key.Type == kmsg.ControlRecordKeyTypeCommit
	p.open = slices.DeleteFunc(p.open, func(t *transaction) bool {
		switch {
		case !t.includes(marker):
			return false
		case !commits:
			t.first.release()
		case t.tooLarge:
			p.ledger.noteCommitted(commit{t.producer, t.first.Offset, marker.Offset})
			p.reread = append(p.reread, offsetRange{t.first, marker.Offset})
		default:
			committed, read.from = append(committed, t.readings...), lower(read.from, t.first)
		}
		return true
	})
	return committed
}

// takeReread returns the ranges that have to be read again, with their holds.
func (p *cursor) takeReread() (ranges []offsetRange) {
	ranges, p.reread = p.reread, nil
	return ranges
}

// jumpTo moves on to an offset, and returns the range that is left unread. It includes the transactions that were open.
func (p *cursor) jumpTo(offset int64) offsetRange {
	return p.moveTo(kgo.EpochOffset{Epoch: -1, Offset: offset})
}

// moveTo is jumpTo for an offset whose leader epoch may be known. The range takes over the cursor's old hold.
func (p *cursor) moveTo(to kgo.EpochOffset) offsetRange {
	left := offsetRange{p.at, to.Offset}
	for _, t := range p.open {
		left.from = lower(left.from, t.first)
	}
	p.next, p.open, p.at = to.Offset, nil, p.ledger.hold(to)
	return left
}
