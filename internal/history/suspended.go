package history

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Before a merger gives up bins of suspended queries, it leaves a note in the folder of the bins' day, so that answers can say
// why the bins are missing. A note is named by its seconds, and lists the queries' first generations in JSON.
const (
	suspendedFolder = "_suspended"
	suspendedName   = "s%d-%d_%s"
)

// NoteSuspended records that the queries' missing bins which start between from and to are given up.
func (h *History) NoteSuspended(ctx context.Context, generations []uint64, from, to reading.Second) error {
	text, err := json.Marshal(generations)
	for ; err == nil && from < to; from = from/day*day + day {
		name := fmt.Sprintf(suspendedName, from, min(to, from/day*day+day), rand.Text())
		err = h.Store.Write(ctx, path.Join(h.Cluster, suspendedFolder, nameOfDay(from), name), text)
	}
	return err
}

// A place is one step of one of a request's queries.
type place struct{ query, step int }

// suspendedSteps returns the steps that have a bin of which there is such a note.
func (h *History) suspendedSteps(ctx context.Context, queries []*view.Query, p *Period) (map[place]bool, error) {
	days, err := h.listDays(ctx, path.Join(h.Cluster, suspendedFolder), p.from, p.to)
	if err != nil || len(days) == 0 {
		return nil, err
	}
	indexOf, steps := map[uint64]int{}, map[place]bool{}
	for i, q := range queries {
		indexOf[q.HistoryKey()] = i
	}
	for midnight, notes := range days {
		for _, e := range notes {
			var noted timeRange
			var generations []uint64
			if _, malformed := fmt.Sscanf(e.Name, suspendedName, &noted.from, &noted.to, new(string)); malformed != nil || noted.to <= p.from || noted.from >= p.to {
				continue
			}
			text := make([]byte, e.Size)
			if err := h.Store.ReadAt(ctx, path.Join(h.Cluster, suspendedFolder, nameOfDay(midnight), e.Name), text, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			_ = json.Unmarshal(text, &generations) // Without the note, the steps are just as incomplete.
			for start := max(noted.from, p.from); start < min(noted.to, p.to); start += p.bin {
				step, selected := p.StepOf(start)
				for _, first := range generations {
					if i, asked := indexOf[first]; asked && selected {
						steps[place{i, step}] = true
					}
				}
			}
		}
	}
	return steps, nil
}

func (h *History) expireSuspended(ctx context.Context, expired time.Time) error {
	days, err := h.listDays(ctx, path.Join(h.Cluster, suspendedFolder), 0, reading.Second(expired.Unix())/day*day)
	for midnight, notes := range days {
		for _, e := range notes {
			err = errors.Join(err, h.Store.Remove(ctx, path.Join(h.Cluster, suspendedFolder, nameOfDay(midnight), e.Name)))
		}
	}
	return err
}
