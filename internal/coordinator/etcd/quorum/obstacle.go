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

	// Each of these begins with what the member knows of its peers, or of the third.
	awaitingPeers     = "It is waiting for another coordinator: %s. Start any that is down, with an empty folder if its own is lost, and check the way to its etcd port."
	onlyCopy          = "%s, and the other two have no data. Start it with its folder."
	awaitingWitnesses = "%s, and going on without it needs more than half of the stations. Start them with their folders, or start it." + forceAdvice
	mayBeAhead        = "%s, and may have changes that the other two lack. Start it with its folder." + forceAdvice

	forceAdvice = ` If it is lost for good, run "gridline resume-coordinators". ` +
		"That can lose the newest queries and alert rules, and bring back tokens that were lately revoked."
)

type obstacle struct {
	text  string
	third string // the member that it is about, if any
}

// Obstacle says, for the operator, why the member neither leads nor follows. It is empty while it does, and during etcd's elections.
func (m *Member) Obstacle() string {
	switch o := m.obstacle; {
	case o.third != "":
		return fmt.Sprintf(o.text, m.describe(o.third))
	case o.text == awaitingPeers:
		peers := slices.DeleteFunc(slices.Clone(m.names), func(name string) bool { return name == m.own.Name })
		return fmt.Sprintf(o.text, m.describe(peers[0])+", and "+m.describe(peers[1]))
	default:
		return o.text
	}
}

// AwaitingWitnesses is the obstacle of a leader whose witnesses have not recorded that it has left a member out.
func AwaitingWitnesses(leftOut string) string {
	return fmt.Sprintf(awaitingWitnesses, leftOut+" is down or slow")
}

// Force is the operator's order to go on with one peer, though writes may be lost. It reports whether that was the obstacle.
// The order lasts until the third member is back in Raft, and holds for no other pair.
func (m *Member) Force() bool {
	applies := strings.HasSuffix(m.obstacle.text, forceAdvice)
	if applies {
		m.own.Without = m.obstacle.third
	}
	return applies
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
