package client

import (
	"slices"
	"time"
)

// A route is some stations, in order of preference, and the attempts that wait for them. A sender has one to the stations that it was
// given, and one for each writer. They share little, so a group that is down holds up only its own readings. The sender's lock guards them all.
type route struct {
	*Sender
	cluster string // of which its stations must be, if set

	links       []*stationLink
	scout       scout
	budget      retryBudget
	uplinkLimit int           // that of the uplink which was last fitted
	waiting     []*attempt    // for a station, for their pause to end, for room in a window, or for the budget
	polledAt    time.Time     // when those were last looked at
	lastPoll    time.Duration // how long that took
	timerSet    bool
}

// setStations keeps the streams to those that stay. What the others had not acknowledged is sent again.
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

// allRoutes yields the sender's own route, and those of the present writers.
func (s *Sender) allRoutes(yield func(*route) bool) {
	for _, r := range s.byWriter {
		if !yield(r) {
			return
		}
	}
	yield(s.own)
}
