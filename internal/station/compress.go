package station

import (
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

// A leader compresses batches as it proposes them, with a dictionary of the vehicles in its earlier entries. That is
// safe because an entry is committed only if all before it are, and a new leader starts with an empty dictionary.

// dictionarySpan returns for how many seconds a dictionary lasts. A longer one saves few more bytes. But the log is
// compacted only where one ends, so vehicles' ids stay on disk up to this much longer, and a lookup reads this far back.
func (l *leader) dictionarySpan() reading.Second {
	return reading.Second(min(max(l.ledger.City.ResendHorizonS/6, 2), 10))
}

// proposeBatches proposes an entry of the backlog.
func (l *leader) proposeBatches(now node.Now, p proposal) bool {
	var order []uint32
	p.entry, order = ledger.BatchesEntry(l.encoder, l.compressed, p.uncompressed)
	l.compressed = p.entry
	if !l.propose(now, p) {
		l.encoder.Reset() // it has seen batches that the log will not have
		return false
	}
	i := 0
	for _, b := range p.batches {
		p.origins[i].order, order = order[:b.Len()], order[b.Len():]
		i++
	}
	return true
}

// endDictionary is called before a seal is proposed, and empties the dictionary if it is old. Groups take
// turns, since the second that follows costs more than twice the bytes. It reports false if the log had no room.
func (l *leader) endDictionary(now node.Now, through reading.Second) bool {
	span, turn := l.dictionarySpan(), reading.Second(uint32(l.log.ID))
	if (through+turn)/span == (l.sealing+turn)/span {
		return true
	}
	l.encoder.Reset()
	return l.proposeBatches(now, proposal{oldest: ownership.Forever})
}

// inSentOrder takes statuses in the order of a batch from the log, and returns them in the order in which its router sent it.
func (o origin) inSentOrder(statuses []reading.Status) []reading.Status {
	if o.order == nil {
		return statuses
	}
	sent := make([]reading.Status, len(statuses))
	for i, position := range o.order {
		sent[position] = statuses[i]
	}
	return sent
}
