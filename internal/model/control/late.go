package control

import (
	"context"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// RaiseLate raises the cluster's late_s, unless it is that long already.
func (c *Client) RaiseLate(ctx context.Context, late reading.Second) error {
	_, err := c.Call(ctx, &Request{RaiseLate: late})
	return err
}

// LateOf returns a cluster's late_s as the API states it.
func LateOf(v *view.View) api.Late {
	if v.City == nil {
		return api.Late{}
	}
	times := v.City.Schedule
	late := api.Late{LateS: int(times.Late()), FromMS: v.Cluster.First.Millis()}
	for _, added := range v.Cluster.AddedGraces {
		if slices.Contains(added.GracesMS, int(times.Longest().Milliseconds())) {
			late.FromMS = added.Everywhere.Millis()
			if added.Everywhere != added.From {
				late.PartlyFromMS = added.From.Millis()
			}
		}
	}
	return late
}

// GracesOf returns a cluster's grace_ms and late_s as lengths.
func GracesOf(v *view.View) api.Graces {
	if v.City == nil {
		return api.Graces{}
	}
	graces := []api.Grace{{GraceMS: v.City.GraceMS, FromMS: v.Cluster.First.Millis()}}
	if late := LateOf(v); late.LateS > 0 {
		graces = append(graces, api.Grace{GraceMS: v.City.GraceMS + 1000*late.LateS, FromMS: late.FromMS, PartlyFromMS: late.PartlyFromMS})
	}
	return api.Graces{Graces: graces}
}
