// Package pairmodel explores every state of one epoch of one group, under the protocol of docs/replication.md.
// It shares no code with package station/pair, whose simulation covers what is left out here: time, the disk's format,
// the record, the copy before a close, and liveness.
//
// Messages may be lost, repeated or delayed for ever, and a process may stop taking steps, which covers pauses, cuts and crashes.
// A crash needs a step of its own only when the station restarts and reports its disk, without what was not synced.
// There is one reading for each second, since readings do not interact. A loan of slots behaves like a reading.
// An output counts as given at the first moment at which any node could give it.
package pairmodel

// A Config bounds the model, and says which faults it has.
type Config struct {
	Seconds  uint8 // 1 to 3
	Switches uint8 // how often the pair may change, up to 3
	Short    uint8 // the short ceiling
	Long     uint8 // the long ceiling; 0 means the last of all seconds

	Old      int  // disks that may be put back from a copy of any age
	Blank    int  // stations that may return empty, or as a copy on another machine while the original runs
	Moved    int  // volumes that may be attached to another machine, while their processes go on and can no longer sync
	Behind   bool // the cluster's time may be any amount behind
	HandOver bool // the writer may end the epoch for a planned successor
	Image    bool // the first writer's memory may be copied and resumed beside it

	Bug string // to plant
}

const (
	maxTerms = 4
	inFlight = 2 // batches that a writer may have sent and the backup not yet taken
)

// A set has a bit for each second.
type set uint8

func only(s uint8) set    { return 1 << (s - 1) }
func through(s uint8) set { return 1<<s - 1 }

// A log is one member's copy. Its position, term and n, does not count seals, which may be only in memory.
type log struct {
	term, n uint8
	has     set // the seconds whose reading it has as an entry
	sealed  uint8
	digests set   // the sealed seconds whose frame has the reading
	mark    uint8 // nothing later is saved, lent or sealed
	end     uint8 // the planned successor's first second, or 0
}

func (l log) after(m log) bool { return l.term > m.term || l.term == m.term && l.n > m.n }

// frames are those that the log leads to: the sealed ones by their digests, and the others rebuilt from its entries.
func (l log) frames() set { return l.digests | l.has&^through(l.sealed) }

type role uint8

const (
	spare role = iota
	writer
	backup
	proposer
	gone // stopped for good, or dead
)

type process struct {
	role      role
	mem, disk log
}

// A term is the time of one pair, with the messages that have been sent in it.
type term struct {
	begun          bool
	writer, backup uint8 // stations
	inherited      uint8 // the seconds up to here were sealed before it
	sent           [inFlight]log
	seals          log // the newest that the writer has sent
	acked          log // the newest that the backup has synced and acknowledged
	hasAck         bool
	proposed       [2]bool // by the writer, by the backup
	proposal       [2]log
	accepted       [2]bool
}

type reply uint8

const (
	silent   reply = iota
	live           // the process itself has stopped for good, and tells its memory
	fromDisk       // a later process on the same machine tells its disk
	emptied        // a later process on the same machine has an empty disk
	stranger       // a process on another machine: no proof, and no evidence
)

type state struct {
	p      [4]process // the fourth is a memory image of station 0
	t      [maxTerms]term
	notes  [3]uint8 // that each member has synced
	imaged bool

	copied     [3]bool
	copies     [3]log
	noteCopies [3]uint8
	badDisks   int8
	detached   [4]bool // the process has lost its volume

	// The coordinators' store, and what they have heard.
	first      uint8 // of the next epoch
	closed     bool
	replies    [3]reply
	best       log   // the newest that was reported
	mark, note uint8 // the highest that were reported

	everMarked uint8 // the highest mark that a backup has acknowledged: a right clock is near it

	// What has been said to senders, mergers and the planned successor.
	saved, framed, frames set
	begunAt               uint8
}

func station(i int) uint8 { return uint8(i % 3) }

func count[T comparable](all [3]T, these ...T) (n int) {
	for _, v := range all {
		for _, this := range these {
			if v == this {
				n++
			}
		}
	}
	return n
}
