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

// Exists reports whether there is such a network, and it is not deleted.
func (n Network) Exists() bool { return len(n.Versions) > 0 && !n.Deleted }

// Newest returns the version that a new query gets.
func (n Network) Newest() NetworkVersion { return n.Versions[len(n.Versions)-1] }

// At returns the version of a query's window or bin that starts at some second. It is the newest version which was in force by then, or which
// is older than the query. So no window mixes two versions, and a new version needs no past readings to be matched again.
func (n Network) At(q *Query, start reading.Second) NetworkVersion { return n.From(q, start)[0] }

// Outdates reports whether a window or bin that starts at some second must not have a version, as when its merger had not heard of a newer
// one. A version that the network does not list may be newer than this view, and is not outdated.
func (n Network) Outdates(q *Query, start reading.Second, version string) bool {
	return slices.ContainsFunc(n.Versions, func(v NetworkVersion) bool { return v.Version == version }) && n.At(q, start).Version != version
}

// From returns the versions of a query's windows and bins that start at some second or later, oldest first.
func (n Network) From(q *Query, start reading.Second) []NetworkVersion {
	for i, v := range slices.Backward(n.Versions) {
		if v.Since <= start || v.CreatedMS <= q.FirstCreated() {
			return n.Versions[i:]
		}
	}
	return n.Versions
}

// Never is later than any window or bin.
const Never = reading.Second(1) << 40

// A MapUse is a version, and the time in which a query's windows and bins start that have it.
type MapUse struct {
	NetworkVersion
	From, Until reading.Second
	Windows     bool // some of them are windows, and not only bins that wait for late readings
}

// Has reports whether the window or bin that starts at some second has this version.
func (u MapUse) Has(start reading.Second) bool { return u.From <= start && start < u.Until }

// InUse returns the versions of a query's windows that start at firstWindow or later, and of its bins from firstBin on, oldest first.
// Either may be Never. A version that was replaced before any of them began is left out, and one that was put back is listed again.
// Nodes load these maps and no others, and the coordinators keep room for them.
func (n Network) InUse(q *Query, firstWindow, firstBin, binLength reading.Second) (uses []MapUse) {
	ceil := func(s, step reading.Second) reading.Second { return (s + step - 1) / step * step }
	from, window := min(firstWindow, firstBin), reading.Second(q.Window)
	versions := n.From(q, from)
	for i, v := range versions {
		u := MapUse{NetworkVersion: v, From: from, Until: Never}
		if i+1 < len(versions) {
			u.Until = versions[i+1].Since
		}
		u.Windows = u.Has(ceil(max(from, firstWindow)+window, reading.Second(q.Refresh)) - window)
		if u.Windows || firstBin != Never && u.Has(ceil(max(from, firstBin), binLength)) {
			uses = append(uses, u)
		}
		from = u.Until
	}
	return uses
}

// WindowBytes estimates what the readings of a query on this version take at a merger, with two a second on each segment.
func (v NetworkVersion) WindowBytes(q *Spec) int {
	const perSegment = 750
	return v.Segments * (perSegment + (q.Window+int(q.Delay))*5/6)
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
