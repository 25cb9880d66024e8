// Package ledger is one group's account of what it has saved.
//
// A ledger is a state machine with no clock and no I/O. Every member of a group applies the same
// entries in the same order, and so comes to the same verdicts and makes the same frames. There
// are three families of entry: parcels of readings, seals and their notices, and the steps of a hand-over.
//
// # Readings
//
// A reading is saved if, when its entry is applied, its second is not sealed and the group owns its
// slot in that second. A repeat is told the same as the first copy, so nothing has to be looked up
// before the acknowledgement: the ledger only keeps a reference to the entry's bytes. Repeats are
// dropped when the second is sealed and its frame is made. From then on the set of saved readings
// is final, and [Ledger.Lookup] tells saved from late without another entry.
//
// # Notices
//
// A notice changes no verdict and no frame. It is a leader's word to its successors, that it may hand
// out a second's frame before the seal is committed. Unless they know that it has not, they
// must leave that second as they find it.
//
// # Unobserved seconds
//
// A leader logs the seconds in which its group was down or turned readings away. That changes no
// verdict. Their frames are marked, so that an outage does not pass for empty roads.
//
// # Hand-overs
//
// Every hand-over is a loan. A cell's home lends slots from a second above all that it has accepted
// or is next to seal, and a borrower gives them back in the same way. The giver stops before the taker
// starts, so a slot has at most one owner in any second, whatever is lost, repeated or delayed in
// between. While it has none, nothing is saved in it; the taker later declares those seconds empty.
//
// # Snapshots
//
// A snapshot holds who owns what and how far the seal has come, but no readings. It is meant
// to be used only once the seconds that were open in it are beyond the resend horizon.
package ledger

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// Config is, but for its salt, the same for all members of a group.
type Config struct {
	City         *city.City
	ClusterStart reading.Second // the cluster's first second
	Self         ownership.GroupEpoch
	Salt         uint64 // keeps senders from choosing readings that hash alike; it changes no result
}

// An Observer is told what an entry does, while it is applied.
type Observer interface {
	// Accepted is called for each parcel of an open second. Statuses is nil if all were saved.
	Accepted(p packed.Batch, statuses []reading.Status)
	// Missed is called for each parcel of a sealed second. Lookup knows what became of its readings.
	Missed(p packed.Batch)
	// Framed hands over an encoded frame.
	Framed(second reading.Second, frame []byte)
	// Moved says that the loans of a cell have changed.
	Moved(cell grid.Cell)
}

// A Ledger is not safe for concurrent use.
type Ledger struct {
	Config

	sealed   reading.Second // the newest sealed second
	accepted reading.Second // the newest second in which a reading was saved
	noticed  reading.Second // the newest second of whose seal notice was given
	begun    reading.Second // the group owns its home cells from here on
	holdings holdings
	peers    []*peer // in order of group

	unobserved []Unobserved // those that reach beyond the newest sealed second

	// known is the oldest second whose readings were all applied here. It alone
	// differs between members, since each may have begun from another snapshot.
	known  reading.Second
	sheets map[reading.Second][]*sheet
	press  press
	draft  []byte   // the noticed second's frame, until an entry may have changed it
	asked  []*sheet // those that have an index
}

// New returns the ledger of an empty log.
func New(c Config) *Ledger {
	c.Self.First = max(c.Self.First, c.ClusterStart)
	l := &Ledger{
		Config:   c,
		sealed:   c.Self.First - 1,
		accepted: c.Self.First - 1,
		begun:    c.Self.First,
		known:    c.Self.First,
		holdings: newHoldings(&c.City.Grid, c.City.CellsOf(c.Self.Group)),
		sheets:   map[reading.Second][]*sheet{},
	}
	if c.Self.Epoch > 0 && len(l.holdings.all) > 0 {
		l.begun = ownership.Forever // see Begin
	}
	return l
}

// Sealed returns the newest sealed second.
func (l *Ledger) Sealed() reading.Second { return l.sealed }

// Horizon returns the oldest second whose readings can be looked up. It is a little
// older than senders are promised, so that a resend does not expire on its way.
func (l *Ledger) Horizon() reading.Second {
	return l.sealed - reading.Second(l.City.ResendHorizonS) - 1
}

// Untouched returns the first second from which on nothing is saved or sealed.
func (l *Ledger) Untouched() reading.Second { return max(l.accepted, l.sealed) + 1 }
