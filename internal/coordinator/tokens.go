package coordinator

import (
	"context"
	"encoding/json"
	"math"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
)

// tokensEvery is within the time for which a keyring waits for news of a token.
const tokensEvery = limits.TokenRefreshInterval

// followTokens keeps a coordinator's own keyring up to date. Only the leader has a view, so each reads the store.
func followTokens(ctx context.Context, backend etcd.Backend, keyring *access.Keyring) {
	topic := rowKey(tokenTopic, "")
	for !keyring.Disabled() {
		if rows, err := backend.ReadLocal(ctx, topic); err == nil {
			var u view.Update
			for _, row := range rows {
				if _, value, err := splitRow(row); err == nil && len(value) > 0 {
					_ = tables[tokenTopic].decode(&u, strings.TrimPrefix(row.Key, topic), value) // one that is unreadable lets nobody in
				}
			}
			keyring.ApplyView(u.Records.Put)
		}
		select {
		case <-time.After(tokensEvery):
		case <-ctx.Done():
			return
		}
	}
}

// owners is the ids of each token's queries. It may list some that are gone, or were never committed.
type owners map[string]map[string]bool

func (o owners) add(q *view.Query) {
	if q.Owner == "" {
		return
	}
	if o[q.Owner] == nil {
		o[q.Owner] = map[string]bool{}
	}
	o[q.Owner][q.ID] = true
}

// A purse is what a token may spend on queries, and has spent.
type purse struct{ limit, spent int }

// purseOf adds up a token's queries as they will be after b. It is done here, where all writes are
// in one order, so that no race between gateways gets past a limit. The root has no limit, and no record.
func (l *leader) purseOf(b *batch, owner string) *purse {
	var token access.Record
	if json.Unmarshal(l.state.view.Records[access.RecordPrefix+owner], &token) != nil {
		return &purse{limit: math.MaxInt}
	}
	p := &purse{limit: access.WithDefaults(token.Limits).QueryCost}
	for id := range l.owners[owner] {
		if q, exists := lookUp(l.state.view.Queries, &b.Queries, id); exists && q.Owner == owner {
			p.spent += q.Cost
		} else {
			delete(l.owners[owner], id)
		}
	}
	return p
}
