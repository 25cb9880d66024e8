package sim_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/resume"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// These runs have two queries on a road network, whose map changes on the way. Each segment's rows are checked like the answers to an area.

func TestEachSegmentIsAnsweredRightThroughAnyFaults(t *testing.T) {
	t.Parallel()
	checkSomeSeeds(t, 2, 40, (*cluster).runWithRoads, []string{
		"rows checked exactly", "rows: ok", "rows: empty", "rows: incomplete", "tables with some rows incomplete", "tables of a second map", "delayed readings saved",
	})
}

// roadNetwork is the state of a cluster that has one.
type roadNetwork struct {
	checkers    map[string]*audit.Roads // by version
	roadQueries []*query
	tables      map[roadStream][]takenTable
}

type roadStream struct {
	sub   *subscriber
	query *query
}

type takenTable struct {
	of   *roads.Map
	rows []api.Answer
}

const roadAccuracyM = 40

func (c *cluster) runWithRoads() {
	c.useStore()
	if c.seed%3 != 1 {
		c.raiseLate(c.drawLate(), 3*s)
	}
	if c.seed%4 == 2 {
		c.regroupAtRandom()
	}
	c.addRoads()
	c.runSeed()
	c.auditRoads()
}

func (c *cluster) addRoads() {
	c.checkers, c.tables = map[string]*audit.Roads{}, map[roadStream][]takenTable{}
	c.putMap(func() {
		c.createOnRoads()
		c.createOnRoads()
		c.After(c.Between(5*s, 25*s), func() { c.putMap(func() {}) })
	})
}

func (c *cluster) auditRoads() {
	for _, q := range c.roadQueries {
		for _, sub := range c.subscribers {
			if sub.subscribesTo(q) && c.violated == "" {
				c.auditTables(q, c.tables[roadStream{sub, q}])
			}
		}
	}
}

func (c *cluster) putMap(then func()) {
	features := make([]api.Street, 9)
	for i := range features {
		line := streets.Line{{west + side*c.Random.Float64(), south + side*c.Random.Float64()}}
		for range 2 {
			last := line[len(line)-1]
			line = append(line, streets.Point{last[0] + side*(c.Random.Float64()-0.5)/2, last[1] + side*(c.Random.Float64()-0.5)/2})
		}
		properties := api.StreetProperties{Kind: pick(c, streets.Kinds[:]...), OneWay: c.Chance(0.3)}
		features[i] = api.Street{ID: fmt.Sprint("street-", i), Geometry: api.StreetLine{Coordinates: line}, Properties: properties}
	}
	m, _, err := roads.NewMap(features, roads.Options{AccuracyM: roadAccuracyM})
	must(err)
	must(networkfiles.Write(context.Background(), c.files, m))
	c.checkers[m.Version()] = audit.NewRoads(features, roadAccuracyM, false)
	put := &control.NetworkPut{Name: "roads", Version: view.NetworkVersion{Version: m.Version(), Segments: m.Segments(), AccuracyM: roadAccuracyM}}
	c.call(control.Request{PutNetwork: put}, func(reply *control.Reply) {
		if reply.Failure != nil {
			panic(reply.Failure)
		}
		c.logf("the map is %s from %.0f", m.Version(), at(reply.Network.Newest().Since.Millis()))
		then()
	})
}

func (c *cluster) loadMap(version string) (*roads.Map, error) {
	return networkfiles.Read(context.Background(), c.files, version)
}

func (c *cluster) createOnRoads() {
	asked := c.drawQuery()
	asked.Area, asked.MinCount, asked.Epsilon = everywhere, 0, max(asked.Epsilon, 0.01)
	asked.Measures = api.Measures{Classes: pick(c, nil, []string{"other", "car", "bus"}), Weight: pick(c, api.ByTime, api.ByDistance), ThresholdsMPS: []float64{13.889}}
	q := c.newQuery(fmt.Sprint("roads", len(c.roadQueries)), asked, 0)
	q.row.Network, q.row.Request = "roads", []byte(q.row.ID)
	c.roadQueries = append(c.roadQueries, q)
	askedAt := c.Millis()
	c.call(control.Request{PutQueries: []view.Query{q.row}}, func(reply *control.Reply) { c.acknowledge(q, reply.Puts[0], askedAt) })
}

// takeTable is take for a window of a network, all of whose rows a subscriber reads at once.
func (c *cluster) takeTable(sub *subscriber, whole *gateway.Event) {
	q := c.roadQueries[slices.IndexFunc(c.roadQueries, func(q *query) bool { return q.row.ID == whole.Query.ID })]
	taken := takenTable{of: whole.Table.Map.Map}
	var reader gateway.RowReader
	var last resume.Position
	incomplete := 0
	for segment := range roads.Segment(taken.of.Segments()) {
		var e gateway.Event
		var a api.Answer
		reader.Read(whole, segment, &e)
		must(json.Unmarshal(e.AppendJSON(nil), &a))
		last = sub.last[q.row.ID]
		fresh := dropRepeats(sub, q, &last, &a)
		if !fresh {
			return
		}
		c.checkTiming(q, &a, sub)
		c.tally["rows: "+a.Status]++
		if a.Status == api.Incomplete {
			incomplete++
		}
		taken.rows = append(taken.rows, a)
	}
	if 0 < incomplete && incomplete < len(taken.rows) {
		c.tally["tables with some rows incomplete"]++
	}
	sub.last[q.row.ID] = last
	c.tables[roadStream{sub, q}] = append(c.tables[roadStream{sub, q}], taken)
}

// auditTables checks the windows of each version in turn. The first of the next must follow the last of the one before.
func (c *cluster) auditTables(q *query, tables []takenTable) {
	if len(tables) == 0 {
		c.violation("a subscriber has no window of %s", q.row.ID)
	}
	for afterMS := int64(0); len(tables) > 0; {
		m, n := tables[0].of, 1
		for n < len(tables) && tables[n].of.Version() == m.Version() {
			n++
		}
		if afterMS > 0 {
			c.tally["tables of a second map"] += n
		}
		dueMS := tables[n-1].rows[0].EndMS
		if n == len(tables) {
			dueMS = (c.dueThrough - q.row.Delay).Millis()
		}
		recordOf := c.record.BySegment(c.checkers[m.Version()])
		for segment := range roads.Segment(m.Segments()) {
			street, backward := m.Street(segment)
			record := recordOf(audit.RoadMatch{Street: street, Backward: backward})
			stream := record.Subscribe(q.acked, afterMS)
			for _, t := range tables[:n] {
				stream.Got(t.rows[segment])
			}
			stream.Due(dueMS)
			result := record.Check(context.Background())
			c.tally["rows checked exactly"] += result.Checked
			for _, fault := range result.Examples {
				c.violation("%s: %s, segment %s, window ending %.0f: %s", fault.Kind, fault.Query, m.ID(segment), at(fault.EndMS), fault.Detail)
			}
		}
		afterMS, tables = dueMS, tables[n:]
	}
}
