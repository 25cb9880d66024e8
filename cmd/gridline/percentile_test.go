package main

import (
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
)

func TestAQuantileGivenForAPercentileIsRefusedWithWhatWasMeant(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"query add q -p 50,0.85", "query ask -p 0.85", "alert add a -q q --below 9 -p 0.85"} {
		if said := mustFail(t, harness.Launch(t, command)); !strings.Contains(said, "write 85") {
			t.Errorf("gridline %s: %s", command, said)
		}
	}
}
