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

// matching returns the standing queries that a selector matches, in no order.
func (b *backend) matching(s labels.Selector) []*gateway.Query {
	listing, _ := b.listing() // a gateway that is stopping has none
	return listing.Where(func(row *gateway.Listed) bool { return s.Matches(row.Labels) })
}
