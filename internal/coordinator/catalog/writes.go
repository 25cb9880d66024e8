package catalog

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// etcd keeps every version of a row for a minute or two, and mergers and gateways are sent each version. Replacing or deleting
// large rows again and again could therefore fill them, within every other limit. So one token bucket limits the bytes of large
// rows that all tokens write together.
const (
	writtenPerSecond = 4 << 20
	writtenAtOnce    = 128 << 20
	// a row up to this size is never refused: a token's revocation, an alert's state, an ordinary query
	smallRow = 4 << 10
)

type writeLimit struct{ *rate.Limiter }

func newWriteLimit() writeLimit { return writeLimit{rate.NewLimiter(writtenPerSecond, writtenAtOnce)} }

// spend takes a row's bytes from the bucket, or returns a refusal if they are not there.
func (l writeLimit) spend(now node.Now, bytes int) *control.Failure {
	if bytes <= smallRow || l.AllowN(time.Unix(0, int64(now.Mono)), bytes) {
		return nil
	}
	return control.ErrOverLimit.WithDetail("the coordinators take %d MB a second of large queries and rules, from all tokens together; try again shortly", writtenPerSecond>>20)
}
