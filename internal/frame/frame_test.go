package frame

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/gridline/gridline/internal/reading"
)

var example = Frame{
	Group: 7, Second: 1_798_761_600,
	Shares: []Share{
		{Cell: 3, Slots: reading.AllSlots},
		{Cell: 4, Slots: 0xff, Speeds: []reading.Speed{0, 0, 1388}, X: []uint16{1, 2, 3}, Y: []uint16{4, 5, 6}},
	},
	Loans: []Loan{{Cell: 4, Slots: ^reading.Slots(0xff), To: 9}},
}

func TestAFrameSurvivesEncoding(t *testing.T) {
	if got, err := Decode(example.Encode()); err != nil || !reflect.DeepEqual(got, example) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestPartOfAFrameIsNeverTakenForAWholeOne(t *testing.T) {
	b := example.Encode()
	for n := range b {
		if _, err := Decode(b[:n]); err == nil {
			t.Fatalf("%d of %d bytes were accepted", n, len(b))
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(example.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if decoded, err := Decode(b); err == nil && !bytes.Equal(decoded.Encode(), b) {
			t.Fatal("decoding changed the frame")
		}
	})
}
