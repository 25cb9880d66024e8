package client

import (
	"slices"
	"time"
)

// A route is a list of stations, in order of preference, with the attempts that wait to be sent to them. A
// sender has one route to the stations that it was given, and one to each group's writer. Routes share little,
// so a group that is down holds up only its own readings. The sender's lock guards all routes.
type route struct {
	*Sender
	cluster string // of which its stations must be, if set

	links       []*stationLink
	scout       scout
	budget      retryBudget
	uplinkLimit int // the limit of the uplink that was last adjusted
	waiting     waitingList
	allSeenAt   time.Time     // when the waiting attempts were last all checked
	polledAt    time.Time     // when the waiting attempts were last checked
	lastPoll    time.Duration // how long the check took
	timerSet    bool
}

// setStations replaces the route's stations, and keeps the streams to stations that stay. Whatever a removed station had not acknowledged is sent again.
func (r *route) setStations(urls []string) {
	if slices.EqualFunc(r.links, urls, func(l *stationLink, url string) bool { return l.url == url }) {
		return
	}
	old := r.links
	r.links = nil
	for _, url := range urls {
		if i := slices.IndexFunc(old, func(l *stationLink) bool { return l.url == url }); i >= 0 {
			r.links = append(r.links, old[i])
			old[i], old = old[0], old[1:]
		} else {
			r.links = append(r.links, &stationLink{url: url, unacked: map[*attempt]bool{}, window: backlogWindow{size: smallestWindow}})
		}
	}
	r.scout.untried = nil
	if slices.Contains(old, r.scout.link) {
		r.scout.link = nil
	}
	for _, l := range old {
		if stream := l.stream; stream != nil {
			r.after = append(r.after, func() { stream.Close() })
		}
	}
}

// allRoutes yields the route to each current writer, and then the route to the stations that the caller named.
func (s *Sender) allRoutes(yield func(*route) bool) {
	for _, r := range s.byWriter {
		if !yield(r) {
			return
		}
	}
	yield(s.own)
}
