package arrivals

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A guess is the delayed readings that speculative frames had in one patch. Until the guess is known to be wrong, it stands in for the
// patch's final readings: they are the same in every complete cell, and no query treats an incomplete cell as final.
type guess struct {
	young []*pane.Young
	wrong bool

	// The guessed shares that no final share has matched yet, and the final shares so far. They are needed only while the guess may turn out to be wrong.
	awaited   []*frame.Share
	confirmed []*frame.Share
}

// Guess takes the delayed readings of a second's speculative frames, if the store holds that second and has nothing of it yet.
func (s *Store) Guess(arrival reading.Second, shares []frame.Share) {
	a := s.at(arrival)
	if a == nil || a.guessed || a.patches != nil || a.opened && a.span == nil {
		return
	}
	a.guessed = true
	if a.opened { // Some cells may have been found empty already.
		a.lacking = s.Territory.Open(s.Territory.Everything(), nil, arrival)
	}
	lists := s.byPatch(a, []pane.Delayed{{Arrival: arrival, Shares: shares}})
	parallel.ForChunked(s.Workers, len(lists), func(_, i int) {
		if p := &a.patches[i]; len(lists[i]) > 0 {
			p.add(s.Tiling, lists[i])
			p.guess = &guess{young: p.young, awaited: lists[i]}
			for j, share := range lists[i] { // The caller uses its list again.
				lists[i][j] = new(*share)
			}
		}
	})
	s.survey(a)
}

// compareWithGuess checks some of the patch's final shares against the guess, given the coverage so far. It returns the
// shares that must be added to the patch's final readings, of which there are none while the guess holds.
func (p *patch) compareWithGuess(final []*frame.Share, taken *coverage.Coverage) []*frame.Share {
	g := p.guess
	if g.wrong {
		return final
	}
	for _, share := range final {
		i := slices.IndexFunc(g.awaited, func(guessed *frame.Share) bool { return guessed != nil && guessed.Cell == share.Cell })
		if i >= 0 && share.Same(g.awaited[i]) {
			g.awaited[i] = nil
		} else {
			g.wrong = true
		}
	}
	g.awaited, g.confirmed = slices.DeleteFunc(g.awaited, func(s *frame.Share) bool { return s == nil }), append(g.confirmed, final...)
	g.wrong = g.wrong || slices.ContainsFunc(g.awaited, func(s *frame.Share) bool { return !taken.Needs(s.Cell) })
	all := g.confirmed
	if g.wrong || taken.Complete() {
		g.awaited, g.confirmed = nil, nil
	}
	if !g.wrong {
		return nil
	}
	p.young, p.old = nil, nil
	return all
}

// Guessed reports whether the store has a guess at a second.
func (s *Store) Guessed(arrival reading.Second) bool {
	a := s.at(arrival)
	return a != nil && a.guessed
}

// Misguessed reports whether the guess at a second is known to be wrong in any of some patches.
func (s *Store) Misguessed(arrival reading.Second, patches []pane.Patch) bool {
	a := s.at(arrival)
	return a.misguessed && slices.ContainsFunc(patches, func(p pane.Patch) bool { return a.patches[p].guess.isWrong() })
}

func (g *guess) isWrong() bool { return g != nil && g.wrong }
