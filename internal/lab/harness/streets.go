package harness

import (
	"context"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/streets"
)

// AddStreetCorridors registers a query for each of a cluster's stretches, as "query add-streets" did before there were networks.
// The template gives the window and the refresh.
func AddStreetCorridors(ctx context.Context, c *client.Client, template api.Collection) error {
	roads, err := c.Streets(ctx, client.Search{})
	if err != nil {
		return err
	}
	stretches := streets.Stretches(roads.Features)
	streets.NewNetwork(roads.Features).Fit(stretches, true)
	template.Quantiles, template.Epsilon, template.Weight, template.Labels = []float64{0.5, 0.85}, 0.01, api.ByDistance, streets.Labels()
	for some := range slices.Chunk(stretches, 2000) {
		if _, err := c.PutCollection(ctx, streets.Collection(template, some)); err != nil {
			return err
		}
	}
	return nil
}
