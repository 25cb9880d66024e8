package httpapi

import (
	"context"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/internal/platform/access"
)

// A storeOnDisk is a store of history that may share its disk with the stations' logs.
type storeOnDisk interface{ NearlyFull() bool }

// watchDisk looks at the store's disk in the background, since a request must not wait for one that hangs.
func (b *backend) watchDisk(ctx context.Context, s storeOnDisk) {
	for {
		b.diskNearlyFull.Store(s.NearlyFull())
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}

// mayStore refuses a token that is over its quota in the store of history, and all tokens when they could fill its disk.
func (b *backend) mayStore(principal *access.Principal) error {
	if principal.Limited() && b.diskNearlyFull.Load() {
		return huma.Error429TooManyRequests(`the disk of the store of history is nearly full, so it takes no imports, and new queries need "history": false`)
	}
	return principal.MayStore()
}
