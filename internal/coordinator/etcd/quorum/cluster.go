package quorum

import (
	"fmt"
	"slices"
)

// Logs can be compared only within one cluster. A folder may be left from a former one, or the coordinators may have run on empty
// folders while the real ones were away. So a member takes no notice of a peer whose log has another history, and neither log replaces the other.

// A Founding says which cluster a log belongs to. It is zero until the log has the row that creates a cluster.
type Founding struct {
	Cluster   string
	Committed bool // the row is known to be committed, so every log of this cluster that is further on has it too
}

// Founded notes that the member has applied the row that creates a cluster.
func (m *Member) Founded(cluster string) { m.own.Founding = Founding{cluster, true} }

// disowns reports whether the other member's log cannot belong to the same cluster as s. A log
// that merely lacks the cluster's row may be from before that row was written.
func (s *Status) disowns(other *Status) bool {
	switch {
	case !s.Committed || other.Cluster == s.Cluster:
		return false
	case other.Committed || other.led():
		return true
	case s.Running: // The Last of a running member dates from when it entered Raft, so only generations can be compared.
		return GenerationOf(other.Last.Term) > s.Generation
	}
	return other.Last.Compare(s.Last) > 0
}

func unrelated(a, b *Status) bool { return a.disowns(b) || b.disowns(a) }

// isStranger reports whether the member must take no notice of a peer, since the peer's log belongs to another cluster, or the
// peer would found one with other coordinators. If the member knows no cluster itself and its peers disagree, it does not choose
// between them: both are strangers.
func (m *Member) isStranger(peer *Status) bool {
	disputes := func(name string) bool { return m.peers[name] != nil && unrelated(peer, m.peers[name]) }
	return m.foundsAnother(peer) || unrelated(&m.own, peer) || !m.own.Committed && slices.ContainsFunc(m.names, disputes)
}

func (m *Member) foundsAnother(peer *Status) bool {
	return m.own.lacksLog() && peer.lacksLog() && !slices.Equal(peer.Founders, m.own.Founders)
}

// describeStranger tells the operator whose folder a peer has.
func (m *Member) describeStranger(peer *Status) string {
	if m.foundsAnother(peer) {
		return fmt.Sprintf("%s has the coordinators %v in its flags, and this one has %v", peer.Name, peer.Founders, m.own.Founders)
	}
	of := func(s *Status) string {
		if s.Cluster == "" {
			return "no cluster"
		}
		return "cluster " + s.Cluster
	}
	return peer.Name + " has the folder of " + of(peer) + ", while this one has that of " + of(&m.own) + " (stop whichever is wrong, and put its folder back, or give it a new one and keep the old)"
}
