package form

import (
	"bytes"
	"testing"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestALargePlainFrameTravelsCompressedAndArrivesUnchanged(t *testing.T) {
	share := frame.Share{Cell: 3, Slots: reading.AllSlots}
	for i := range uint16(1000) {
		share.Speeds = append(share.Speeds, reading.Speed(3*i))
		share.X, share.Y = append(share.X, i*i%9000), append(share.Y, 7*i)
	}
	plain := (&frame.Frame{Group: 2, Second: 9, Shares: []frame.Share{share}}).Encode()
	sent := new(Packer).Pack(plain, view.Plain, 0)
	if len(sent) > len(plain)*3/4 {
		t.Errorf("%d bytes were sent for %d", len(sent), len(plain))
	}
	if f, err := Unpack(nil, sent); err != nil || !bytes.Equal(f.Encoded, plain) {
		t.Errorf("the frame has changed: %v", err)
	}
	if _, err := Unpack(nil, sent[:len(sent)-1]); err == nil {
		t.Error("part of the frame was accepted")
	}
}
