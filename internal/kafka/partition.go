package kafka

import (
	"math"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// endSlack is how near to a partition's end a fetch must come for the source to have caught up.
	endSlack = 16
	// maxUncommitted is how many readings of one transaction wait for its end. Later ones could hardly be in time.
	maxUncommitted = 1 << 20
)

type topicPartition struct {
	topic  string
	number int32
}

// A partition is what the source knows of one from its earlier fetches.
//
// A broker that is asked only for committed messages holds back everything behind a transaction that is open, so one producer that
// hangs would make all the others' readings late. The source asks for all messages, and holds back only those of that transaction.
type partition struct {
	next     int64 // the offset that follows the last fetch
	caughtUp bool  // that fetch reached the end

	open map[int64]*transaction // by producer
}

// A transaction is the readings that a producer has neither committed nor aborted yet.
type transaction struct {
	first    kgo.EpochOffset
	readings []reading.Reading
}

// take decodes a fetch, and returns the readings to send. Those of a backlog are left out if they are older than oldestUseful.
func (p *partition) take(fetch kgo.FetchPartition, decode Decoder, oldestUseful int64, tally *Tally) []reading.Reading {
	if fetch.Records[0].Offset != p.next {
		p.open = nil // their ends may be among the messages that were skipped, or that another source has read
	}
	p.next = fetch.Records[len(fetch.Records)-1].Offset + 1
	wasAtEnd := p.caughtUp
	if p.caughtUp = p.next+endSlack >= fetch.HighWatermark; wasAtEnd && p.caughtUp {
		oldestUseful = math.MinInt64
	}
	live := make([]reading.Reading, 0, len(fetch.Records))
	var tooOld int64
	for _, record := range fetch.Records {
		for _, r := range p.committedBy(record, decode, tally) {
			if r.Time >= oldestUseful {
				live = append(live, r)
			} else {
				tooOld++
			}
		}
	}
	tally.add(TooOld, tooOld)
	return live
}

// committedBy returns the readings of an ordinary message, or those of the transaction that a marker commits.
func (p *partition) committedBy(record *kgo.Record, decode Decoder, tally *Tally) []reading.Reading {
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

// resumeAt returns where another source would have to begin, once all before next is settled.
func (p *partition) resumeAt(next kgo.EpochOffset) kgo.EpochOffset {
	for _, t := range p.open {
		if t.first.Offset < next.Offset {
			next = t.first
		}
	}
	return next
}

// skipTo gives up the messages before an offset, and returns how many there are, with the readings of open transactions.
func (p *partition) skipTo(offset int64) (skipped int64) {
	skipped = offset - p.next
	for _, t := range p.open {
		skipped += int64(len(t.readings))
	}
	p.next, p.open = offset, nil
	return skipped
}
