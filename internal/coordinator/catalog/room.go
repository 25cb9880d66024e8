package catalog

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/querylog"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/ended"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A merger that has not reported on a query after this long never will: the query was deleted, or never committed.
const uncountedFor = 10 * time.Second

const (
	// maxStoredBytes bounds the control.Size of all queries. In their stored form they take a third of that in the leader's
	// memory and in etcd, and at most twice as much with the entries of removed queries.
	maxStoredBytes = 2560 << 20
	// The queries may also take only 1/storedShare of a coordinator's memory. A coordinator that takes over holds them twice, beside the audit log and etcd.
	storedShare = 4
	// All records must fit in the message that has a whole view.
	maxRecordBytes = limits.MessageBytes / 8
)

// A roomKeeper refuses the queries for which the cluster has no room, whatever their token's limit. What a query takes at the
// coordinators and the gateways is known beforehand. For the mergers it goes by the memory in their heartbeats, plus an estimate
// for the queries that are newer than those. If it admits a query wrongly, the mergers suspend that query.
type roomKeeper struct {
	nodes.Cluster
	recent []registration // the queries of the last uncountedFor, in order of key
	total  int            // the estimated bytes at a merger of all the queries of this term

	recordSizes map[string]int // of the committed records
	recordBytes int            // their sum

	batch         *state.Batch // the batch for which measure has worked out the next three fields
	gatewayMemory int          // the memory for queries of the gateway that has least
	tables        int          // what the queries on networks take at each gateway, besides their Kept
	storedBytes   int          // the bytes of queries that the coordinator with least memory can hold, since any may lead

	layout int64
	byHome map[city.StationID]*view.Territory // the territory of each shard in that layout
}

// A registration is a query that was lately admitted, and that the mergers may not have measured yet.
type registration struct {
	key    uint64
	at     time.Duration
	before int // the roomKeeper's total before this query
}

func (k *roomKeeper) applyView(u *view.Update) {
	if k.recordSizes == nil {
		k.recordSizes = map[string]int{}
	}
	for _, key := range u.Records.Drop {
		k.recordBytes -= k.recordSizes[key]
		delete(k.recordSizes, key)
	}
	for key, value := range u.Records.Put {
		if ended.IsRecord(key) || strings.HasPrefix(key, access.RenewalPrefix) { // Such records have a bound of their own.
			continue
		}
		k.recordBytes += len(key) + len(value) - k.recordSizes[key]
		k.recordSizes[key] = len(key) + len(value)
	}
}

// add counts a query that has been admitted.
func (k *roomKeeper) add(now node.Now, q *view.Query) {
	// A key is used again if the commit that gave it out has failed.
	for n := len(k.recent); n > 0 && k.recent[n-1].key >= q.Key; n-- {
		k.total = k.recent[n-1].before
		k.recent = k.recent[:n-1]
	}
	k.recent = append(k.recent, registration{q.Key, now.Mono, k.total})
	k.total += q.Memory
}

// uncounted returns the estimated bytes of the recent queries after a key, which a merger that has measured only up to that key
// has yet to take on.
func (k *roomKeeper) uncounted(now node.Now, key uint64) int {
	for len(k.recent) > 0 && now.Mono-k.recent[0].at > uncountedFor {
		k.recent = k.recent[1:]
	}
	i := sort.Search(len(k.recent), func(i int) bool { return k.recent[i].key > key })
	if i == len(k.recent) {
		return 0
	}
	return k.total - k.recent[i].before
}

// refusal returns why there is no room for a query, or nil.
func (k *roomKeeper) refusal(now node.Now, b *state.Batch, q *view.Query) *control.Failure {
	refusal := k.refusalBySize(now, b, q)
	if refusal == nil {
		refusal = k.refusalByMergers(now, q, func(room *wire.MergerRoom) *control.Failure { return k.refusalBy(now, room, q) })
	}
	if refusal != nil {
		refusal.Detail += withDeleted(b)
	}
	return refusal
}

// A roomTest returns why one merger has no room for something, or nil.
type roomTest func(*wire.MergerRoom) *control.Failure

// refusalByMergers applies a test to the mergers that a query reaches.
func (k *roomKeeper) refusalByMergers(now node.Now, q *view.Query, test roomTest) *control.Failure {
	var newest int64
	for id := range k.View.Layouts {
		newest = max(newest, id)
	}
	for _, t := range k.territoriesOf(q, newest) {
		if refusal := k.refusalByPair(now, t, test); refusal != nil {
			return refusal
		}
	}
	return nil
}

// refusalByPair returns why a territory's mergers have no room for a query, or nil. Both must hold the query, so it goes by the
// total memory of the smaller, even while that one is away. For the memory in use and the CPU, it is enough that one live merger
// has room, so that a slow merger stops nobody.
func (k *roomKeeper) refusalByPair(now node.Now, t *view.Territory, test roomTest) (refusal *control.Failure) {
	var reports []wire.MergerRoom
	memory := math.MaxInt
	for _, name := range t.Mergers {
		if m := k.Registry.ByName[name]; m != nil && m.Room != nil {
			memory = min(memory, m.Room.Memory)
			if m.Alive(now) {
				reports = append(reports, *m.Room)
			}
		}
	}
	for _, room := range reports {
		room.Memory = memory
		refusal = test(&room)
		if refusal == nil {
			break
		}
	}
	return refusal
}

// takesRecord reports whether there is room for a record. There always is for a token or a session, since those are few. One
// batch adds little, so only what is committed counts.
func (k *roomKeeper) takesRecord(w *control.RecordWrite) bool {
	growth := len(w.Key) + len(w.Value) - k.recordSizes[w.Key]
	return growth <= 0 || k.recordBytes+growth <= maxRecordBytes || access.IsRecord(w.Key) || strings.HasPrefix(w.Key, access.RenewalPrefix)
}

const megabyte = 1e6

// CheckFit returns an error if a coordinator's memory is less than half of what the stored queries would have needed to be
// admitted. A memory of 0 means that it is not known, and passes.
func CheckFit(queries *querylog.Log, memory int) error {
	if needed := queries.Usage().Bytes * storedShare / 2; memory > 0 && needed > memory {
		return fmt.Errorf("a coordinator needs %d MB of memory for the cluster's queries, and this one's machine, control group or resource limits allow %d", needed>>20, memory>>20)
	}
	return nil
}

// measure works out, once for each batch, how much room the gateways and the coordinators have. Those that are away count too,
// since each of them must hold every query.
func (k *roomKeeper) measure(now node.Now, b *state.Batch) {
	if k.batch == b {
		return
	}
	k.batch = b
	k.gatewayMemory, k.storedBytes = math.MaxInt, maxStoredBytes
	for _, m := range k.Registry.Central {
		if m.Role == view.Coordinator && m.CoordinatorMemory > 0 {
			k.storedBytes = min(k.storedBytes, m.CoordinatorMemory/storedShare)
		}
		if m.GatewayMemory > 0 {
			k.gatewayMemory = min(k.gatewayMemory, m.GatewayMemory)
		}
	}
	k.tables = 0
	if queries := b.Queries.OnNetworks(); len(queries) > 0 {
		k.tables = k.tableBytes(now, k.networksAfter(b), queries)
	}
}

// refusalBySize returns why the coordinator or the gateway with least memory has no room for a query, or nil.
func (k *roomKeeper) refusalBySize(now node.Now, b *state.Batch, q *view.Query) *control.Failure {
	k.measure(now, b)
	used := b.Queries.Usage
	if used.Bytes+control.Size(q) > limits.RoomFor(control.Size(q), k.storedBytes) {
		return control.ErrOverLimit.WithDetail("the coordinators are short of room: the queries take %.0f MB. An area with fewer vertices needs less", float64(used.Bytes)/megabyte)
	}
	kept, tables := q.Kept, k.tables
	if q.Network != "" {
		networks, others := k.networksAfter(b), slices.DeleteFunc(b.Queries.OnNetworks(), func(other *view.Query) bool { return other.ID == q.ID })
		asMade := *q
		asMade.Created = networks[q.Network].Newest().CreatedMS
		tables = k.tableBytes(now, networks, others)
		kept += k.tableBytes(now, networks, append(others, &asMade)) - tables
		k.batch = nil // Measure again for the next query, since this one's answers count if it is admitted.
	}
	if free := limits.RoomFor(kept, k.gatewayMemory) - used.Kept - tables; kept > free {
		return control.ErrOverLimit.WithDetail("the gateways are short of memory: this query and its answers need %.2f MB, and %.2f MB are left for one of its size. "+
			"Fewer quantiles, a shorter patience_s or a longer refresh_s need less", float64(kept)/megabyte, float64(max(0, free))/megabyte)
	}
	return nil
}

// refusalBy returns why one merger has no memory or CPU for a query, or nil.
func (k *roomKeeper) refusalBy(now node.Now, room *wire.MergerRoom, q *view.Query) *control.Failure {
	free := limits.RoomFor(q.Memory, room.Memory) - room.MemoryUsed
	if q.Memory > free {
		return control.ErrOverLimit.WithDetail("the mergers are short of memory: this query may need %.2f MB, and %.2f MB are left for one of its size. "+
			"A shorter window_s, a larger epsilon or a simpler area needs less", float64(q.Memory)/megabyte, float64(max(0, free))/megabyte)
	}
	if q.Memory > free-k.uncounted(now, room.Counted) {
		return control.ErrOverLimit.WithDetail("the mergers may be short of memory, and have yet to measure the newest queries. " +
			"Try again in a second, or with a shorter window_s or a larger epsilon")
	}
	if room.ShortOfCPU && !q.Once {
		return control.ErrOverLimit.WithDetail("the mergers are short of CPU. A query needs less with a larger epsilon or a simpler area, " +
			"and the list of queries shows which use most")
	}
	return nil
}

// territoriesOf returns the territories of a layout that a query's area reaches, judged by a sample of its vertices. A query on a
// network reaches all.
func (k *roomKeeper) territoriesOf(q *view.Query, layout int64) (reached []*view.Territory) {
	const samples = 16 // about how many vertices of each outline are tried
	if all := k.View.Layouts[layout].Territories; len(all) == 1 || q.Network != "" {
		for i := range all {
			reached = append(reached, &all[i])
		}
		return reached
	}
	if k.byHome == nil || k.layout != layout {
		k.layout = layout
		k.byHome = map[city.StationID]*view.Territory{}
		for _, t := range k.View.Layouts[layout].Territories {
			for _, home := range t.Homes {
				k.byHome[home] = &t
			}
		}
	}
	g, last := &k.City.Grid, grid.Cell(k.City.Grid.Cells())
	for _, part := range q.Area {
		for i := 0; len(part) > 0 && i < len(part[0]); i += 1 + len(part[0])/samples {
			cell, _, _ := g.Locate(g.Box.Clamp(part[0][i]))
			if cell == last {
				continue
			}
			last = cell
			if t := k.byHome[k.City.Shard(cell)]; t != nil && !slices.Contains(reached, t) {
				reached = append(reached, t)
			}
		}
	}
	return reached
}

// withDeleted returns a sentence to add to a refusal if deleted queries still take some of the room, and otherwise "".
func withDeleted(b *state.Batch) string {
	if b.Queries.Usage.Deleted == 0 {
		return ""
	}
	return fmt.Sprintf(". %d deleted queries count until history has stored their last bins", b.Queries.Usage.Deleted)
}
