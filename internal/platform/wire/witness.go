package wire

import "cmp"

// Between a coordinator and the stations that witness which coordinators are in sync.
func init() {
	register[WitnessRequest](10)
	register[WitnessReply](11)
}

// An InSyncSet names the coordinators that hold every acknowledged write. The zero set stands for all three.
type InSyncSet struct {
	Generation, Term uint64            // of the leader that chose it
	Number           uint64            // orders the sets of one term
	Runs             map[string]uint64 // by name
	Index            uint64            `cbor:",omitempty"` // of an entry of that term, which they have all saved
	Cluster          string            `cbor:",omitempty"` // empty until the leader's log has created one
}

// Compare orders sets, the later one last.
func (s InSyncSet) Compare(t InSyncSet) int {
	return cmp.Or(cmp.Compare(s.Term, t.Term), cmp.Compare(s.Number, t.Number))
}

// A Promise gives a generation of the coordinators' log to one run, and refuses the sets of all earlier generations.
type Promise struct{ Generation, Run uint64 }

// A WitnessRecord is what a witness keeps on its disk.
type WitnessRecord struct {
	Promise Promise
	InSync  InSyncSet
}

// A WitnessRequest asks a witness to record a promise or a set. With neither, it only reads the record.
type WitnessRequest struct {
	ID      uint64
	Promise *Promise   `cbor:",omitempty"`
	InSync  *InSyncSet `cbor:",omitempty"`

	NeedsSet bool   `cbor:",omitempty"` // the cluster exists, so a witness with no set is new or has lost its disk
	Cluster  string `cbor:",omitempty"` // its id, if so

	Signature []byte `cbor:",omitempty"` // the coordinator's, of the promise or the set
}

// A WitnessReply is sent once its record is on the disk.
type WitnessReply struct {
	ID      uint64
	Granted bool
	Record  WitnessRecord

	Signatures WitnessSignatures `cbor:",omitzero"`
}

// WitnessSignatures are those that came with the two parts of a record.
type WitnessSignatures struct{ Promise, InSync []byte }

// MayAnswer reports whether a witness with this record knows enough to count. One that does not stays silent.
func (r *WitnessRecord) MayAnswer(request *WitnessRequest) bool {
	return !request.NeedsSet || len(r.InSync.Runs) > 0
}

// Grant changes the record as asked, unless that would take it back or break its promise.
func (r *WitnessRecord) Grant(request *WitnessRequest) (granted, changed bool) {
	switch p, s := request.Promise, request.InSync; {
	case p != nil && p.Generation > r.Promise.Generation:
		r.Promise = *p
		return true, true
	case p != nil:
		return *p == r.Promise, false
	case s == nil:
		return true, false
	case s.Generation < r.Promise.Generation || s.Compare(r.InSync) < 0:
		return false, false
	default:
		changed = s.Compare(r.InSync) > 0
		r.InSync = *s
		return true, changed
	}
}

// Merge keeps the later promise and the later set of two records.
func (r *WitnessRecord) Merge(other WitnessRecord) {
	if other.Promise.Generation > r.Promise.Generation {
		r.Promise = other.Promise
	}
	if other.InSync.Compare(r.InSync) > 0 {
		r.InSync = other.InSync
	}
}
