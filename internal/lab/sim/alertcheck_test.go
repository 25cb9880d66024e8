package sim_test

// Every answer that reaches a gateway is audited against the saved readings. What the receiver has heard must agree with those:
//
//   - An alert fires only on windows that are all breaches, and is resolved only by one that is none, or with a reason.
//   - The episodes of a query come in order. Only its newest notification is repeated, except by a gateway that is no longer the owner.
//   - No breach is missed, and no alert outlasts a clear window, unless an owner lacked that answer or a notice names the time.
//   - A window that no gateway had an answer for is named by a notice, or lies within an alert.
//   - In the end every alert is resolved.

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/roads"
)

type alertRecord struct {
	answers   map[window]*gateway.Event // the first complete one that any gateway got
	queryOf   map[uint64]*gateway.Query // by key; an answer may reach a gateway before its query does
	arrived   map[window]time.Duration
	segments  map[string]bool // of all maps
	doubted   map[window]bool // mergers have differed on it
	lacks     map[window][]lack
	heldUntil map[process]time.Duration
	heldFrom  []time.Duration // the start of each term

	episodes map[string]*episode // by id
	newest   map[[2]string]*episode
	byQuery  map[[2]string][]*episode // rule, and query with segment
	missed   map[string][][2]int64    // by rule
}

func newAlertRecord() alertRecord {
	return alertRecord{
		answers: map[window]*gateway.Event{}, queryOf: map[uint64]*gateway.Query{}, arrived: map[window]time.Duration{}, doubted: map[window]bool{}, lacks: map[window][]lack{},
		heldUntil: map[process]time.Duration{}, episodes: map[string]*episode{}, newest: map[[2]string]*episode{},
		byQuery: map[[2]string][]*episode{}, missed: map[string][][2]int64{}, segments: map[string]bool{},
	}
}

type window struct {
	key     uint64
	end     reading.Second
	segment string // of a row; a gap is of the whole window
}

type process struct {
	gateway string
	run     uint64
}

// A lack is a gateway's gap or incomplete answer.
type lack struct {
	process
	at           time.Duration
	patientUntil *time.Duration
}

type episode struct {
	alert.Notification
	sinceMS, endMS int64
	reason         string
}

func (c *cluster) watchHolder() {
	holder := view.DecodeHolder(c.gatewayView.Records[view.AlertDuty.Key()])
	if holder != c.holderOfAlerts {
		c.logf("%s owns the alerts", holder.Gateway)
		c.tally["owners of alerts"]++
		c.holderOfAlerts, c.heldFrom = holder, append(c.heldFrom, c.Elapsed())
	}
	c.heldUntil[process{holder.Gateway, holder.Run}] = c.Elapsed()
}

func (g *rulingGateway) noteAnswers(m wire.Message) {
	var batches []wire.Answers
	switch m := m.(type) {
	case *wire.Answers:
		batches = []wire.Answers{*m}
	case *wire.ReplayReply:
		batches = m.Batches
	}
	for _, b := range batches {
		var packed answer.Packed
		for rest := b.Answers; len(rest) > 0; {
			var err error
			rest, err = packed.Next(rest)
			must(err)
			e := &gateway.Event{}
			must(packed.Unpack(&e.Answer))
			g.cluster.noteAnswer(e)
		}
	}
}

func (c *cluster) noteAnswer(e *gateway.Event) {
	w := window{e.Answer.Query, e.Answer.End, e.Place().SegmentID()}
	switch first := c.answers[w]; {
	case e.Gap != "" || !e.Answer.Complete() || first != nil && (first.Answer.Observed != e.Answer.Observed || first.Answer.Status != e.Answer.Status):
		c.doubted[w] = true
	case first == nil:
		c.answers[w], c.arrived[w] = e, c.Elapsed()
	}
}

// noteTables reads every table that the gateway has, also those that were replayed to it when it started.
func (g *rulingGateway) noteTables(now node.Now) {
	if g.tables == nil {
		var err error
		g.tables, err = g.gateway.Subscribe(now, gateway.Subscription{Offset: gateway.Offset{Position: gateway.Position{After: 1}}})
		must(err)
	}
	var events [1]gateway.Event
	for e := &events[0]; g.tables.Read(events[:]) > 0; {
		if e.Table != nil && e.Gap == "" {
			g.cluster.queryOf[e.Query.Key] = e.Query
			g.cluster.noteRows(e)
		}
	}
}

func (c *cluster) noteRows(whole *gateway.Event) {
	for segment := range roads.Segment(whole.Table.Map.Segments()) {
		row := new(gateway.Event)
		new(gateway.RowReader).Read(whole, segment, row)
		row.Answer.Query = whole.Query.Key
		c.noteAnswer(row)
		c.segments[row.Place().SegmentID()] = true
	}
}

// noteGaps reads all that the gateway has settled, as soon as it has.
func (g *rulingGateway) noteGaps(now node.Now) {
	if g.witness == nil {
		var err error
		g.witness, err = g.gateway.Subscribe(now, gateway.Subscription{})
		must(err)
	}
	switch elapsed := g.cluster.Elapsed(); {
	case !g.gateway.Isolated():
		*g.patientUntil = min(*g.patientUntil, elapsed)
	case now.Mono-g.isolatedAt > 3*s:
		g.patientUntil = new(elapsed + 9*s)
		fallthrough
	default:
		g.isolatedAt = now.Mono
	}
	var events [1]gateway.Event
	for e := &events[0]; g.witness.Read(events[:]) > 0; {
		if e.Gap == "" {
			g.cluster.queryOf[e.Query.Key] = e.Query
		}
		for end := e.GapFrom; e.Gap != "" && e.Gap != gateway.Expired && end <= e.Answer.End; end += reading.Second(e.Query.Refresh) {
			w := window{key: e.Query.Key, end: end}
			g.cluster.lacks[w] = append(g.cluster.lacks[w], lack{process{g.machine.Name, g.run}, g.cluster.Elapsed(), g.patientUntil})
		}
	}
}

// hear is the receiver.
func (c *cluster) hear(from *rulingGateway, body []byte) {
	var list []alert.Notification
	must(json.Unmarshal(body, &list))
	c.watchHolder()
	isOwner := c.holderOfAlerts.Gateway == from.machine.Name && c.holderOfAlerts.Run == from.run
	for _, n := range list {
		name, rule := n.Labels["alertname"], n.Labels["rule"]
		if *verbose {
			c.logf("%s posts %s %s of %s for %s, from %.0f: %s", from.machine.Name, name, n.Status, rule, n.Labels["query"], at(n.StartsAt.UnixMilli()), n.Annotations["summary"])
		}
		if n.Status == alert.NoticeStatus {
			c.tally["notices: "+name]++
			until, _ := strconv.ParseInt(n.Annotations["until_ms"], 10, 64)
			c.missed[rule] = append(c.missed[rule], [2]int64{n.StartsAt.UnixMilli(), until})
		} else {
			c.hearEpisode(n, isOwner)
		}
	}
}

func (c *cluster) hearEpisode(n alert.Notification, fromOwner bool) {
	of, e, resolves := [2]string{n.Labels["rule"], n.Labels["query"] + n.Labels["segment"]}, c.episodes[n.ID], n.Status == alert.ResolvedStatus
	speed := n.Labels["alertname"] == alert.SpeedAlert
	// Alertmanager is told of what fires even while its outbox is behind.
	ordered := speed && c.rules[of[0]].Format() != api.AlertmanagerFormat
	what := func(fault string) {
		c.violation("%s of %v from %.0f is %s: %s", n.Labels["alertname"], of, at(n.StartsAt.UnixMilli()), n.Status, fault)
	}
	switch last := c.newest[of]; {
	case e == nil && resolves:
		what("it has not fired")
	case e == nil:
		e = &episode{Notification: n, sinceMS: n.StartsAt.UnixMilli()}
		c.episodes[n.ID] = e
		if !speed {
			c.tally["alerts for missing data"]++
			return
		}
		if ordered && last != nil && (last.endMS == 0 || last.sinceMS >= e.sinceMS) {
			what("it comes out of order")
		}
		c.newest[of], c.byQuery[of] = e, append(c.byQuery[of], e)
	case !maps.Equal(e.Labels, n.Labels):
		what("its labels have changed")
	case resolves && e.endMS == 0:
		e.endMS, e.reason = n.EndsAt.UnixMilli(), n.Annotations["reason"]
	case resolves && e.endMS != n.EndsAt.UnixMilli():
		what("it has two ends")
	case fromOwner && (!resolves && e.endMS != 0 || ordered && e != last):
		what("it is repeated after a later notification")
	default:
		c.tally["notifications repeated"]++
	}
}

func (c *cluster) checkAlerts() {
	if c.violated != "" {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(c.episodes)) {
		if e := c.episodes[id]; e.endMS == 0 {
			c.violation("%v from %.0f is never resolved", e.Labels, at(e.sinceMS))
		}
	}
	for _, q := range c.queries {
		if q.acked == nil || q.row.Once {
			continue
		}
		for end := q.row.FirstEnd; end <= c.Second(); end += reading.Second(q.row.Refresh) {
			if a := c.answerOf(q, "", end.Millis()); a != nil && end <= c.dueThrough {
				c.record.Subscribe(q.acked, a.EndMS-1).Got(*a)
			}
		}
		for _, id := range ruleIDs {
			if rule := c.rules[id]; rule.Query == "" || rule.Query == q.row.ID {
				c.checkEpisodes(rule, q, "")
				c.checkWindows(rule, q, "")
			}
		}
	}
	for _, q := range c.roadQueries {
		for _, segment := range slices.Sorted(maps.Keys(c.segments)) {
			for _, id := range ruleIDs {
				if rule := c.rules[id]; rule.Query == "" {
					c.checkEpisodes(rule, q, segment)
					c.checkWindows(rule, q, segment)
				}
			}
		}
	}
	for _, fault := range c.record.Check(context.Background()).Examples {
		c.violation("%s: %s, window ending %.0f: %s", fault.Kind, fault.Query, at(fault.EndMS), fault.Detail)
	}
}

func (c *cluster) answerOf(q *query, segment string, endMS int64) *api.Answer {
	if e := c.answers[window{q.row.Key, reading.SecondOf(endMS), segment}]; e != nil && c.queryOf[q.row.Key] != nil {
		e.Query = c.queryOf[q.row.Key]
		return new(gateway.Converter).Answer(e)
	}
	return nil
}

// episodesOf leaves out those of other queries with the same id.
func (c *cluster) episodesOf(rule *alert.Rule, q *query, segment string) []*episode {
	if slices.ContainsFunc(c.queries, func(other *query) bool { return other != q && other.row.ID == q.row.ID }) {
		return nil
	}
	return c.byQuery[[2]string{rule.ID, q.row.ID + segment}]
}

// checkEpisodes goes by the means alone, and not by the product's evaluation.
func (c *cluster) checkEpisodes(rule *alert.Rule, q *query, segment string) {
	above := func(a *api.Answer) bool { return a.Status == api.OK && a.MeanMPS > *rule.AboveMPS }
	for _, e := range c.episodesOf(rule, q, segment) {
		c.tally["alerts checked"]++
		c.tally["alerts of segments checked"] += min(len(segment), 1)
		for end := e.sinceMS; end < e.sinceMS+1000*int64(rule.HoldS+q.row.Refresh); end += q.acked.RefreshMS() {
			if a := c.answerOf(q, segment, end); a == nil || !above(a) {
				c.violation("%s fires for %s from %.0f, but the window ending %.0f is %+v", rule.ID, q.row.ID+segment, at(e.sinceMS), at(end), a)
			}
		}
		if a := c.answerOf(q, segment, e.endMS); e.reason == "" && (a == nil || above(a)) {
			c.violation("%s is resolved for %s at %.0f, but that window is %+v", rule.ID, q.row.ID+segment, at(e.endMS), a)
		}
	}
}

// checkWindows judges the answers as one gateway without faults would. It starts afresh after each that an owner may have lacked.
func (c *cluster) checkWindows(rule *alert.Rule, q *query, segment string) {
	if q.deleted || slices.ContainsFunc(c.queries, func(other *query) bool { return other != q && other.row.ID == q.row.ID }) {
		return
	}
	state := rule.Start()
	for end := q.row.FirstEnd; end <= c.dueThrough; end += reading.Second(q.row.Refresh) {
		w, endMS := window{q.row.Key, end, segment}, end.Millis()
		told := slices.ContainsFunc(c.missed[rule.ID], func(span [2]int64) bool { return span[0] <= endMS && endMS <= span[1] })
		lacked := slices.ContainsFunc(c.lacks[window{key: w.key, end: end}], func(l lack) bool { return c.heldUntil[l.process] >= max(l.at, *l.patientUntil) })
		if segment == "" && c.answers[w] == nil && !told && endMS > rule.CreatedMS {
			c.checkCovered(rule, q, endMS)
		}
		if c.answerOf(q, segment, endMS) == nil || c.doubted[w] || told || lacked || len(c.heldFrom) == 0 || c.arrived[w] < c.heldFrom[0] {
			state = rule.Start()
			continue
		}
		c.tally["windows checked for alerts"]++
		c.tally["rows checked for alerts"] += min(len(segment), 1)
		if slices.ContainsFunc(c.heldFrom[1:], func(from time.Duration) bool { return from-3*s < c.arrived[w] && c.arrived[w] < from }) {
			c.tally["windows judged by a later owner"]++
		}
		state = rule.Judge(state, c.answers[w].Place(), c.answerOf(q, segment, endMS), c.answers[w].Answer.Flow)
		fires := slices.ContainsFunc(c.episodesOf(rule, q, segment), func(e *episode) bool { return e.sinceMS <= endMS && endMS < e.endMS })
		if state.Speed.Firing && state.Last == alert.Breach && !fires || state.Last == alert.Clear && fires {
			c.violation("%s should be firing for %s at %.0f: %v; by the receiver it is: %v", rule.ID, q.row.ID+segment, at(endMS), state.Speed.Firing, fires)
		}
	}
}

// checkCovered is for a window that cannot have been judged, and that no notice names.
func (c *cluster) checkCovered(rule *alert.Rule, q *query, endMS int64) {
	c.tally["windows without answers within alerts"]++
	for _, e := range c.episodes {
		covers := e.Labels["alertname"] == alert.NoDataAlert || e.Labels["query"] == q.row.ID && e.Labels["segment"] == ""
		if covers && e.Labels["rule"] == rule.ID && e.sinceMS <= endMS && endMS <= e.endMS {
			return
		}
	}
	c.violation("%s has not judged the window of %s that ends at %.0f, and has not said so", rule.ID, q.row.ID, at(endMS))
}
