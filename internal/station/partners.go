package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A log that has lost its step of a slot transfer leaves those slots with no owner, or with two. The loss may be too short for the
// coordinators' record, and the other witnesses may have restarted. So the group at the other end is a witness as well.
// Each offer and ack has a signed note of its log, which the other end keeps in its own, and now and then sends back.

const returnNotesEvery = 5 * time.Second

// signedNote returns an encoded note of how far the log has got.
func (l *leader) signedNote() []byte {
	note := l.commitNote()
	node.SignNote(l.station.Notary, l.station.view, note)
	return wire.EncodeOnce((*wire.TransferNote)(note))
}

// returnNotes sends the other ends their notes, as long as a jump may have been kept that contradicts them.
func (l *leader) returnNotes(now node.Now) {
	if now.Mono < l.returnNotesAt {
		return
	}
	l.returnNotesAt = now.Mono + returnNotesEvery
	for _, peer := range l.ledger.Peers() {
		if note := decodeNote(l.ledger.NoteOf(peer)); note != nil && (note.Sealed > l.ledger.Sealed()-jumpsKeptS || l.ledger.HasOpenTransfers()) {
			l.returnNote(note)
		}
	}
}

// beforeReplacing sends back a note that may be about to be replaced by one from a later term, which may follow a loss.
func (l *leader) beforeReplacing(kept, next []byte) {
	if old, note := decodeNote(kept), decodeNote(next); old != nil && note != nil && old.Term != note.Term {
		l.returnNote(old)
	}
}

func (l *leader) returnNote(note *wire.TransferNote) {
	if g := l.station.view.Groups[note.Group]; g.Epoch == note.Epoch {
		for _, id := range g.Members {
			l.station.send(id.Name(), note)
		}
	}
}

func decodeNote(encoded []byte) *wire.TransferNote {
	m, _ := wire.Decode(encoded)
	note, _ := m.(*wire.TransferNote)
	return note
}

// receiveTransferNote believes a note only if one of the log's own stations has signed it.
func (s *Station) receiveTransferNote(from string, note wire.CommitNote) {
	i := slices.IndexFunc(s.members, func(m *member) bool { return m.log.ID == note.Group && m.log.Epoch == note.Epoch })
	if i < 0 {
		return
	}
	m := s.members[i]
	// It matters only if it contradicts a jump, or may contradict the next.
	if m.contradicted(note) < 0 && note.Sealed < m.ledger.Sealed() {
		return
	}
	if s.Notary == nil || s.view.HasPartIn(node.SignerOfNote(s.Notary, s.view, note), note.Group) {
		m.witnesses.notes["a transfer with "+from] = note
		m.testWitnesses()
	}
}
