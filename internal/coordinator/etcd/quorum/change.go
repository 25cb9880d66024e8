package quorum

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// This file decides when the set of voters should change: because a voter has long been down, another coordinator could vote, or
// an operator has given an order. etcd's leader starts each change. It leaves Raft and stands as the candidate for a new
// generation, and its followers leave Raft after it.

// Waits before a change, in units of etcd's election timeout.
const (
	beforeShrinking = 8 // longer than a restart takes
	beforeGrowing   = 2 // so that members which return together are admitted together
	beforeAnOrder   = 1 // to hear the members at their new addresses
	maxDoublings    = 7 // the most times that beforeGrowing is doubled, while a larger set keeps failing to last
)

// A change is the set of voters that a leader would now choose, and since when it has been that set.
type change struct {
	voters  []string
	since   time.Duration
	growths int  // how many times the leader has enlarged the set since that was last stable
	started bool // the member has left Raft for the change, and has yet to stand
}

// Cramped tells the member whether its disk may lack the room for a copy of the log.
func (m *Member) Cramped(is bool) { m.own.Cramped = is }

// company returns the member and the peers that follow the same leader, if together they could begin a generation at once. Otherwise it returns nil.
func (m *Member) company() []Status {
	all := append(m.peersThat(func(peer Status) bool { return m.runsWith(peer) && peer.led() && peer.hears(m.own) }), m.own)
	if !m.suffice(all) || slices.ContainsFunc(all, func(s Status) bool { return s.Cramped }) {
		return nil
	}
	return all
}

// foreseenVoters returns the voters that a generation would have if it began now. A coordinator without a vote counts only if it
// hears all of the company.
func (m *Member) foreseenVoters(company []Status) []string {
	present := m.peersThat(func(peer Status) bool {
		if slices.Contains(m.own.Voters, peer.Name) {
			return peer.hears(m.own)
		}
		return peer.Waiting && !slices.ContainsFunc(company, func(s Status) bool { return !peer.hears(s) })
	})
	return m.nextVoters(m.own.Voters, append(present, m.own))
}

// changeIsDue reports whether a member in Raft should start a change.
func (m *Member) changeIsDue(now time.Duration, leads bool) bool {
	var voters []string
	if !leads {
		m.order(nil)
	} else if company := m.company(); company != nil {
		voters = m.foreseenVoters(company)
	}
	if !slices.Equal(voters, m.change.voters) {
		m.change.voters, m.change.since = voters, now
	}
	lasted := func(elections time.Duration) bool { return now-m.change.since >= elections*m.election }
	switch {
	case voters == nil:
		return false
	case m.own.Ordered != nil:
		return lasted(beforeAnOrder)
	case slices.Equal(voters, m.own.Voters):
		if lasted(maxPatience) {
			m.change.growths = 0
		}
		return false
	case !slices.ContainsFunc(voters, func(name string) bool { return !slices.Contains(m.own.Voters, name) }):
		return lasted(beforeShrinking)
	case lasted(beforeGrowing << min(m.change.growths, maxDoublings)):
		m.change.growths++
		return true
	}
	return false
}

func (m *Member) order(places map[string]Place) {
	if m.own.Ordered != nil || places != nil {
		m.own.Ordered, m.change.voters = places, nil
		m.locate()
	}
}

// Order has a leader add, move or remove coordinators, at a change that it starts soon. The order is forgotten if another leads before then.
func (m *Member) Order(places map[string]Place) error {
	changed, err := m.resolve(places)
	if err == nil && len(changed) > 0 && m.own.Ordered == nil {
		m.order(changed)
	}
	return err
}

// CheckOrder says why Order would be refused.
func (m *Member) CheckOrder(places map[string]Place) error {
	_, err := m.resolve(places)
	return err
}

// ErrNotNow means that an order may be given again later.
var ErrNotNow = errors.New("the coordinators cannot be changed just now: a majority must run together, with room on their disks for a copy of their data")

// resolve checks an order, and returns the places that it changes, as they are to be stored.
func (m *Member) resolve(order map[string]Place) (changed map[string]Place, _ error) {
	places := m.own.PlacesWith(m.flags)
	changed = map[string]Place{}
	for name, wanted := range order {
		place, known := places[name]
		switch {
		case wanted.Removed && !known:
			return nil, fmt.Errorf("there is no coordinator %s", name)
		case wanted.Removed && place.Removed, !wanted.Removed && !place.Removed && wanted.URL == place.URL && wanted.Address == place.Address:
			continue
		case wanted.Removed:
			place.Removed = true
		case !place.Removed && (name == m.own.Name || m.own.Ordered == nil && m.peers[name] != nil && m.peers[name].Running):
			return nil, fmt.Errorf("%s is running at %s: stop it first", name, place.Address)
		default:
			left := slices.DeleteFunc(append(slices.Clone(place.Left), place.URL), func(url string) bool { return url == "" || url == wanted.URL })
			place = Place{URL: wanted.URL, Address: wanted.Address, Left: left}
		}
		places[name], changed[name] = place, place
	}
	if len(changed) == 0 {
		return nil, nil
	}
	return changed, m.checkPlaces(places, changed)
}

func (m *Member) checkPlaces(places, changed map[string]Place) error {
	kept := maps.Clone(places)
	maps.DeleteFunc(kept, func(_ string, place Place) bool { return place.Removed })
	if len(kept) < MinVoters || len(kept) > MaxVoters {
		return fmt.Errorf("that would make %d coordinators, and there must be from %d to %d", len(kept), MinVoters, MaxVoters)
	}
	for name, place := range changed {
		for other, at := range kept {
			if other != name && !place.Removed && (at.URL == place.URL || at.Address == place.Address) {
				return fmt.Errorf("%s and %s would be at the same place", name, other)
			}
		}
	}
	company := m.company()
	if !m.own.Running || company == nil {
		return ErrNotNow
	}
	trial := *m
	trial.places = places
	for _, name := range trial.foreseenVoters(company) {
		if changed[name].Removed {
			return fmt.Errorf("too few of the others are running to do without %s", name)
		}
	}
	return nil
}
