// Package proposer is a leader's way into its log. It gathers batches into entries, compresses and proposes them, and
// remembers what is to be done when each entry is applied.
//
// Batches are compressed with a dictionary of the vehicles in the leader's earlier entries. That is safe because an
// entry is committed only if all before it are, and a new leader starts with an empty dictionary.
package proposer

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/ledger"
)

const (
	// An entry of this many bytes does not wait for a round. A follower hears nothing while one is on its way,
	// so the two followers' copies must cross a full uplink of 1 MB/s well within an election timeout.
	entrySize = 128 << 10
	// A seal cannot overtake what is before it in the log. So no batches are proposed while this many bytes are not yet committed.
	maxInflight = 512 << 10
	// Batches that the log has no room for may wait, up to this many bytes and this much longer than a round.
	maxBacklog     = ledger.MaxBatchBytes
	maxBacklogWait = 400 * time.Millisecond
	// Fewer bytes than this are not why a commit was slow, so shedding would not hurry it.
	minQueue = 64 << 10
)

// A Log is the leader's Raft group.
type Log interface {
	Propose(entry []byte) error
	Room() int
}

// Config is what a Proposer needs.
type Config struct {
	Log      Log
	Encoder  *packed.Encoder
	Interval time.Duration // between rounds

	Leased func(node.Now) bool                       // reports whether the leader may add to its log
	Waited func(time.Duration)                       // is told how long batches waited for the log
	Refuse func(node.Now, acks.Origin, packed.Batch) // is given each batch for which there was no room
}

// A Proposer lasts for one leader's term.
type Proposer struct {
	config Config

	backlog      []gathered // the last one can take more batches
	backlogBytes int
	due          int // how many of the backlog need not wait for another round

	proposed []Proposal // in the order in which they will be applied
	inflight int        // their bytes

	buffer, compressed []byte // the memory of the last entry of batches, for reuse
}

// gathered is the batches of an entry that has not been proposed.
type gathered struct {
	bytes     []byte // the batches, end to end
	origins   []acks.Origin
	oldest    reading.Second
	began     time.Duration
	blockedAt time.Duration // when it first found too much in flight
}

func (g gathered) batches(yield func(acks.Origin, packed.Batch) bool) {
	rest := g.bytes
	for _, from := range g.origins {
		var b packed.Batch
		if b, rest, _ = packed.CutBatch(rest); !yield(from, b) {
			return
		}
	}
}

// A Proposal is an entry that is in the log and not yet applied.
type Proposal struct {
	Origins []acks.Origin  // one for each batch
	Then    func(node.Now) // if set, is to be called once it is applied

	oldest       reading.Second // it changes no frame of an earlier second
	at           time.Duration
	size, queued int // its bytes, and those with all that were ahead of it
}

// New returns a proposer that holds nothing.
func New(c Config) *Proposer { return &Proposer{config: c} }

// Add copies a checked batch into the backlog, or refuses it. It reports whether that has made an entry due.
func (p *Proposer) Add(now node.Now, from acks.Origin, b packed.Batch) (due bool) {
	if p.backlogBytes+len(b) > maxBacklog {
		p.config.Refuse(now, from, b)
		return false
	}
	return p.gather(now.Mono, from, b)
}

func (p *Proposer) gather(at time.Duration, from acks.Origin, b packed.Batch) (due bool) {
	if p.due == len(p.backlog) {
		p.backlog = append(p.backlog, gathered{bytes: p.buffer[:0], oldest: ownership.Forever, began: at})
		p.buffer = nil
	}
	last := &p.backlog[len(p.backlog)-1]
	last.bytes = append(last.bytes, b...)
	last.origins = append(last.origins, from)
	last.oldest = min(last.oldest, b.Second())
	p.backlogBytes += len(b)
	if due = len(last.bytes) >= entrySize; due {
		p.MakeDue()
	}
	return due
}

// MakeDue has the next Drain propose the whole backlog.
func (p *Proposer) MakeDue() { p.due = len(p.backlog) }

// HasDue reports whether any entry waits only for room in the log.
func (p *Proposer) HasDue() bool { return p.due > 0 }

// Drain proposes the entries that are due, as far as there is room, and refuses those that have waited too long.
func (p *Proposer) Drain(now node.Now) {
	for ; p.due > 0; p.due-- {
		g := &p.backlog[0]
		full := p.inflight >= maxInflight
		if g.blockedAt != 0 {
			p.config.Waited(now.Mono - g.blockedAt)
		} else if full {
			g.blockedAt = now.Mono
		}
		// Some room in the log is left for the seal.
		if full || p.config.Log.Room() <= len(g.bytes) || !p.proposeBatches(now, *g) {
			if now.Mono-g.began < p.config.Interval+maxBacklogWait {
				return
			}
			for from, b := range g.batches {
				p.config.Refuse(now, from, b)
			}
		}
		p.backlogBytes -= len(g.bytes)
		p.buffer = g.bytes
		p.backlog = slices.Delete(p.backlog, 0, 1)
	}
}

// RefuseThrough refuses the waiting batches of a second and of all before it. They came in time, but its seal is about to overtake them.
func (p *Proposer) RefuseThrough(now node.Now, second reading.Second) {
	backlog := p.backlog
	p.backlog, p.backlogBytes, p.due = nil, 0, 0
	for _, g := range backlog {
		for from, b := range g.batches {
			if b.Second() <= second {
				p.config.Refuse(now, from, b)
			} else {
				p.gather(g.began, from, b)
			}
		}
	}
	p.MakeDue()
}

func (p *Proposer) proposeBatches(now node.Now, g gathered) bool {
	if !p.CanPropose(now) {
		return false
	}
	var order []uint32
	p.compressed, order = ledger.BatchesEntry(p.config.Encoder, p.compressed, g.bytes)
	if !p.propose(now, p.compressed, Proposal{Origins: g.origins, oldest: g.oldest, size: len(g.bytes)}) {
		p.config.Encoder.Reset() // it has seen batches that the log will not have
		return false
	}
	i := 0
	for _, b := range g.batches {
		g.origins[i].Order, order = order[:b.Len()], order[b.Len():]
		i++
	}
	return true
}

// EmptyDictionary proposes an entry after which no earlier one is needed for decoding.
func (p *Proposer) EmptyDictionary(now node.Now) bool {
	p.config.Encoder.Reset()
	return p.proposeBatches(now, gathered{oldest: ownership.Forever})
}

// CanPropose reports whether the log takes entries at present.
func (p *Proposer) CanPropose(now node.Now) bool {
	return p.config.Leased(now) && p.config.Log.Room() > 0
}

// Propose proposes an entry that changes no frame of a second before oldest. Then may be nil.
func (p *Proposer) Propose(now node.Now, entry []byte, oldest reading.Second, then func(node.Now)) bool {
	return p.propose(now, entry, Proposal{Then: then, oldest: oldest})
}

func (p *Proposer) propose(now node.Now, entry []byte, proposal Proposal) bool {
	if !p.config.Leased(now) || p.config.Log.Propose(entry) != nil {
		return false
	}
	p.inflight += proposal.size
	proposal.at = now.Mono
	proposal.queued = p.inflight
	p.proposed = append(p.proposed, proposal)
	return true
}

// Committed returns the proposal whose entry is about to be applied.
func (p *Proposer) Committed(now node.Now) Proposal {
	proposal := p.proposed[0]
	p.proposed = slices.Delete(p.proposed, 0, 1)
	p.inflight -= proposal.size
	if proposal.queued > minQueue {
		p.config.Waited(now.Mono - proposal.at - p.config.Interval) // for so long it has kept the next round waiting
	}
	return proposal
}

// Idle reports whether every proposal has been applied.
func (p *Proposer) Idle() bool { return len(p.proposed) == 0 }

// BacklogMayChange reports whether a batch that is not yet proposed could change a second's frame.
func (p *Proposer) BacklogMayChange(second reading.Second) bool {
	return slices.ContainsFunc(p.backlog, func(g gathered) bool { return g.oldest <= second })
}

// ProposalsMayChange reports whether a proposal could change a second's frame, and if so when the newest of all was made.
func (p *Proposer) ProposalsMayChange(second reading.Second) (newest time.Duration, may bool) {
	if !slices.ContainsFunc(p.proposed, func(proposal Proposal) bool { return proposal.oldest <= second }) {
		return 0, false
	}
	return p.proposed[len(p.proposed)-1].at, true
}

// Bytes returns the size of the batches that are not yet proposed, and of those that are not yet committed.
func (p *Proposer) Bytes() (backlog, inflight int) { return p.backlogBytes, p.inflight }

// Unacknowledged returns the origin of every batch that it holds.
func (p *Proposer) Unacknowledged() (origins []acks.Origin) {
	for _, proposal := range p.proposed {
		origins = append(origins, proposal.Origins...)
	}
	for _, g := range p.backlog {
		origins = append(origins, g.origins...)
	}
	return origins
}
