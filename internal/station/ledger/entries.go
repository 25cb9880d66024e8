package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/observed"
	"github.com/gridline/gridline/internal/station/saved"
)

// The first byte of an entry is its kind.
const (
	plainEntry    = 1 + iota // batches, end to end, which may be delayed
	codedEntry               // how many seconds back its dictionary comes from, and what a packed.Encoder makes of batches
	loansEntry               // a row for each loan
	noteEntry                // an observed.Note
	attendedEntry            // a zero
	spelledEntry             // a coded entry's length u32, that entry, and the batches that it stands for
	shedEntry                // a row for each lot of delayed readings that were shed
	termEntry                // a writer's term u32
)

const minEntrySize = 2

// cutSpelled returns the entry that a writer has made, and its batches if they were spelled out for a new backup.
// So both members have the same arrivals.
func cutSpelled(entry []byte) (original, batches []byte) {
	if len(entry) == 0 || entry[0] != spelledEntry {
		return entry, nil
	}
	return cutEntry(entry[1:])
}

// The same vehicles report every second, so a dictionary of them halves the bytes of a reading. A second's first coded
// entry goes on with the dictionary as the coded entries of an earlier second have left it, and from then on that second gets
// only plain ones. So no second depends on a later one, and a sealed second stays readable whatever becomes of the open ones.
//
// The dictionary is emptied at the start of each period, and the log is read back and cut in whole periods.

// MaxPeriod is the most seconds that share a dictionary. A longer period would save few more bytes.
const MaxPeriod = 12

// maxSecondBytes bounds a second's batches, so that a false entry cannot take a station's memory.
const maxSecondBytes = 128 << 20

// maxCodedEntries likewise bounds its time, since each may move the whole dictionary. A second's further entries are plain.
const maxCodedEntries = 256

// Period returns the first and last of the seconds that share a dictionary with one. Vehicles' ids stay on disk up
// to that much beyond the resend horizon. Groups take turns, since the first second costs twice the bytes.
func (g *Group) Period(at reading.Second) (first, last reading.Second) {
	length := reading.Second(min(max(g.city.ResendHorizonS/5, 2), MaxPeriod))
	first = at - (at+reading.Second(uint32(g.id)))%length
	return first, first + length - 1
}

// A Log appends an entry to a second's, and keeps it. It reports false if it has no room.
type Log func(at reading.Second, entry []byte) bool

// log appends an entry to the second's.
func (s *Second) log(log Log, entry []byte) bool {
	ok := log(s.At, entry)
	if ok {
		s.noteArrived(entry)
	}
	return ok
}

// A Coder makes a writer's entries of readings.
type Coder struct {
	group   *Group
	encoder *packed.Encoder
	at      reading.Second // it codes no earlier second
	begun   bool           // that second has an entry of this dictionary

}

// NewCoder returns a coder with an empty dictionary. No second from first on may have a coded entry yet.
func (g *Group) NewCoder(first reading.Second) *Coder {
	c := &Coder{group: g, encoder: packed.NewEncoder(&g.city.Grid), at: first}
	c.encoder.EachBlock = saved.EachBlock
	return c
}

// Accept logs those readings of some checked batches of a second that the group can save, as one entry. It keeps no batch.
// A batch's statuses are nil if all its readings were saved, and hold once the log is durable. It reports false if there is no room.
// The dictionary is not moved on beyond the present second, since most readings would then have to do without it.
func (c *Coder) Accept(s *Second, batches []packed.Batch, present reading.Second, log Log) (statuses [][]reading.Status, ok bool) {
	statuses, accepted := make([][]reading.Status, len(batches)), make([]packed.Batch, 0, len(batches))
	for i, b := range batches {
		if statuses[i] = s.screen(b); statuses[i] != nil {
			b = savedOf(b, statuses[i])
		}
		if b.Len() > 0 {
			accepted = append(accepted, b)
		}
	}
	if len(accepted) == 0 {
		return statuses, true
	}
	if s.At < c.at || s.At > present || s.codedEntries == maxCodedEntries {
		return statuses, s.AddPlain(accepted, log)
	}
	size := packed.DecodedSize(accepted)
	if s.bytes+size > maxSecondBytes {
		return nil, false
	}
	var back reading.Second
	if first, _ := c.group.Period(s.At); c.at < first || !c.begun {
		c.encoder.Reset()
	} else {
		back = s.At - c.at
	}
	entry, blocks := c.encoder.Append([]byte{codedEntry, byte(back)}, s.buffer(size), accepted, s.readings.HasSorted)
	if c.at, c.begun = s.At, s.log(log, entry); !c.begun {
		c.at++ // It has seen batches that the log lacks.
		return nil, false
	}
	s.codedEntries++
	// The frame depends on the order of the readings, which must be the one in which they are decoded.
	for _, block := range blocks {
		known := screened
		if block.Distinct {
			known = distinct
		}
		if s.add(block.Batches, known) != nil {
			return nil, false
		}
	}
	return statuses, true
}

// AddPlain logs batches that have been screened, as they are. It keeps none, and reports false if there is no room.
func (s *Second) AddPlain(batches []packed.Batch, log Log) bool {
	entry := slices.Concat(append([]packed.Batch{{plainEntry}}, batches...)...)
	return s.bytes+len(entry) <= maxSecondBytes && s.log(log, entry) && s.add(entry[1:], screened) == nil
}

// savedOf returns a batch without the readings that were refused.
func savedOf(b packed.Batch, statuses []reading.Status) packed.Batch {
	rest := packed.NewBatch(make([]byte, len(b)), b.Second(), b.Block())
	for i, status := range statuses {
		if status == reading.Saved {
			rest = rest.Append(b.At(i))
		}
	}
	return rest
}

// knowledge is what this process has found out about some batches.
type knowledge uint8

const (
	unchecked knowledge = iota
	screened
	distinct // and as saved.Readings.AddSorted needs them
)

// add keeps batches that lie end to end.
func (s *Second) add(batches []byte, known knowledge) error {
	s.bytes += len(batches)
	for len(batches) > 0 {
		b, rest, err := packed.CutBatch(batches)
		if err != nil || known == unchecked && !s.couldAccept(b) {
			return errors.New("it has readings that the group could not have accepted")
		}
		s.hasDelayed = s.hasDelayed || b.Delayed()
		if batches = rest; known == distinct {
			s.readings.AddSorted(b)
			s.frame = nil
		} else if !b.Delayed() {
			s.readings.Add(b, nil)
			s.frame = nil
		}
	}
	return nil
}

// couldAccept cannot tell who owned the slots of delayed readings. They are screened again when their frames are made.
func (s *Second) couldAccept(b packed.Batch) bool {
	return b.Second() == s.At && (b.Delayed() && len(s.group.later) > 0 || !b.Delayed() && s.screen(b) == nil)
}

// A Reader makes seconds again from their entries, which may come from a station that is not honest.
// It is quickest if they are asked for in order. It can run in the background.
type Reader struct {
	group   *Group
	entries func(reading.Second) [][]byte

	decoder *packed.Decoder
	decoded *[]byte        // if set, the memory for all that it decodes
	at      reading.Second // the decoder has read the coded entries of this second, and of no later one
}

// NewReader returns a reader of a log. Entries must have those of the earlier seconds of the same period too.
func (g *Group) NewReader(entries func(reading.Second) [][]byte) *Reader {
	return &Reader{group: g, entries: entries, decoder: packed.NewDecoder(&g.city.Grid)}
}

// Replay returns the second that the log has, and keeps its entries.
func (r *Reader) Replay(at reading.Second) (*Second, error) {
	s := r.group.Open(at)
	for _, entry := range r.entries(at) {
		original, _ := cutSpelled(entry)
		s.noteArrived(original)
	}
	return s, r.each(at, func(kind byte, body []byte) (err error) {
		switch kind {
		case plainEntry:
			return s.add(body, unchecked)
		case loansEntry:
			return s.replayLoans(body)
		case noteEntry:
			n, err := observed.ReadNote(body)
			s.notes = append(s.notes, n)
			return err
		case shedEntry: // Only the arrivals have a use for it.
			return nil
		case termEntry:
			return s.replayTerm(body)
		case attendedEntry:
			s.attended = true
			return nil
		}
		return fmt.Errorf("its kind, %d, is unknown", kind)
	})
}

// Punctual returns the batches of a second's own readings, in the entries or the buffer.
// They replace the reader's own. It asks for no earlier second's if it has just read the one before.
func (r *Reader) Punctual(at reading.Second, entries func(reading.Second) [][]byte, buffer *[]byte) (batches []packed.Batch, err error) {
	r.entries, r.decoded, *buffer = entries, buffer, (*buffer)[:0]
	defer func() { r.entries, r.decoded = nil, nil }()
	err = r.each(at, func(kind byte, body []byte) error {
		for b, rest, err := packed.CutBatch(body); kind == plainEntry && err == nil; b, rest, err = packed.CutBatch(rest) {
			if !b.Delayed() {
				batches = append(batches, b)
			}
		}
		return nil
	})
	return batches, err
}

// Standalone returns entries that lead to the same second, and need no other's.
func (r *Reader) Standalone(at reading.Second) (entries [][]byte, err error) {
	err = r.each(at, func(kind byte, body []byte) error {
		head := []byte{kind}
		if original, _ := cutSpelled(r.entries(at)[len(entries)]); original[0] == codedEntry && len(r.group.later) > 0 {
			head = append(le.AppendUint32([]byte{spelledEntry}, uint32(len(original))), original...)
		}
		entries = append(entries, append(head, body...))
		return nil
	})
	return entries, err
}

// ReplayAlone returns the second that entries from Standalone lead to.
func (g *Group) ReplayAlone(at reading.Second, entries [][]byte) (*Second, error) {
	return g.NewReader(func(reading.Second) [][]byte { return entries }).Replay(at)
}

// each passes on a second's entries, with the coded ones made plain.
func (r *Reader) each(at reading.Second, take func(kind byte, body []byte) error) error {
	room, coded := maxSecondBytes, 0
	for i, entry := range r.entries(at) {
		var err error
		switch original, batches := cutSpelled(entry); {
		case len(original) < minEntrySize:
			err = errors.New("it is cut short")
		case entry[0] == spelledEntry:
			err = take(plainEntry, batches)
		case entry[0] == codedEntry && coded == maxCodedEntries:
			err = errors.New("too many are coded")
		case entry[0] == codedEntry:
			if batches, err = r.decode(at, entry, coded == 0, room); err == nil {
				room, coded, err = room-len(batches), coded+1, take(plainEntry, batches)
			}
		default:
			err = take(entry[0], entry[1:])
		}
		if err != nil {
			r.at = 0
			return fmt.Errorf("group %d, second %d, entry %d: %w", r.group.id, at, i, err)
		}
	}
	return nil
}

func (r *Reader) decode(at reading.Second, entry []byte, first bool, room int) ([]byte, error) {
	from, coded := at-reading.Second(entry[1]), entry[2:]
	if start, _ := r.group.Period(at); first && !packed.StandsAlone(coded) {
		if from == at || from < start {
			return nil, errors.New("its dictionary is of no earlier second of its period")
		}
		if r.at != from {
			if err := r.each(from, func(byte, []byte) error { return nil }); err != nil || r.at != from {
				return nil, fmt.Errorf("the log lacks its dictionary, of second %d", from)
			}
		}
	}
	r.at = at
	if r.decoded == nil {
		return r.decoder.Append(nil, coded, at, room)
	}
	start := len(*r.decoded)
	all, err := r.decoder.Append(*r.decoded, coded, at, room)
	if err != nil {
		return nil, err
	}
	*r.decoded = all
	return all[start:], nil
}
