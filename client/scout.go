package client

import (
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

// A scout is a station from further down a sender's list, for when several of the first answer but cannot save. They may be a district
// that is cut off. Or the trouble may be one that all share, so only one scout is connected, and it is changed at most once a second.
type scout struct {
	link    *stationLink
	since   time.Time
	untried []*stationLink // in random order, since neighbours in the list may share a fault
}

const scoutSpan = time.Second

// pickScout returns the scout if it is connected, is not being avoided, and is not notAt. Otherwise it returns nil, and replaces a scout
// that has had its time and does not work.
func (r *route) pickScout(now time.Time, notAt *stationLink) *stationLink {
	l := r.scout.link
	if l != nil && l.isConnected() && !now.Before(l.avoidUntil) {
		if l == notAt {
			return nil
		}
		return l
	}
	patience := scoutSpan
	if l != nil && l.dialling {
		patience = 3 * dialPatience
	}
	if len(r.links) > mostAvoided && now.Sub(r.scout.since) >= patience {
		r.replaceScout(now)
	}
	return nil
}

func (r *route) replaceScout(now time.Time) {
	c := &r.scout
	if len(c.untried) == 0 {
		c.untried = slices.Clone(r.links[mostAvoided:])
		rand.Shuffle(len(c.untried), func(i, j int) { c.untried[i], c.untried[j] = c.untried[j], c.untried[i] })
	}
	old := c.link
	c.link, c.untried, c.since = c.untried[0], c.untried[1:], now
	if old != nil && old != c.link {
		old.dismissed = true
		r.hangUpIfDismissed(old)
	}
	c.link.dismissed = false
	if !c.link.isConnected() {
		r.dial(now, c.link)
	}
	c.link.avoidUntil = time.Time{}
}

// hangUpIfDismissed ends the stream to a former scout once it has nothing under way.
func (s *Sender) hangUpIfDismissed(l *stationLink) {
	if stream := l.stream; l.dismissed && stream != nil && len(l.unacked) == 0 {
		l.stream, l.dismissed = nil, false
		stream.fail(net.ErrClosed)
	}
}
