package catalog

import (
	"encoding/json"
	"math"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
)

// owners indexes query ids by the token that owns them. It may list queries that were deleted or never committed.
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

// A quota is a token's limit on the total cost of its queries, and their present total.
type quota struct{ limit, spent int }

// quotaOf totals a token's queries as they will be after b. The leader does this because it orders all writes, so concurrent
// requests at different gateways cannot exceed the limit. The root token has no record and no limit.
func (c *Catalog) quotaOf(b *state.Batch, owner string) *quota {
	var token access.Record
	if json.Unmarshal(c.View.Records[access.RecordPrefix+owner], &token) != nil {
		return &quota{limit: math.MaxInt}
	}
	p := &quota{limit: access.WithDefaults(token.Limits).QueryCost}
	for id := range c.owners[owner] {
		if q, exists := state.LookUp(c.View.Queries, &b.Queries, id); exists && q.Owner == owner {
			p.spent += q.Cost
		} else {
			delete(c.owners[owner], id)
		}
	}
	return p
}
