package coordinator

import (
	"context"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/access"
)

// followTokens keeps a coordinator's own keyring up to date. Only the leader has a view, so each reads the store.
func followTokens(ctx context.Context, backend etcd.Backend, keyring *access.Keyring) {
	for !keyring.Disabled() {
		if rows, err := backend.ReadLocal(ctx, state.TokenPrefix); err == nil {
			keyring.ApplyView(state.TokensIn(rows))
		}
		select {
		case <-time.After(limits.TokenRefreshInterval):
		case <-ctx.Done():
			return
		}
	}
}
