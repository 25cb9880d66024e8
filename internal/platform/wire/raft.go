package wire

import (
	"cmp"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// Messages between the members of a group have the type numbers 20 to 39. These are the commonest messages of all, and
// their parts are also written to disk, so fields are keyed by number, not by name. A number is never reused.
func init() {
	register[Raft](raftKind)
}

const raftKind = 20

// Raft carries everything that one station currently has to send another about the logs that they share.
type Raft struct {
	From     city.StationID `cbor:"1,keyasint"`
	Run      uint64         `cbor:"2,keyasint"`           // the sender's run number, a fencing token that rises each time that it starts
	ToRun    uint64         `cbor:"3,keyasint,omitempty"` // the receiver's highest run number that the sender has seen
	Number   uint64         `cbor:"4,keyasint"`           // a sequence number, which rises within a run
	Wall     int64          `cbor:"5,keyasint"`           // the sender's clock, in Unix milliseconds
	Messages []RaftMessage  `cbor:"6,keyasint,omitempty"`
	Statuses []LogStatus    `cbor:"7,keyasint,omitempty"`
	Chunks   []LogChunk     `cbor:"8,keyasint,omitempty"`
	Fenced   bool           `cbor:"9,keyasint,omitempty"`  // the sender has synced ToRun, so it rejects the receiver's earlier runs even after a restart
	Runs     []StationRun   `cbor:"10,keyasint,omitempty"` // the run numbers that the sender knows of other stations

	Signed     []SignedRun `cbor:"20,keyasint,omitempty"` // for those of the runs above that the receiver may not know
	WantSigned bool        `cbor:"21,keyasint,omitempty"` // the sender has dropped a message for lack of one
}

// A StationRun is a station's highest known run number. A process of that station with a lower number is fenced off.
type StationRun struct {
	_       struct{} `cbor:",toarray"`
	Station city.StationID
	Run     uint64
}

// A SignedRun is a station's signature of the run that the same message or record gives for it.
type SignedRun struct {
	_         struct{} `cbor:",toarray"`
	Station   city.StationID
	Signature []byte
}

// A RaftMessage is one message of the Raft library, whose names its fields keep.
type RaftMessage struct {
	Group      city.StationID `cbor:"1,keyasint"`
	Epoch      uint32         `cbor:"2,keyasint,omitempty"`
	Type       int32          `cbor:"3,keyasint"`
	Term       uint64         `cbor:"4,keyasint"`
	LogTerm    uint64         `cbor:"5,keyasint,omitempty"`
	Index      uint64         `cbor:"6,keyasint,omitempty"`
	Commit     uint64         `cbor:"7,keyasint,omitempty"`
	Reject     bool           `cbor:"8,keyasint,omitempty"`
	RejectHint uint64         `cbor:"9,keyasint,omitempty"`
	Entries    []Entry        `cbor:"10,keyasint,omitempty"` // those that follow Index
	Snapshot   *Snapshot      `cbor:"11,keyasint,omitempty"`

	// Pin is not part of Raft. A pinned index is one that a majority keeps in memory and repeats in its votes, so that every
	// later leader learns of it without a commit (station/replica/pin.go). In a heartbeat Pin is an index to pin. In the reply, or in a
	// vote, it is the highest index that the sender has pinned.
	Pin uint64 `cbor:"20,keyasint,omitempty"`
	// Ended says that the sender knows the second at which the log ends: see station/replica/stop.go.
	Ended bool `cbor:"21,keyasint,omitempty"`
}

// An Entry is one entry of a log. Its index follows from its place in the list.
type Entry struct {
	_      struct{} `cbor:",toarray"`
	Term   uint64
	Change bool // Data is a membership change
	Data   []byte
}

// A Position names an entry. Two logs that hold the same position are equal up to it.
type Position struct {
	_     struct{} `cbor:",toarray"`
	Term  uint64
	Index uint64
}

// Compare orders the last positions of two logs, the more up to date one last.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// A Snapshot stands for a log's entries up to a position.
type Snapshot struct {
	At         Position   `cbor:"1,keyasint"`
	Membership Membership `cbor:"2,keyasint"`
	State      []byte     `cbor:"3,keyasint,omitempty"`
}

// A Membership is the members of a group at some position of its log. The view may ask for others.
type Membership struct {
	Voters   []city.StationID `cbor:"1,keyasint,omitempty"`
	Learners []city.StationID `cbor:"2,keyasint,omitempty"`
	Leaving  []city.StationID `cbor:"3,keyasint,omitempty"` // the voter that the latest change removed
}

// A LogStatus says how far one station's copy of a log goes. A station without a copy gives zeros.
type LogStatus struct {
	Group      city.StationID   `cbor:"1,keyasint"`
	Epoch      uint32           `cbor:"2,keyasint,omitempty"`
	Ask        bool             `cbor:"3,keyasint,omitempty"` // asks the receiver to reply with its own LogStatus
	Leading    bool             `cbor:"4,keyasint,omitempty"`
	Term       uint64           `cbor:"5,keyasint,omitempty"`
	Last       Position         `cbor:"6,keyasint"`
	Applied    Position         `cbor:"7,keyasint"`
	Membership Membership       `cbor:"8,keyasint"`            // as of Applied
	Promoted   []city.StationID `cbor:"9,keyasint,omitempty"`  // made voters by the entries after Applied
	WantChunk  bool             `cbor:"10,keyasint,omitempty"` // asks the receiver to reply with a LogChunk
	Stopped    bool             `cbor:"11,keyasint,omitempty"` // the station's disk says that the log is stopped
	Dropped    bool             `cbor:"12,keyasint,omitempty"` // the log is no longer needed, and nothing else is said of it

	// LostEntries says that the station knows that its disk has lost entries, and that it has yet to catch up.
	LostEntries bool `cbor:"13,keyasint,omitempty"`
	// Moved says that the station's folder may be a copy, whose original the other members have yet to fence.
	Moved bool `cbor:"21,keyasint,omitempty"`
	// Resuming says that the station restarted together with another voter, and has seen nothing committed since.
	Resuming bool `cbor:"14,keyasint,omitempty"`

	// These are the latest as of Applied. They show whether two members' logs have forked, and when.
	SavedTerms []view.SavedTerm `cbor:"72,keyasint,omitempty"`
	Jumps      []view.Jump      `cbor:"73,keyasint,omitempty"`
	// Openings are those of the latest terms as of Last, as far as the station has seen them since it started.
	Openings []Opening `cbor:"74,keyasint,omitempty"`

	// Pin is the highest index that the station has pinned, or nil if a restart may have erased it. See RaftMessage.Pin.
	Pin *uint64 `cbor:"20,keyasint,omitempty"`
}

// An Opening is the first entries of a term. Two that differ show that the term has had two leaders.
type Opening struct {
	_       struct{} `cbor:",toarray"`
	Start   Position
	Digests []uint32 // of the entries from there on
}

// A LogChunk is part of a member's log, copied to a member that must catch up while no leader can be elected.
type LogChunk struct {
	Group    city.StationID `cbor:"1,keyasint"`
	Epoch    uint32         `cbor:"2,keyasint,omitempty"`
	After    Position       `cbor:"3,keyasint"`
	Snapshot *Snapshot      `cbor:"4,keyasint,omitempty"` // the state at After, if the requester's log may not reach that far
	Entries  []Entry        `cbor:"5,keyasint,omitempty"`
	Commit   uint64         `cbor:"6,keyasint,omitempty"`
}
