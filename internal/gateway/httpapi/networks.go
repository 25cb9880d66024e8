package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

const (
	maxMapBytes    = 2 << 30
	maxStreetBytes = 4 << 20 // of the text of one feature, or of anything between two
	mapReadTimeout = 10 * time.Minute
	mapPoll        = 10 * time.Millisecond // how often a request looks whether a map has been loaded

	// The approximate memory of each street and vertex while a map is checked, besides its index.
	checkedStreetBytes, checkedVertexBytes = 600, 48
)

// networkHandlers put, show and delete road networks.
type networkHandlers struct {
	backend *backend
	history *historyHandlers
	alerts  *alertHandlers
}

func (h *networkHandlers) register(rs *routes) {
	notFound := []int{http.StatusNotFound}
	register(rs, operation{
		route: "PUT /v1/networks/{id}", right: Manage, changes: true, id: "put-network", summary: "Make a road network, or give it a new version",
		details: "The reply comes once the map is durable. The same body again is harmless. Queries on the network take up a new version without missing a window. " +
			"A map that is malformed, or too large for some node, is refused, and the running one stays. While a version lacks a segment, its history is incomplete, and streams and rules that name it get gaps. " +
			"A query on a network takes no area, width_m, direction, heading_deg, limit_mps or mixed_with. Without thresholds_mps, each segment has its limit as its threshold.",
		maxBody: maxMapBytes, unchecked: true, streamed: content[givenMap](rs, "", "application/json"),
		replies: map[string]*huma.Response{"201": content[api.Network](rs, "The network is new.", "application/json")},
	}, h.put)
	register(rs, operation{route: "GET /v1/networks", right: Read, id: "list-networks", summary: "List the road networks"}, h.list)
	register(rs, operation{route: "GET /v1/networks/{id}", right: Read, id: "get-network", summary: "Show a road network", refusals: notFound}, h.get)
	register(rs, operation{
		route: "GET /v1/networks/{id}/map", right: Read, compress: true, id: "get-network-map", summary: "Download a road network's map",
		details: "Putting it again gives the same version.", refusals: notFound,
		replies: map[string]*huma.Response{"200": content[api.NetworkMap](rs, "OK", "application/json")},
	}, h.getMap)
	register(rs, operation{
		route: "DELETE /v1/networks/{id}", right: Manage, changes: true, id: "delete-network", summary: "Delete a road network that no query is on", refusals: notFound,
	}, h.delete)
}

// A mapRequest has a body that is too large to be read whole before it is checked.
type mapRequest struct {
	Named
	body io.Reader
	size int64 // 0 if it is not announced
}

// Resolve takes the body unread.
func (in *mapRequest) Resolve(ctx huma.Context) []error {
	_ = ctx.SetReadDeadline(time.Now().Add(mapReadTimeout)) // a connection without deadlines just has none
	in.body = ctx.BodyReader()
	_, _ = fmt.Sscan(ctx.Header("Content-Length"), &in.size)
	return in.Named.Resolve(ctx)
}

func (h *networkHandlers) put(ctx context.Context, in *mapRequest) (*putReply[api.Network], error) {
	principal := access.PrincipalOf(ctx)
	c, err := h.backend.city()
	if err == nil {
		err = h.backend.do(func(node.Now) error { return h.backend.mayStore(principal) })
	}
	if err != nil {
		return nil, err
	}
	meter := mapMeter(ctx)
	body, leftHand, err := readMap(meter, in)
	endTurn(ctx)
	if err == nil {
		err = h.backend.catchUpToWrite(ctx)
	}
	if err != nil {
		return nil, err
	}
	present, settings, err := h.backend.presentNetwork(in.ID)
	if err != nil {
		return nil, err
	}
	body.AccuracyM, body.LeftHand = cmp.Or(body.AccuracyM, settings.AccuracyM), *cmp.Or(leftHand, &settings.LeftHand)
	if err := streets.Check(body.Streets.Features); err != nil {
		return nil, invalid("body.streets", "the map is not usable: %v", err)
	}
	if err := checkInCity(cornersOf(body.Streets.Features), "body.streets", c.Grid.Box); err != nil {
		return nil, err
	}
	if err := h.adapt(ctx, body.Streets.Features, present); err != nil {
		return nil, err
	}
	var m *roads.Map
	var matcher *roads.Network
	principal.RunExpensive(func() { m, matcher, err = roads.NewMapWithin(meter.take, body.Streets.Features, optionsOf(&body)) })
	if err != nil {
		return nil, cmp.Or(meter.err, invalid("body.streets", "%v", err))
	}
	put := networkPut(ctx, in.ID)
	put.Version = view.NetworkVersion{
		Version: m.Version(), Segments: m.Segments(), AccuracyM: m.Options().AccuracyM, LeftHand: body.LeftHand, MapBytes: m.Bytes(), MatcherBytes: matcher.Bytes(),
	}
	if refusal := put.Forbidden(present); refusal != nil && !put.Repeats(present) {
		return nil, refusal
	}
	principal.ChargeStore(m.Bytes())
	// The files come first, so that no row names a map that has fewer than two copies. Writing it again mends a store that has lost it.
	_, err = useStore(ctx, h.history, func(ctx context.Context, _ *history.History) (*struct{}, error) {
		return nil, h.history.maps.Write(ctx, m)
	})
	if err != nil {
		return nil, err
	}
	reply, err := h.backend.control.Call(ctx, &control.Request{PutNetwork: put})
	if err != nil {
		return nil, err
	}
	shown := shownNetwork(*reply.Network, false)
	if principal.Has(Read) {
		_ = h.backend.catchUp(ctx) // Failing that, the rules that this gateway knows are named.
		shown.Lost = h.lostBy(in.ID, m)
	}
	return &putReply[api.Network]{putStatus(reply.NetworkIsNew), shown}, nil
}

// adapt gives unchanged streets the ids that they have in a network, and refuses what some node might not understand.
func (h *networkHandlers) adapt(ctx context.Context, features []api.Street, present view.Network) error {
	isOld, err := inspect(h.backend, func(node.Now) bool { return h.backend.View().Cluster.Version < version.Second })
	if i := slices.IndexFunc(features, func(s api.Street) bool { return s.Properties.Ramp || s.Properties.Closed != "" }); isOld && i >= 0 {
		return refuse(http.StatusConflict, "body.streets", "features[%d] has the property ramp or closed, which needs cluster version %d; finish the upgrade, or leave them out", i, version.Second)
	}
	if err != nil || len(present.Versions) == 0 || !roads.HasMadeIDs(features) {
		return err
	}
	m, err := h.history.mapOf(ctx, present.Newest().Version)
	if networkfiles.IsLost(err) { // This put may be meant to mend that.
		return nil
	} else if err == nil {
		access.PrincipalOf(ctx).RunExpensive(func() { m.KeepIDs(features) })
	}
	return err
}

// lostBy returns the rules on a network that name segments which a map lacks, or nil if there are none.
func (h *networkHandlers) lostBy(network string, m *roads.Map) *api.Lost {
	var lost api.Lost
	queries, _ := inspect(h.backend, func(node.Now) []*gateway.Network { return h.backend.Networks() })
	for _, rule := range h.alerts.list() {
		isIts := func(n *gateway.Network) bool { return n.Query.ID == rule.Query && n.Query.Network == network }
		choice := gateway.Choice{IDs: rule.Segments}
		if ids := choice.Lost(m); len(ids) > 0 && slices.ContainsFunc(queries, isIts) {
			lost.Rules, lost.Segments = append(lost.Rules, rule.ID), append(lost.Segments, ids...)
		}
	}
	if lost.Rules == nil {
		return nil
	}
	slices.Sort(lost.Segments)
	lost.Segments = slices.Compact(lost.Segments)
	return &lost
}

// presentNetwork returns the row of a network, if it has one, and the settings that a put keeps unless it gives others.
func (b *backend) presentNetwork(name string) (n view.Network, settings view.NetworkVersion, _ error) {
	err := b.do(func(node.Now) error {
		n, settings = b.View().Networks[name], view.NetworkVersion{AccuracyM: api.DefaultAccuracyM, LeftHand: streets.KeepsLeft(b.View().Cluster.TimeZone)}
		return nil
	})
	if n.Exists() {
		settings = n.Newest()
	}
	return n, settings, err
}

func optionsOf(m *api.NetworkMap) roads.Options {
	return roads.Options{AccuracyM: m.AccuracyM, LeftHand: m.LeftHand, Credit: m.Streets.Credit}
}

func networkPut(ctx context.Context, name string) *control.NetworkPut {
	principal := access.PrincipalOf(ctx)
	return &control.NetworkPut{Name: name, Owner: principal.Name, Administers: principal.Has(Administer)}
}

// cornersOf returns an area whose one part has the box of all the streets.
func cornersOf(features []api.Street) area.Area {
	box := streets.Line(features[0].Geometry.Coordinates).Bounds()
	for i := range features {
		box = box.Union(streets.Line(features[i].Geometry.Coordinates).Bounds())
	}
	return area.Area{{{box.Min, box.Max}}}
}

// mapMeter returns the meter for reading and indexing a map.
func mapMeter(ctx context.Context) *workMeter {
	return &workMeter{ctx: ctx, tooLarge: func(megabytes int) error {
		return mapTooLarge("checking it would take over %d MB, which is more than this gateway has for one request", megabytes)
	}}
}

// readMap refuses a body at its first fault, or as soon as it is too large. An accuracy that is not given is 0, and a side is nil.
func readMap(meter *workMeter, in *mapRequest) (body api.NetworkMap, leftHand *bool, _ error) {
	if in.size > maxMapBytes {
		return body, leftHand, mapTooLarge("it has over %d bytes", maxMapBytes)
	}
	text := &io.LimitedReader{R: in.body, N: maxStreetBytes}
	decoder := jsontext.NewDecoder(text)
	vertices := 0
	add := func(s api.Street) error {
		more := checkedStreetBytes + checkedVertexBytes*len(s.Geometry.Coordinates) + len(s.ID) + len(s.Properties.Name) + len(s.Properties.From) + len(s.Properties.To) + 4*len(s.Properties.Closed) + 8*len(s.Properties.OSMWayIDs)
		body.Streets.Features = append(body.Streets.Features, s)
		text.N, vertices = maxStreetBytes, vertices+len(s.Geometry.Coordinates)-1
		if len(body.Streets.Features) > roads.MaxStreets || vertices > roads.MaxPieces || decoder.InputOffset() > maxMapBytes {
			return mapTooLarge("it may have %d streets, %d straight pieces and %d bytes", roads.MaxStreets, roads.MaxPieces, maxMapBytes)
		}
		return meter.take(more)
	}
	body.Streets.Type = "FeatureCollection"
	field := "body"
	err := streets.DecodeObject(decoder, func(key string) (err error) {
		field = "body." + key
		switch key {
		case "streets":
			body.Streets.Credit, err = streets.Decode(decoder, add)
			return err
		case "accuracy_m":
			var given *float64
			if jsonv2.UnmarshalDecode(decoder, &given) != nil || given != nil && !(roads.MinAccuracyM <= *given && *given <= roads.MaxAccuracyM) {
				return fmt.Errorf("want a number of metres from %d to %d", roads.MinAccuracyM, roads.MaxAccuracyM)
			}
			body.AccuracyM = *cmp.Or(given, &body.AccuracyM)
			return nil
		case "left_hand":
			if jsonv2.UnmarshalDecode(decoder, &leftHand) != nil {
				return errors.New("want true or false")
			}
			return nil
		}
		return errors.New("unknown key; " + mistake.Name(key, []string{"accuracy_m", "left_hand", "streets"}))
	})
	if err == nil {
		if _, after := decoder.ReadToken(); after != io.EOF {
			return body, leftHand, refuse(http.StatusBadRequest, "body", "something follows the map")
		}
		return body, leftHand, nil
	}
	_, isProblem := errors.AsType[huma.StatusError](err)
	_, isOverLimit := errors.AsType[*http.MaxBytesError](err)
	_, isSyntax := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case isProblem:
		return body, leftHand, err
	case isOverLimit:
		return body, leftHand, mapTooLarge("this token may not send so much")
	case text.N == 0:
		return body, leftHand, mapTooLarge("one of its features, or a member beside them, has over %d bytes", maxStreetBytes)
	case isSyntax || errors.Is(err, io.EOF):
		return body, leftHand, refuse(http.StatusBadRequest, field, "%v", err)
	}
	return body, leftHand, invalid(field, "%v", err)
}

func mapTooLarge(format string, args ...any) error {
	return refuse(http.StatusRequestEntityTooLarge, "body.streets", "the map is too large: %s. Divide it, or simplify its lines", fmt.Sprintf(format, args...))
}

func shownNetwork(n view.Network, stale bool) api.Network {
	v := n.Newest()
	return api.Network{
		Name: n.Name, Version: v.Version, Segments: v.Segments, AccuracyM: v.AccuracyM, LeftHand: v.LeftHand,
		CreatedMS: v.CreatedMS, SinceMS: v.Since.Millis(), Owner: n.Owner, Stale: stale,
	}
}

func (b *backend) networks() (map[string]view.Network, error) {
	return inspect(b, func(node.Now) map[string]view.Network { return b.View().Networks })
}

func (h *networkHandlers) list(ctx context.Context, _ *struct{}) (*reply[api.Networks], error) {
	stale := h.backend.catchUp(ctx)
	networks, err := h.backend.networks()
	list := api.Networks{Networks: []api.Network{}}
	queries, _ := inspect(h.backend, func(node.Now) []*gateway.Network { return h.backend.Networks() })
	for _, n := range queries {
		list.Queries = append(list.Queries, n.Query.ID)
	}
	for _, name := range slices.Sorted(maps.Keys(networks)) {
		if n := networks[name]; !n.Deleted {
			list.Networks = append(list.Networks, shownNetwork(n, stale != nil))
		}
	}
	return &reply[api.Networks]{list}, err
}

func (h *networkHandlers) get(ctx context.Context, in *Named) (*reply[api.Network], error) {
	stale := h.backend.catchUp(ctx)
	networks, err := h.backend.networks()
	if n, known := networks[in.ID]; known && !n.Deleted {
		return &reply[api.Network]{shownNetwork(n, stale != nil)}, nil
	}
	return nil, cmp.Or(err, stale, refuse(http.StatusNotFound, "path.id", "there is no network %q", in.ID))
}

func (h *networkHandlers) getMap(ctx context.Context, in *struct {
	Named
	FirstOf string `query:"first_of" doc:"A query on the network that keeps history. The map is then the one that it began with, with which imports into empty bins are matched."`
	Version string `query:"version" pattern:"^[0-9a-f]{16,64}$" doc:"An earlier version that the store still has, such as that of a bin to which an import adds."`
}) (*huma.StreamResponse, error) {
	n, err := h.get(ctx, &in.Named)
	if err != nil {
		return nil, err
	}
	if in.FirstOf != "" {
		q, first, err := h.backend.networkQuery(in.FirstOf)
		if err != nil || q == nil || q.Network != in.ID {
			return nil, cmp.Or(err, refuse(http.StatusNotFound, "query.first_of", "no query %q on this network keeps history", in.FirstOf))
		}
		n.Body.Version = first.Version
	}
	m, err := h.history.mapOf(ctx, cmp.Or(in.Version, n.Body.Version))
	if err != nil {
		return nil, err
	}
	o := m.Options()
	var frame struct { // an api.NetworkMap whose list comes before any text
		Streets struct {
			Type     string       `json:"type"`
			Features []api.Street `json:"features"`
			Total    int          `json:"total"`
			Credit   string       `json:"credit,omitempty"`
		} `json:"streets"`
		AccuracyM float64 `json:"accuracy_m"`
		LeftHand  bool    `json:"left_hand"`
	}
	frame.Streets.Type, frame.Streets.Features, frame.Streets.Total, frame.Streets.Credit = "FeatureCollection", []api.Street{}, m.StreetCount(), o.Credit
	frame.AccuracyM, frame.LeftHand = o.AccuracyM, o.LeftHand
	return streamItems(frame, []*roads.Map{m.Map}, func(out *listWriter, m *roads.Map) (err error) {
		var text []byte
		for i := 0; err == nil && i < m.StreetCount(); i++ {
			if text, err = jsonv2.Marshal(m.StreetAt(i), jsonv2.OmitZeroStructFields(true)); err == nil {
				err = out.add(append(text, '\n'))
			}
		}
		return err
	})
}

func (h *networkHandlers) delete(ctx context.Context, in *Named) (*struct{}, error) {
	if err := h.backend.catchUpToWrite(ctx); err != nil {
		return nil, err
	}
	if _, err := h.get(ctx, in); err != nil {
		return nil, err
	}
	_, err := h.backend.control.Call(ctx, &control.Request{DeleteNetwork: networkPut(ctx, in.ID)})
	return nil, err
}

// mapOf returns a version's map. It reads the store unless some query's answers are on that version.
func (h *historyHandlers) mapOf(ctx context.Context, version string) (*gateway.Map, error) {
	m, bytes, err := h.loadMap(ctx, version, nil)
	if err != nil {
		return nil, err
	}
	return m, reserve(ctx, bytes)
}

// loadMap is mapOf for one of many maps, and leaves it to the caller to reserve the bytes that this takes. If ids are given, it may return
// nil for a map that has none of those segments.
func (h *historyHandlers) loadMap(ctx context.Context, version string, ids []string) (_ *gateway.Map, bytes int, _ error) {
	if m, _ := inspect(h.backend, func(node.Now) *gateway.Map { return h.backend.Map(version) }); m != nil {
		return m, 0, nil
	}
	m, err := readStore(ctx, h, func(ctx context.Context, _ *history.History) (*roads.Map, error) {
		return h.maps.Read(ctx, version)
	})
	if err != nil || ids != nil && !slices.ContainsFunc(ids, func(id string) bool { _, has := m.Find(id); return has }) {
		return nil, 0, err
	}
	return gateway.NewMap(m), m.Bytes(), nil
}
