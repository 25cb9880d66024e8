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
	plainEntry        = 1 + iota // batches, end to end. A ladder epoch's may be delayed, and are then not in the frame.
	codedEntry                   // how many seconds back its dictionary comes from, and what a packed.Encoder makes of batches
	loansEntry                   // a row for each loan
	noteEntry                    // an observed.Note
	attendedEntry                // a zero
	spelledEntry                 // a coded entry's length u32, that entry, and the batches that it stands for
	ladderShedEntry              // lots of delayed readings that were shed in a ladder epoch
	termEntry                    // a writer's term u32
	delayedEntry                 // like a plainEntry, of delayed batches
	codedDelayedEntry            // like a codedEntry, of delayed batches
	shedEntry                    // a shedChange, in CBOR
	shardsEntry                  // the id u32 of each shard that is taken
)

// A stream is the punctual or the delayed readings. Each has its own dictionary, and so can be read without the other.
type stream int

const (
	punctual stream = iota
	delayed
	streams
)

var plainKinds, codedKinds = [streams]byte{plainEntry, delayedEntry}, [streams]byte{codedEntry, codedDelayedEntry}

// codedStream returns the stream of a coded entry, or -1 for any other entry.
func codedStream(entry []byte) stream { return stream(slices.Index(codedKinds[:], entry[0])) }

const minEntrySize = 2

// cutSpelled splits a spelled entry into the coded entry that the writer made, and the batches that it stands for. Any other
// entry is returned as it is. A spelled entry keeps the original so that a new backup hashes the same arrivals as the writer.
func cutSpelled(entry []byte) (original, batches []byte) {
	if len(entry) == 0 || entry[0] != spelledEntry {
		return entry, nil
	}
	return cutEntry(entry[1:])
}

// The same vehicles report every second, so a dictionary of them halves the bytes of a reading. A second's first coded entry
// continues the dictionary from where the coded entries of an earlier second have left it. From then on, that earlier second gets
// only plain entries. So no second depends on a later one, and a sealed second stays readable whatever becomes of the open ones.
//
// The dictionary is emptied at the start of each period, and the log is read back and cut in whole periods.

// MaxPeriod is the most seconds that share a dictionary. A longer period would save few more bytes.
const MaxPeriod = 12

// A dictionary is emptied early once maxChainBytes of batches have used it. A switch of writers waits while
// all batches that share a dictionary are decoded, which takes about 30 ms for maxChainBytes.
const maxChainBytes = 16 << 20

// maxSecondBytes bounds a second's batches, so that a false entry cannot take a station's memory.
const maxSecondBytes = 128 << 20

// maxCodedEntries bounds the time to decode a second, since each coded entry may walk the whole dictionary. A second's further
// entries are plain.
const maxCodedEntries = 256

// Period returns the first and last second of the period that contains at. Logs are cut in whole periods, so vehicles' ids stay
// on disk for up to a period beyond the resend horizon. Groups' periods are staggered, since a period's first second costs twice
// the bytes.
func (g *Group) Period(at reading.Second) (first, last reading.Second) {
	length := reading.Second(min(max(g.city.ResendHorizonS/5, 2), MaxPeriod))
	first = at - (at+reading.Second(uint32(g.id)))%length
	return first, first + length - 1
}

// A Log appends an entry to a second in the pair's log, and keeps the entry's memory. It reports false if the log has no room.
type Log func(at reading.Second, entry []byte) bool

// log appends an entry to the log and to the second's arrivals. It reports false if the log has no room.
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
	streams [streams]struct {
		encoder *packed.Encoder
		at      reading.Second // the second that the dictionary has reached; earlier seconds get plain entries
		chain   int            // the bytes of the batches since the dictionary was emptied
		begun   bool           // that second has an entry of this dictionary
	}
}

// NewCoder returns a coder with empty dictionaries. No second from first on may have a coded entry yet.
func (g *Group) NewCoder(first reading.Second) *Coder {
	c := &Coder{group: g}
	for i := range c.streams {
		c.streams[i].encoder, c.streams[i].at = packed.NewEncoder(&g.city.Grid), first
		c.streams[i].encoder.EachBlock = saved.EachBlock
	}
	return c
}

// Accept logs, as one entry, those readings of some checked batches of a second that the group can save. It keeps no batch, and
// reports false if there is no room. A batch's statuses are nil if all its readings were saved. They may be sent only once the
// log is durable.
//
// A second after present gets a plain entry. Coding it would move the dictionary on, and the present second, which has most of
// the readings, would have to do without.
func (c *Coder) Accept(s *Second, batches []packed.Batch, present reading.Second, log Log) (statuses [][]reading.Status, ok bool) {
	statuses, accepted := make([][]reading.Status, len(batches)), make([]packed.Batch, 0, len(batches))
	for i, b := range batches {
		statuses[i] = s.screen(b)
		if statuses[i] != nil {
			b = savedOf(b, statuses[i])
		}
		if b.Len() > 0 {
			accepted = append(accepted, b)
		}
	}
	return statuses, len(accepted) == 0 || c.log(s, punctual, accepted, s.At <= present, log)
}

// log logs screened batches as one entry, coded if it can be, and adds them to the second. It reports false if there is no room.
func (c *Coder) log(s *Second, of stream, batches []packed.Batch, mayCode bool, log Log) bool {
	d, size, add := &c.streams[of], packed.DecodedSize(batches), s.add
	if of == delayed {
		add = s.addDelayed
	}
	if s.bytes+size > maxSecondBytes {
		return false
	}
	if s.At < d.at || !mayCode || s.codedEntries[of] == maxCodedEntries {
		entry := slices.Concat(append([]packed.Batch{{plainKinds[of]}}, batches...)...)
		return s.log(log, entry) && add(entry[1:], screened) == nil
	}
	var back reading.Second
	if first, _ := c.group.Period(s.At); d.at < first || !d.begun || d.at < s.At && d.chain >= maxChainBytes {
		d.encoder.Reset()
		d.chain = 0
	} else {
		back = s.At - d.at
	}
	entry, blocks := d.encoder.Append([]byte{codedKinds[of], byte(back)}, s.buffer(size), batches, s.readings.HasSorted)
	d.at, d.begun = s.At, s.log(log, entry)
	if !d.begun {
		d.at++ // The dictionary has seen batches that the log lacks, so this second gets no more coded entries.
		return false
	}
	s.codedEntries[of]++
	d.chain += size
	// The frame depends on the order of the readings, which must be the one in which they are decoded.
	for _, block := range blocks {
		known := screened
		if block.Distinct {
			known = distinct
		}
		if add(block.Batches, known) != nil {
			return false
		}
	}
	return true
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

// knowledge says how far some batches are known to be acceptable. Those from the log are unchecked, since their writer may be
// faulty.
type knowledge uint8

const (
	unchecked knowledge = iota
	screened
	distinct // screened, and also without repeats and in order, as saved.Readings.AddSorted needs
)

// add keeps batches that lie end to end.
func (s *Second) add(batches []byte, known knowledge) error {
	s.bytes += len(batches)
	for len(batches) > 0 {
		b, rest, err := packed.CutBatch(batches)
		if err != nil || known == unchecked && !s.couldAccept(b) {
			return errors.New("it has readings that the group could not have accepted")
		}
		batches = rest
		if known == distinct {
			s.readings.AddSorted(b)
			s.frame = nil
		} else if !b.Delayed() {
			s.readings.Add(b, nil)
			s.frame = nil
		}
	}
	return nil
}

// couldAccept reports whether an honest writer could have logged a batch in this second's punctual stream. A ladder epoch's
// delayed batches pass unchecked, since who owned their slots cannot be told here.
func (s *Second) couldAccept(b packed.Batch) bool {
	return b.Second() == s.At && (b.Delayed() && len(s.group.later) > 0 || !b.Delayed() && s.screen(b) == nil)
}

// A Reader makes seconds again from their entries, which may come from a station that is not honest.
// It is quickest if they are asked for in order. It can run in the background.
type Reader struct {
	group   *Group
	entries func(reading.Second) [][]byte

	streams [streams]struct {
		decoder *packed.Decoder
		at      reading.Second // it has read the coded entries of this second, and of no later one
	}
}

// NewReader returns a reader of a log. entries must also be able to supply the earlier seconds of each period that is read.
func (g *Group) NewReader(entries func(reading.Second) [][]byte) *Reader {
	r := &Reader{group: g, entries: entries}
	for i := range r.streams {
		r.streams[i].decoder = packed.NewDecoder(&g.city.Grid)
	}
	return r
}

// Bytes returns the memory that the reader's dictionaries take.
func (r *Reader) Bytes() int {
	return r.streams[punctual].decoder.Bytes() + r.streams[delayed].decoder.Bytes()
}

// Replay returns the second that the log has, and keeps its entries.
func (r *Reader) Replay(at reading.Second) (*Second, error) {
	s := r.group.Open(at)
	for _, entry := range r.entries(at) {
		original, _ := cutSpelled(entry)
		s.noteArrived(original)
	}
	return s, r.each(at, streams, func(kind byte, body []byte) (err error) {
		switch kind {
		case plainEntry:
			return s.add(body, unchecked)
		case delayedEntry:
			return s.addDelayed(body, unchecked)
		case shedEntry:
			return s.replayShed(body)
		case loansEntry:
			return s.replayLoans(body)
		case shardsEntry:
			return s.replayShards(body)
		case noteEntry:
			n, err := observed.ReadNote(body)
			s.notes = append(s.notes, n)
			return err
		case ladderShedEntry:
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

// Punctual returns the batches of a second's own readings, repeats included.
func (r *Reader) Punctual(at reading.Second) ([]packed.Batch, error) { return r.batches(at, punctual) }

// Delayed returns the batches of the readings of earlier seconds that arrived in one. Only a ladder epoch's have repeats.
func (r *Reader) Delayed(at reading.Second) ([]packed.Batch, error) { return r.batches(at, delayed) }

func (r *Reader) batches(at reading.Second, of stream) (batches []packed.Batch, err error) {
	err = r.each(at, of, func(kind byte, body []byte) error {
		for b, rest, err := packed.CutBatch(body); slices.Contains(plainKinds[:], kind) && err == nil; b, rest, err = packed.CutBatch(rest) {
			if b.Delayed() == (of == delayed) && b.Second() == at {
				batches = append(batches, b)
			}
		}
		return nil
	})
	return batches, err
}

// Standalone returns entries that lead to the same second, and can be decoded without any other second's.
func (r *Reader) Standalone(at reading.Second) (entries [][]byte, err error) {
	err = r.each(at, streams, func(kind byte, body []byte) error {
		head := []byte{kind}
		if original, _ := cutSpelled(r.entries(at)[len(entries)]); codedStream(original) >= 0 && len(r.group.later) > 0 {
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

// each calls take with the kind and body of each of a second's entries, and decodes the coded ones into plain ones. Unless only
// is streams, it skips the coded entries of the other stream.
func (r *Reader) each(at reading.Second, only stream, take func(kind byte, body []byte) error) error {
	room, coded := maxSecondBytes, [streams]int{}
	for i, entry := range r.entries(at) {
		original, batches := cutSpelled(entry)
		of, err := stream(-1), error(nil)
		if len(original) >= minEntrySize {
			of = codedStream(original)
		}
		switch {
		case len(original) < minEntrySize:
			err = errors.New("it is cut short")
		case entry[0] == spelledEntry:
			err = take(plainKinds[max(of, punctual)], batches)
		case of < 0:
			err = take(entry[0], entry[1:])
		case only != streams && only != of:
		case coded[of] == maxCodedEntries:
			err = errors.New("too many are coded")
		default:
			if batches, err = r.decode(at, of, entry, coded[of] == 0, room); err == nil {
				room, coded[of], err = room-len(batches), coded[of]+1, take(plainKinds[of], batches)
			}
		}
		if err != nil {
			r.streams[punctual].at, r.streams[delayed].at = 0, 0
			return fmt.Errorf("group %d, second %d, entry %d: %w", r.group.id, at, i, err)
		}
	}
	return nil
}

// decode returns the batches of a coded entry. For a second's first coded entry it may have to rebuild the dictionary, by
// decoding the earlier seconds of the period.
func (r *Reader) decode(at reading.Second, of stream, entry []byte, first bool, room int) ([]byte, error) {
	d, from, coded := &r.streams[of], at-reading.Second(entry[1]), entry[2:]
	if start, _ := r.group.Period(at); first && !packed.StandsAlone(coded) {
		if from == at || from < start {
			return nil, errors.New("its dictionary is of no earlier second of its period")
		}
		if d.at != from {
			if err := r.each(from, of, func(byte, []byte) error { return nil }); err != nil || d.at != from {
				return nil, fmt.Errorf("the log lacks its dictionary, of second %d", from)
			}
		}
	}
	d.at = at
	return d.decoder.Append(nil, coded, at, room)
}
