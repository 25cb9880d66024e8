package control

import (
	"encoding/json"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/view"
)

// RegisteredOf returns a query, whose area has some digest, as the API shows it.
func RegisteredOf(q *view.Query, digest string) (api.Registered, error) {
	r := api.Registered{ID: q.ID, FirstEndMS: q.FirstEnd.Millis(), CreatedMS: q.FirstCreated(), Generation: q.Key, FirstGeneration: q.HistoryKey(), ContinuesHistory: q.Continues.Key != 0, Digest: digest, Owner: q.Owner, Cost: q.Cost}
	err := json.Unmarshal(q.Request, &r.Query)
	r.MayBeFloor = !q.AsAsked && q.Owner != "" && r.MinCount > 1 // no floor binds the root
	if r.MinCount < q.MinCount {
		r.AskedMinCount, r.MinCount = new(r.MinCount), q.MinCount
	}
	return r, err
}
