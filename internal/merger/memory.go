package merger

import (
	"github.com/gridline/gridline/internal/merger/outbox"
	"github.com/gridline/gridline/internal/merger/pending"
)

// memoryShares divide a merger's memory limit. Together they take under two thirds of it, and the rest is for garbage.
type memoryShares struct{ frames, answers, unbuilt, queries int }

func (c *Config) memoryShares() memoryShares {
	const base = 48 << 20 // the program, the grid and the connections
	limit := c.MemoryLimit
	s := memoryShares{frames: min(c.HistoryBytes, limit/5), answers: min(outbox.MostBytes, limit/10), unbuilt: min(pending.MostUnbuilt, limit/20)}
	s.queries = max(limit/100*65-s.frames-s.answers-s.unbuilt-base, limit/10)
	return s
}
