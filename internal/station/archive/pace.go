package archive

import "time"

// Nothing overtakes a reply once it is queued, and while it leaves, the station's other peers must share
// the uplink with it. On a narrow one a full reply would take seconds, and frames, heartbeats and readings
// would wait for it. So replies are cut to a moment's worth, and spaced to fit in what those leave over.

const (
	// moment is how long one reply may take of the spare rate. It holds at least one second's frames.
	moment = 100 * time.Millisecond
	// A fetch of no more than this many of the newest seconds makes up for a lost delivery, and does not wait.
	liveSeconds = 5
)

// pacing keeps history and repair behind live traffic.
type pacing struct {
	spare  float64       // bytes a second; 0 for no limit
	paidAt time.Duration // when that rate will have paid for all that was sent
}

// Spare says how many bytes a second the uplink has left for replies. Zero, as at first, is no limit.
func (p *pacing) Spare(bytesPerSecond float64) { p.spare = bytesPerSecond }

// replyLimit is the size at which a reply ends.
func (p *pacing) replyLimit() int {
	if p.spare == 0 {
		return replyBytes
	}
	return int(min(1+p.spare*moment.Seconds(), replyBytes))
}

func (p *pacing) charge(now time.Duration, bytes int) {
	if p.spare > 0 {
		p.paidAt = max(p.paidAt, now) + time.Duration(float64(bytes)/p.spare*float64(time.Second))
	}
}

// hasRoom reports whether a request's reply could be sent now.
func (a *Archive) hasRoom(now time.Duration, r request) bool {
	return r.peer == "" || (r.live || now >= a.paidAt) && a.env.Queued(r.peer) < backedUpBytes
}
