package auditlog

import "sort"

const (
	storedKey  = Prefix + "stored"
	batchBytes = 1 << 20 // about the bytes of the entries in one file of the history store
)

// after returns the segments that have entries with greater numbers.
func (l *Log) after(number int64) []segment {
	return l.segments[sort.Search(len(l.segments), func(i int) bool { return l.segments[i].Last > number }):]
}

// Due reports whether enough unstored entries have gathered for a file of the history store.
func (l *Log) Due() bool {
	return len(l.segments) > 0 && l.total-len(l.segments[len(l.segments)-1].Entries) >= batchBytes
}

// Batch returns the oldest entries that are not stored, if that is Due. All gateways get the same, and so write the same file.
func (l *Log) Batch() (entries []byte) {
	for rest := l.after(l.stored); l.Due() && len(entries) < batchBytes; rest = rest[1:] {
		entries = append(entries, rest[0].Entries...)
	}
	return entries
}

// MarkStored notes that the history store has the entries up to a number. The last segment may still grow, so it never counts as
// stored.
func (l *Log) MarkStored(through int64) {
	for rest := l.after(l.stored); len(rest) > 1 && rest[0].Last <= through; rest = rest[1:] {
		l.countAll(&rest[0], -1)
		l.stored, l.markUnsaved = rest[0].Last, true
	}
}

// loadMark takes the number up to which the entries are in the history store. Its row may be loaded before or after any
// segment's.
func (l *Log) loadMark(through int64) {
	for i := range len(l.segments) - len(l.after(through)) {
		l.countAll(&l.segments[i], -1)
	}
	l.stored = through
}
