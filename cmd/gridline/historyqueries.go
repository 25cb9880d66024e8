package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

var errNoQuery = errors.New("no query that keeps history")

// A finder is Client.FindQueries or Client.FindPlaces.
type finder func(context.Context, client.Search) (api.QueryList, error)

// matchingQueries returns the queries or segments that keep history, and match a search and one of the patterns. A * in a pattern stands for any
// text. Each pattern's queries are in the order in which they were registered, which for a bus route is the order of its stops.
func matchingQueries(ctx context.Context, find finder, patterns []string, search client.Search) (queries []api.Registered, _ error) {
	taken, words, labelled := map[string]bool{}, search.Text, search.Selector
	for _, pattern := range patterns {
		search.Text = cmp.Or(words, strings.ReplaceAll(pattern, "*", " "))
		list, err := find(ctx, search)
		if err != nil {
			return nil, err
		}
		id := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + "$")
		// A registered query has History set only if it keeps no history.
		found := slices.DeleteFunc(list.Queries, func(q api.Registered) bool {
			return q.History != nil || !id.MatchString(q.ID) && (q.Segment == "" || !id.MatchString(q.Segment))
		})
		if len(found) == 0 && labelled != "" {
			return nil, fmt.Errorf("--selector %q finds no query that keeps history", labelled)
		}
		if len(found) == 0 && words != "" {
			return nil, fmt.Errorf("--search %q finds no query that keeps history", words)
		} else if len(found) == 0 {
			return nil, fmt.Errorf("%w has the id %q; to find one by its name: gridline query list --search NAME", errNoQuery, pattern)
		}
		slices.SortStableFunc(found, func(a, b api.Registered) int { return cmp.Compare(a.FirstGeneration, b.FirstGeneration) })
		for _, q := range found {
			if place := placeID(q.ID, q.Segment); !taken[place] {
				taken[place], queries = true, append(queries, q)
			}
		}
	}
	return queries, nil
}

// chooseQueries finds the queries that the flags ask about. A deleted one is in no list, so its id is taken as it is.
func (f *binFlags) chooseQueries(ctx context.Context, c *client.Client) (queries []api.Registered, _ error) {
	search := client.Search{Text: f.Search, Selector: string(f.Selector), Segments: f.Segment}
	find := func(ctx context.Context, s client.Search) (api.QueryList, error) {
		return findPlaces(ctx, c, s, f.Search == "" && len(f.IDs) > 0)
	}
	switch {
	case len(f.IDs) == 0 && (f.Search == "" && f.Selector == "" && len(f.Segment) == 0 || f.Generation != 0):
		return nil, errors.New("give a query's id, or --search NAME or --selector for one that still exists")
	case len(f.IDs) == 0:
		return matchingQueries(ctx, find, []string{"*"}, search)
	case f.Generation == 0:
		return matchingQueries(ctx, find, f.IDs, search)
	case f.Search != "" || f.Selector != "" || f.Geometry:
		return nil, errors.New("--generation takes no --search, --selector or --geometry; name segments with --segment ID, or leave that out for all")
	}
	for _, id := range f.IDs {
		if len(f.Segment) == 0 {
			queries = append(queries, api.Registered{ID: id})
		}
		for _, segment := range f.Segment {
			queries = append(queries, api.Registered{ID: id, Segment: segment})
		}
	}
	return queries, nil
}

// findPlaces is FindPlaces. If the search is for an id, it also gives the segments of a query on a network that has those words.
func findPlaces(ctx context.Context, c *client.Client, s client.Search, byID bool) (list api.QueryList, err error) {
	if list, err = c.FindPlaces(ctx, s); err != nil || !byID {
		return list, err
	}
	whole, err := c.FindQueries(ctx, client.Search{Text: s.Text})
	for _, q := range whole.Queries {
		if q.Network != "" && err == nil {
			var segments api.QueryList
			segments, err = c.FindPlaces(ctx, client.Search{Queries: []string{q.ID}, Selector: s.Selector, Segments: s.Segments})
			list.Queries = append(segments.Queries, list.Queries...)
		}
	}
	return list, err
}

// labelsOf returns, by placeID, what people call each query: its name, and its id too where the name does not tell it from another.
func labelsOf(queries []api.Registered) map[string]string {
	named, labels := map[string]int{}, map[string]string{}
	for _, q := range queries {
		named[q.Name]++
	}
	for _, q := range queries {
		id := placeID(q.ID, q.Segment)
		labels[id] = cmp.Or(q.Name, id)
		if q.Name != "" && named[q.Name] > 1 {
			labels[id] += " (" + cmp.Or(q.ID, q.Segment) + ")"
		}
	}
	return labels
}
