package sim_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
)

// randomFaults matches the tests that draw their faults from the seed.
const randomFaults = "ThePromisesHold|RidesOutADistrictsOutage|HistoryHolds|ReplaysExactly"

// onlyRaft matches the tests that say nothing about pairs.
var onlyRaft = []string{
	// They forge Raft's messages, or plant bugs in its code.
	"Stolen", "Thief", "Bug", "Mutants",
	// They read rows, reports or log lines that only Raft has: void seconds, jumps, dropped logs, commit indexes.
	"SupersededProcessThatWaits", "IfTheOldMembersLosePowerAtOnce", "StillShowOldCopies", "SilentMergersShow", "AllSecondsAreVoid", "ARowKeepsJumps",
	"NothingIsVoidIfALostLog", "CoordinatorsThatStartLateNotice", "GrantorsThatAreCutOff", "NewLogIsStoppedBeforeItBegins", "ALogOutlivesTwoDisksInTurn",
	// They are outside the fault model of pairs: several unmarked old disks of which no running merger knows better,
	"ALossThatAMergerHasShownLate", "MembersThatAMergerHasShownToBe", "APausedMergerShowsOldCopiesThatLackNoSeal", "GrantorsShowThat",
	"WhileAGrantorIsPausedForLong", "LostSecondsThatWereNotYetSealed", "ASnapshotThatIsNotMarked",
	// or many wrong clocks beside both a bad disk and an absent member.
	"ShowThatAllClocksAreBehind", "ShowsThatAllClocksAreBehind", "ASuccessorBeginsWhileClocksAreBehind/(a_disk|only_the_absent)",
	"ALogThatClocksEndedTooEarly",
}

// pairEvents are the events that take the place of those that a test expects of Raft.
var pairEvents = map[string]string{
	"targeted faults at a transfer's offer":                   "targeted faults at a pending epoch",
	"targeted faults at a change of a membership":             "targeted faults at a copy for a close",
	"stations stopped by a peer as superseded":                "coordinator: handing over an epoch",
	"coordinator: a stopped log has settled its last seconds": "coordinator: closed an epoch",
	"coordinator: replacing a lost group":                     "coordinator: opening an epoch",
	"coordinator: starting a successor log":                   "coordinator: opening an epoch",
}

// TestWithPairs runs this package's tests again, on cities whose groups replicate as pairs. The quick set has only the random faults.
// The bugs that are known of Raft must not show.
func TestWithPairs(t *testing.T) {
	if pairs() {
		t.Skip("this is that run")
	}
	t.Parallel()
	run := func(t *testing.T, longSwitch, only string, skip ...string) {
		t.Parallel()
		program, err := os.Executable()
		must(err)
		command := exec.CommandContext(t.Context(), program, "-replication=pair", "-test.run="+only, "-test.skip="+strings.Join(append(skip, onlyRaft...), "|"))
		command.Env = append(os.Environ(), "GRIDLINE_KNOWN_BUGS=fail", "GRIDLINE_LONG="+longSwitch)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
	}
	t.Run("random faults", func(t *testing.T) { run(t, long.Choose("", "1"), randomFaults) })
	t.Run("scenarios", func(t *testing.T) {
		long.Only(t, "there are a hundred")
		run(t, "1", ".", randomFaults)
	})
}
