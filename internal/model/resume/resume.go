// Package resume is the rule by which a subscriber tells new answers from repeats (docs/reference/formats.md). The Go client and the simulation share it.
package resume

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/api"
)

// keptGenerations is how many of the generations that have been read are remembered.
const keptGenerations = 16

// A Position is how far the answers under one id have been read.
type Position struct {
	Generation uint64 // of the last answer
	EndMS      int64  // on a network: up to where every segment's answers have been read

	version string  // of the network of the last answer
	rowsMS  []int64 // by RowsLeft: up to where each segment's answers on that version have been read

	greatest uint64   // of all generations
	earlier  []uint64 // the others that have been read
	firstMS  int64    // the end of the first window that was read
	wholeMS  int64    // the latest EndMS in any generation
}

// Advance moves on to an answer, and reports whether it is new. It cuts from a gap the windows that have been read. There are these cases:
//
//   - In the same generation as the last answer, a later window is new.
//   - A generation that is greater than all before begins where the gateway says. If the query was changed, that is after the position.
//     Only another query, which has taken the id, can begin earlier.
//   - A smaller generation that was read before comes from a gateway that is behind. It goes on after all the windows that have been read.
//   - A smaller generation that was not may be another query, in a new cluster. The gateway knows the position, and says where it begins.
func (p *Position) Advance(a *api.Answer) bool { return p.advance(a, true) }

// AdvanceUnstated is Advance for a stream whose gateway was not told the position. Such a gateway may repeat windows in any generation,
// so every other generation goes on after all the windows that have been read under the id. That holds until the stream has had
// a new answer under it. The gateway then knows the position, and Advance applies.
func (p *Position) AdvanceUnstated(a *api.Answer) bool { return p.advance(a, false) }

// Trim reports whether an answer has a window that ends after a time, and cuts the others from a gap.
func Trim(a *api.Answer, afterMS int64) bool {
	if a.Status == api.Gap && a.EndMS > afterMS {
		a.FirstEndMS = max(a.FirstEndMS, afterMS+1000)
	}
	return a.EndMS > afterMS
}

func (p *Position) advance(a *api.Answer, stated bool) bool {
	if a.Generation <= p.greatest || !stated {
		read := p.firstMS
		if a.Generation == p.Generation {
			read = p.EndMS
		} else if !stated || slices.Contains(p.earlier, a.Generation) {
			read = p.wholeMS
		}
		if !Trim(a, read) {
			return false
		}
	}
	if p.firstMS == 0 {
		p.firstMS = a.EndMS
	} else if a.Generation != p.Generation {
		p.earlier = append(p.earlier[max(0, len(p.earlier)+1-keptGenerations):], p.Generation)
	}
	if beginsAgain := cmp.Or(a.FirstEndMS, a.EndMS) <= p.EndMS; beginsAgain || a.NetworkVersion != p.version {
		p.version, p.rowsMS = a.NetworkVersion, nil
	}
	p.Generation, p.EndMS = a.Generation, a.EndMS
	isNew := a.RowsLeft == nil || p.advanceRow(a, *a.RowsLeft)
	p.greatest, p.wholeMS = max(p.greatest, a.Generation), max(p.wholeMS, p.EndMS)
	return isNew
}

// advanceRow is for one segment's answer. A window that was cut short is sent again from its first row, in the same order.
func (p *Position) advanceRow(a *api.Answer, left int) bool {
	if left > 0 {
		p.EndMS = cmp.Or(a.FirstEndMS, a.EndMS) - 1000
	}
	if left >= len(p.rowsMS) {
		p.rowsMS = append(p.rowsMS, make([]int64, left+1-len(p.rowsMS))...)
	}
	if !Trim(a, p.rowsMS[left]) {
		return false
	}
	p.rowsMS[left] = a.EndMS
	return true
}
