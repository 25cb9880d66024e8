package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A source, such as a Kafka topic, renews a lease to show that it is still delivering readings (package lease). This file passes
// those renewals to the leading coordinator, in the station's heartbeats.

const (
	// maxRenewedParts and maxRenewals bound what one heartbeat says of sources. The renewals that come with any one token may use
	// only half of each.
	maxRenewedParts, maxRenewals = 4 * lease.MaxParts, 8 * lease.MaxSources
	// A station that has not heard the leading coordinator for this long tells sources to try another station, while their leases
	// still hold.
	replyMissedAfter = limits.MaxHeartbeatInterval + 400*time.Millisecond
	// After this long without the leading coordinator, a station can no longer tell which sources are silent. A change of leader
	// takes less.
	leaderLostAfter = 10 * time.Second
)

// sources is the station's part in their leases.
type sources struct {
	renewals    []lease.Renewal // for the next heartbeat
	leaderHeard time.Duration
}

// RenewLease takes a checked renewal for the next heartbeat. If the leading coordinator has not been heard lately, it tells the
// source to try another station. It sends the renewal all the same, since there may be a new leader by then.
func (s *Station) RenewLease(now node.Now, r lease.Renewal) lease.Outcome {
	if s.view == nil {
		return lease.TryAnother
	}
	if outcome := view.JudgeRenewal(s.view.Cluster.Sources, r.Source, r.Token); outcome != lease.Taken {
		return outcome
	}
	if !s.sources.add(r) || now.Mono-s.sources.leaderHeard > replyMissedAfter {
		return lease.TryAnother
	}
	return lease.Taken
}

// add puts a renewal in the next heartbeat, unless it is there already. It reports false if there is no room.
func (s *sources) add(r lease.Renewal) bool {
	parts, renewals := 2*len(r.Parts), 2
	for _, held := range s.renewals {
		if held.Source == r.Source && held.Token == r.Token && held.Of == r.Of && slices.Equal(held.Parts, r.Parts) {
			return true
		}
		weight := 1
		if held.Token == r.Token {
			weight = 2
		}
		parts, renewals = parts+weight*len(held.Parts), renewals+weight
	}
	if parts > maxRenewedParts || renewals > maxRenewals {
		return false
	}
	s.renewals = append(s.renewals, r)
	return true
}

func (s *Station) noteLeader(now node.Now) { s.sources.leaderHeard = now.Mono }

func (s *Station) hearsLeader(now node.Now) bool {
	return now.Mono-s.sources.leaderHeard < leaderLostAfter
}
