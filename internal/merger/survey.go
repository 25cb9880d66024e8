package merger

import (
	"maps"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// surveys are the map's pictures. One is made from recent frames only when somebody asks, in the
// background, and at most once a second. A picture is for the eye: it carries no guarantee.
type surveys struct {
	last    wire.CellSpeedsReply
	waiting []surveyor // for the one that is being made
}

type surveyor struct {
	gateway string
	id      uint64
}

const (
	surveySeconds = 3
	mostSurveyors = 1024
)

func (m *Merger) survey(now node.Now, gateway string, id uint64) {
	if len(m.engines) == 0 || !m.clock.Known() {
		m.env.Send(gateway, &wire.CellSpeedsReply{ID: id})
		return
	}
	s := &m.surveys
	if len(s.waiting) == mostSurveyors {
		return
	}
	end := m.clock.NewestFor(now, fetchAfter) + 1
	switch s.waiting = append(s.waiting, surveyor{gateway, id}); {
	case len(s.waiting) > 1:
	case s.last.End == end:
		m.sendSurvey()
	default:
		m.startSurvey(now, end)
	}
}

func (m *Merger) sendSurvey() {
	for _, w := range m.surveys.waiting {
		m.surveys.last.ID = w.id
		m.env.Send(w.gateway, &m.surveys.last)
	}
	m.surveys.waiting = nil
}

func (m *Merger) startSurvey(now node.Now, end reading.Second) {
	picture := wire.CellSpeedsReply{End: end, Seconds: surveySeconds}
	var atlases []*coverage.Territory
	for _, e := range m.engines {
		if e.layout.id != m.engines[0].layout.id {
			break
		}
		atlases = append(atlases, e.atlas)
		for _, home := range e.atlas.Homes() {
			if m.supply.Silent(now, home) {
				picture.Silent = append(picture.Silent, home)
			}
		}
	}
	var seconds [surveySeconds][]*framecache.Frame
	for i := range seconds {
		s := end - 1 - reading.Second(i)
		for _, group := range m.recent.Groups(s) {
			seconds[i] = append(seconds[i], m.recent.Frames(s, group)...)
		}
	}
	m.env.Background(func() { paint(&picture, atlases, seconds[:]) }, func(node.Now) {
		m.surveys.last = picture
		m.sendSurvey()
	})
}

// A patch is one cell's readings over the seconds of a survey.
type patch struct {
	count   uint64
	speeds  [][]reading.Speed // each in order
	thinned sketch.Pane       // the largest
}

func paint(picture *wire.CellSpeedsReply, atlases []*coverage.Territory, seconds [][]*framecache.Frame) {
	patches := map[grid.Cell]patch{}
	for _, atlas := range atlases {
		for _, frames := range seconds {
			acc := atlas.Open(atlas.Everything())
			for _, f := range frames {
				collect(patches, acc, f)
			}
		}
	}
	picture.Cells = slices.Sorted(maps.Keys(patches))
	for _, cell := range picture.Cells {
		p := patches[cell]
		picture.Counts, picture.Medians = append(picture.Counts, uint32(p.count)), append(picture.Medians, p.median())
	}
}

func collect(patches map[grid.Cell]patch, acc *coverage.Coverage, f *framecache.Frame) {
	for _, s := range f.Shares {
		if acc.Take(s.Cell, s.Slots) == coverage.Taken && len(s.Speeds) > 0 {
			p := patches[s.Cell]
			p.count, p.speeds = p.count+uint64(len(s.Speeds)), append(p.speeds, s.Speeds)
			patches[s.Cell] = p
		}
	}
	for _, t := range f.Thinned {
		if acc.Take(t.Cell, t.Slots) == coverage.Taken && t.Whole.Count() > 0 {
			p := patches[t.Cell]
			if p.count += t.Whole.Count(); t.Whole.Count() > p.thinned.Count() {
				p.thinned = t.Whole
			}
			patches[t.Cell] = p
		}
	}
}

// median is exact, unless the cell was thinned. Then it is that of one share, which is a fair sample of the vehicles.
func (p *patch) median() reading.Speed {
	if p.thinned.Count() > 0 {
		var w sketch.Window
		w.Add(p.thinned)
		return w.Quantile(0.5).Speed
	}
	return reading.Speed(sort.Search(int(reading.MaxSpeed), func(v int) bool {
		upto := 0
		for _, speeds := range p.speeds {
			n, _ := slices.BinarySearch(speeds, reading.Speed(v+1))
			upto += n
		}
		return 2*uint64(upto) >= p.count
	}))
}
