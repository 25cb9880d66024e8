package stragglers

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/rounds"
)

// Most of a group's readings come in at its own station, its home. While the home is the writer, its pauses only delay the seal.
// But if another station is the writer, sealing during such a pause would make nearly all readings late. So that writer waits
// longer for the home than for any other router. It pings the home in each round, so silence shows a pause even where there is no
// regular traffic.

const (
	// homeWait is for how long after a grace the home is waited for. Answers then still come within a second.
	homeWait = 450 * time.Millisecond
	// Once a silent home is heard again, its readings follow within catchUp.
	catchUp = 2 * rounds.ForwardMargin
)

// A Home follows the home of a group that another station writes.
type Home struct {
	Schedule *rounds.Schedule
	Name     string
	// Expected says that the home is worth waiting for: it has been heard since its connection last broke, and since it was last
	// waited for in vain.
	Expected bool

	pingedAt, heardAt time.Duration

	second reading.Second // the newest whose seal was due
	until  time.Duration
}

// NoteRound is called when the home is pinged.
func (h *Home) NoteRound(now node.Now) { h.pingedAt = now.Mono }

// NoteHeard is called for each message that the station receives.
func (h *Home) NoteHeard(now node.Now, from string) {
	if from == h.Name {
		h.Expected, h.heardAt, h.until = true, now.Mono, min(h.until, now.Mono+catchUp)
	}
}

// NoteLost is called when the connection to a peer breaks.
func (h *Home) NoteLost(peer string) {
	if peer == h.Name {
		h.Expected, h.until = false, 0
	}
}

// IsSilent reports whether the home has yet to answer its last ping.
func (h *Home) IsSilent() bool { return h.Expected && h.heardAt < h.pingedAt }

// Hold reports whether a seal that is due should be put off, and until when.
func (h *Home) Hold(now node.Now, second reading.Second) (until time.Duration, hold bool) {
	if second > h.second {
		h.second, h.until = second, 0
		clock := h.Schedule.Clock(now)
		hasSentIt := reading.SecondOf(clock-(now.Mono-h.heardAt).Milliseconds()) > second+1
		if h.IsSilent() && !hasSentIt {
			h.Expected, h.until = false, now.Mono+h.Schedule.UntilSeal(second, clock)+homeWait
		}
	}
	return h.until, now.Mono < h.until
}

// HeldUntil returns when the wait for a second ended, or 0.
func (h *Home) HeldUntil(second reading.Second) time.Duration {
	if second != h.second {
		return 0
	}
	return h.until
}
