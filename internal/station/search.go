package station

import (
	"fmt"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/acks"
)

// lookUp answers a batch of a closed second, or reports false if the ledger cannot tell yet.
func (m *member) lookUp(now node.Now, from acks.Origin, b packed.Batch) bool {
	if b.Second() > m.ledger.Sealed() {
		return false
	}
	statuses, ok := m.ledger.Lookup(b)
	if ok {
		m.ack(now, from, b, statuses)
	}
	return ok
}

// search brings an evicted second back from the log.
func (m *member) search(second reading.Second, done func(node.Now, [][]byte)) {
	searched, env := m.ledger, m.station.Env
	search := searched.NewSearch(second)
	m.log.Read(search.Indexes(), func(now node.Now, entries [][]byte) {
		if entries == nil {
			done(now, nil)
			return
		}
		var err error
		env.Background(func() { err = search.Run(entries) }, func(now node.Now) {
			if err != nil {
				env.Fail(fmt.Errorf("searching the log of group %d: %w", searched.Self.Group, err))
				return
			}
			if m.ledger == searched { // unless a snapshot has replaced it
				searched.Load(search)
			}
			done(now, entries)
		})
	})
}
