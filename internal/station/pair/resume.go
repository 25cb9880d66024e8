package pair

import (
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A close may resume a fenced epoch instead of ending it. The epoch then goes on in a new term, from the log that the close
// chose, and with the stations' present processes. So seconds that were still open stay open.

// unsealed returns the first second from which on no pair can have sealed anything, provided that this log has all that was
// durable. It is 0 if that cannot be told. The log's seals do not show it, since they are not synced. But a writer syncs a
// certain entry before each seal (Config.MayBeSealed).
func (m *Member) unsealed() reading.Second {
	if m.host.MayBeSealed == nil {
		return 0
	}
	newest := m.Closed()
	for s, kept := range m.log.seconds {
		if s > newest && m.host.MayBeSealed(kept.entries) {
			newest = s
		}
	}
	return newest + 1
}

// resume follows a row that says that the epoch has been resumed since the last row. If this log was chosen, it becomes the
// first log of the new term, whichever process has it: it must outrank the logs that were passed over.
func (m *Member) resume(now node.Now, r *epoch.Resumption) {
	m.setRole(epoch.Stopped)
	isChosen := false
	if m.log.position == r.Position {
		if l, ok := m.sealedThrough(r.Sealed.Second); ok && l.head() == r.Sealed {
			isChosen = true
			m.log.assure()
			// Its entries stay in memory, since the station is about to make their frames.
			m.log.seals, m.final, m.log.position.Term = l.seals, r.Sealed.Second, r.Term
			m.touch()
		}
	}
	m.closing = closing{}
	if inPair := m.seat == r.Writer || m.seat == r.Backup; m.row.Fenced || m.row.Members[m.seat].Run != m.host.Run || inPair && !isChosen {
		return
	}
	if m.log.first == 0 {
		m.beginLog(m.row.First)
	}
	m.host.urgent = true
	m.enter(now, term{r.Term, r.Writer, r.Backup})
}
