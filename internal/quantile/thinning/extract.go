package thinning

import (
	"math"
	"time"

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

// AppendExtract adds to b the extract of a frame that has only the pushdown's cells. It also returns about how long that took.
// It adds nothing if the frame is invalid, or if clipping it would cost many times as much as sending it: a station's
// CPU is for saving readings, and the merger can pace that work.
func (p *Pushdown) AppendExtract(b, encodedFrame []byte) ([]byte, time.Duration) {
	const perFrame, perReading, mostPerReading = 50 * time.Microsecond, 2, 25
	f, err := frame.Decode(encodedFrame)
	if err != nil {
		return b, 0
	}
	var readings, clipping time.Duration
	for i := range f.Shares {
		share := &f.Shares[i]
		readings += time.Duration(len(share.Speeds))
		if clip, clipped := p.clips[share.Cell]; clipped {
			clipping += clip.Work(len(share.Speeds))
		}
	}
	if clipping > perFrame+readings*mostPerReading {
		return b, 0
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
	return append(g.Pane(p.epsilon).Append(appendNumbers(b, p.key)), f.Encode()...), perFrame + readings*perReading + clipping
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
