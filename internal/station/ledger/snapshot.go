package ledger

import (
	"errors"
	"fmt"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/station/observed"
)

const snapshotVersion = 2

type snapshot struct {
	Sealed, Accepted, Begun reading.Second
	SealIntent              reading.Second       `cbor:",omitempty"`
	Transfers               []ownership.Transfer `cbor:",omitempty"`
	Peers                   []peer               `cbor:",omitempty"`
	Former                  []peer               `cbor:",omitempty"`
	Closed                  bool                 `cbor:",omitempty"`
	Notes                   observed.Notes       `cbor:",omitempty"`
	Unobserved              []unobserved         `cbor:",omitempty"` // only read
	Shed                    []shed               `cbor:",omitempty"` // likewise
	Jumps                   []view.Jump          `cbor:",omitempty"`
	SavedTerms              []view.SavedTerm     `cbor:",omitempty"`
}

// CanSnapshot reports whether the entries that follow can be applied to a ledger that is restored from a snapshot taken now.
func (l *Ledger) CanSnapshot() bool { return l.decoder.Len() == 0 }

// Snapshot returns all the ledger's state apart from its readings. A ledger that is restored
// from it has no frames or statuses for the seconds before the current FirstUnusedSecond.
func (l *Ledger) Snapshot() []byte {
	s := snapshot{
		Sealed: l.sealed, Accepted: l.accepted, Begun: l.begun, SealIntent: l.intent, Closed: l.closed,
		Notes: l.notes, Jumps: l.Jumps, SavedTerms: l.SavedTerms,
	}
	for _, h := range l.holdings.all {
		s.Transfers = append(s.Transfers, h.transfers...)
	}
	for _, p := range l.peers {
		s.Peers = append(s.Peers, *p)
	}
	for _, p := range l.former {
		s.Former = append(s.Former, *p)
	}
	return encode(snapshotVersion, s)
}

// Restore returns the ledger that carries on from a snapshot.
func Restore(c Config, b []byte) (*Ledger, error) {
	if len(b) == 0 || b[0] != snapshotVersion {
		return nil, fmt.Errorf("snapshot is not in format %d, which this program reads", snapshotVersion)
	}
	var s snapshot
	if err := decoding.Unmarshal(b[1:], &s); err != nil {
		return nil, fmt.Errorf("decoding a snapshot: %w", err)
	}
	if !plausible(s.Sealed+1) || !plausible(s.Accepted+1) {
		return nil, errors.New("snapshot has a second out of range")
	}
	l := New(c)
	l.sealed = s.Sealed
	l.accepted = s.Accepted
	l.begun = s.Begun
	l.intent = s.SealIntent
	l.closed = s.Closed
	l.notes = s.Notes
	for _, u := range s.Unobserved {
		l.markUnobserved(u, nil)
	}
	for _, count := range s.Shed {
		l.countShed(count, nil)
	}
	l.Jumps = s.Jumps
	l.SavedTerms = s.SavedTerms
	l.known = l.FirstUnusedSecond()
	for _, t := range s.Transfers {
		if int(t.Cell) >= c.City.Grid.Cells() {
			return nil, fmt.Errorf("snapshot has a slot transfer in cell %d, which is not in this city", t.Cell)
		}
		h := l.holdings.add(t.Cell)
		h.transfers = append(h.transfers, t)
	}
	for i := range s.Peers {
		l.peers = append(l.peers, &s.Peers[i])
	}
	for i := range s.Former {
		l.former = append(l.former, &s.Former[i])
	}
	return l, nil
}
