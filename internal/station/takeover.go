package station

import (
	"time"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/pair"
	"github.com/gridline/gridline/internal/station/rounds"
	"github.com/gridline/gridline/internal/station/stragglers"
)

// A new writer waits before it seals, so that routers can find it and send again what the last one had not acknowledged.
// Most of a group's readings come in at its writer's own station. So if that may only have been slow, it is waited for longer.
const (
	firstSealDelay = 200 * time.Millisecond
	slowWriterWait = 300 * time.Millisecond
	// Once its readings have come, only this much of the wait is needed. The other routers have missed an ack by the time
	// of such a switch and have asked for the writer, so they are told at once, and reply within a round trip.
	resendWait = 2 * rounds.ForwardMargin
)

// takeover is a new writer's wait for the routers.
type takeover struct {
	firstSealAt time.Duration
	awaited     string // the station of the writer that it has replaced, until that has sent it readings
}

func newTakeover(now node.Now, seat *seat) takeover {
	if replaced, mayLive := seat.Replaced(); mayLive {
		return takeover{now.Mono + slowWriterWait, replaced.Name()}
	}
	if seat.HasSwitched() { // The routers have lost their connections too, and have asked for the writer. Their links may be as slow as the spare's.
		return takeover{firstSealAt: now.Mono + min(resendWait+2*seat.SpareTook(), firstSealDelay)}
	}
	return takeover{firstSealAt: now.Mono + firstSealDelay}
}

// watchHome expects readings from the group's home station from the start, if that station is the
// writer which was replaced and may be alive. Otherwise the station must first be heard.
func (seat *seat) watchHome(now node.Now) stragglers.Home {
	replaced, mayLive := seat.Replaced()
	id := seat.homeStation()
	home := stragglers.Home{Schedule: seat.group.station.schedule, Name: id.Name(), Expected: mayLive && replaced == id}
	home.NoteRound(now) // A station that was replaced for its silence is overdue already, and the first seal may come before any round.
	return home
}

// noteSwitch tells operators that the writer's term has begun with a switch. Role is that of the station that was dropped.
func (w *writer) noteSwitch(role epoch.Role) {
	if replaced, mayLive := w.seat.Replaced(); w.seat.HasSwitched() {
		w.station.metrics.Switches.Inc()
		w.station.Log.Info("replaced a member by the spare", "epoch", w.seat.id, "term", w.term, "station", replaced.Name(), "role", role, "disconnected", !mayLive)
	}
}

func (t *takeover) noteRouter(router string) {
	if router == t.awaited {
		t.firstSealAt, t.awaited = t.firstSealAt-slowWriterWait+resendWait, ""
	}
}

// followSuccessor has the router of a writer that was replaced send its readings on, without asking anyone where.
func (seat *seat) followSuccessor(now node.Now) {
	if g := seat.group; seat.Role() == epoch.Spare && g.newestWriter() == nil {
		g.station.router.SetLeader(now, g.id, seat.Writer().Name())
	}
}

// proposed is the open seconds' entries that a member has decoded for its spare. That takes the earlier seconds of their period too, and is most of
// a switch's time. So it is done once, for all the seconds, each copy of the proposal, and the writer that the member then becomes.
type proposed struct {
	by      *pair.Member
	term    uint32 // which it has left, so that its log does not change
	reader  *ledger.Reader
	entries map[reading.Second][][]byte
}

// entriesToTakeUp is Entries for a new writer.
func (seat *seat) entriesToTakeUp(at reading.Second) [][]byte {
	if p := &seat.group.proposed; p.by == seat.Member && p.term+1 == seat.Term() && seat.HasSwitched() && p.entries[at] != nil {
		return p.entries[at]
	}
	return seat.Entries(at)
}
