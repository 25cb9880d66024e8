package query

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

func TestCountingAheadChangesNoAnswerWhateverTheSecondTurnsOutToHold(t *testing.T) {
	few := func(speed reading.Speed) sketch.Pane {
		builder := sketch.NewBuilder()
		builder.AddSpeeds([]reading.Speed{speed, 2 * speed})
		return builder.Pane(0)
	}
	panes := []sketch.Pane{{}, paneOf(1), paneOf(2), few(7), few(3000)}
	for _, refresh := range []int{1, 2, 8} {
		random := rand.New(rand.NewPCG(uint64(refresh), 0))
		draw := func() sketch.Pane { return panes[random.IntN(len(panes))] }
		var twins [2]*State
		for i := range twins {
			q := newState(&view.Query{FirstEnd: 1000, Spec: view.Spec{Window: 6, Refresh: refresh, Quantiles: []float64{0.1, 0.5, 0.9}}})
			q.Owned, q.Parts = true, make([]Part, 1)
			q.binLength = 300
			q.useSchedule(&schedule.Schedule{})
			q.begin(&view.Cluster{}, 0)
			twins[i] = q
		}
		kept := 0
		for s := twins[0].Start(); s < 2000; s++ {
			speculative := draw()
			final := [][]sketch.Pane{{speculative}, {speculative, draw()}, {draw()}}[random.IntN(3)]
			if random.IntN(4) > 0 {
				twins[1].CountAhead(s, speculative)
			}
			var answers [2][]answer.Answer
			answering := random.IntN(5) > 0 // Otherwise the next second is speculated before this one is answered.
			for i, q := range twins {
				if ahead := q.ahead; q.Needs(s) {
					q.Add(&q.Parts[0], s, final...)
					q.MarkComplete(&q.Parts[0], s, s+1)
					if ahead != q.ahead {
						kept++
					}
				}
				for answering && q.End() <= s+1 && q.Slide() {
					answers[i] = append(answers[i], answer.Answer{})
					q.Answer(&answers[i][len(answers[i])-1])
				}
			}
			if !reflect.DeepEqual(answers[0], answers[1]) || len(answers[0]) > 0 && answers[0][0].Status == answer.Incomplete {
				t.Fatalf("refresh %d, second %d: got %+v, want %+v", refresh, s, answers[1], answers[0])
			}
		}
		if kept < 100 {
			t.Errorf("refresh %d: only %d speculative panes were kept", refresh, kept)
		}
	}
}
