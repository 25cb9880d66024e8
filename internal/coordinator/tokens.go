package coordinator

import (
	"context"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
)

// followTokens keeps a coordinator's own keyring up to date. Only the leader has a view, so each reads the store.
func followTokens(ctx context.Context, backend etcd.Backend, keyring *access.Keyring) {
	topic := rowKey(tokenTopic, "")
	for !keyring.Disabled() {
		if rows, err := backend.ReadLocal(ctx, topic); err == nil {
			var u view.Update
			for _, row := range rows {
				if _, value, err := splitRow(row); err == nil && len(value) > 0 {
					_ = tables[tokenTopic].decode(&u, strings.TrimPrefix(row.Key, topic), value) // an unreadable token grants no access
				}
			}
			keyring.ApplyView(u.Records.Put)
		}
		select {
		case <-time.After(limits.TokenRefreshInterval):
		case <-ctx.Done():
			return
		}
	}
}
