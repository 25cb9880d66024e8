package wire

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

func init() {
	register[CommitNote](25)
	register[CommitRequest](26)
	register[CommitReply](27)
	register[TransferNote](37)
}

// A CommitNote is from the leader of a log to a witness, which remembers that the log is committed up to an index.
type CommitNote struct {
	_         struct{} `cbor:",toarray"`
	Group     city.StationID
	Epoch     uint32
	Committed uint64
	Term      uint64         // of the entry at that index
	Sealed    reading.Second // the newest sealed second then

	// Signature is the leader's, in a note to a station. A witness that was stolen can then withhold a note, but not invent one.
	Signature []byte
}

// A CommitRequest is from a member to a witness.
type CommitRequest struct {
	Group city.StationID
	Epoch uint32
}

// A CommitReply gives the note with the highest index that the witness was told. If there is none, the index is 0.
type CommitReply CommitNote

// A TransferNote goes with a step of a slot transfer to the group at the other end, which keeps it and sends it back.
type TransferNote CommitNote
