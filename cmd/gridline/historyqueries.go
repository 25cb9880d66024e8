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

// matchingQueries returns the queries that keep history, match the selector and one of the patterns, and have the words in their name or id.
// A * in a pattern stands for any text. Each pattern's queries are in the order in which they were registered, which for a route is that of its stops.
func matchingQueries(ctx context.Context, c *client.Client, patterns []string, words string, labelled selector) (queries []api.Registered, _ error) {
	taken := map[string]bool{}
	for _, pattern := range patterns {
		list, err := c.FindQueries(ctx, client.Search{Text: cmp.Or(words, strings.ReplaceAll(pattern, "*", " ")), Selector: string(labelled)})
		if err != nil {
			return nil, err
		}
		id := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + "$")
		// A registered query has History set only if it keeps none.
		found := slices.DeleteFunc(list.Queries, func(q api.Registered) bool { return q.History != nil || !id.MatchString(q.ID) })
		if len(found) == 0 && labelled != "" {
			return nil, fmt.Errorf("--selector %q finds no query that keeps history", labelled)
		}
		if len(found) == 0 && words != "" {
			return nil, fmt.Errorf("--search %q finds no query that keeps history", words)
		} else if len(found) == 0 {
			return nil, fmt.Errorf("%w has the id %q; to find one by its name: gridline query list --search NAME", errNoQuery, pattern)
		}
		slices.SortFunc(found, func(a, b api.Registered) int { return cmp.Compare(a.FirstGeneration, b.FirstGeneration) })
		for _, q := range found {
			if !taken[q.ID] {
				taken[q.ID], queries = true, append(queries, q)
			}
		}
	}
	return queries, nil
}

// chooseQueries finds the queries that the flags ask about. A deleted one is in no list, so its id is taken as it is.
func (f *binFlags) chooseQueries(ctx context.Context, c *client.Client) (queries []api.Registered, _ error) {
	switch {
	case len(f.IDs) == 0 && (f.Search == "" && f.Selector == "" || f.Generation != 0):
		return nil, errors.New("give a query's id, or --search NAME or --selector for one that still exists")
	case len(f.IDs) == 0:
		return matchingQueries(ctx, c, []string{"*"}, f.Search, f.Selector)
	case f.Generation == 0:
		return matchingQueries(ctx, c, f.IDs, f.Search, f.Selector)
	}
	for _, id := range f.IDs {
		queries = append(queries, api.Registered{ID: id})
	}
	return queries, nil
}

// labelsOf returns, by id, what people call each query: its name, and its id too where the name does not tell it from another.
func labelsOf(queries []api.Registered) map[string]string {
	named, labels := map[string]int{}, map[string]string{}
	for _, q := range queries {
		named[q.Name]++
	}
	for _, q := range queries {
		if labels[q.ID] = cmp.Or(q.Name, q.ID); q.Name != "" && named[q.Name] > 1 {
			labels[q.ID] += " (" + q.ID + ")"
		}
	}
	return labels
}
