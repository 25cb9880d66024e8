package merger

import (
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

func meanOf(speeds []reading.Speed) answer.Mean {
	var sum int
	for _, speed := range speeds {
		sum += int(speed)
	}
	return answer.Mean((20*sum/len(speeds) + 1) / 2)
}

// flow works out that of a window with some speeds, for a query that counts so many seconds together. Every test's answers are checked by it.
func (w *harness) flow(r *record, h *answer.Answer, speeds []reading.Speed, step reading.Second) (f answer.Flow) {
	if h.Count == 0 {
		return f
	}
	if r.Weight == reading.ByDistance && h.Status == answer.OK {
		f.MeanByTime = max(meanOf(speeds), 1)
	}
	stepAt := func(s reading.Second) []reading.Speed { return w.exactSpeeds(r, s, s+step, w.cutoffMS(r, h.End)) }
	for s := h.End - reading.Second(r.Window); len(stepAt(s)) == 0; s += step {
		f.Before += int(step)
	}
	last := h.End - step
	for ; len(stepAt(last)) == 0; last -= step {
		f.After += int(step)
	}
	f.Newest = meanOf(stepAt(last))
	return f
}
