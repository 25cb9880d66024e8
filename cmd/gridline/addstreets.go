package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/streets"
)

type queryAddStreetsCommand struct {
	Search  string   `placeholder:"NAME" help:"Only the streets whose name contains these words."`
	Box     *box     `placeholder:"W,S,E,N" help:"Only the streets that reach into this rectangle."`
	Kind    []string `enum:"motorway,trunk,primary,secondary,tertiary,minor" help:"Only these kinds of road: ${enum}."`
	Class   []string `enum:"other,car,truck,bus,tram,motorcycle,bicycle" help:"Count only these classes of vehicle, such as car,truck."`
	Weight  string   `default:"distance" enum:"time,distance" help:"By distance, percentiles estimate a roadside survey's, if all vehicles report equally often. By time, each reading counts once."`
	Replace bool     `help:"Make again the queries whose corridors take in another road. Their history so far is kept as that of deleted queries."`
	Limits  bool     `help:"Give earlier queries the limits that the streets now have. They keep their history."`
	Relabel bool     `help:"Give earlier queries the labels that new ones get. They keep their history."`
	stretchFlags
}

func (c *queryAddStreetsCommand) Run(ctx context.Context, apiClient *client.Client) error {
	stretches, network, err := c.stretches(ctx, apiClient)
	if err != nil {
		return err
	}
	existing, err := c.existing(ctx, apiClient)
	if err != nil {
		return err
	}
	done := showWaiting("Fitting the corridors")
	tooWide, replaced := takingInOthers(network, stretches, existing), map[string]uint64{}
	network.Fit(stretches, !c.NoHeadings)
	done()
	for _, s := range tooWide {
		replaced[c.Prefix+s.ID] = existing[s.ID].Generation
	}
	var told stretchSummary
	var relabelled []api.ChangeWithID
	var otherLimit []streets.Stretch
	unlike := 0
	stretches = slices.DeleteFunc(stretches, func(s streets.Stretch) bool {
		q, exists := existing[s.ID]
		if replaced[q.ID] != 0 {
			return !c.Replace
		} else if exists {
			told.Existing++
			if c.NoHeadings != (q.Direction == "") || c.Width != 0 && q.WidthM != s.WidthM {
				unlike++
			}
			if c.Relabel {
				anew := labels.Merge(streets.Labels(), c.Label)
				anew["road"] = s.Kind
				if !maps.Equal(labels.Merge(q.Labels, anew), q.Labels) {
					relabelled = append(relabelled, api.ChangeWithID{ID: q.ID, Change: api.Change{Labels: anew}})
				}
			}
			if s.LimitMPS > 0 && q.MixedWith == "" && math.Abs(s.LimitMPS-q.LimitMPS) >= 0.01 {
				otherLimit = append(otherLimit, s)
			}
		}
		return exists
	})
	if !c.Replace {
		if err := markMixed(ctx, apiClient, tooWide, existing); err != nil {
			return err
		}
	}
	if err := changeAll(ctx, apiClient, relabelled); err != nil {
		return err
	}
	if c.Limits {
		if err := c.setLimits(ctx, apiClient, otherLimit); err != nil {
			return err
		}
	}
	if err := c.register(ctx, apiClient, &told, stretchSet{stretches, api.Measures{Classes: c.Class, Weight: c.Weight}, streets.Labels(), replaced}); err != nil {
		return err
	}
	var notes []string
	if unlike > 0 {
		notes = append(notes, fmt.Sprintf("%d earlier queries keep their own width and direction. To have second ones as the flags ask, add --prefix.", unlike))
	}
	if told.Narrowed > 0 {
		notes = append(notes, fmt.Sprintf("%d of them are narrower beside another road, or leave out a part that is too close to it.", told.Narrowed))
	}
	if i := slices.IndexFunc(stretches, func(s streets.Stretch) bool { return s.Mixed }); i >= 0 {
		notes = append(notes, fmt.Sprintf("%d cannot be told apart from another road, or are within reach of its position errors, such as %q beside %s. They are marked mixed_with, and get no colour, rank or verdict.",
			told.Mixed, stretches[i].Name, stretches[i].Beside))
	}
	if !c.Replace && len(tooWide) > 0 {
		told.Outdated = len(tooWide)
		notes = append(notes, fmt.Sprintf("%d earlier queries, such as %s, take in a road beside them, and are now marked mixed_with. To make them again, add --replace.",
			told.Outdated, c.Prefix+tooWide[0].ID))
	}
	if told.OtherLimit = len(otherLimit); told.OtherLimit > 0 && c.Limits {
		notes = append(notes, fmt.Sprintf("%d earlier queries got their street's limit.", told.OtherLimit))
	} else if told.OtherLimit > 0 {
		notes = append(notes, fmt.Sprintf("%d earlier queries, such as %s, have another limit than their street now has. To give them that, add --limits.",
			told.OtherLimit, c.Prefix+otherLimit[0].ID))
	}
	if told.Relabelled = len(relabelled); c.Relabel {
		notes = append(notes, fmt.Sprintf("%d earlier queries got new labels.", told.Relabelled))
	}
	return c.report(told, notes)
}

// stretches returns those that the flags choose. Every street can be beside one of them, so all are in the network.
func (c *queryAddStreetsCommand) stretches(ctx context.Context, apiClient *client.Client) ([]streets.Stretch, *streets.Network, error) {
	all, err := apiClient.Streets(ctx, client.Search{})
	found := all
	if err == nil && (c.Search != "" || c.Box != nil) {
		found, err = apiClient.Streets(ctx, client.Search{Text: c.Search, BBox: c.Box.degrees()})
	}
	chosen := slices.DeleteFunc(slices.Clone(found.Features), func(s api.Street) bool { return len(c.Kind) > 0 && !slices.Contains(c.Kind, s.Properties.Kind) })
	switch {
	case err != nil:
		return nil, nil, err
	case all.Total == 0:
		return nil, nil, errors.New(`this cluster has no streets: "gridline init" makes them, and "gridline up" looks for them beside the city file`)
	case len(chosen) == 0:
		return nil, nil, errors.New("none of the city's streets matches")
	}
	stretches := streets.Stretches(chosen, c.Class...)
	for i := range stretches {
		stretches[i].WidthM = cmp.Or(c.Width, stretches[i].WidthM)
	}
	return stretches, streets.NewNetwork(all.Features), nil
}

// takingInOthers returns the stretches whose queries take in another road. Each is judged by its query's own width and direction.
func takingInOthers(network *streets.Network, stretches []streets.Stretch, existing map[string]api.Registered) []streets.Stretch {
	byDirected := map[bool][]streets.Stretch{}
	for _, s := range stretches {
		if q, exists := existing[s.ID]; exists {
			s.WidthM = cmp.Or(q.WidthM, s.WidthM)
			byDirected[q.Direction != ""] = append(byDirected[q.Direction != ""], s)
		}
	}
	for directed, some := range byDirected {
		network.Fit(some, directed)
	}
	return slices.DeleteFunc(slices.Concat(byDirected[true], byDirected[false]), func(s streets.Stretch) bool { return s.Beside == "" || keepsOut(existing[s.ID], s) })
}

// keepsOut reports whether a stretch's query stays clear of the roads beside it, or says that it cannot.
func keepsOut(q api.Registered, s streets.Stretch) bool {
	return s.Mixed && q.MixedWith != "" || q.WidthM <= s.WidthM && slices.EqualFunc(linesOf(q), s.Parts, slices.Equal)
}

// markMixed marks the queries of some stretches as mixed.
func markMixed(ctx context.Context, apiClient *client.Client, stretches []streets.Stretch, existing map[string]api.Registered) error {
	return changeEach(ctx, stretches, func(ctx context.Context, s streets.Stretch) (err error) {
		if q := existing[s.ID]; q.MixedWith == "" {
			_, err = apiClient.ChangeQuery(ctx, q.ID, api.Change{MixedWith: &s.Beside})
		}
		return err
	})
}

// setLimits is done only on request, since a query's own limit may be a correction of the map's.
func (c *queryAddStreetsCommand) setLimits(ctx context.Context, apiClient *client.Client, stretches []streets.Stretch) error {
	return changeEach(ctx, stretches, func(ctx context.Context, s streets.Stretch) error {
		_, err := apiClient.ChangeQuery(ctx, c.Prefix+s.ID, api.Change{LimitMPS: &s.LimitMPS})
		return err
	})
}

// changeAll makes changes in as few requests as it can.
func changeAll(ctx context.Context, apiClient *client.Client, changes []api.ChangeWithID) error {
	for some := range slices.Chunk(changes, api.MaxEdits) {
		edited, err := apiClient.EditQueries(ctx, api.Edit{Change: some})
		if err != nil || edited.Err() != nil {
			return cmp.Or(err, edited.Err())
		}
	}
	return nil
}

// changeEach makes many changes at once, so that they share commits.
func changeEach(ctx context.Context, stretches []streets.Stretch, change func(context.Context, streets.Stretch) error) error {
	changes, ctx := errgroup.WithContext(ctx)
	changes.SetLimit(64)
	for _, s := range stretches {
		changes.Go(func() error { return change(ctx, s) })
	}
	return changes.Wait()
}
