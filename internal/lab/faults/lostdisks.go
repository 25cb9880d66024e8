//go:build linux

package faults

import (
	"math"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/drive"
)

// loseDisks cuts the power of all three members of a group. oldCopies of them come back with old copies of
// their disks, and the rest with empty ones. With no operator, the cluster must recover,
// and must never give a wrong answer about a past window.
func loseDisks(oldCopies int) func(*injection) {
	return func(s *injection) {
		s.auditHistory(s.ctx) // check the stored frames before they are lost
		members := namesOf(pick(s.random, s.before.Groups).Members)
		damages := []drive.Damage{drive.Empty, drive.Empty, drive.Empty}
		for i := range oldCopies {
			damages[i] = s.drives[members[i]].Backup(s.random)
		}
		// The cluster can tell that a copy is old only after the coordinators have learnt of a later log entry, so wait for that.
		sleep(s.ctx, between(s.random, 3*time.Second, 8*time.Second))
		if !s.require(s.awaitRecovery(s.ctx)) {
			return
		}
		s.vehicles.lostBeforeMS.Store(math.MaxInt64)
		s.powerOff(members...)
		lostMS := time.Now().UnixMilli() / 1000 * 1000
		for i, name := range members {
			s.powerOn(name, damages[i])
		}
		s.restart(members...)
		if !s.require(s.awaitRecovery(s.ctx)) {
			return
		}
		s.historyMS = time.Now().UnixMilli()
		s.vehicles.lostBeforeMS.Store(s.historyMS)
		s.auditHistory(s.ctx) // which restarts the mergers, so that they remember nothing of the lost time
		// askPast returns an error for an incomplete answer, which is correct here and is only logged. A complete one is recorded and checked.
		if err := s.askPast(s.ctx, lostMS, historySlice); err != nil {
			s.say("the last %d s before the loss %v", historySlice, err)
		}
	}
}
