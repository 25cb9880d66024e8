package pairmodel

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
)

func explore(t *testing.T, wantSafe bool, configs ...Config) {
	for _, c := range configs {
		t.Run(strings.Trim(fmt.Sprint(c), "{ }"), func(t *testing.T) {
			r := Explore(c)
			t.Logf("%d states, %d closed with a saved reading. %s: %s", r.States, r.Closes, r.Violation, strings.Join(r.Trace, "; "))
			if wantSafe != (r.Violation == "") || wantSafe && r.Closes == 0 {
				t.Fail()
			}
		})
	}
}

func TestSmallModelsAreSafe(t *testing.T) {
	explore(t, true,
		Config{Seconds: 1, Switches: 1, Old: 1},
		Config{Seconds: 1, Switches: 1, Blank: 3},
		Config{Seconds: 1, Switches: 1, Behind: true},
		Config{Seconds: 1, Switches: 1, Short: 1, Moved: 3},
	)
}

func TestLargerModelsAreSafe(t *testing.T) {
	long.Only(t, "it visits tens of millions of states")
	explore(t, true,
		Config{Seconds: 1, Switches: 2, Old: 1},
		Config{Seconds: 1, Switches: 2, Blank: 3},
		Config{Seconds: 1, Switches: 2, Behind: true},
		Config{Seconds: 1, Switches: 1, Old: 1, HandOver: true},
		Config{Seconds: 1, Switches: 1, Blank: 3, HandOver: true},
		Config{Seconds: 2, Switches: 1, Old: 1, Long: 1},
		Config{Seconds: 2, Switches: 1, Behind: true, Short: 1},
		Config{Seconds: 1, Switches: 3, Short: 1},
		Config{Seconds: 1, Switches: 1, Old: 1, Moved: 3},
		Config{Seconds: 1, Switches: 1, Short: 1, Moved: 3, HandOver: true},
	)
}

func TestPlantedBugsAreFound(t *testing.T) {
	for _, bug := range []string{
		"ack-before-sync", "seal-before-sync", "seal-beyond-mark", "seal-needs-no-backup", "votes-twice", "proposer-goes-on",
		"switch-forgets-seals", "close-rebuilds-sealed-seconds", "believes-a-copy", "one-fence-stops-all",
	} {
		explore(t, false, Config{Seconds: 1, Switches: 1, Short: 1, Behind: true, Bug: bug})
	}
	explore(t, false,
		Config{Seconds: 1, Switches: 2, Short: 1, Bug: "switch-cuts-the-log"},
		Config{Seconds: 1, Switches: 1, Short: 1, Old: 1, Bug: "trusts-one-disk"},
		Config{Seconds: 1, Switches: 1, Short: 1, HandOver: true, Bug: "begin-before-ack"},
		Config{Seconds: 2, Short: 1, Long: 1, Bug: "no-ceiling"},
		Config{Seconds: 1, Switches: 1, Bug: "only-the-spare-notes"},
		Config{Seconds: 1, Bug: "short-ceiling-caps-report"},
		Config{Seconds: 1, Blank: 1, Bug: "stranger-fences"},
		Config{Seconds: 1, Old: 1, Bug: "far-notes"},
		Config{Seconds: 1, Short: 1, Moved: 2, Bug: "a-volume-has-two-writers"},
		Config{Seconds: 1, Short: 1, Moved: 1, Old: 1, Bug: "a-snapshot-passes-for-the-volume"},
	)
}

// These show that the published limits are real.
func TestFaultsOutsideTheModelBreakAnInvariant(t *testing.T) {
	explore(t, false,
		Config{Seconds: 1, Short: 1, Old: 2},
		Config{Seconds: 1, Short: 1, Old: 1, Blank: 1},
		Config{Seconds: 1, Short: 1, Old: 1, Behind: true},
		Config{Seconds: 1, Blank: 1, Behind: true},
		Config{Seconds: 1, Short: 1, Image: true},
	)
}
