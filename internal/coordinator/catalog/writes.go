package catalog

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// etcd keeps every version of a row for a minute or two, and mergers and gateways are sent each. So the large rows
// that all tokens write, however often they replace or delete them, are limited together.
const (
	writtenPerSecond = 4 << 20
	writtenAtOnce    = 128 << 20
	smallRow         = 4 << 10 // and so never refused: a token's revocation, an alert's state, an ordinary query
)

type writeLimit struct{ *rate.Limiter }

func newWriteLimit() writeLimit { return writeLimit{rate.NewLimiter(writtenPerSecond, writtenAtOnce)} }

// spend counts a row, or refuses it.
func (l writeLimit) spend(now node.Now, bytes int) *control.Failure {
	if bytes <= smallRow || l.AllowN(time.Unix(0, int64(now.Mono)), bytes) {
		return nil
	}
	return control.ErrOverLimit.WithDetail("the coordinators take %d MB a second of large queries and rules, from all tokens together; try again shortly", writtenPerSecond>>20)
}
