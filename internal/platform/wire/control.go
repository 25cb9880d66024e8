package wire

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Between any node and the leading coordinator: kinds 1 to 19.
func init() {
	register[Heartbeat](1)
	register[ViewUpdate](2)
	register[DirectoryRequest](17)
	register[DirectoryReply](18)
	register[CentreTime](39)
	register[HolderRequest](140)
	register[HolderReply](141)
	register[CityRequest](171)
	register[CityReply](172)
}

// A Heartbeat goes to the leader once a second. It is also how a node joins.
type Heartbeat struct {
	Node      *view.Node `cbor:",omitempty"` // until the node sees itself, as it is, in its view
	Cluster   string     `cbor:",omitempty"` // the id of the cluster that the node's disk belongs to, if any
	Revision  int64      // of the node's view
	Seen      Seen       `cbor:",omitzero"` // from a station, only while it looks for the leader
	Clock     int64      // Unix milliseconds
	Leap      int64      `cbor:",omitempty"` // from a station: how much of Clock is a leap which it ignores
	Granted   int64      `cbor:",omitempty"` // from a station that gets no grants: the time in its last grant, carried on by its monotonic clock
	WantsTime bool       `cbor:",omitempty"` // from a station or a merger: reply with a CentreTime
	City      uint64     `cbor:",omitempty"` // from a coordinator: the digest of its city file

	Run         uint64 `cbor:",omitempty"` // of the process, as in its Node
	Incarnation int64  `cbor:",omitempty"` // 0 until it has been given its name
	Replaces    int64  `cbor:",omitempty"` // until then: the incarnation from which it asks to take the name

	Station *StationLoad  `cbor:"1,keyasint,omitempty"`
	Merger  *MergerLoad   `cbor:",omitempty"`
	Epochs  *epoch.Status `cbor:"2,keyasint,omitempty"` // of a station

	OldLogs *OldLogs `cbor:",omitempty"` // of a station, while a row has an old log that is not settled

	Renewals []lease.Renewal `cbor:",omitempty"` // that a station has taken since its last heartbeat

	HasCity bool          `cbor:",omitempty"` // it has the city file, though no view yet
	Staged  QueryTransfer `cbor:",omitzero"`  // the pieces that a merger or a gateway has set aside

	CoordinatorMemory int `cbor:",omitempty"` // all the bytes that a coordinator has

	GatewayMemory int   `cbor:",omitempty"` // the bytes that a gateway has for queries and their answers
	InTouch       bool  `cbor:",omitempty"` // a gateway hears the mergers that it needs
	InTouchMS     int64 `cbor:",omitempty"` // and for how long it has, without a break
	StoreFails    bool  `cbor:",omitempty"` // a gateway has found that it cannot write to the store of history

	Webhooks   *Webhooks `cbor:",omitempty"` // from a gateway
	AlertLagMS int64     `cbor:",omitempty"` // how far a gateway's rules are behind their answers

	TurnedAway   TurnedAway `cbor:",omitzero"`  // from a coordinator
	FirstCluster bool       `cbor:",omitempty"` // from a coordinator: an operator has said that the city has had no other

	Archive  *view.Archive `cbor:",omitempty"` // from a coordinator: the settings in its city file
	TimeZone string        `cbor:",omitempty"` // from a coordinator: the time zone in its city file
}

// Seen is the newest revision that a node has seen, in any of its processes.
type Seen struct {
	_        struct{} `cbor:",toarray"`
	Revision int64
	Author   uint32 // as in view.Update
}

// CentreTime is the time that most clocks of the coordinators, mergers and gateways have reached, in Unix milliseconds.
type CentreTime struct {
	Millis   int64
	Stations int64 `cbor:",omitempty"` // for a merger: the stations' time, if the leader knows it
	// SpareRoom tells a merger that every running station has reported StationLoad.SpareRoom.
	SpareRoom bool `cbor:",omitempty"`
}

// TurnedAway says who has wrongly taken a coordinator for the leader since its last heartbeat: which nodes, and whether any caller of its
// API.
type TurnedAway struct {
	Nodes []string `cbor:",omitempty"`
	Calls bool     `cbor:",omitempty"`
}

// A ViewUpdate answers a Heartbeat, and is also sent unasked when the view changes. The leader answers
// every heartbeat that has a Node or an old revision, and at least one in two of the others.
type ViewUpdate struct {
	Leader  string        `cbor:",omitempty"` // from a coordinator that does not lead: the one that does, if known
	Leading bool          `cbor:",omitempty"`
	Update  *view.Update  `cbor:",omitempty"`
	Cluster *view.Cluster `cbor:",omitempty"` // for the partial snapshot that follows, which leaves out its city file
	Refusal string        `cbor:",omitempty"` // why the node may not join; it stops
	Holder  *view.Node    `cbor:",omitempty"` // the process that holds the node's name, if the node may not know

	Compressed []byte     `cbor:",omitempty"` // in place of Update
	CityFrom   *view.Node `cbor:",omitempty"` // in place of the cluster's row: a merger from which to get it

	Piece *QueryPiece    `cbor:",omitempty"`
	Needs *QueryTransfer `cbor:",omitempty"` // the Update's queries; its Began and Through are the least that will do

	Coordinators map[string]string `cbor:",omitempty"` // from a coordinator that does not lead: the addresses of all, by name
	Replaced     bool              `cbor:",omitempty"` // its own name has been moved to another address
}

// A CityRequest is from a station that is starting, to a merger.
type CityRequest struct{}

// A CityReply answers a CityRequest. Only the cluster's id and its city file count.
type CityReply struct{ Cluster view.Cluster }

// A HolderRequest is from a station that hears no leader, to another. It asks which process holds the sender's name.
type HolderRequest struct{}

// A HolderReply answers a HolderRequest from the view.
type HolderReply struct{ Holder view.Node }

// A DirectoryRequest is from a station that has readings for groups that are not in its partial view, to a merger or a coordinator.
type DirectoryRequest struct{ Groups []city.StationID }

// A DirectoryReply answers a DirectoryRequest.
type DirectoryReply struct{ view.Directory }

// MergerLoad is a merger's progress in each layout that it has a part in.
type MergerLoad struct {
	Layouts []LayoutProgress
	Room    *MergerRoom `cbor:",omitempty"`
	Link    LinkLoad    `cbor:",omitzero"`
	History string      `cbor:",omitempty"` // what is wrong with its store
	Seals   []SeenSeal  `cbor:",omitempty"` // for each epoch of its homes that is being closed

	Disproofs []SeenSeal `cbor:",omitempty"` // the seals that go beyond a log which a close has taken from disks
}

// A SeenSeal is the highest stamp that a merger has received with the frames of an epoch. If it received no stamp, only the epoch's number is set.
type SeenSeal struct {
	_      struct{} `cbor:",toarray"`
	Group  city.StationID
	Stamp  epoch.Stamp
	Second reading.Second // of the frame that had it
}

// LinkLoad is what a merger asks of its link from the stations.
type LinkLoad struct {
	Bytes int `cbor:",omitempty"` // of a second's live frames that come straight from stations
	// Smaller is the groups, in order, to which it subscribes in a smaller form than the plan's, because their frames kept waiting.
	Smaller []GroupForm `cbor:",omitempty"`
	// Entries is how many entries the panes of a second would have at each home, if they spent all of
	// their queries' bounds. It is sent only while the plan has the home's frames packed.
	Entries []HomeEntries `cbor:",omitempty"`
}

// A GroupForm is the form in which a group delivers.
type GroupForm struct {
	_     struct{} `cbor:",toarray"`
	Group city.StationID
	Form  view.Form
}

// HomeEntries is a number of entries for one home.
type HomeEntries struct {
	_       struct{} `cbor:",toarray"`
	Home    city.StationID
	Entries int
}

// MergerRoom is what a merger has left for new queries.
type MergerRoom struct {
	Memory, MemoryUsed int // bytes for queries; and the bytes that the queries will take when their windows are full
	ShortOfCPU         bool
	Counted            uint64 // the queries up to this key are included

	OnNetworks map[uint64]NetworkRoom `cbor:",omitempty"` // the queries on networks that it serves, by key
}

// NetworkRoom is the bytes that a query on a network takes at a merger.
type NetworkRoom struct {
	Used   int // its part of MemoryUsed, with all its maps
	Window int // its readings as one map matches them, which each further map needs again
}

// LayoutProgress says whether a merger could take over from older layouts.
type LayoutProgress struct {
	Layout      int64
	Queries     int // that it answers
	Backfilling int // how many of Queries still wait for their past
	Unheard     int `cbor:",omitempty"` // homes whose groups run, and whose frames do not reach it
	Newest      reading.Second
	Written

	ForOthers int  `cbor:",omitempty"` // how many of Backfilling wait only for other territories
	Cramped   bool `cbor:",omitempty"` // some queries have no room until the older layout has gone
}

// Written is a merger's report of how far it has written history and the archive for some territories. Each second says that the store has
// all that it should of the earlier seconds of arrival, so that stations need not hold their frames for it.
type Written struct {
	Recorded reading.Second `cbor:",omitempty"` // of history
	Archived reading.Second `cbor:",omitempty"`

	Waiting        []city.StationID `cbor:",omitempty"` // the homes whose archive waits for readings that are out of reach
	OthersArchived reading.Second   `cbor:",omitempty"` // of the other homes

	Counted uint64 `cbor:",omitempty"` // what it says of history holds for the queries up to this key
	// Began is where the merger's history began, if the cluster had no hold then. The report says nothing of earlier history.
	Began reading.Second `cbor:",omitempty"`

	Unrecorded     []city.StationID `cbor:",omitempty"` // the homes of the queries whose history waits for such readings
	OthersRecorded reading.Second   `cbor:",omitempty"` // of the other homes

	GivenUp []GivenUp `cbor:",omitempty"` // what Recorded and OthersRecorded have passed, although the store lacks it
}

// GivenUp says that some queries will never get some of the bins that were due in a span.
type GivenUp struct {
	From, To  reading.Second
	IDs       []string // of the first few queries
	Suspended bool     `cbor:",omitempty"` // or else the readings could not be had
}

// Add takes in further bins of a query.
func (g *GivenUp) Add(id string, from, to reading.Second) {
	const mostIDs = 20
	g.From, g.To = min(cmp.Or(g.From, from), from), max(g.To, to)
	if len(g.IDs) < mostIDs && !slices.Contains(g.IDs, id) {
		g.IDs = append(slices.Clip(g.IDs), id)
	}
}

// Add takes in further territories.
func (w *Written) Add(other Written) {
	w.Recorded, w.Archived = min(w.Recorded, other.Recorded), min(w.Archived, other.Archived)
	w.Waiting, w.OthersArchived = append(w.Waiting, other.Waiting...), min(w.OthersArchived, other.OthersArchived)
	w.GivenUp = append(w.GivenUp, other.GivenUp...)
	w.Counted, w.Began = min(w.Counted, other.Counted), max(w.Began, other.Began)
	w.Unrecorded, w.OthersRecorded = append(w.Unrecorded, other.Unrecorded...), min(w.OthersRecorded, other.OthersRecorded)
}

// Webhooks is what a gateway has found out about the servers from which posts of alerts get no reply. Each is named by a hash.
type Webhooks struct {
	Reached, Unreached []uint64 `cbor:",omitempty"`
}

// ReachesMoreThan reports whether a gateway reaches some server that another does not. Either may be nil.
func (w *Webhooks) ReachesMoreThan(other *Webhooks) bool {
	return w != nil && other != nil && slices.ContainsFunc(other.Unreached, func(server uint64) bool { return slices.Contains(w.Reached, server) })
}
