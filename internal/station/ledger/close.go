package ledger

import "github.com/gridline/gridline/internal/model/reading"

// When a group cannot go on with its log, it stops that log and starts a successor from a later second. No log has then
// made frames for the seconds in between, so windows that need them are incomplete:
//
//	... sealed by the old log | no frames yet | the successor waits | sealed by the successor ...
//	                                          ^ end                 ^ handover
//
// The successor waits only if other groups may still own slots of the group's cells (epoch.go). Otherwise the handover is the end.
//
// When the old log has a leader again, that leader fills the hole with a Close entry. It seals the missing seconds, with any
// readings that had been committed for them, and marks them as unobserved, since the group was down.

// EndAt tells the ledger the first second of its successor. From that second on, entries save no readings, and only a Close seals.
//
// The end cannot be an entry itself. A leader that was cut off may return with entries for later seconds, and those would come before it.
// So each member is told separately, before it applies any such entry. For the entries before those, the end makes no difference.
func (l *Ledger) EndAt(end reading.Second) { l.end = end }

// Close is the entry that fills the hole. The handover may become known only later, so a second Close may follow with a later Until.
type Close struct {
	Unobserved reading.Second // the first second in which the group may have been down
	Until      reading.Second // the seconds before this one are sealed: the handover, or the end while that is not known

	// Begin is for a log that was stopped so early that it never committed a Begin, and so owns no cells. Its frames would cover nothing,
	// and if the log before it is lost, no others would either. With Begin it takes its cells from its first second, and declares them empty.
	// The leader may set this only if the group had transferred no slots by this log's end. Only the first Close can do it.
	Begin bool `cbor:",omitempty"`
}

// Entry returns the encoded entry.
func (c Close) Entry() []byte { return encode(kindClose, c) }

// Closed reports whether a Close has been applied. From then on, Begun cannot change.
func (l *Ledger) Closed() bool { return l.closed }

func (l *Ledger) close(c Close, o Observer) {
	if !plausible(c.Until) || !plausible(l.end) {
		return
	}
	// The successor knows nothing of the slots that other groups had transferred to this log, so they go back to their homes.
	for _, home := range l.peers {
		l.returnAtEnd(home)
	}
	l.markUnobserved(unobserved{From: min(c.Unobserved, l.end), Through: c.Until - 1}, o)
	l.sealThrough(c.Until-1, o)
	// This comes after the seal, and so makes frames of its own. A frame that a merger got ahead of the seal must not change.
	if c.Begin {
		l.begin(Begin{From: l.Self.First}, o)
	}
	l.closed = true
}

// returnAtEnd gives a home its slots back from the log's end, or leaves that to a renewal if their lease is shorter.
func (l *Ledger) returnAtEnd(home *peer) {
	if l.end <= home.leaseEnd() {
		l.returnAll(home, l.end)
	}
}
