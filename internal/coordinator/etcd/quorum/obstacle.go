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
	awaitingSeat   = "It has no vote. The leader gives it one once they all hear each other, and have room on their disks for a copy of their data: %s. If the others do not know it yet, run: gridline coordinators add"
	Removed        = "It has been removed from the coordinators. Stop it, or bring it back with: gridline coordinators add"
	displaced      = "Its name has been moved to %s. Stop it, or move the name back with: gridline coordinators add"
	badDisks       = "The coordinators have stopped, because the folders of %s are empty or damaged, and the rest may lack acknowledged changes. " +
		"Start any that is down, or put their own folders back. If those are lost, found a new cluster and restore a backup."
)

type obstacle struct {
	text   string
	awaits [][]string // the sets of which it must hear enough
}

// Obstacle says, for the operator, why the member neither leads nor follows. It is empty while it does, and during etcd's elections.
func (m *Member) Obstacle() string {
	switch own := m.places[m.own.Name]; {
	case m.obstacle.awaits == nil:
		return m.obstacle.text
	case m.displaced():
		return fmt.Sprintf(displaced, own.Address)
	case own.Removed && !inAny(m.obstacle.awaits, m.own.Name):
		return Removed
	}
	set := slices.MaxFunc(m.obstacle.awaits, func(a, b []string) int { return len(a) - len(b) })
	var peers []string
	for _, name := range set {
		if name != m.own.Name {
			peers = append(peers, m.describe(name))
		}
	}
	if !inAny(m.obstacle.awaits, m.own.Name) && slices.ContainsFunc(m.answering(), Status.led) {
		return fmt.Sprintf(awaitingSeat, strings.Join(peers, ", and "))
	}
	return fmt.Sprintf(awaitingPeers, needed(set), len(set), strings.Join(peers, ", and "))
}

func (m *Member) describeBadDisks(members []Status) string {
	var names []string
	for _, s := range members {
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
