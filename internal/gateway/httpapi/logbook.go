package httpapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// keptBatches is how many of a rule's newest batches are remembered. A gateway that is further behind repeats some.
const keptBatches = 128

// A logbook implements alert.Logbook with records at the coordinators. One names the gateway that posts, and the
// others are a ring of batches, each its number and then its keys.
type logbook struct {
	backend *backend
	gateway string   // this one's name
	keys    []string // of the ring's records, and then of the turn's
	seen    [keptBatches][]byte
	newest  uint64
	absence *absence
}

func newLogbook(r receipts) *logbook {
	return &logbook{backend: r.backend, gateway: r.gateway, absence: r.absence, keys: numbered(r.record, keptBatches+1)}
}

// numbered returns the keys of so many records that belong together. No id has a tab, so they are no other rule's.
func numbered(key string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprint(key, "\t", i))
	}
	return keys
}

// records returns some records as the view has them.
func (b *backend) records(keys ...string) [][]byte {
	values := make([][]byte, len(keys))
	b.host.Do(func(node.Now) {
		for i, key := range keys {
			values[i] = b.View().Records[key]
		}
	})
	return values
}

func (l *logbook) swap(ctx context.Context, key string, old, value []byte) (lost bool) {
	err := l.absence.call(ctx, func(ctx context.Context) error { return l.backend.control.SwapRecord(ctx, key, old, value) })
	return errors.Is(err, control.ErrConflict)
}

func (l *logbook) Turn(ctx context.Context, take bool) bool {
	key := l.keys[keptBatches]
	holder := l.backend.records(key)[0]
	return string(holder) == l.gateway || (holder == nil || take) && !l.swap(ctx, key, holder, []byte(l.gateway))
}

func (l *logbook) Confirm(ctx context.Context, batch []uint64) {
	l.newest++
	record, _ := binary.Append(nil, binary.LittleEndian, append([]uint64{l.newest}, batch...))
	key := l.keys[l.newest%keptBatches]
	l.swap(ctx, key, l.backend.records(key)[0], record) // if it fails, the batch is repeated
}

func (l *logbook) Confirmed() (batches [][]uint64) {
	for i, record := range l.backend.records(l.keys[:keptBatches]...) {
		if len(record) < 8 || bytes.Equal(record, l.seen[i]) {
			continue
		}
		numbers := make([]uint64, len(record)/8)
		_, _ = binary.Decode(record, binary.LittleEndian, numbers)
		l.seen[i], l.newest, batches = record, max(l.newest, numbers[0]), append(batches, numbers[1:])
	}
	return batches
}
