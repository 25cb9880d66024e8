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

// A new writer waits firstSealDelay before it seals, so that routers can find it and send again what the last writer had not
// acknowledged. Most of a group's readings come in at its usual writer's own station. So if the writer that was replaced may only
// have been slow, the wait is slowWriterWait.
const (
	firstSealDelay = 200 * time.Millisecond
	slowWriterWait = 300 * time.Millisecond
	// Once the replaced writer's station has sent its readings, the wait shrinks to resendWait. By the time of such a switch the
	// other routers have missed an ack and asked for the writer, so they are told at once, and reply within a round trip.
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

// noteRouter is called for each batch from another station. It shortens the wait if that is the replaced writer's station.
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

// proposed caches the open seconds' entries that a member has decoded in order to propose a switch to its spare. Decoding needs
// the earlier seconds of their period too, and takes most of a switch's time. So the result serves every repeat of the proposal,
// and the writer that the member then becomes.
type proposed struct {
	by      *pair.Member
	term    uint32 // the term that the member has left; its log cannot change until the next
	reader  *ledger.Reader
	entries map[reading.Second][][]byte
}

// entriesToTakeUp returns an open second's entries for a new writer, already decoded if its proposal has done that.
func (seat *seat) entriesToTakeUp(at reading.Second) [][]byte {
	if p := &seat.group.proposed; p.by == seat.Member && p.term+1 == seat.Term() && seat.HasSwitched() && p.entries[at] != nil {
		return p.entries[at]
	}
	return seat.Entries(at)
}
