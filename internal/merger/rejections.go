package merger

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/node"
)

// rejections reports data that no correct node sends, and that was therefore left out of the answers.
type rejections struct {
	log     *slog.Logger
	counter *prometheus.CounterVec
	nextLog time.Duration // at most one is logged each second
}

func (r *rejections) malformed(now node.Now, from string, err error) {
	r.report(now, "malformed", "from", from, "error", err)
}

// foreign reports a frame from a station that has no part in its group.
func (r *rejections) foreign(now node.Now, from string, group city.StationID) {
	r.report(now, "foreign", "from", from, "group", group)
}

// overlapping reports a share of which some slots, but not all, had already been counted.
func (r *rejections) overlapping(now node.Now, f *framecache.Frame, cell grid.Cell) {
	r.report(now, "overlapping", "group", f.Group, "second", f.Second, "cell", cell)
}

func (r *rejections) report(now node.Now, kind string, details ...any) {
	r.counter.WithLabelValues(kind).Inc()
	if now.Mono >= r.nextLog {
		r.nextLog = now.Mono + time.Second
		r.log.Error("refused "+kind+" data", details...)
	}
}
