package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/area"
)

func featureField(i int) string { return fmt.Sprintf("body.areas.features[%d]", i) }

func (h *queryHandlers) putCollection(ctx context.Context, in *struct{ Body api.Collection }) (*reply[api.QueryList], error) {
	queries, err := h.compileCollection(ctx, &in.Body)
	if err == nil {
		err = h.checkNoConflict(ctx, queries)
	}
	if err == nil {
		err = h.backend.chargeHistory(ctx, queries...)
	}
	if err != nil {
		return nil, err
	}
	puts, err := h.backend.control.PutQueries(ctx, queries)
	if err != nil {
		return nil, err
	}
	list := api.QueryList{Queries: make([]api.Registered, len(queries)), Total: len(queries)}
	for i, put := range puts {
		q := &queries[i]
		if put.Failure != nil && errors.Is(put.Failure, control.ErrConflict) {
			return nil, idTaken(featureField(i), q.ID)
		} else if put.Failure != nil {
			return nil, refuse(put.Failure.Status, featureField(i), "%s", put.Failure.Detail)
		}
		if put.Fill(q); !put.IsNew {
			h.fillOwner(q)
		}
		if list.Queries[i], err = registered(q, area.Digest(q.Area)); err != nil {
			return nil, err
		}
	}
	return &reply[api.QueryList]{list}, nil
}

func (h *queryHandlers) compileCollection(ctx context.Context, c *api.Collection) ([]view.Query, error) {
	city, err := h.backend.city()
	if err != nil {
		return nil, err
	}
	queries := make([]view.Query, len(c.Areas.Features))
	seen := make(map[string]int, len(queries))
	for i, f := range c.Areas.Features {
		name := featureName(f, c.IDProperty)
		if name == "" {
			return nil, invalid(featureField(i), "it has nothing to name its query by; set id_property to a property that every feature has")
		}
		id := c.IDPrefix + name
		if err := checkID(featureField(i), id); err != nil {
			return nil, err
		}
		if other, twice := seen[id]; twice {
			return nil, invalid(featureField(i), "%q is also the name of feature %d", name, other)
		}
		seen[id] = i
		q := featureQuery(f, c)
		if _, ok := reading.SpeedOf(q.LimitMPS); !ok || utf8.RuneCountInString(q.Name) > maxNameLength {
			return nil, invalid(featureField(i)+".properties", "a name has at most %d characters, and a limit is from 0 to %v m/s", maxNameLength, reading.MaxSpeed.MPS())
		}
		if queries[i], err = compileWithinLimits(ctx, id, q, featureField(i)+".geometry", city); err != nil {
			return nil, err
		}
	}
	return queries, nil
}

func featureName(f api.Feature, property string) string {
	name := f.ID
	if property != "" {
		name = f.Properties[property]
	} else if name == nil {
		name = f.Properties["name"]
	}
	switch name := name.(type) {
	case string:
		return name
	case float64:
		return strconv.FormatFloat(name, 'f', -1, 64)
	}
	return ""
}

func featureQuery(f api.Feature, c *api.Collection) api.Query {
	q := api.Query{
		Area: f.Geometry, Quantiles: c.Quantiles, WindowS: c.WindowS, RefreshS: c.RefreshS, Epsilon: c.Epsilon,
		PatienceS: c.PatienceS, MinSpeedMPS: c.MinSpeedMPS, MinCount: c.MinCount, Measures: c.Measures, History: c.History,
	}
	if c.NameProperty != "" {
		q.Name = strings.Join(strings.FieldsFunc(featureName(f, c.NameProperty), unicode.IsControl), " ")
	}
	if c.LimitProperty != "" {
		q.LimitMPS, _ = f.Properties[c.LimitProperty].(float64)
	}
	if q.LimitMPS > 0 && len(q.ThresholdsMPS) == 0 {
		q.ThresholdsMPS = []float64{q.LimitMPS}
	}
	if f.Geometry.IsLine() {
		q.WidthM = c.WidthM
		if width, ok := f.Properties["width_m"].(float64); ok {
			q.WidthM = width
		}
	}
	return q
}

// checkNoConflict finds an id that is taken before anything is registered. It misses only a query that is made concurrently.
func (h *queryHandlers) checkNoConflict(ctx context.Context, queries []view.Query) error {
	if err := h.backend.catchUp(ctx); err != nil {
		return err
	}
	return h.backend.do(func(node.Now) error {
		for i, q := range queries {
			if other := h.backend.Query(q.ID); other != nil && !bytes.Equal(other.Request, q.Request) {
				return idTaken(featureField(i), q.ID)
			}
		}
		return nil
	})
}
