package bench

import (
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/reading"
)

// scores divides a part's queries among several scores. With one, its subscriptions would wait for each
// other's turn at the lock, and the wait would count as the cluster's latency.
type scores [plainScores + roadScores]*score

const plainScores, roadScores = 32, 128

func newScores(p Profile) (all scores) {
	for i := range all {
		all[i] = newScore(p)
	}
	return all
}

// of returns the score of a part's nth query. Most of a subscription's queries have the same.
func (all *scores) of(n int) *score { return all[n/queriesPerSubscription%plainScores] }

// ofRoads returns the score of the nth subscription to roads, whose numbers are far apart.
func (all *scores) ofRoads(n int) *score { return all[plainScores+n%roadScores] }

func (all *scores) begin(start reading.Second, queries []*trackedQuery) {
	for _, s := range all {
		s.begin(start, queries)
	}
}

// recent sums up the windows that ended in some seconds of the run, as far as they are scored.
func (all *scores) recent(from, until int) (windows latency.Summary, wrong int) {
	sum := latency.Histogram{}
	for _, s := range all {
		s.mu.Lock()
		for _, h := range s.seen.BySecond[max(0, from):until] {
			sum.Merge(h)
		}
		wrong += s.seen.Audit.Wrong
		s.mu.Unlock()
	}
	return sum.Summary(), wrong
}

// fill puts the answers and notes into a record, once the subscriptions have ended.
func (all *scores) fill(r *Record) {
	r.Answers = newAnswers(r.Profile.Seconds)
	var notes []string
	for _, s := range all {
		r.Answers.merge(&s.seen)
		notes = append(notes, s.notes...)
	}
	r.Notes = append(r.Notes, notes[:min(len(notes), mostNotes)]...)
}

// moved counts a subscription's move to another gateway, unless its queries have ended.
func moved(queries []*trackedQuery) {
	for _, f := range queries {
		f.score.mu.Lock()
		open := !f.closed
		if open {
			f.score.seen.Moves++
		}
		f.score.mu.Unlock()
		if open {
			return
		}
	}
}
