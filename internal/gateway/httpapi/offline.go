package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
)

// This file exports a gateway's checks, for a program that must find every mistake before it sends anything.

// CheckID says what is wrong with the id of a query or a rule.
func CheckID(id string) error { return inWords(checkID("body.id", id)) }

// Normalize checks a query that fits the schema, and rewrites it as it would be shown once registered.
func Normalize(q *api.Query, c *city.City) error {
	compiled, err := compile("", *q, "body.area", c)
	if err = cmp.Or(err, checkBackfillAlone(q)); err != nil {
		return inWords(err)
	}
	*q = api.Query{}
	return json.Unmarshal(compiled.Request, q)
}

// ReadMap reads and checks a network's map, and returns the version that it would get. A file is the whole truth about its
// network, so settings that it leaves out are fixed, and not taken from the cluster.
func ReadMap(text io.Reader) (m api.NetworkMap, version string, err error) {
	m, leftHand, err := readMap(mapMeter(context.Background()), &mapRequest{body: text})
	if err != nil {
		return m, "", inWords(err)
	}
	m.AccuracyM, m.LeftHand = cmp.Or(m.AccuracyM, api.DefaultAccuracyM), leftHand != nil && *leftHand
	version, err = roads.VersionOf(m.Streets.Features, optionsOf(&m))
	return m, version, err
}

// KeepIDs changes a map as a put does while the network has another, and returns the version that it then gets.
func KeepIDs(m, present *api.NetworkMap) (version string, _ error) {
	old, _, err := roads.NewMap(present.Streets.Features, optionsOf(present))
	if err != nil {
		return "", err
	}
	old.KeepIDs(m.Streets.Features)
	return roads.VersionOf(m.Streets.Features, optionsOf(m))
}

// NetworkOf indexes a map as a gateway would.
func NetworkOf(m *api.NetworkMap) (*roads.Network, error) {
	return roads.New(m.Streets.Features, optionsOf(m))
}

// SetArea gives a query a feature's area, with its width_m and mixed_with, as in a collection.
func SetArea(q *api.Query, f api.Feature) error {
	if len(f.Properties) == 0 {
		q.Area = f.Geometry
		return nil
	}
	return inWords(feature{f, "body.area"}.setArea(q, q.WidthM))
}

// CheckNewLimit refuses a query whose limit has changed, while its threshold has stayed at the old one.
func CheckNewLimit(old, q *api.Query) error {
	has := func(limit float64) bool { return slices.ContainsFunc(q.ThresholdsMPS, atLimit(limit)) }
	if q.LimitMPS > 0 && has(old.LimitMPS) && !has(q.LimitMPS) {
		return fmt.Errorf("limit_mps goes from %v to %v, but thresholds_mps has only the old limit; put %[2]v there too, or in its place", old.LimitMPS, q.LimitMPS)
	}
	return nil
}

// CheckRule checks what needs no query, in a rule that fits the schema.
func CheckRule(r *api.Rule) error { return inWords(checkSettings(r, r.Query != "")) }

// CheckAnswered holds a rule against a query, which is nil if there is none.
func CheckAnswered(q *api.Query, r *api.Rule) error {
	if q == nil {
		return inWords(unknownQuery("body.query", r.Query))
	}
	return inWords(cmp.Or(checkSettings(r, q.Network != ""), checkAnswered(r, figuresOf(q))))
}

// Answers reports whether there is a query, and a new rule like this one would suit it.
func Answers(q *api.Query, r *api.Rule) bool { return q != nil && suits(figuresOf(q), r) }

// figuresOf returns as much of a query as says which figures its answers have.
func figuresOf(q *api.Query) *gateway.Query {
	var answered gateway.Query
	answered.Quantiles, answered.Window, answered.Network = q.Quantiles, q.WindowS, q.Network
	for _, mps := range q.ThresholdsMPS {
		speed, _ := reading.SpeedOf(mps)
		answered.Thresholds = append(answered.Thresholds, speed)
	}
	return &answered
}

// inWords returns a refusal as a client would be told it.
func inWords(err error) error {
	if err == nil {
		return nil
	}
	var told refusals
	told.add("", err)
	return errors.New(told[0].Detail)
}
