package ledger

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/observed"
)

// NoteEntry returns the entry that has every member put a note in the same frames. Seconds that are already sealed stay as they are.
func NoteEntry(n observed.Note) []byte { return encode(kindNote, n) }

func (l *Ledger) note(n observed.Note, _ Observer) { l.notes = append(l.notes, n) }

// unobserved is how a log or a snapshot of format 6 has a note of seconds without a writer.
type unobserved struct {
	_             struct{} `cbor:",toarray"`
	From, Through reading.Second
}

func (l *Ledger) markUnobserved(u unobserved, o Observer) {
	l.note(observed.Note{From: u.From, Through: u.Through, Unobserved: true}, o)
}

// shed is how those have a note of readings that were shed.
type shed struct {
	_        struct{} `cbor:",toarray"`
	Second   reading.Second
	Readings uint32
}

func (l *Ledger) countShed(s shed, o Observer) {
	l.note(observed.Note{From: s.Second, Through: s.Second, Shed: s.Readings}, o)
}
