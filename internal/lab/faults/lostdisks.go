//go:build linux

package faults

import (
	"math"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/drive"
)

// loseDisks takes the power from all three members of a group. The given number of them come back with old copies of
// their disks, and the rest with empty ones. With no operator, the cluster must recover, and never wrong about the past.
func loseDisks(oldCopies int) func(*injection) {
	return func(s *injection) {
		s.auditHistory(s.ctx) // before the history is lost
		members := namesOf(pick(s.random, s.before.Groups).Members)
		damages := []drive.Damage{drive.Empty, drive.Empty, drive.Empty}
		for i := range oldCopies {
			damages[i] = s.drives[members[i]].Backup(s.random)
		}
		// A copy is known to be old once the coordinators have learnt of a later entry.
		sleep(s.ctx, between(s.random, 3*time.Second, 8*time.Second))
		if !s.need(s.awaitRecovery(s.ctx)) {
			return
		}
		s.vehicles.givenUpMS.Store(math.MaxInt64)
		s.powerOff(members...)
		lostMS := time.Now().UnixMilli() / 1000 * 1000
		for i, name := range members {
			s.powerOn(name, damages[i])
		}
		s.restart(members...)
		if !s.need(s.awaitRecovery(s.ctx)) {
			return
		}
		s.historyMS = time.Now().UnixMilli()
		s.vehicles.givenUpMS.Store(s.historyMS)
		s.auditHistory(s.ctx) // which restarts the mergers, so that they remember nothing of the lost time
		// An incomplete answer is an error here and is as it should be. A complete one goes into the record, to be checked.
		if err := s.askPast(s.ctx, lostMS, historySlice); err != nil {
			s.say("the last %d s before the loss %v", historySlice, err)
		}
	}
}
