package resume

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
)

func TestWhichAnswersAreNewWhenAGenerationGoesBack(t *testing.T) {
	type windows = [][2]int64 // of generation and second
	for name, c := range map[string]struct{ streamed, want windows }{
		"a change is undone": {
			windows{{1, 1}, {2, 2}, {2, 3}, {1, 2}, {1, 3}, {1, 4}, {1, 4}, {1, 5}},
			windows{{1, 1}, {2, 2}, {2, 3}, {1, 4}, {1, 5}},
		},
		"a gateway still has the generation that was lost": {
			windows{{2, 1}, {1, 2}, {1, 3}, {2, 1}, {2, 2}, {1, 3}, {2, 3}, {2, 4}, {1, 4}, {1, 5}},
			windows{{2, 1}, {1, 2}, {1, 3}, {2, 4}, {1, 5}},
		},
		"another query has the id of a lost one": {
			windows{{2, 1}, {2, 2}, {2, 3}, {2, 4}, {1, 3}, {1, 3}, {1, 4}, {1, 5}},
			windows{{2, 1}, {2, 2}, {2, 3}, {2, 4}, {1, 3}, {1, 4}, {1, 5}},
		},
		"a change that was heard of late is undone": {
			windows{{1, 1}, {1, 2}, {1, 3}, {1, 4}, {2, 2}, {2, 3}, {1, 4}, {1, 5}},
			windows{{1, 1}, {1, 2}, {1, 3}, {1, 4}, {2, 2}, {2, 3}, {1, 5}},
		},
	} {
		var p Position
		got := slices.DeleteFunc(c.streamed, func(w [2]int64) bool { return !p.Advance(&api.Answer{Generation: uint64(w[0]), EndMS: w[1] * 1000}) })
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAGapLeavesOutTheWindowsThatWereRead(t *testing.T) {
	for _, generation := range []uint64{1, 2} {
		var p Position
		p.Advance(&api.Answer{Generation: 2, EndMS: 60_000})
		if gap := (api.Answer{Generation: generation, Status: api.Gap, FirstEndMS: 1000, EndMS: 63_000}); !p.Advance(&gap) || gap.FirstEndMS != 61_000 {
			t.Errorf("got %+v", gap)
		}
	}
}

func TestAQueryThatMatchesAgainRepeatsNoWindowOfItsGapAtAGatewayThatWasNotToldOfIt(t *testing.T) {
	var p Position
	p.Advance(&api.Answer{Generation: 1, Status: api.Gap, Reason: api.RelabelledReason, FirstEndMS: 1000, EndMS: 5000})
	if p.AdvanceUnstated(&api.Answer{Generation: 2, Status: api.Gap, FirstEndMS: 3000, EndMS: 4000}) || p.AdvanceUnstated(&api.Answer{Generation: 3, EndMS: 5000}) {
		t.Error("a window of the gap is new")
	}
	if gap := (api.Answer{Generation: 3, Status: api.Gap, FirstEndMS: 5000, EndMS: 9000}); !p.AdvanceUnstated(&gap) || gap.FirstEndMS != 6000 {
		t.Errorf("got %+v", gap)
	}
}

func TestAGatewayThatWasNotToldThePositionCannotTakeAChangedQueryBack(t *testing.T) {
	var p Position
	p.AdvanceUnstated(&api.Answer{Generation: 1, EndMS: 5000})
	if p.AdvanceUnstated(&api.Answer{Generation: 2, EndMS: 4000}) || !p.AdvanceUnstated(&api.Answer{Generation: 2, EndMS: 6000}) {
		t.Error("the next generation does not go on after the last window")
	}
}

func TestAWindowThatWasCutShortGoesOnInTheNextGeneration(t *testing.T) {
	var p Position
	row := func(generation uint64, left int) bool {
		return p.Advance(&api.Answer{Generation: generation, EndMS: 5000, NetworkVersion: "v", RowsLeft: &left})
	}
	if got := []bool{row(1, 2), row(2, 2), row(2, 1), row(2, 0)}; !slices.Equal(got, []bool{true, false, true, true}) {
		t.Errorf("the rows that are new: %v", got)
	}
}

func TestAnotherQueryUnderAnIDHasItsFirstWindowsThoughTheGatewayWasNotToldThePosition(t *testing.T) {
	known.Bug(t, "a-client-without-positions-skips-a-new-querys-windows")
	var p Position
	p.AdvanceUnstated(&api.Answer{Generation: 1, EndMS: 5000, Area: api.Area{Digest: "deleted"}})
	if !p.AdvanceUnstated(&api.Answer{Generation: 2, EndMS: 4000, Area: api.Area{Digest: "another"}}) {
		t.Error("the other query's first window is dropped")
	}
}
