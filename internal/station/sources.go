package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/platform/node"
)

// maxRenewedParts bounds what one heartbeat says of sources.
const maxRenewedParts = 2 * lease.MaxParts

// sources is the station's part in their leases.
type sources struct {
	renewals    []lease.Renewal // for the next heartbeat
	leaderUntil time.Duration   // the leader's last reply shows for so long that the view is up to date
}

// RenewLease takes a checked renewal. It reports false if that may not reach the leader, so that the source tries another station.
func (s *Station) RenewLease(now node.Now, r lease.Renewal) bool {
	parts := len(r.Parts)
	for _, held := range s.sources.renewals {
		if held.Source == r.Source && held.Of == r.Of && slices.Equal(held.Parts, r.Parts) {
			return s.hearsLeader(now)
		}
		parts += len(held.Parts)
	}
	if !s.hearsLeader(now) || parts > maxRenewedParts || len(s.sources.renewals) >= 4*lease.MaxSources {
		return false
	}
	s.sources.renewals = append(s.sources.renewals, r)
	return true
}

func (s *Station) noteLeader(now node.Now) { s.sources.leaderUntil = now.Mono + limits.NodeTimeout }

func (s *Station) hearsLeader(now node.Now) bool { return now.Mono < s.sources.leaderUntil }
