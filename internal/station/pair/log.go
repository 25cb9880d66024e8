package pair

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// Quotas for one epoch's log. A writer keeps to them, and a backup refuses a batch that would pass them by more than the
// headroom.
const (
	// MaxOpenBytes bounds the entries of the seconds that are not sealed, which a proposal has to carry.
	MaxOpenBytes = 64 << 20
	// MaxKeptBytes bounds the entries that are not cut.
	MaxKeptBytes = 4 << 30
	// MaxStandaloneGrowth bounds how much longer the open seconds' entries get by Config.Standalone. The station must keep to it.
	MaxStandaloneGrowth = 128 << 20
	// headroom is how far a log may be past those quotas. It allows for MaxStandaloneGrowth, and for the entries of
	// AppendForSeal, without which no second could be sealed to make room.
	headroom = MaxStandaloneGrowth + MaxOpenBytes
	// maxLogBytes bounds the entries of a proposal, or of a close's copy.
	maxLogBytes = MaxOpenBytes + headroom
	// entryOverhead is counted for each entry, so that empty ones are bounded too.
	entryOverhead = 64
)

// A Seal is a second's digest, and the chain's head after it.
type Seal struct {
	epoch.Link
	Digest epoch.Hash
}

// A log is one member's copy of an epoch.
type log struct {
	position         epoch.Position
	first, end, mark reading.Second

	base  epoch.Link // the chain before the seals that are kept
	seals []Seal

	seconds   map[reading.Second]*second // the seconds that have entries and are not cut
	keptBytes int64
	// Seconds up to partialThrough may lack entries, since their seals came from another log, or the disk was damaged.
	partialThrough reading.Second

	unsaved wal.Change // what the disk has not been given
}

// A second is a log's entries for one second.
type second struct {
	entries [][]byte // nil once they are only on disk
	bytes   int
	index   uint64 // of the newest entry that this member appended as the writer of its present term
	// unsure is set only by a log that 0.8.0 stored. The second has entries that its writer did not know the backup to have (see
	// Vouches).
	unsure bool
}

// head is the link of the newest seal, which may not be final.
func (l *log) head() epoch.Link {
	if len(l.seals) == 0 {
		return l.base
	}
	return l.seals[len(l.seals)-1].Link
}

func (l *log) linkAt(s reading.Second) (epoch.Link, bool) {
	if s <= l.base.Second || s > l.head().Second {
		return l.base, s == l.base.Second
	}
	return l.seals[s-l.base.Second-1].Link, true
}

func (l *log) seal(digest epoch.Hash) {
	l.seals = append(l.seals, Seal{l.head().Next(digest), digest})
}

// sealsAfter returns the link at a second, or at the base if that is later, and the digests that follow it.
func (l *log) sealsAfter(s reading.Second) (from epoch.Link, digests []epoch.Hash) {
	from, _ = l.linkAt(min(s, l.head().Second))
	for _, seal := range l.seals[from.Second-l.base.Second:] {
		digests = append(digests, seal.Digest)
	}
	return from, digests
}

// forgetEntries leaves the entries up to a second to the disk alone.
func (l *log) forgetEntries(through reading.Second) {
	for s, kept := range l.seconds {
		if s <= through {
			kept.entries = nil
		}
	}
}

func size(entries []wal.Entry) (n int) {
	for _, e := range entries {
		n += len(e.Data) + entryOverhead
	}
	return n
}

// room is how many more bytes the quotas allow. It is negative within the headroom.
func (l *log) room() int {
	open, sealed := 0, l.head().Second
	for s, kept := range l.seconds {
		if s > sealed {
			open += kept.bytes
		}
	}
	return int(min(int64(MaxOpenBytes-open), MaxKeptBytes-l.keptBytes))
}

// add appends an entry to its second, and to what the disk is to be given.
func (l *log) add(e wal.Entry) *second {
	l.unsaved.Entries = append(l.unsaved.Entries, e)
	return l.hold(e)
}

// hold appends an entry to its second in memory only.
func (l *log) hold(e wal.Entry) *second {
	s := l.seconds[e.Second]
	if s == nil {
		s = new(second)
		l.seconds[e.Second] = s
	}
	s.entries = append(s.entries, e.Data)
	s.bytes += len(e.Data) + entryOverhead
	l.keptBytes += int64(len(e.Data) + entryOverhead)
	return s
}

func (l *log) discard(which func(reading.Second) bool) {
	maps.DeleteFunc(l.seconds, func(s reading.Second, kept *second) bool {
		if which(s) {
			l.keptBytes -= int64(kept.bytes)
		}
		return which(s)
	})
	l.unsaved.Entries = slices.DeleteFunc(l.unsaved.Entries, func(e wal.Entry) bool { return which(e.Second) })
}

// describe puts the log's position, limits and seals in a message, but not its entries.
func (l *log) describe(m *message) {
	m.term.number, m.index = l.position.Term, l.position.Index
	m.first, m.end, m.mark = l.first, l.end, l.mark
	m.link, m.digests = l.sealsAfter(l.base.Second)
}

// adopt is the inverse of describe.
func (l *log) adopt(m *message) {
	l.position = epoch.Position{Term: m.term.number, Index: m.index}
	l.first, l.end, l.mark = m.first, m.end, m.mark
	l.base, l.seals = m.link, nil
	for _, digest := range m.digests {
		l.seal(digest)
	}
}

// replace makes this log equal to another member's. It keeps its own entries of the seconds that the other
// member has sealed, since the message lacks those entries, and they may be the last copy.
func (l *log) replace(m *message) {
	l.adopt(m)
	l.partialThrough = l.head().Second
	sealed := l.head().Second
	l.discard(func(s reading.Second) bool { return s > sealed })
	l.unsaved.CutThrough = min(l.unsaved.CutThrough, sealed) // The other log may have lost a seal that this one was cut by.
	if l.unsaved.DropFrom == 0 || sealed < l.unsaved.DropFrom {
		l.unsaved.DropFrom = sealed + 1
	}
	for _, e := range m.entries {
		l.add(e)
	}
}

// assure clears unsure on the open seconds. It is called when a new term or a close takes them up as they stand, which makes
// these entries the true ones.
func (l *log) assure() {
	for s, kept := range l.seconds {
		kept.unsure = kept.unsure && s <= l.head().Second
	}
}

// within reports whether all entries are of seconds in a range.
func within(entries []wal.Entry, after, through reading.Second) bool {
	return !slices.ContainsFunc(entries, func(e wal.Entry) bool { return e.Second <= after || e.Second > through })
}

// isLog reports whether a message is a whole log that keeps to the rules.
func (m *message) isLog(maxOpen reading.Second) bool {
	sealed := m.link.Second + reading.Second(len(m.digests))
	return m.first > 0 && m.first-1 <= m.link.Second && m.link.Second <= sealed && sealed <= m.mark && m.mark <= sealed+maxOpen &&
		(m.end == 0 || m.end == m.mark+1) && within(m.entries, sealed, m.mark) && size(m.entries) <= maxLogBytes
}
