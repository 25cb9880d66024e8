package gateway

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

func TestDelaysLeaveOutWindowsThatNobodyWaitedFor(t *testing.T) {
	var d Delays
	now := node.Now{Wall: 1000_650, Mono: time.Minute}
	d.observe(now, 1000, 0)
	d.observe(now, 950, 0)
	d.observe(now, 900, 0)       // before the gateway started
	d.observe(now, 990, 995_000) // before the query was made
	if want := (Delays{Buckets: [12]uint64{2: 1, 11: 1}, SumMS: 650 + 50_650}); d != want {
		t.Errorf("got %v, want %v", d, want)
	}
}
