package ledger

import (
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// A log that was stopped for a successor is a predecessor. Once its members can agree again, it makes the frames that are
// missing between the last that it had sealed and the first of its successor.

// EndAt gives the ledger the first second of its successor. Entries then save and seal nothing from that second on.
// It is not itself an entry, since it must also hold for the uncommitted entries of a leader that was cut off. It has to be
// called before any of those is applied. The earlier entries name no later second, so members may call it at different times.
func (l *Ledger) EndAt(end reading.Second) { l.end = end }

// Close ends a predecessor's part in slot transfers, and seals its seconds. It may be repeated with a later Until.
//
// Until is first the log's end. If the successor took up the home cells only later, Until then moves to that second,
// and the frames in between are empty.
type Close struct {
	Unobserved reading.Second // the first second in which the group may have been down
	Until      reading.Second

	// Begin gives the home cells to a log that was stopped before it had them, since the log before it may be lost and make no
	// frames for its seconds. No other group may own any of their slots. Only the first Close can do this.
	Begin bool `cbor:",omitempty"`
}

// Entry returns the entry that closes the log.
func (c Close) Entry() []byte { return encode(kindClose, c) }

// Closed reports whether a Close has been applied. Whether the log has begun is then final.
func (l *Ledger) Closed() bool { return l.closed }

func (l *Ledger) close(c Close, o Observer) {
	if !plausible(c.Until) || !plausible(l.end) {
		return
	}
	for _, p := range l.peers {
		l.returnAll(p, l.end)
	}
	l.markUnobserved(Unobserved{From: min(c.Unobserved, l.end), Through: c.Until - 1}, o)
	l.sealThrough(c.Until-1, o)
	if c.Begin { // after the seal, so that a frame that was delivered ahead of it does not change
		l.begin(Begin{From: l.Self.First}, o)
	}
	l.closed = true
}

// HasOpenTransfers reports whether any slots that the group has transferred out or adopted are yet to go back.
func (l *Ledger) HasOpenTransfers() bool {
	for _, h := range l.holdings.all {
		for _, t := range h.transfers {
			if t.Until == ownership.Forever {
				return true
			}
		}
	}
	return false
}
