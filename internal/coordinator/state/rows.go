package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
)

// Each row of the view, but for a query and a group's closed epochs, is one row of the store. Its key is "topic/id", and its value is the revision that wrote it, followed
// by CBOR. A removed row stays for a while as a tombstone, which has only the revision. So a new leader can tell a node what
// it has missed without sending a full view.

// A Topic is a table of the view, or the part of one that is sent to a different set of nodes.
type Topic uint8

const (
	NodeTopic Topic = iota
	GroupTopic
	PlanTopic
	TokenTopic
	LayoutTopic
	ClusterTopic // written after the rows above, so that a bootstrap takes effect only when all of it is written
	QueryTopic
	recordTopic
	deliveryTopic
	HomeTopic
	topics
)

var topicNames = [topics]string{"node", "group", "plan", "token", "layout", "cluster", "query", "record", "delivery", "home"}

// writeOrder is the order in which topics are written. Homes must come before the cluster
// too, but a topic's number is stored, so the constants cannot be reordered.
var writeOrder = [topics]Topic{NodeTopic, GroupTopic, HomeTopic, PlanTopic, TokenTopic, LayoutTopic, ClusterTopic, QueryTopic, recordTopic, deliveryTopic}

// A table moves one topic's rows between updates, views and the store.
type table interface {
	// each calls f with every row of u in order of id, with nil for one that is dropped.
	each(u *view.Update, f func(id string, value any))
	// decode adds a stored row to u.
	decode(u *view.Update, id string, value []byte) error
	// copy adds to u the row as it is in v, or drops it if v has none.
	copy(u *view.Update, v *view.View, id string)
}

var tables = [topics]table{
	NodeTopic: keyed[string, view.Node]{
		func(u *view.Update) *view.Changes[string, view.Node] { return &u.Nodes },
		func(v *view.View) map[string]view.Node { return v.Nodes }, nil},
	GroupTopic: keyed[city.StationID, view.Group]{
		func(u *view.Update) *view.Changes[city.StationID, view.Group] { return &u.Groups },
		func(v *view.View) map[city.StationID]view.Group { return v.Groups }, nil},
	HomeTopic: keyed[city.ShardID, ownership.Home]{
		func(u *view.Update) *view.Changes[city.ShardID, ownership.Home] { return &u.Homes },
		func(v *view.View) map[city.ShardID]ownership.Home { return v.Homes }, nil},
	PlanTopic: keyed[grid.Cell, view.CellPlan]{
		func(u *view.Update) *view.Changes[grid.Cell, view.CellPlan] { return &u.Plan },
		func(v *view.View) map[grid.Cell]view.CellPlan { return v.Plan }, nil},
	LayoutTopic: keyed[int64, view.Layout]{
		func(u *view.Update) *view.Changes[int64, view.Layout] { return &u.Layouts },
		func(v *view.View) map[int64]view.Layout { return v.Layouts }, nil},
	QueryTopic: noRows{},
	deliveryTopic: keyed[city.StationID, view.Delivery]{
		func(u *view.Update) *view.Changes[city.StationID, view.Delivery] { return &u.Deliveries },
		func(v *view.View) map[city.StationID]view.Delivery { return v.Deliveries }, nil},
	TokenTopic:   records(TokenTopic),
	recordTopic:  records(recordTopic),
	ClusterTopic: clusterTable{},
}

// TopicOfRecord returns the topic that a record is in.
func TopicOfRecord(key string) Topic {
	if strings.HasPrefix(key, access.RecordPrefix) {
		return TokenTopic
	}
	return recordTopic
}

func records(t Topic) table {
	return keyed[string, []byte]{
		func(u *view.Update) *view.Changes[string, []byte] { return &u.Records },
		func(v *view.View) map[string][]byte { return v.Records },
		func(key string) bool { return TopicOfRecord(key) == t }}
}

type key interface {
	string | int64 | city.StationID | grid.Cell
}

// keyed is the table of a topic whose rows are a map in the view.
type keyed[K key, V any] struct {
	changes func(*view.Update) *view.Changes[K, V]
	rows    func(*view.View) map[K]V
	only    func(K) bool // which keys belong to this topic; nil if all do
}

func (t keyed[K, V]) each(u *view.Update, f func(string, any)) {
	c := t.changes(u)
	keys := slices.AppendSeq(slices.Clone(c.Drop), maps.Keys(c.Put))
	slices.Sort(keys)
	for _, k := range slices.Compact(keys) {
		if t.only != nil && !t.only(k) {
			continue
		}
		if value, put := c.Put[k]; put {
			f(fmt.Sprint(k), value)
		} else {
			f(fmt.Sprint(k), nil)
		}
	}
}

func (t keyed[K, V]) decode(u *view.Update, id string, value []byte) error {
	var row V
	err := decoding.Unmarshal(value, &row)
	if err == nil {
		err = upgradeRow(&row, value)
	}
	Put(t.changes(u), ParseKey[K](id), row)
	return err
}

func (t keyed[K, V]) copy(u *view.Update, v *view.View, id string) {
	c, k := t.changes(u), ParseKey[K](id)
	if row, exists := t.rows(v)[k]; exists {
		Put(c, k, row)
	} else {
		c.Drop = append(c.Drop, k)
	}
}

// ParseKey turns a row's id into its key in the view.
func ParseKey[K key](id string) (k K) {
	if text, ok := any(&k).(*string); ok {
		*text = id
		return k
	}
	n, _ := strconv.ParseInt(id, 10, 64)
	switch k := any(&k).(type) {
	case *int64:
		*k = n
	case *city.StationID:
		*k = city.StationID(n)
	case *grid.Cell:
		*k = grid.Cell(n)
	}
	return k
}

// noRows is the table of the queries, which package querylog stores in its own way.
type noRows struct{}

func (noRows) each(*view.Update, func(string, any))      {}
func (noRows) decode(*view.Update, string, []byte) error { return nil }
func (noRows) copy(*view.Update, *view.View, string)     {}

type clusterTable struct{}

func (clusterTable) each(u *view.Update, f func(string, any)) {
	if u.Cluster != nil {
		f("", u.Cluster)
	}
}

func (clusterTable) decode(u *view.Update, _ string, value []byte) error {
	return decoding.Unmarshal(value, &u.Cluster)
}

func (clusterTable) copy(u *view.Update, v *view.View, _ string) { u.Cluster = new(v.Cluster) }

// Put adds a row to an update. A row that is both dropped and put is put.
func Put[K comparable, V any](c *view.Changes[K, V], k K, row V) {
	if c.Put == nil {
		c.Put = map[K]V{}
	}
	c.Put[k] = row
}

// Drop removes a row in an update.
func Drop[K comparable, V any](c *view.Changes[K, V], k K) {
	delete(c.Put, k)
	c.Drop = append(c.Drop, k)
}

// Touches reports whether a row is put or dropped.
func Touches[K comparable, V any](c *view.Changes[K, V], k K) bool {
	_, put := c.Put[k]
	return put || slices.Contains(c.Drop, k)
}

// LookUp finds a row as it will be once the changes are applied.
func LookUp[K comparable, V any](rows map[K]V, c *view.Changes[K, V], k K) (row V, exists bool) {
	row, exists = c.Put[k]
	if exists || slices.Contains(c.Drop, k) {
		return row, exists
	}
	row, exists = rows[k]
	return row, exists
}

var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()

func rowKey(t Topic, id string) string { return topicNames[t] + "/" + id }

func encodeRow(key string, revision int64, value any) etcd.Row {
	row := etcd.Row{Key: key, Value: binary.AppendUvarint(nil, uint64(revision))}
	if value != nil {
		encoded, err := cbor.Marshal(value)
		if err != nil {
			panic(err) // every type in a view can be encoded
		}
		row.Value = append(row.Value, encoded...)
	}
	return row
}

func splitRow(row etcd.Row) (revision int64, value []byte, err error) {
	r, n := binary.Uvarint(row.Value)
	if n <= 0 || r > math.MaxInt64 {
		return 0, nil, errors.New("it has no revision")
	}
	return int64(r), row.Value[n:], nil
}

// TokenPrefix begins the key of every stored row that holds a token.
var TokenPrefix = rowKey(TokenTopic, "")

// TokensIn decodes the rows of tokens. An unreadable row grants no access.
func TokensIn(rows []etcd.Row) (records map[string][]byte) {
	var u view.Update
	for _, row := range rows {
		if _, value, err := splitRow(row); err == nil && len(value) > 0 {
			_ = tables[TokenTopic].decode(&u, strings.TrimPrefix(row.Key, TokenPrefix), value)
		}
	}
	return u.Records.Put
}

// ClusterKey is the key of the stored row that creates the cluster.
var ClusterKey = rowKey(ClusterTopic, "")

// ClusterOf returns the cluster's id from that row, or "" if the cluster has a version that this program does not know.
func ClusterOf(row etcd.Row) string {
	var cluster struct {
		ID      string
		Version version.Cluster
	}
	_, value, _ := splitRow(row)
	_ = decoding.Unmarshal(value, &cluster) // the store's digest guards against damage
	if cluster.Version > version.Program.Newest {
		return ""
	}
	return cluster.ID
}

// PastIsSettled reports whether the cluster's stored row says for sure whether the city has had an earlier cluster.
func PastIsSettled(row etcd.Row) bool {
	var cluster struct{ UnknownPast, Replaces bool }
	_, value, _ := splitRow(row)
	return decoding.Unmarshal(value, &cluster) == nil && (!cluster.UnknownPast || cluster.Replaces)
}
