package view

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/model/reading"
)

// NetworkPrefix and a network's name are the key of its record.
const NetworkPrefix = "network/"

// NetworkOfKey returns the name of the network that a record is of, if it is of any.
func NetworkOfKey(key string) (name string, ok bool) { return strings.CutPrefix(key, NetworkPrefix) }

// A Network is a named road network. The map of each version is a file in the store of history.
type Network struct {
	Name     string           `json:"name"`
	Owner    string           `json:"owner,omitempty"`
	Versions []NetworkVersion `json:"versions"` // oldest first, and never none
	// Deleted networks keep their rows, since the last bins of their deleted queries may still be unwritten.
	Deleted bool `json:"deleted,omitempty"`
}

// A NetworkVersion is one map of a network.
type NetworkVersion struct {
	Version   string  `json:"version"`
	Segments  int     `json:"segments"`
	AccuracyM float64 `json:"accuracy_m"`
	LeftHand  bool    `json:"left_hand,omitempty"`

	MapBytes     int `json:"map_bytes"`     // the memory of its roads.Map
	MatcherBytes int `json:"matcher_bytes"` // and of its roads.Network

	CreatedMS int64          `json:"created_ms"`
	Since     reading.Second `json:"since"` // some seconds later, by when the nodes have loaded it
}

// Newest returns the version that a new query gets.
func (n Network) Newest() NetworkVersion { return n.Versions[len(n.Versions)-1] }

// At returns the version of a query's window or bin that starts at some second. It is the newest version which was in force by then, or which
// is older than the query. So no window mixes two versions, and a new version needs no past readings to be matched again.
func (n Network) At(q *Query, start reading.Second) NetworkVersion {
	for _, v := range slices.Backward(n.Versions) {
		if v.Since <= start || v.CreatedMS <= q.FirstCreated() {
			return v
		}
	}
	return n.Versions[0]
}

// From returns the versions of a query's windows and bins that start at some second or later, oldest first.
func (n Network) From(q *Query, start reading.Second) []NetworkVersion {
	if len(n.Versions) == 0 {
		return nil
	}
	return n.Versions[slices.Index(n.Versions, n.At(q, start)):]
}

// MergerBytes estimates what a query on this version takes at a merger, with two readings a second on each segment.
func (v NetworkVersion) MergerBytes(q *Spec) int {
	const perSegment = 750
	return v.MatcherBytes + v.Segments*(perSegment+(q.Window+int(q.Delay))*5/6)
}

// TableBytes is the most that the answers to one window of a query take at a gateway.
func (v NetworkVersion) TableBytes(q *Spec) int {
	const perRow, perQuantile, perThreshold = 40, 6, 8
	return v.Segments * (perRow + perQuantile*len(q.Quantiles) + perThreshold*max(len(q.Thresholds), 1))
}

// Encode returns the network's record.
func (n Network) Encode() []byte {
	record, _ := json.Marshal(n)
	return record
}

// DecodeNetwork reads a network's record, which may be absent.
func DecodeNetwork(record []byte) (n Network, ok bool) {
	err := json.Unmarshal(record, &n)
	return n, err == nil && len(n.Versions) > 0
}

// applyNetworks updates Networks from the changed records. It replaces the Go map instead of changing it, since other goroutines may be reading it.
func (v *View) applyNetworks(records *Changes[string, []byte]) {
	for _, key := range slices.AppendSeq(slices.Clone(records.Drop), maps.Keys(records.Put)) {
		name, isNetwork := NetworkOfKey(key)
		if !isNetwork {
			continue
		}
		networks := map[string]Network{}
		maps.Copy(networks, v.Networks)
		delete(networks, name)
		if n, ok := DecodeNetwork(v.Records[key]); ok {
			networks[name] = n
		}
		v.Networks = networks
	}
}
