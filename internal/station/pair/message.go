package pair

import (
	"encoding/binary"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

type kind uint8

const (
	// From the writer to the backup. Each also carries the digests of the seals that are not yet acknowledged, which follow link.
	kindBatch kind = iota // the entries, mark and end of the batch numbered index
	kindProbe             // nothing new: index is the last that was sent
	// a probe that asks the backup to take over, since the writer's disk has stalled or it hears nobody
	kindYield

	// From the backup. It has synced the batch numbered index, and sealed link.Second.
	kindAck
	kindGap // asks for the batches after index again

	kindAsk      // to the spare: would it accept a proposal with this mark? Index is the sender's monotonic time.
	kindWilling  // its reply, with the same index
	kindProposal // to the spare: a whole log, for the term and pair that the message names
	kindTerm     // tells a member that its term is over

	kindNote  // asks for a note of mark. Link is the newest final seal.
	kindNoted // mark is synced as a note
	kindBegin // from the writer of the epoch before: this epoch begins at first

	kindWantCopy // between the stations of a fenced epoch: asks for the wanted log, which kindCopy brings
	kindCopy
	kindStored // what a member keeps on disk beside its entries
)

// A message has the same fields whatever its kind. Its term and pair are the newest that the sender knows.
type message struct {
	kind             kind
	id               epoch.ID
	term             term
	index            uint64
	first, end, mark reading.Second
	link             epoch.Link

	// From a writer: when its next message and its next round are due, and how late a message may be.
	next, nextRound, patience time.Duration
	// In an ack, how long the sync took. In a question to the spare, by how long the partner is overdue.
	took time.Duration

	digests []epoch.Hash
	entries []wal.Entry
}

var le = binary.LittleEndian

func (m *message) appendTo(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint32(append(b, byte(m.kind)), uint32(m.id.Group)), m.id.Number)
	b = append(le.AppendUint32(b, m.term.number), byte(m.term.writer), byte(m.term.backup))
	b = le.AppendUint64(b, m.index)
	for _, s := range [...]reading.Second{m.first, m.end, m.mark} {
		b = le.AppendUint64(b, uint64(s))
	}
	b = appendLink(b, m.link)
	for _, d := range [...]time.Duration{m.next, m.nextRound, m.patience, m.took} {
		b = le.AppendUint16(b, uint16(min(max(d.Milliseconds(), 0), 1<<16-1)))
	}
	b = le.AppendUint32(le.AppendUint32(b, uint32(len(m.digests))), uint32(len(m.entries)))
	for i := range m.digests {
		b = append(b, m.digests[i][:]...)
	}
	for _, e := range m.entries {
		b = append(le.AppendUint32(le.AppendUint64(b, uint64(e.Second)), uint32(len(e.Data))), e.Data...)
	}
	return b
}

func appendLink(b []byte, l epoch.Link) []byte {
	return append(le.AppendUint64(b, uint64(l.Second)), l.Head[:]...)
}

// readMessage returns a message whose entries share the reader's memory.
func readMessage(r *wal.Reader) (m message) {
	m.kind = kind(r.Uint8())
	m.id = epoch.ID{Group: city.StationID(r.Uint32()), Number: r.Uint32()}
	m.term = term{r.Uint32(), int(r.Uint8()), int(r.Uint8())}
	m.index = r.Uint64()
	m.first, m.end, m.mark = r.Second(), r.Second(), r.Second()
	m.link = readLink(r)
	for _, d := range [...]*time.Duration{&m.next, &m.nextRound, &m.patience, &m.took} {
		*d = time.Duration(r.Uint16()) * time.Millisecond
	}
	digests, entries := r.Uint32(), r.Uint32()
	if entries > maxLogBytes/entryOverhead {
		*r = wal.Reader{Failed: true}
	}
	for ; digests > 0 && !r.Failed; digests-- {
		m.digests = append(m.digests, readHash(r))
	}
	for ; entries > 0 && !r.Failed; entries-- {
		m.entries = append(m.entries, wal.Entry{Second: r.Second(), Data: r.Bytes(r.Uint32())})
	}
	return m
}

func readHash(r *wal.Reader) (h epoch.Hash) {
	copy(h[:], r.Bytes(uint32(len(h))))
	return h
}

func readLink(r *wal.Reader) epoch.Link { return epoch.Link{Second: r.Second(), Head: readHash(r)} }
