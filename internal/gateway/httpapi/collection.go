package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/area"
)

func featureField(i int) string { return fmt.Sprintf("body.areas.features[%d]", i) }

func (h *queryHandlers) putCollection(ctx context.Context, in *struct{ Body api.Collection }) (*reply[api.QueryList], error) {
	queries, features, err := h.compileCollection(ctx, &in.Body)
	if err == nil {
		err = h.checkNoConflict(ctx, queries, features, in.Body.GenerationOf)
	}
	var replaced replacements
	for i := 0; err == nil && i < len(queries); i++ {
		err = replaced.add(ctx, h.backend, &queries[i], in.Body.GenerationOf[queries[i].ID])
	}
	if err != nil {
		return nil, err
	}
	puts, err := h.store(ctx, queries, replaced)
	if err != nil {
		return nil, err
	}
	list := api.QueryList{Queries: make([]api.Registered, len(queries)), Total: len(queries)}
	for i, f := range in.Body.Areas.Features {
		if f.Geometry.Type == "" {
			list.Skipped = append(list.Skipped, i)
		}
	}
	for i, put := range puts {
		q := &queries[i]
		if put.Failure != nil && errors.Is(put.Failure, control.ErrConflict) {
			return nil, idTaken(featureField(features[i]), q.ID)
		} else if put.Failure != nil {
			return nil, refuse(put.Failure.Status, featureField(features[i]), "%s", put.Failure.Detail)
		}
		put.Fill(q)
		if !put.IsNew {
			h.fillOwner(q)
		}
		if list.Queries[i], err = control.RegisteredOf(q, area.Digest(q.Area)); err != nil {
			return nil, err
		}
	}
	return &reply[api.QueryList]{list}, nil
}

// compileCollection returns a query for each feature that has a geometry, and the index of each one's feature.
func (h *queryHandlers) compileCollection(ctx context.Context, c *api.Collection) (queries []view.Query, features []int, _ error) {
	city, err := h.backend.city()
	if err == nil {
		err = cmp.Or(checkSomeHave(c, "body.name_property", c.NameProperty), checkSomeHave(c, "body.limit_property", c.LimitProperty))
	}
	for _, property := range c.LabelProperties {
		err = cmp.Or(err, checkSomeHave(c, "body.label_properties", property))
	}
	if err != nil {
		return nil, nil, err
	}
	seen := make(map[string]int, len(c.Areas.Features))
	size := 0
	for i, f := range c.Areas.Features {
		if f.Geometry.Type == "" {
			continue
		}
		id, q, err := feature{f, featureField(i)}.query(c)
		if other, twice := seen[id]; err == nil && twice {
			err = invalid(featureField(i), "%q is also the name of feature %d", strings.TrimPrefix(id, c.IDPrefix), other)
		}
		if err != nil {
			return nil, nil, err
		}
		compiled, err := h.backend.compileWithinLimits(ctx, id, q, featureField(i)+".geometry", city)
		if err != nil {
			return nil, nil, err
		}
		size += compiledBytes(&compiled)
		if len(queries) > 0 && neverFits(ctx, size) {
			return nil, nil, refuse(http.StatusRequestEntityTooLarge, "body.areas.features", "this gateway has memory for only %d of these in one request; send fewer at a time", len(queries))
		}
		seen[id], queries, features = i, append(queries, compiled), append(features, i)
	}
	if len(queries) == 0 {
		return nil, nil, invalid("body.areas.features", "none has a geometry")
	}
	return queries, features, nil
}

// checkSomeHave refuses the name of a property that no feature has, which is probably misspelt.
func checkSomeHave(c *api.Collection, field, property string) error {
	has := func(f api.Feature) bool { _, ok := f.Properties[property]; return ok }
	if property == "" || slices.ContainsFunc(c.Areas.Features, has) {
		return nil
	}
	return invalid(field, "no feature has the property %q; the first has %.300q", property, strings.Join(slices.Sorted(maps.Keys(c.Areas.Features[0].Properties)), ", "))
}

// checkNoConflict finds an id that is taken before anything is registered. It misses only a query that is made concurrently.
func (h *queryHandlers) checkNoConflict(ctx context.Context, queries []view.Query, features []int, replaced map[string]uint64) error {
	if err := h.backend.catchUpToWrite(ctx); err != nil {
		return err
	}
	return h.backend.do(func(node.Now) error {
		for i, q := range queries {
			if other := h.backend.Query(q.ID); other != nil && replaced[q.ID] == 0 && !bytes.Equal(other.Request, q.Request) {
				return idTaken(featureField(features[i]), q.ID)
			}
		}
		return nil
	})
}
