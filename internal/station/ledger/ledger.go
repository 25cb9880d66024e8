// Package ledger is one group's record of what it has saved.
//
// A ledger is a state machine with no clock and no I/O. Every member of a group applies the same
// entries in the same order, and so gives each reading the same status and makes the same frames.
//
// # Readings
//
// A reading is saved if, when its entry is applied, its second is not sealed and the group owns its
// slot in that second. A duplicate gets the same status as the first copy, so nothing has to be looked up
// before the acknowledgement: the ledger only keeps the batch as it was decoded. Duplicates are
// dropped when the second is sealed and its frame is made. From then on the set of saved readings
// is final, and [Ledger.Lookup] tells saved from late without another entry. Soon after its seal
// a second leaves memory, and the ledger remembers only which entries of the log hold it.
//
// # Seal intents
//
// A seal intent changes no status and no frame. It tells later leaders that the one who logged it may
// deliver a second's frame before the seal is committed. Unless they know that it has not, they
// must leave that second as they find it.
//
// # What was observed
//
// A leader logs its notes of the traffic that frames will not show (package observed). They change no status.
//
// # Slot transfers
//
// A cell's home can transfer slots out to another group, and that group can only transfer them back.
// Either way, the source releases them from a second later than any in which it has saved a reading,
// and later than the next that it will seal. The source stops owning them before the destination starts,
// so a slot has at most one owner in any second, whatever messages are lost, repeated or delayed.
// While it has none, nothing is saved in it, and the destination later makes empty frames for those seconds.
// A destination owns adopted slots only as far as its lease on them reaches (lease.go).
//
// # Snapshots
//
// A snapshot holds who owns what and which seconds are sealed, but no readings. It is meant
// to be used only once the seconds that were open in it are beyond the resend horizon.
// It holds no dictionary of vehicles either, so it is taken only where the entries that follow need none.
package ledger

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/station/observed"
)

// Config is the same for all members of a group, except for its salt.
type Config struct {
	City         *city.City
	ClusterStart reading.Second // the cluster's first second
	Self         ownership.GroupEpoch
	Salt         uint64 // keeps senders from choosing readings that hash alike; it changes no result
}

// An Observer is told what an entry does, while it is applied.
type Observer interface {
	// Accepted is called for each batch of an open second, which it must not keep. Statuses is nil if all were saved.
	Accepted(b packed.Batch, statuses []reading.Status)
	// Missed is called for each batch of a sealed second. Lookup knows what became of its readings.
	Missed(b packed.Batch)
	// Framed is called with each frame that the entry makes, encoded.
	Framed(second reading.Second, frame []byte)
	// Moved says that the transfers of a cell have changed.
	Moved(cell grid.Cell)
}

// A Ledger is not safe for concurrent use.
type Ledger struct {
	Config
	// OlderInMemory is how many seconds before the newest sealed one can be looked up without a Search. It changes no result.
	OlderInMemory reading.Second
	// Jumps are runs of seconds that were sealed at once. The caller chooses which to keep, and snapshots hold them. They change no result.
	Jumps []view.Jump
	// SavedTerms are the latest terms in which readings were saved, and are kept in the same way.
	SavedTerms []view.SavedTerm

	sealed   reading.Second // the newest sealed second
	accepted reading.Second // the newest second in which a reading was saved
	intent   reading.Second // the newest second that has a seal intent
	begun    reading.Second // the group owns its home cells from here on
	holdings holdings
	peers    []*peer // the newest known epoch of each, in order of group
	former   []*peer // their earlier epochs

	end    reading.Second // nothing is saved from here on: see close.go
	closed bool

	notes observed.Notes

	// known is the oldest second whose readings were all applied here. It alone
	// differs between members, since each may have begun from another snapshot.
	known         reading.Second
	saved         map[reading.Second]*savedSecond
	evictedBefore reading.Second

	decoder           *packed.Decoder
	buffers           []buffer // that hold the decoded batches, oldest first
	dictionaryEntries []uint64 // the log indexes of the entries from which the decoder has its dictionary

	speculative []byte // the frame of the intent's second, until an entry may have changed it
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
		end:      ownership.Forever,
		holdings: newHoldings(&c.City.Grid, c.City.CellsOf(c.Self.Group)),
		saved:    map[reading.Second]*savedSecond{},
		decoder:  packed.NewDecoder(&c.City.Grid),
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

// FirstUnusedSecond returns the second after the last one that is sealed or has a saved reading.
func (l *Ledger) FirstUnusedSecond() reading.Second { return max(l.accepted, l.sealed) + 1 }
