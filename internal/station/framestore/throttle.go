package framestore

import "time"

// Nothing overtakes a reply once it is queued, and while it is sent it shares the uplink with all other traffic. On
// a slow uplink a full reply would take seconds, and would delay frames, heartbeats and readings. So replies are made
// small, and one is sent only when nothing is queued for its peer. They are also spaced to fit in a fixed part of the CPU.

const (
	// replySlice is how long one reply may take at the rate that it is allowed. A reply holds at least one second's frames.
	replySlice = 100 * time.Millisecond
	// A fetch within this many of the newest seconds replaces frames that were lost on the way, and is not throttled.
	liveSeconds = 5
)

// A throttle gives live traffic priority over backfill and repair.
type throttle struct {
	uplink      float64       // bytes a second; 0 for no limit
	cores       float64       // 0 for no limit
	nextReplyAt time.Duration // when the next reply may be sent, so that the replies so far keep to those limits
}

// Limit sets the bytes a second and the cores that replies may take. Zero, as at first, is no limit.
func (st *Store) Limit(uplink, cores float64) { st.throttle.uplink, st.throttle.cores = uplink, cores }

// workLimit is the work at which a reply ends.
func (p *throttle) workLimit() time.Duration {
	if p.cores == 0 {
		return replySlice
	}
	return 1 + time.Duration(min(p.cores, 1)*float64(replySlice))
}

// replyLimit is the size at which a reply ends.
func (p *throttle) replyLimit() int {
	if p.uplink == 0 {
		return replyBytes
	}
	return int(min(1+p.uplink*replySlice.Seconds(), replyBytes))
}

func (p *throttle) charge(now, work time.Duration) {
	if p.cores > 0 {
		p.nextReplyAt = max(p.nextReplyAt, now) + time.Duration(float64(work)/p.cores)
	}
}

func (p *throttle) chargeUplink(now time.Duration, bytes int) {
	if p.uplink > 0 {
		p.nextReplyAt = max(p.nextReplyAt, now+time.Duration(float64(bytes)/p.uplink*float64(time.Second)))
	}
}

// hasRoom reports whether a request's reply could be sent now.
func (st *Store) hasRoom(now time.Duration, r request) bool {
	if r.peer == "" {
		return !r.unread || now >= st.throttle.nextReplyAt
	}
	return (r.live || now >= st.throttle.nextReplyAt) && st.env.Queued(r.peer) == 0
}
