// Package limits holds the timeouts and sizes that depend on each other across packages.
// A constant that matters to only one package stays in that package.
//
// The test of this package lists the relations between them, each with the reason for it.
package limits

import "time"

// Between every node and the leading coordinator.
const (
	// A node sends a heartbeat the first time that it wakes up after HeartbeatInterval,
	// and wakes up just to send one at MaxHeartbeatInterval.
	HeartbeatInterval    = 950 * time.Millisecond
	MaxHeartbeatInterval = 1100 * time.Millisecond
	// CoordinatorTimeout is how long a node waits to hear from a coordinator before it tries the next.
	CoordinatorTimeout = 3500 * time.Millisecond
	// NodeTimeout is how long after its last heartbeat the leader still counts a node as alive.
	NodeTimeout = 3500 * time.Millisecond
	// OfflineStartAfter is how long a node that starts looks for a leader, before it uses the view on its disk.
	// Two coordinators usually resume in less time, and their view is the safer one.
	OfflineStartAfter = 8 * time.Second
	// LoadStaleAfter is the age at which the planner stops using the load in a station's heartbeat.
	LoadStaleAfter = 3 * time.Second
)

// From a sender to the leader of a reading's group.
const (
	// MaxReadingAheadMS is how far in the future a reading's time may be. It is held until its second begins.
	MaxReadingAheadMS = 5000
	// RoutingTimeout is how long a station tries to get a reading saved or refused by the leader of its group.
	RoutingTimeout = 2500 * time.Millisecond
	// ElectionTimeout is how long a group's leader may be silent before the first follower starts an election.
	ElectionTimeout = 700 * time.Millisecond
	// AckTimeout is how long a sender's request waits for its ack. It only guards against a station that has stopped.
	AckTimeout = 15 * time.Second
)

// From a merger to a gateway.
const (
	// AnswerLease is how long a gateway's subscription to a merger's answers lasts unless it is renewed.
	AnswerLease = 10 * time.Second
	// AnswerLeaseRenewal is how often a gateway renews it. The reply also shows that the merger is alive.
	AnswerLeaseRenewal = time.Second
	// AnswerKeepAlive is the longest that a merger goes without sending a batch, which may be empty.
	// From it gateways notice that the last batch was lost, and learn the time even when no query is due.
	AnswerKeepAlive = 1200 * time.Millisecond
	// MergerTimeout is how long after its last batch a gateway still counts a merger as alive.
	MergerTimeout = 2500 * time.Millisecond

	// GatewayRetentionSeconds is how long a gateway keeps a window after the last moment at which it can be answered.
	GatewayRetentionSeconds = 320
	// MergerRetention is how long a merger keeps its answers for gateways that missed them.
	MergerRetention = 330 * time.Second
)

// MemoryFor returns how much of a merger's memory for queries may be in use once a new query of some size is added. Large
// queries leave a quarter of it to small ones. Coordinators refuse queries by this rule, and mergers suspend them by it.
func MemoryFor(size, memory int) int {
	if size > memory/500 {
		return memory / 4 * 3
	}
	return memory / 10 * 9
}

// FetchOrdersBytes is the size of the largest orders by which a station packs old frames. Without orders it sends every reading.
const FetchOrdersBytes = 64 << 10

// On the link from the stations to the mergers.
const (
	// ProbeBytes is the size of the largest probe that a station sends.
	ProbeBytes = 512 << 10
	// CalmDelay is the wait in queues below which a link has room.
	CalmDelay = 40 * time.Millisecond
	// SlowDelay is the wait at which a link counts as the bottleneck of answers.
	SlowDelay = 150 * time.Millisecond
)

// Access tokens.
const (
	// TokenRefreshInterval is how often a coordinator reads the tokens again.
	TokenRefreshInterval = 700 * time.Millisecond
	// UnknownTokenWait is how long a node waits to learn of a token before it refuses it. The token may have
	// been created a moment ago through another node. If it was not, the wait slows down guessing.
	UnknownTokenWait = time.Second
)

// Bytes on their way from one node to another.
const (
	// PeerQueueBytes is how much may wait to be sent to one peer. Further messages are dropped.
	PeerQueueBytes = 16 << 20
	// ForwardQueueBytes is the length of that queue at which a station stops adding readings to it.
	// They wait in the station instead, where they can expire.
	ForwardQueueBytes = 1 << 20
	// ReplicationWindowBytes is how much of a group's log may have been sent to a follower and not yet acknowledged.
	ReplicationWindowBytes = 4 << 20
)
