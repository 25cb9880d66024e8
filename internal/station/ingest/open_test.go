package ingest

import (
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
)

func TestAVehicleThatSendsStraightToAStationKeepsItsHeadingWhileItStands(t *testing.T) {
	known.Bug(t, "a-station-carries-no-heading-over")
	s := newStation()
	s.request(strings.NewReader(body(with("13.88", `3, "heading_deg": 90`), with("13.88", "0"))))
	if moving, standing := s.offered[0].Attributes, s.offered[1].Attributes; standing != moving {
		t.Errorf("it has the attributes %v while it moves, and %v while it stands", moving, standing)
	}
}
