package format8

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// This file decodes the records in which 0.9.0 kept the state of alerts at the coordinators. The gateway that has the duty of alerts
// converts them to its own form, so that an upgrade neither forgets to resolve an alert that is firing nor drops one that is still owed.

// The prefixes of the keys of those records, and the number of records over which a rule with a selector was spread.
const (
	alertStatePrefix    = "rule-state/"
	alertReceiptsPrefix = "rule-receipts/"
	retiredRulePrefix   = "rule-retired/"
	alertShards         = 16
)

// The names of alerts.
const speedAlert, noDataAlert = "GridlineSpeed", "GridlineNoData"

// IsAlertRecord reports whether a key names one of 0.9.0's records of alerts, or a record with AlertLeftovers.
func IsAlertRecord(key string) bool {
	kind, _, _ := strings.Cut(key, "/")
	return slices.Contains([]string{alertStatePrefix, alertReceiptsPrefix, retiredRulePrefix, AlertLeftoversPrefix}, kind+"/")
}

// An AlertEpisode is one alert of one query, from when it began until it ended. The rule's receiver has been told of it, or is yet to be.
type AlertEpisode struct {
	Query   string            `json:"query"`
	Name    string            `json:"name,omitempty"`
	Labels  map[string]string `json:"labels,omitempty"`
	Alert   string            `json:"alert"`
	SinceMS int64             `json:"since_ms"`
	EndMS   int64             `json:"end_ms,omitempty"` // 0 while it fires
	Reason  uint8             `json:"reason,omitempty"`
	State   json.RawMessage   `json:"state"`
	// Unraised says that the receiver may not have been told that the alert fires.
	Unraised bool `json:"unraised,omitempty"`
}

// An AlertMatch is the saved state of a rule's alerts for one of the queries that the rule watches.
type AlertMatch struct {
	Query string
	State json.RawMessage // nil if only Episodes are left
	// Episodes lists the episodes that have ended and are still to be notified, and then the
	// episodes that are firing. Different gateways could give one jam two episodes.
	Episodes []AlertEpisode
}

// An AlertShard is the part of a rule's state that one record holds. It has nothing to do with a city's shards: a rule with a selector
// divides its queries among alertShards records. A query has the same Index in later versions.
type AlertShard struct {
	Index     int
	ThroughMS int64 // the windows up to then had been judged
	Matches   []AlertMatch
}

// A retirement is the record of a rule that was deleted or replaced while it still owed alerts: the rule, and its last saved state.
type retirement struct {
	Rule  json.RawMessage `json:"rule"`
	Saved json.RawMessage `json:"saved"`
}

// RetiredRules returns the JSON of each deleted or replaced rule that still owed alerts.
func RetiredRules(records map[string][]byte) (rules [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(records)) {
		var r retirement
		if strings.HasPrefix(key, retiredRulePrefix) && json.Unmarshal(records[key], &r) == nil {
			rules = append(rules, r.Rule)
		}
	}
	return rules
}

// savedAlerts is the state of one query's alerts, as 0.9.0 stored it. Speed and Data are the episodes of speedAlert and noDataAlert. The
// Foreign fields are episodes of the same alerts that other gateways had raised. CreatedMS is when the rule was created.
type savedAlerts struct {
	CreatedMS    int64          `json:"created_ms"`
	EndMS        int64          `json:"end_ms"`
	Speed        savedEpisode   `json:"speed"`
	Data         savedEpisode   `json:"data"`
	ForeignSpeed savedEpisode   `json:"foreign_speed"`
	ForeignData  savedEpisode   `json:"foreign_data"`
	Unsent       bool           `json:"unsent"`
	Ended        []AlertEpisode `json:"ended"`
}

type savedEpisode struct {
	SinceMS int64 `json:"since_ms"`
	Firing  bool  `json:"firing"`
}

// readMatch decodes one query's savedAlerts, and lists its ended and firing episodes in the match.
func readMatch(query string, record json.RawMessage) (m AlertMatch, saved savedAlerts, err error) {
	if err = json.Unmarshal(record, &saved); err != nil {
		return m, saved, err
	}
	m = AlertMatch{Query: query, Episodes: saved.Ended}
	for i, e := range []savedEpisode{saved.Speed, saved.ForeignSpeed, saved.Data, saved.ForeignData} {
		if e.Firing {
			m.Episodes = append(m.Episodes, AlertEpisode{Alert: []string{speedAlert, noDataAlert}[i/2], SinceMS: e.SinceMS, State: record, Unraised: saved.Unsent})
		}
	}
	for i := range m.Episodes {
		m.Episodes[i].Query = query
	}
	if saved.EndMS != 0 {
		m.State = record
	}
	return m, saved, nil
}

// AlertsOfQueryRule returns the saved state of a rule that watches a single query, whether the rule stands or is retired. The result has
// one shard, or none if nothing was saved. A rule is named by its id and its time of creation, since ids can be used again.
func AlertsOfQueryRule(records map[string][]byte, id string, createdMS int64, query string) ([]AlertShard, error) {
	var retired retirement
	_ = json.Unmarshal(records[fmt.Sprint(retiredRulePrefix, createdMS, "-", id)], &retired) // A rule that stands has none.
	for _, record := range [][]byte{retired.Saved, records[alertStatePrefix+id]} {
		if len(record) == 0 {
			continue
		}
		m, saved, err := readMatch(query, record)
		if err != nil {
			return nil, err
		}
		if saved.CreatedMS == createdMS { // and not of an earlier rule with that id
			return []AlertShard{{ThroughMS: saved.EndMS, Matches: []AlertMatch{m}}}, nil
		}
	}
	return nil, nil
}

// AlertsOfSelectorRule returns the saved state of a rule that watches the queries of a selector. Each of its records is a line of JSON, and
// then the queries' states, compressed. If some cannot be read, it returns the rest together with the first error.
func AlertsOfSelectorRule(records map[string][]byte, id string, createdMS int64) (shards []AlertShard, err error) {
	for i := range alertShards {
		record := records[fmt.Sprint(alertStatePrefix, createdMS, "-", id, "\t", i)]
		if len(record) == 0 {
			continue
		}
		var head struct {
			ThroughMS int64 `json:"through_ms"`
		}
		var states map[string]json.RawMessage
		line, packed, _ := bytes.Cut(record, []byte("\n"))
		err = cmp.Or(err, json.Unmarshal(line, &head), unpackJSON(packed, &states))
		shard := AlertShard{Index: i, ThroughMS: head.ThroughMS}
		for _, query := range slices.Sorted(maps.Keys(states)) {
			m, _, unread := readMatch(query, states[query])
			shard.Matches, err = append(shard.Matches, m), cmp.Or(err, unread)
		}
		shards = append(shards, shard)
	}
	return shards, err
}

func unpackJSON(packed []byte, into any) error {
	text, err := zstd.DecodeTo(nil, packed)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}
