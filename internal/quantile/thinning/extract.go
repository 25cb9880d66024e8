package thinning

import (
	"math"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// An Extract is all that one query needs of an old frame: which slots it covers, and one pane of
// their readings. It is far smaller than the frame, and far cheaper for the merger.
type Extract struct {
	Key         uint64
	frame.Frame // its shares have no readings
	Pane        sketch.Pane
}

// A Pushdown tells a station how to make one query's extracts. It is immutable.
type Pushdown struct {
	key     uint64
	epsilon float64
	filter  reading.Filter
	clips   map[grid.Cell]area.Clip
}

// extractShare is the part of a query's bound that stations spend. The rest rounds the sum of their panes.
const extractShare = 0.5

// AppendPushdown adds to b a query's Pushdown for frames of the given cells, all of which it touches.
func AppendPushdown(b []byte, q *pane.Query, cells []grid.Span) []byte {
	b = appendFilter(appendNumbers(b, q.Key, math.Float64bits(extractShare*q.Epsilon)), q.Filter)
	for _, span := range cells {
		for cell := span.First; cell <= span.Last; cell++ {
			if clip, clipped := q.Cover.ClipOf(cell); clipped {
				b = clip.Append(appendNumbers(b, uint64(cell)))
			}
		}
	}
	return b
}

// ReadPushdown checks and decodes wire.FetchRequest.Pushdown.
func ReadPushdown(b []byte) (*Pushdown, error) {
	r := reader{rest: b}
	p := &Pushdown{key: r.number(), epsilon: math.Float64frombits(r.number()), filter: r.filter(), clips: map[grid.Cell]area.Clip{}}
	for r.more() {
		if cell := r.cell(); r.err == nil {
			p.clips[cell], r.rest, r.err = area.ReadClip(r.rest)
		}
	}
	if r.err != nil {
		return nil, r.err
	}
	return p, nil
}

// AppendExtract adds to b the extract of a frame that has only the pushdown's cells. It adds nothing if the frame is invalid.
func (p *Pushdown) AppendExtract(b, encodedFrame []byte) []byte {
	f, err := frame.Decode(encodedFrame)
	if err != nil {
		return b
	}
	g := pane.GetCollector()
	defer g.Release()
	for i := range f.Shares {
		share := &f.Shares[i]
		if clip, clipped := p.clips[share.Cell]; clipped {
			g.AddClipped(share, clip, p.filter)
		} else {
			g.Add(share, p.filter)
		}
		*share = frame.Share{Cell: share.Cell, Slots: share.Slots}
	}
	return append(g.Pane(p.epsilon).Append(appendNumbers(b, p.key)), f.Encode()...)
}

// ReadExtract checks and decodes one of wire.FetchReply.Extracts.
func ReadExtract(b []byte) (*Extract, error) {
	r := reader{rest: b}
	x := &Extract{Key: r.number(), Pane: r.pane()}
	if r.err == nil {
		x.Frame, r.err = frame.Decode(r.rest)
	}
	if r.err != nil {
		return nil, r.err
	}
	return x, nil
}
