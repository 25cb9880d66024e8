package roads

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Match is a segment and whether it was a close call, or Unmatched.
type Match int32

// Unmatched is the match of a reading that fits no segment.
const Unmatched Match = -2

func matchOf(s Segment, closeCall bool) Match {
	if closeCall {
		return Match(s)<<1 | 1
	}
	return Match(s) << 1
}

// Segment returns the segment, or false if the reading is unmatched.
func (m Match) Segment() (Segment, bool) { return Segment(m >> 1), m != Unmatched }

// CloseCall reports whether another segment fits the reading's position and heading nearly as well, or better.
func (m Match) CloseCall() bool { return m&1 != 0 }

// Match matches one saved reading. MatchShare is quicker for many.
func (n *Network) Match(at grid.Point, speed reading.Speed, heading reading.Heading) Match {
	var probes [1]probe
	var matches [1]Match
	square := n.tiles[n.tileKeyOf(at)] + inTile(n.squareOf(at))
	probes[0].first, probes[0].end = n.starts[square], n.starts[square+1]
	n.aim(&probes[0], at, speed, heading)
	n.matchProbes(probes[:], matches[:])
	return matches[0]
}

// MatchShare appends the match of each reading of a share to matches. The grid is that of the share's frame.
// It allocates nothing if matches has room.
func (n *Network) MatchShare(matches []Match, g *grid.Grid, share *frame.Share) []Match {
	cell := g.Bounds(share.Cell)
	var tiles [4]uint32 // by whether the row and the column are odd
	west, south := n.squareOf(cell.Min)
	east, north := n.squareOf(cell.Max)
	for row := south >> tileBits; row <= north>>tileBits; row++ {
		for column := west >> tileBits; column <= east>>tileBits; column++ {
			tiles[row&1<<1|column&1] = n.tiles[keyOf(column, row)]
		}
	}
	done := len(matches)
	matches = slices.Grow(matches, len(share.Speeds))[:done+len(share.Speeds)]
	var room [32]probe
	for first := 0; first < len(share.Speeds); first += len(room) {
		probes := room[:min(len(room), len(share.Speeds)-first)]
		for k := range probes {
			p, i := &probes[k], first+k
			at := grid.Point{X: cell.Min.X + int32(share.X[i]), Y: cell.Min.Y + int32(share.Y[i])}
			column, row := n.squareOf(at)
			square := tiles[row>>tileBits&1<<1|column>>tileBits&1] + inTile(column, row)
			p.first, p.end = n.starts[square], n.starts[square+1]
			n.aim(p, at, share.Speeds[i], share.AttributesAt(i).Heading())
		}
		n.matchProbes(probes, matches[done+first:])
	}
	return matches
}
