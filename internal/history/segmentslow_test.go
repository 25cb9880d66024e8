package history

import (
	"reflect"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// Segment 3 has two readings with a mean of 6.25 m/s by time, and segment 70 has 300 with one of 11.495. The third bin of four is missing.
func TestTheScreenLetsTheSlowStepsThroughAndOnlyThoseAreAnswered(t *testing.T) {
	h := newSegmentsHistory()
	for _, bin := range []reading.Second{0, 1, 3} {
		if err := h.WriteSegments(t.Context(), sampleSegments(t, sampleStart+900*bin, 0)); err != nil {
			t.Fatal(err)
		}
	}
	period, _ := NewPeriod(&api.HistoryRequest{FromMS: sampleStart.Millis(), ToMS: (sampleStart + 3600).Millis(), StepS: 900}, 900)
	numbers := func(string) ([]int32, error) { return []int32{3, 70, 199, -1}, nil }
	for _, c := range []struct {
		below      answer.Mean
		leastCount int
		want       [][]int32
	}{{6200, 1, [][]int32{nil, nil, nil, nil}}, {11_490, 2, [][]int32{{0, 1, 3}, nil, nil, nil}}, {11_500, 100, [][]int32{nil, {0, 1, 3}, nil, nil}}} {
		got, err := h.ScreenSlow(t.Context(), segmentsQuery, []answer.Mean{c.below, c.below, c.below, c.below}, c.leastCount, numbers, period)
		if err != nil || !reflect.DeepEqual(got.Steps, c.want) || got.Stored != 9 || got.Selected != 16 {
			t.Errorf("%+v gives %+v, %v", c, got, err)
		}
	}
	counts := map[[2]int]uint64{}
	asks := []SegmentAsk{{Steps: []int32{1}}, {Steps: []int32{0, 2}}, {Steps: []int32{}}, {Steps: []int32{}}}
	_, err := h.AnswerSegments(t.Context(), segmentsQuery, asks, numbers, period, func(a *Answer) { counts[[2]int{a.Query, a.Step}] = a.Count })
	if err != nil || !reflect.DeepEqual(counts, map[[2]int]uint64{{0, 1}: 2, {1, 0}: 300, {1, 2}: 0}) {
		t.Errorf("the steps that were asked for have %v, %v", counts, err)
	}
}
