package wire

import "github.com/gridline/gridline/internal/model/city"

func init() {
	register[CommitNote](25)
	register[CommitRequest](26)
	register[CommitReply](27)
}

// A CommitNote is from the leader of a log to a witness, which remembers that the log is committed up to an index.
type CommitNote struct {
	_         struct{} `cbor:",toarray"`
	Group     city.StationID
	Epoch     uint32
	Committed uint64

	// Signature is the leader's, in a note to a station. A witness that was stolen can then withhold a note, but not invent one.
	Signature []byte
}

// A CommitRequest is from a member that has restarted, to a witness.
type CommitRequest struct {
	Group city.StationID
	Epoch uint32
}

// A CommitReply gives the highest index that the witness was told, or 0.
type CommitReply CommitNote
