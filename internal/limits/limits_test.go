package limits

import (
	"cmp"
	"testing"
	"time"
)

func less[T cmp.Ordered](t *testing.T, small, large T, why string) {
	t.Helper()
	if small >= large {
		t.Errorf("%v must be less than %v, so that %s", small, large, why)
	}
}

func TestLimitsAgreeWithEachOther(t *testing.T) {
	less(t, HeartbeatInterval, MaxHeartbeatInterval, "a heartbeat seldom needs a wake-up of its own")
	less(t, 3*MaxHeartbeatInterval, NodeTimeout, "a node stays alive through two lost heartbeats")
	less(t, 2*MaxHeartbeatInterval, CoordinatorTimeout, "a node stays with a leader that answers every second heartbeat")
	less(t, 2*MaxHeartbeatInterval, LoadStaleAfter, "the planner keeps a station's load through one lost heartbeat")

	less(t, MaxReadingAheadMS*time.Millisecond+RoutingTimeout, AckTimeout, "a running station always answers before the request gives up")

	less(t, 3*AnswerLeaseRenewal, AnswerLease, "a subscription outlasts lost renewals")
	less(t, 2*AnswerLeaseRenewal, MergerTimeout, "a merger stays alive through one lost reply")
	less(t, 2*AnswerKeepAlive, MergerTimeout, "an idle merger stays alive through one lost batch")
	less(t, 5*time.Minute, GatewayRetentionSeconds*time.Second, "a subscriber can resume after five minutes")
	less(t, GatewayRetentionSeconds*time.Second, MergerRetention, "a gateway that restarts can replay as much as it keeps")

	less(t, TokenRefreshInterval, UnknownTokenWait, "a coordinator accepts a token that has just been created")

	less(t, ForwardQueueBytes+ReplicationWindowBytes, PeerQueueBytes, "a slow peer causes backpressure before it causes dropped messages")
}
