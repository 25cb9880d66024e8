package httpapi

import (
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/labels"
)

// selectorOf reads the selector in some field of a request, which may name queries by their ids instead.
func selectorOf(field, text string, ids []string) (labels.Selector, error) {
	s, err := labels.ParseSelector(text)
	if err != nil {
		return nil, invalid(field, "%v", err)
	} else if s != nil && len(ids) > 0 {
		return nil, invalid(field, "give either a selector or ids")
	}
	return s, nil
}

// matching returns the standing queries that have some places which a choice takes, in no order, and counts those places.
// Unless it is empty, only the query with some id is looked at.
func (c *catalogue) matching(id string, choice gateway.Choice) (queries []*gateway.Query, places int) {
	queries = c.listing.Where(func(row *gateway.Listed) bool {
		if id != "" && row.ID != id {
			return false
		}
		n := 0
		if network := c.networkOf(row); network != nil {
			n = len(choice.Among(network.Query, network.Map))
		} else if row.OnNetwork && row.Query.MayMatch(choice.Selector) || choice.Selector.Matches(row.Labels) {
			n = 1
		}
		places += n
		return n > 0
	})
	return queries, places
}
