package quorum

import (
	"fmt"
	"slices"
	"strings"
)

// Why a member neither leads nor follows, for the operator.
const (
	busyWithDisk   = "It is reading or copying etcd's data. If that lasts, check its disk."
	lastStepFailed = "It could not recover etcd's data, and will try again: "
	awaitingPeers  = "It is waiting until it hears %d of the %d coordinators: %s. Start any that is down, with an empty folder if its own is lost, and check the way to its etcd port."
	badDisks       = "The coordinators have stopped, because the folders of %s are empty or damaged, and the rest may lack acknowledged changes. " +
		"Start any that is down, or put their own folders back. If those are lost, found a new cluster and restore a backup."
)

type obstacle struct {
	text        string
	awaitsPeers bool
}

// Obstacle says, for the operator, why the member neither leads nor follows. It is empty while it does, and during etcd's elections.
func (m *Member) Obstacle() string {
	if !m.obstacle.awaitsPeers {
		return m.obstacle.text
	}
	var peers []string
	for _, name := range m.names {
		if name != m.own.Name {
			peers = append(peers, m.describe(name))
		}
	}
	return fmt.Sprintf(awaitingPeers, m.needed(), len(m.names), strings.Join(peers, ", and "))
}

func (m *Member) describeBadDisks(peers []Status) string {
	var names []string
	for _, s := range append([]Status{m.own}, peers...) {
		if s.lacksLog() {
			names = append(names, s.Name)
		}
	}
	slices.Sort(names)
	text := fmt.Sprintf(badDisks, strings.Join(names, " and "))
	for _, name := range m.names {
		if peer, answers := m.peers[name]; answers && m.isStranger(peer) {
			text += " Besides, " + m.describeStranger(peer) + "."
		}
	}
	return text
}

func (m *Member) describe(name string) string {
	switch peer, answers := m.peers[name]; {
	case !answers:
		return name + " is down"
	case m.isStranger(peer):
		return m.describeStranger(peer)
	case peer.Running && peer.Leaderless:
		return name + " knows of no leader"
	case peer.Running:
		return name + " is running"
	case peer.Waiting:
		return name + " is waiting too"
	default:
		return name + " is still recovering"
	}
}
