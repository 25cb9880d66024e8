package station

import (
	"slices"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

// Members that start from old copies go on as after a power cut, unless another node says in time that it knows better.
// So they keep their log's jumps, against which the coordinators' record and the witnesses' notes can be tested later.

const (
	// maxJumps bounds those in a heartbeat. Beyond it the oldest are joined, which can only make more seconds void.
	maxJumps = 256
	// A jump is kept this long for a witness that is silent, or for the retention if that is longer.
	jumpsKeptS = 3600
)

// noteSeal is called while an entry is applied, with the second that was the newest sealed before it. A further call does nothing.
func (m *member) noteSeal(before reading.Second) {
	jump := view.Jump{From: before + 1, Through: m.ledger.Sealed()}
	if jump.Through <= max(before, m.sealNoted) {
		return
	}
	jump.Term, jump.TermStart = m.log.AppliedTerm()
	if isLong(jump) || jump.Term != m.sealTerm {
		m.forgetJumps()
		m.ledger.Jumps = append(m.ledger.Jumps, jump)
		m.testWitnesses()
	}
	m.sealNoted, m.sealTerm = jump.Through, jump.Term
}

// isLong reports whether members may have restarted before a jump.
func isLong(jump view.Jump) bool {
	return jump.Through+1-jump.From >= reading.SecondOf(limits.LongJump.Milliseconds())
}

// joinOldest makes room if there are too many jumps. It joins no two across the coordinators' record, which would then look lost.
func joinOldest(jumps []view.Jump, recorded reading.Second) []view.Jump {
	if len(jumps) <= maxJumps {
		return jumps
	}
	i := 0
	if jumps[0].Through <= recorded && recorded < jumps[1].From {
		i = 1
	}
	jumps[i].Through = jumps[i+1].Through
	jumps[i].Lost = jumps[i].Lost || jumps[i+1].Lost
	return slices.Delete(jumps, i+1, i+2)
}

// isLost reports whether the log says that it lost entries before a jump, or this member has been shown so.
func (m *member) isLost(jump view.Jump) bool {
	return jump.Lost || slices.ContainsFunc(m.shownLost, jump.Has)
}

// showLost takes note that the log lost entries before a jump.
func (m *member) showLost(jump view.Jump, shownBy string) {
	if !m.isLost(jump) {
		m.station.Log.Error("the log has lost entries, and has sealed their seconds again", "group", m.log.ID, "from", jump.From, "shown_by", shownBy)
		m.shownLost = append(m.shownLost, jump.From)
	}
}

// logLosses puts in the log what the leader has been shown, since whoever showed it may restart.
func (l *leader) logLosses(now node.Now) {
	for _, jump := range l.ledger.Jumps {
		if !jump.Lost && l.member.isLost(jump) && !l.loggingLoss {
			l.loggingLoss = l.proposeTransferStep(now, ledger.LossEntry(jump.From), func(node.Now) { l.loggingLoss = false })
		}
	}
}

// concernsCoordinators reports whether they have yet to make a jump void, or to record a later seal.
func (m *member) concernsCoordinators(jump view.Jump) bool {
	g := m.station.view.Groups[m.log.ID]
	return m.isLost(jump) && !g.HasVoided(jump) || g.Epoch == m.log.Epoch && jump.Through > g.Sealed
}

// forgetJumps spares those that are in the group's row or should be, so that mere changes of leader push out none that may follow a loss.
func (m *member) forgetJumps() {
	if len(m.ledger.Jumps) <= view.KeptJumps {
		return
	}
	oldest := m.ledger.Sealed() - reading.Second(max(jumpsKeptS, m.ledger.City.RetentionS))
	oldest = min(oldest, m.ledger.Jumps[len(m.ledger.Jumps)-view.KeptJumps].Through)
	g, doubted := m.station.view.Groups[m.log.ID], m.doubtedJumps()
	m.ledger.Jumps = slices.DeleteFunc(m.ledger.Jumps, func(jump view.Jump) bool {
		return jump.Through < oldest && !m.concernsCoordinators(jump) &&
			!g.Keeps(view.LogJump{Epoch: m.log.Epoch, Jump: jump}) && !slices.Contains(doubted, jump)
	})
}

// reportedJumps returns those for a heartbeat.
func (m *member) reportedJumps() (jumps []view.Jump) {
	m.forgetJumps()
	for _, jump := range m.ledger.Jumps {
		if m.concernsCoordinators(jump) {
			jump.Lost = m.isLost(jump)
			jumps = joinOldest(append(jumps, jump), m.station.view.Groups[m.log.ID].Sealed)
		}
	}
	return jumps
}

// doubtedJumps returns those that should outlast the log in the group's row: all long ones, and the first after a restart
// that some witness knows nothing of. So should all before that, since the member has forgotten which of them followed restarts too.
func (m *member) doubtedJumps() (jumps []view.Jump) {
	g, resumedIn := m.station.view.Groups[m.log.ID], m.log.ResumedIn()
	for i, jump := range m.ledger.Jumps {
		jump.Lost = false
		resumed := resumedIn != 0 && (i == 0 || m.ledger.Jumps[i-1].Term < resumedIn)
		if g.Lacks(view.LogJump{Epoch: m.log.Epoch, Jump: jump}) && (isLong(jump) || resumed && m.lacksANote()) {
			jumps = append(jumps, jump)
		}
	}
	return jumps
}

// mayLackReadings reports whether a second is void, or may become so. Once a log is known to have
// lost entries, that is every later second, until the coordinators have decided: it may have forgotten slot transfers too.
func (m *member) mayLackReadings(second reading.Second) bool {
	g := m.station.view.Groups[m.log.ID]
	return g.IsVoid(second) || slices.ContainsFunc(m.ledger.Jumps, func(jump view.Jump) bool {
		return control.DoubtedFrom(jump) <= second && m.isLost(jump) && !g.HasVoided(jump)
	})
}
