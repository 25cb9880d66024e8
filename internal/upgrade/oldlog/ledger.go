package oldlog

import (
	"errors"
	"fmt"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/observed"
	"github.com/gridline/gridline/internal/station/saved"
)

// A ledger is the state machine of an old log. The entries hold every reading that was offered, and do not say which were saved. A reading
// was saved if its second was not yet sealed, and the group owned its slot in that second. So transfers.go must decide ownership exactly as
// the old versions did, or the frames would differ from what senders were told.
type ledger struct {
	city    *city.City
	self    party
	format1 bool
	end     reading.Second // nothing is saved from here on
	framed  func([]byte)   // takes each frame that is made, unless it is nil

	sealed, accepted reading.Second // the newest second that is sealed, and the newest that has a reading
	begun            reading.Second // the group owns its cells from here on
	known            reading.Second // the snapshot lacks the readings of earlier seconds
	closed           bool

	home      []grid.Cell
	transfers map[grid.Cell][]transfer
	peers     []*peer
	notes     observed.Notes
	saved     map[reading.Second]saved.Readings
	decoder   *decoder
}

// replay returns the ledger after a copy's entries up to the index through. The log has the seconds from first up to end. framed, unless it
// is nil, gets each frame that is made on the way.
func replay(c *logCopy, through uint64, place *city.City, first, end reading.Second, framed func([]byte)) (*ledger, error) {
	l := &ledger{
		city: place, self: party{Group: c.Group, Number: c.Number, First: first}, format1: c.Format1, end: end, framed: framed,
		sealed: first - 1, accepted: first - 1, begun: first, home: place.CellsOf(c.Group),
		transfers: map[grid.Cell][]transfer{}, saved: map[reading.Second]saved.Readings{}, decoder: newDecoder(&place.Grid),
	}
	if c.Number > 0 && len(l.home) > 0 { // A successor had to wait until no other group had slots of its cells.
		l.begun = ownership.Forever
	}
	if state := c.Base.Snapshot.Ledger; len(state) > 0 {
		if err := withCBOR(l.restore, state[1:]); err != nil {
			return nil, fmt.Errorf("the snapshot: %w", err)
		}
	}
	l.known = l.firstUnused()
	for i, e := range c.Entries {
		if index := c.After.Index + uint64(i+1); index <= through && !e.Change && len(e.Data) > 0 {
			if err := l.apply(e.Data[0], e.Data[1:]); err != nil {
				return nil, fmt.Errorf("entry %d: %w", index, err)
			}
		}
	}
	return l, nil
}

func (l *ledger) firstUnused() reading.Second { return max(l.accepted, l.sealed) + 1 }

// A state is a ledger in a snapshot.
type state struct {
	Sealed, Accepted, Begun reading.Second
	Transfers               []transfer
	Loans                   []transfer // Transfers in format 1
	Peers, Former           []*peer
	Closed                  bool
	Notes                   observed.Notes
	Unobserved              []unobserved
	Shed                    []shed
}

func (l *ledger) restore(s state) {
	l.sealed, l.accepted, l.begun, l.closed, l.notes = s.Sealed, s.Accepted, s.Begun, s.Closed, s.Notes
	for _, t := range append(s.Transfers, s.Loans...) {
		if l.inCity(t.Cell) {
			l.transfers[t.Cell] = append(l.transfers[t.Cell], t)
		}
	}
	l.peers = append(s.Peers, s.Former...)
	for _, p := range l.peers {
		p.released = p.Confirmed + uint64(len(p.Unconfirmed))
		if l.format1 {
			p.ID = p.Party
		}
	}
	for _, u := range s.Unobserved {
		l.noteUnobserved(u)
	}
	for _, count := range s.Shed {
		l.noteShed(count)
	}
}

// An entry's first byte is its kind.
const (
	kindBatches = 1 + iota
	kindSeal
	kindRelease
	kindOffer
	kindAck
	kindBegin
	kindSealIntent
	kindUnobserved
	kindClose
	kindShed
	kindExpected
	kindLoss
	kindFeeders
	kindRenewal
	kindNote
)

func (l *ledger) apply(kind byte, body []byte) error {
	switch kind {
	case kindBatches:
		return l.acceptAll(body)
	case kindSeal:
		if len(body) != 8 {
			return errors.New("a seal holds no second")
		}
		l.seal(min(reading.Second(le.Uint64(body)), l.end-1))
	case kindRelease:
		return withCBOR(l.release, body)
	case kindOffer:
		return withCBOR(l.adopt, body)
	case kindAck:
		return withCBOR(l.confirm, body)
	case kindRenewal:
		return withCBOR(l.renew, body)
	case kindBegin:
		return withCBOR(func(b struct{ From reading.Second }) { l.begin(b.From) }, body)
	case kindClose:
		return withCBOR(l.close, body)
	case kindUnobserved:
		return withCBOR(l.noteUnobserved, body)
	case kindShed:
		return withCBOR(l.noteShed, body)
	case kindNote:
		return withCBOR(func(n observed.Note) { l.notes = append(l.notes, n) }, body)
	case kindSealIntent, kindExpected, kindLoss, kindFeeders: // These kinds change no frame and no status.
	default:
		return fmt.Errorf("its kind, %d, is unknown", kind)
	}
	return nil
}

func withCBOR[T any](apply func(T), body []byte) error {
	var v T
	err := decoding.Unmarshal(body, &v)
	if err == nil {
		apply(v)
	}
	return err
}

type unobserved struct {
	_             struct{} `cbor:",toarray"`
	From, Through reading.Second
}

func (l *ledger) noteUnobserved(u unobserved) {
	l.notes = append(l.notes, observed.Note{From: u.From, Through: u.Through, Unobserved: true})
}

type shed struct {
	_        struct{} `cbor:",toarray"`
	Second   reading.Second
	Readings uint32
}

func (l *ledger) noteShed(s shed) {
	l.notes = append(l.notes, observed.Note{From: s.Second, Through: s.Second, Shed: s.Readings})
}

func (l *ledger) acceptAll(batches []byte) (err error) {
	if !l.format1 {
		batches, err = l.decoder.Append(nil, batches)
	}
	for err == nil && len(batches) > 0 {
		var b packed.Batch
		if b, batches, err = packed.CutBatch(batches); err == nil && l.sealed < b.Second() && b.Second() < l.end {
			l.accept(b)
		}
	}
	return err
}

func (l *ledger) accept(b packed.Batch) {
	statuses := make([]reading.Status, b.Len())
	for i := range statuses {
		if r := b.At(i); !r.Valid() || !l.owns(b, r) {
			statuses[i] = ownership.NotOwner
		}
	}
	if readings := l.saved[b.Second()]; readings.Add(b, statuses) > 0 {
		l.saved[b.Second()], l.accepted = readings, max(l.accepted, b.Second())
	}
}

func (l *ledger) owns(b packed.Batch, r packed.Record) bool {
	return l.owned(r.Cell(&l.city.Grid, b.Block()), b.Second())&reading.SlotOf(r.Vehicle) != 0
}

// status returns what became of one of a batch's readings, and false if that is not for this log to say. Between a log's end and its
// handover, the log still answers for the group's own cells, but its successor answers for borrowed slots.
func (l *ledger) status(b packed.Batch, r packed.Record) (_ reading.Status, ok bool) {
	second, home := b.Second(), l.isHome(r.Cell(&l.city.Grid, b.Block()))
	switch {
	case second < l.known || second > l.sealed || home && second < l.begun || !home && second >= l.end:
		return 0, false
	case !r.Valid():
		return reading.Invalid, true
	case l.saved[second].In(b.Block(), salt)(r):
		return reading.Saved, true
	case l.owns(b, r):
		return reading.Late, true
	case home:
		return ownership.NotOwner, true
	}
	return ownership.NotTaken, true
}
