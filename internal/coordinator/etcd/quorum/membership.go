package quorum

import (
	"maps"
	"slices"
)

// The voters of a generation never change, so the set changes only when a generation begins. The candidate writes the new set
// into the log, beside the former set. Nobody enters Raft with the new set before a majority of the former set holds that log. So
// members that missed the change cannot begin a generation from the former set: enough of that set always include a good disk
// with the new log. Until the new set is known to have run, a further generation needs enough members of both sets, as in Raft's
// joint consensus.

// The least and the most voters.
const (
	MinVoters = 3
	MaxVoters = 5
)

// A Membership says who takes part in a generation of the log.
type Membership struct {
	Generation uint64           // the generation that wrote it; 0 in a log that has only etcd's own list of members
	Voters     []string         // sorted
	Former     [][]string       // the sets of voters that Voters replaces
	Places     map[string]Place // of every coordinator, with a vote or without
}

// A Place is where a coordinator is.
type Place struct {
	URL     string   // for its peers
	Address string   // for nodes
	Removed bool     `json:",omitempty"` // by an operator
	Left    []string `json:",omitempty"` // the URLs from which an operator has moved it
}

// PlacesWith returns where the coordinators are, by the stored places and a member's flags. The flags win, unless an operator has
// removed that coordinator, or moved it away from the flag's URL.
func (s Membership) PlacesWith(flags map[string]Place) map[string]Place {
	places := map[string]Place{}
	maps.Copy(places, s.Places)
	for name, flag := range flags {
		if place := places[name]; !place.Removed && !slices.Contains(place.Left, flag.URL) {
			place.URL, place.Address = flag.URL, flag.Address
			places[name] = place
		}
	}
	return places
}

// sets are the former sets and the voters.
func (s Membership) sets() [][]string { return append(slices.Clip(s.Former), s.Voters) }

// majority is how many of a set commit a write.
func majority(set []string) int { return len(set)/2 + 1 }

// needed returns how many of a set are sure to include two of every majority, and so a good disk with each write. That is three
// of three or four, and four of five.
func needed(set []string) int {
	return len(set) - majority(set) + 2
}

func countIn(set []string, members []Status) (count int) {
	for _, s := range members {
		if slices.Contains(set, s.Name) {
			count++
		}
	}
	return count
}

func bestLog(members []Status) Status {
	return slices.MaxFunc(members, func(a, b Status) int { return a.Last.Compare(b.Last) })
}

// electorates returns the sets of voters that some members need enough of, in order to begin a generation. The last set is the
// voters of their best log. Its former sets are needed too, unless that log's generation is known to have run.
func (m *Member) electorates(members []Status) [][]string {
	best := bestLog(members)
	switch {
	case best.lacksLog():
		return [][]string{m.own.Founders}
	case best.hasRun(members):
		return [][]string{best.Voters}
	}
	return best.sets()
}

func inAny(sets [][]string, name string) bool {
	return slices.ContainsFunc(sets, func(set []string) bool { return slices.Contains(set, name) })
}

// hasRun reports whether the log itself, or one of some members, shows that somebody has entered Raft in its generation.
func (l Log) hasRun(members []Status) bool {
	generation := GenerationOf(l.Last.Term)
	entered := func(s Status) bool { return s.Stay.Runs != nil && s.Stay.Generation == generation }
	return l.Last.Term > FirstTerm(generation) || slices.ContainsFunc(members, entered)
}

// mayEnter reports whether the member may enter Raft with its log. It must be one of the log's voters, and a majority of each
// former set must hold that log, unless the generation has already run.
func (m *Member) mayEnter() bool {
	holders := append(m.peersThat(func(peer Status) bool {
		return m.own.admits(peer) && GenerationOf(peer.Last.Term) == m.own.Generation
	}), m.own)
	lacksMajority := func(set []string) bool { return countIn(set, holders) < majority(set) }
	return slices.Contains(m.own.Voters, m.own.Name) && (m.own.hasRun(holders) || !slices.ContainsFunc(m.own.Former, lacksMajority))
}

// nextVoters chooses the set of voters that follows set, given the members that are present. Absent voters keep their votes as long as the present
// voters could lose one more and still have a majority. The present old voters stay a majority, so no newcomer can block them.
func (m *Member) nextVoters(set []string, present []Status) []string {
	var old, newcomers []string
	for _, s := range present {
		switch {
		case m.places[s.Name].Removed:
		case slices.Contains(set, s.Name):
			old = append(old, s.Name)
		case !s.Cramped:
			newcomers = append(newcomers, s.Name)
		}
	}
	slices.Sort(newcomers)
	room := max(0, min(len(old)-1, MaxVoters-len(old), len(newcomers)))
	live := slices.Concat(old, newcomers[:room])
	absent := slices.DeleteFunc(slices.Clone(set), func(name string) bool { return m.places[name].Removed || slices.Contains(old, name) })
	next := slices.Concat(live, absent)
	if len(live) >= MinVoters && (len(live) <= majority(next) || len(old) < majority(next) || len(next) > MaxVoters) {
		next = live
	}
	if len(next) < MinVoters || len(old) < majority(next) {
		return set
	}
	slices.Sort(next)
	return next
}

// nextMembership returns the membership of the generation that the given members begin.
func (m *Member) nextMembership(members []Status) Membership {
	sets := m.electorates(members)
	next := Membership{Generation: m.own.Generation, Voters: sets[len(sets)-1], Places: m.places}
	if !bestLog(members).lacksLog() {
		next.Voters = m.nextVoters(next.Voters, members)
	}
	next.Former = slices.DeleteFunc(slices.Clone(sets), func(set []string) bool { return slices.Equal(set, next.Voters) })
	return next
}

// learn takes the places from a membership, if none that the member has seen is newer.
func (m *Member) learn(s Membership) {
	if s.Generation > m.newest.Generation {
		m.newest, m.own.Ordered = s, nil
		m.locate()
	}
}

// locate works out which peers the member asks for their status, and at which URLs. It forgets what it has heard from a peer at
// another URL.
func (m *Member) locate() {
	places := m.newest.PlacesWith(m.flags)
	maps.Copy(places, m.own.Ordered)
	m.names = slices.DeleteFunc(slices.Sorted(maps.Keys(places)), func(name string) bool {
		return name == m.own.Name || places[name].Removed && !inAny(m.newest.sets(), name)
	})
	for name := range m.peers {
		if places[name].URL != m.places[name].URL || !slices.Contains(m.names, name) {
			m.Miss(name)
		}
	}
	m.places = places
}

// Peers returns the names of the peers whose statuses the member needs. The caller must not change the slice.
func (m *Member) Peers() []string { return m.names }

// Places returns where all coordinators are, as far as the member knows. The caller must not change it.
func (m *Member) Places() map[string]Place { return m.places }

// displaced reports whether an operator has moved the member's name to another place.
func (m *Member) displaced() bool { return m.places[m.own.Name].URL != m.flags[m.own.Name].URL }
