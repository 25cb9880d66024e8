package station

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
)

// These are the limits that 0.7.0 kept. The same scenarios also run with wider ones, so that their counts and statuses stay checked.

func TestAFrameOverSlowLinksWaitsForNoRoundTrip(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-frame-waits-for-the-backup")
	checkSlowLinks(t, 563*ms)
}

func TestAFrameOfReadingsFromAnywhereWaitsForOneCommitOnly(t *testing.T) {
	t.Parallel()
	checkReadingsFromAnywhere(t, 3)
}

func TestAFrameOfReadingsAroundTheEndOfTheGraceWaitsForOneCommitOnly(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-frame-waits-for-the-backup")
	checkReadingsAroundTheEndOfTheGrace(t, 3)
}

func TestAFrameDoesNotWaitForASilentBackup(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-frame-waits-for-the-backup")
	checkSilentMembers(t, 503*ms)
}

func TestARestartedMemberIsHealthyWithinASecond(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-restarted-member-waits-for-a-hand-over")
	checkRestartedMember(t, sec)
}
