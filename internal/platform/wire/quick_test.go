package wire

import (
	"math"
	"reflect"
	"testing"
)

var usualMessages = []Message{
	&Acks{Saved: []uint64{0, 23, 24, 1 << 16, math.MaxUint64}},
	&Forward{Batches: []ForwardedBatch{{ID: 1 << 60, Group: 399, Batch: make([]byte, 300)}, {ID: 2, Batch: []byte{1}}}},
	&Pair{Data: []byte("entry")},
}

func TestTheUsualMessagesOfARoundAreDecodedByHand(t *testing.T) {
	for _, m := range usualMessages {
		if got := decodeQuickly(EncodeOnce(m), false); !reflect.DeepEqual(got, m) {
			t.Errorf("%+v became %+v", m, got)
		}
	}
}

func FuzzDecodingByHandAgreesWithTheLibrary(f *testing.F) {
	for _, m := range usualMessages {
		f.Add([]byte(EncodeOnce(m)))
	}
	f.Add([]byte(EncodeOnce(&Acks{Saved: []uint64{1}, Returned: []uint64{2}})))
	f.Fuzz(func(t *testing.T, b []byte) {
		if len(b) == 0 {
			return
		}
		if got := decodeQuickly(b, true); got != nil {
			if want, err := decodeByReflection(b); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("by hand %+v, by the library %+v, %v", got, want, err)
			}
		}
	})
}
