package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/streets"
)

type queryAddStreetsCommand struct {
	Network string   `default:"city" placeholder:"NAME" help:"The road network. If there is none of this name, it is made of the streets that the cluster was started with."`
	Class   []string `enum:"other,car,truck,bus,tram,motorcycle,bicycle" help:"Count only these classes of vehicle, such as car,truck."`
	Tag     []string `help:"Count only readings with these tags, such as a fleet or supplier."`
	Weight  string   `default:"distance" enum:"time,distance" help:"By distance, percentiles estimate a roadside survey's, if all vehicles report equally often. By time, each reading counts once."`
	roadFlags
}

// addedStreets is what the command prints.
type addedStreets struct {
	Query     string `json:"query"`
	Existing  bool   `json:"existing"`
	Network   string `json:"network"`
	Segments  int    `json:"segments"`
	Corridors int    `json:"corridors,omitempty"` // the queries for single streets that releases before 0.10.0 registered
}

// ofSingleStreets selects those queries. A network's query has no label "road": its segments have.
const ofSingleStreets = `kind=street,road!=""`

func (c *queryAddStreetsCommand) Run(ctx context.Context, apiClient *client.Client) error {
	told := addedStreets{Query: c.Prefix + streets.QueryID, Network: c.Network}
	q, err := apiClient.Query(ctx, told.Query)
	told.Existing = err == nil
	if told.Existing && q.Network != c.Network {
		return fmt.Errorf("there is a query %s already, which is not on network %s; add --prefix", q.ID, c.Network)
	} else if !told.Existing && client.StatusOf(err) != http.StatusNotFound {
		return err
	}
	n, err := c.network(ctx, apiClient)
	if err == nil && !told.Existing {
		err = c.register(ctx, apiClient, told.Query)
	}
	if err != nil {
		return err
	}
	corridors, err := apiClient.FindQueries(ctx, client.Search{Selector: ofSingleStreets, Limit: 1})
	if err != nil {
		return err
	}
	told.Segments, told.Corridors = n.Segments, corridors.Total
	return c.say(told, "%s", told.words(n))
}

// network leaves a map that is there alone, since someone may have corrected it.
func (c *queryAddStreetsCommand) network(ctx context.Context, apiClient *client.Client) (api.Network, error) {
	n, err := apiClient.Network(ctx, c.Network)
	if client.StatusOf(err) != http.StatusNotFound {
		return n, err
	}
	roads, err := apiClient.Streets(ctx, client.Search{})
	if err != nil || len(roads.Features) == 0 {
		return n, cmp.Or(err, errNoStreets)
	}
	return mapFlags{}.put(ctx, apiClient, c.Network, roads)
}

func (c *queryAddStreetsCommand) register(ctx context.Context, apiClient *client.Client, id string) (err error) {
	q := api.Query{
		Name: "Streets", Network: c.Network, Quantiles: quantilesOf(c.Percentiles), WindowS: int(c.Window), RefreshS: int(c.Refresh), Epsilon: c.Epsilon, MinCount: c.MinCount,
		Measures: api.Measures{Classes: c.Class, Tags: c.Tag, Weight: c.Weight}, Labels: labels.Merge(streets.Labels(), c.Label),
	}
	if q.GraceMS, err = c.graceMS(ctx, apiClient); err != nil {
		return err
	}
	_, err = apiClient.PutQuery(ctx, id, q)
	return err
}

func (told *addedStreets) words(n api.Network) string {
	words := fmt.Sprintf("Registered %s, which answers for the %s of network %s: each stretch of road in each direction. Traffic keeps %s.",
		told.Query, counted(n.Segments, "segment", "segments"), n.Name, sideOf(n))
	if told.Existing {
		words = fmt.Sprintf("%s was there already, and stays as it is. For a second query add --prefix. For a newer map: gridline network put %s --streets FILE", told.Query, n.Name)
	}
	if told.Corridors > 0 {
		words += fmt.Sprintf("\nThe %s for single streets go on, with their history. Once you no longer need them: gridline query rm -l '%s'",
			counted(told.Corridors, "earlier query", "earlier queries"), ofSingleStreets)
	}
	return words + "\nTo find a street: gridline query list --search NAME"
}
