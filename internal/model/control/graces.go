package control

import (
	"context"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/view"
)

// AddGraces gives the cluster those of some later graces that it lacks.
func (c *Client) AddGraces(ctx context.Context, gracesMS []int) error {
	_, err := c.Call(ctx, &Request{AddGracesMS: gracesMS})
	return err
}

// GracesOf returns a cluster's graces as the API lists them.
func GracesOf(v *view.View) api.Graces {
	if v.City == nil {
		return api.Graces{}
	}
	var graces []api.Grace
	for _, g := range v.City.Schedule.All() {
		grace := api.Grace{GraceMS: int(v.City.Schedule.GraceMS(g.Delay)), FromMS: max(g.From, v.Cluster.First).Millis()}
		for _, added := range v.Cluster.AddedGraces {
			if slices.Contains(added.GracesMS, grace.GraceMS) && added.Everywhere != added.From {
				grace.FromMS, grace.PartlyFromMS = added.Everywhere.Millis(), added.From.Millis()
			}
		}
		graces = append(graces, grace)
	}
	return api.ListGraces(graces)
}
