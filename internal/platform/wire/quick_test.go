package wire

import (
	"math"
	"reflect"
	"testing"
)

var usualMessages = []Message{
	&Acks{Saved: []uint64{0, 23, 24, 1 << 16, math.MaxUint64}},
	&Forward{Batches: []ForwardedBatch{{ID: 1 << 60, Group: 399, Batch: make([]byte, 300)}, {ID: 2, Batch: []byte{1}}}},
	&Raft{From: 7, Run: 2, ToRun: 3, Number: 70_000, Wall: 1798761600250, Runs: []StationRun{{Station: 8, Run: 1}}, Messages: []RaftMessage{
		{Group: 7, Epoch: 1, Type: 3, Term: 4, LogTerm: 3, Index: 900, Commit: 899, Entries: []Entry{{Term: 4, Data: []byte("entry")}}},
		{Group: 8, Type: 8, Term: 1, Pin: 12},
	}},
}

func TestTheUsualMessagesOfARoundAreDecodedByHand(t *testing.T) {
	for _, m := range usualMessages {
		if got := decodeQuickly(EncodeOnce(m)); !reflect.DeepEqual(got, m) {
			t.Errorf("%+v became %+v", m, got)
		}
	}
}

func FuzzDecodingByHandAgreesWithTheLibrary(f *testing.F) {
	for _, m := range usualMessages {
		f.Add([]byte(EncodeOnce(m)))
	}
	f.Add([]byte(EncodeOnce(&Acks{Saved: []uint64{1}, Returned: []uint64{2}})))
	f.Add([]byte(EncodeOnce(&Raft{Fenced: true, Messages: []RaftMessage{{Reject: true, Entries: []Entry{{Change: true}}}}})))
	f.Fuzz(func(t *testing.T, b []byte) {
		if len(b) == 0 {
			return
		}
		if got := decodeQuickly(b); got != nil {
			if want, err := decodeByReflection(b); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("by hand %+v, by the library %+v, %v", got, want, err)
			}
		}
	})
}
