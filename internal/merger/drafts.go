package merger

import (
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A draft is a frame that may yet change. No account ever sees one: it becomes a frame by being confirmed.
type draft struct {
	*framecache.Frame
	sum uint64
}

// drafted keeps a group's draft, in place of its last.
func (m *Merger) drafted(now node.Now, from string, d *wire.SpeculativeFrame) {
	f := m.decode(now, from, d.Frame, d.Thinned)
	if f == nil {
		return
	}
	if _, exists := m.view.Groups[f.Group]; exists {
		m.metrics.delivered.Add(float64(len(d.Frame) + len(d.Thinned)))
		m.drafts[f.Group] = draft{f, d.Sum()}
		for _, e := range m.engines {
			e.noteDraft(now, f)
		}
	}
}

// confirmed delivers a draft. If that was lost, the frame is fetched like any other that does not come.
func (m *Merger) confirmed(now node.Now, c *wire.ConfirmFrame) {
	if d, held := m.drafts[c.Group]; held && d.Second == c.Second && d.sum == c.Sum {
		m.takeLive(now, d.Frame)
	}
}
