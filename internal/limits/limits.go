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
	// LoadStaleAfter is the age at which the planner stops using the load in a station's heartbeat.
	LoadStaleAfter = 3 * time.Second
)

// From a sender to the leader of a reading's group.
const (
	// MaxReadingAheadMS is how far in the future a reading's time may be. It is held until its second begins.
	MaxReadingAheadMS = 5000
	// RoutingTimeout is how long a station tries to get a reading saved or refused by the leader of its group.
	RoutingTimeout = 2500 * time.Millisecond
	// AckTimeout is how long a sender's request waits for its ack. A working station replies long before, so this is only a backstop.
	AckTimeout = 15 * time.Second
)

// From a merger to a gateway.
const (
	// AnswerLease is how long a gateway's subscription to a merger's answers lasts unless it is renewed.
	AnswerLease = 10 * time.Second
	// AnswerLeaseRenewal is how often a gateway renews it. The reply also shows that the merger is alive.
	AnswerLeaseRenewal = time.Second
	// AnswerKeepAlive is the longest that a merger goes without sending a batch of answers, which may be empty.
	// From the next batch, gateways notice that the one before was lost, and learn the time even when no query is due.
	AnswerKeepAlive = 1200 * time.Millisecond
	// MergerTimeout is how long after its last batch a gateway still counts a merger as alive.
	MergerTimeout = 2500 * time.Millisecond

	// GatewayRetentionSeconds is how long a gateway keeps a window's answer, counted from the last moment at which one could arrive.
	GatewayRetentionSeconds = 320
	// MergerRetention is how long a merger keeps its answers for gateways that missed them.
	MergerRetention = 330 * time.Second
)

// What one second of one query may take of a merger's core.
const (
	// HeavyWork is the most for which other queries wait. A query that takes more is built alone, after them.
	HeavyWork = 10 * time.Millisecond
	// MaxWork is the most that is served at all. One core builds a query's seconds, and must keep up.
	MaxWork = 500 * time.Millisecond
)

// MessageBytes is the size of the largest message between nodes. A gateway's whole view but for the queries is one, so the coordinators keep that smaller.
const MessageBytes = 1 << 30

// MostForDefinitions is how much of its memory a node that starts may need merely to hold the queries. With more it
// stops, before it is killed. The limit is well above what the coordinators admit under the same limit.
func MostForDefinitions(memory int) int { return memory / 4 * 3 }

// RoomFor returns how much of a merger's memory or CPU its queries may use in all, once a new query of some size is added.
// A large query may fill only three quarters of the capacity, which leaves room for small ones.
// Coordinators refuse queries by this rule, and mergers suspend them by it.
func RoomFor[T ~int | ~int64](size, capacity T) T {
	if !Small(size, capacity) {
		return capacity / 4 * 3
	}
	return capacity / 10 * 9
}

// Small reports whether a query may use the room that large ones must leave.
func Small[T ~int | ~int64](size, capacity T) bool { return size <= capacity/500 }

// FetchOrdersBytes limits the orders that a merger sends with a fetch of old frames. They describe its queries, so that the station
// can pack the frames for them. Larger orders are left out, and the station then sends every reading.
const FetchOrdersBytes = 64 << 10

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
	// ForwardQueueBytes is the length of a peer's queue at which a station stops adding
	// readings to it. The readings wait in the station instead, where they can expire.
	ForwardQueueBytes = 1 << 20
	// ReplicationWindowBytes is how much of a group's log may have been sent to its backup and not yet acknowledged.
	ReplicationWindowBytes = 4 << 20
)

// BlockPatience is how long a merger waits for a station, before it tells a gateway that some readings are out of reach.
// That is time to try each member of a group. The gateway must wait longer.
const BlockPatience = 4 * time.Second

// LeavesEnough reports whether a token may take one more of some places that all tokens share, of which it has own and all have taken.
// It may have no more than it leaves free, so that no token, and no few tokens, keep the others out.
func LeavesEnough(own, taken, places int) bool { return own+1 <= places-(taken+1) }
