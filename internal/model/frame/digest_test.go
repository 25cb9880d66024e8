package frame

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestADigestCoversAllThatAFrameSays(t *testing.T) {
	digest := func(change func(*Frame)) [32]byte {
		f := Frame{Group: 1, Second: 2, Transfers: []Transfer{{3, 4, 5}}, Shares: []Share{{Cell: 3, Slots: 1, Speeds: []reading.Speed{7}, X: []uint16{8}, Y: []uint16{9}}}}
		change(&f)
		sum, ok := Digest(f.Encode())
		if !ok {
			t.Fatal("it is no frame")
		}
		return sum
	}
	usual := digest(func(*Frame) {})
	for i, change := range []func(*Frame){
		func(f *Frame) { f.Group++ }, func(f *Frame) { f.Second++ }, func(f *Frame) { f.Transfers[0].To++ },
		func(f *Frame) { f.Shares[0].Slots++ }, func(f *Frame) { f.Shares[0].Y[0]++ },
		func(f *Frame) { f.Unobserved = true }, func(f *Frame) { f.Refused = []Refusal{{Cell: 3, Readings: 1}} },
	} {
		if digest(change) == usual {
			t.Errorf("change %d leaves the digest as it is", i)
		}
	}
}
