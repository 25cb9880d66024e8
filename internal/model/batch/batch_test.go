package batch

import (
	"bytes"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

var example = []reading.Reading{{
	Vehicle: 90817, Time: 1798761600250, Position: grid.Point{X: -30596614, Y: 533271872}, Speed: 1388, Attributes: reading.AttributesOf(89, reading.Bus),
}}

func TestTheBytesAreThoseOfTheDocument(t *testing.T) {
	want := []byte("\x07\x00\x00\x00\x01\x00\x00\x00" + "\xc1\x62\x01\x00\x00\x00\x00\x00\xfa\xd4\x8b\xce\xa2\x01\x00\x00\xfa\x21\x2d\xfe\x40\x15\xc9\x1f\x6c\x05\x58\x00\x03")
	if got := Append(nil, 7, example); !bytes.Equal(got, want) {
		t.Errorf("batch is % x, want % x", got, want)
	}
	want = []byte("\x07\x00\x00\x00\x01\x00\x00\x00\x01\x00\x02\x00\x01")
	if got := WithDelayed.Append(nil, 7, []reading.Status{reading.Saved, reading.Late, reading.Late, reading.Saved}); !bytes.Equal(got, want) {
		t.Errorf("ack is % x, want % x", got, want)
	}
	want = []byte("\x07\x00\x00\x00\x04\x00\x00\x00" + "\x00\x00" + "\x1f\x01" + "\x01\x00\x02\x80")
	if got := WithAges.Append(nil, 7, []reading.Status{reading.Saved, reading.SavedAfter(31), reading.Late, reading.Late, reading.Late, reading.Saved}); !bytes.Equal(got, want) {
		t.Errorf("ack with ages is % x, want % x", got, want)
	}
}

func TestPartOfABatchIsWaitedFor(t *testing.T) {
	b := Append(nil, 1, example)
	for n := range b {
		if _, whole, err := NextBatch(b[:n]); whole || err != nil {
			t.Fatalf("%d of %d bytes: whole %v, error %v", n, len(b), whole, err)
		}
	}
}

func TestHeadingsAndClassesOutOfRangeAreInvalid(t *testing.T) {
	for tail, want := range map[string]reading.Attributes{
		"\xff\xff\x00": 0, "\x00\x00\x06": reading.AttributesOf(1, reading.Bicycle), "\x68\x01\x00": reading.AttributesOf(1, reading.Other),
		"\x69\x01\x00": 0xffff, "\x00\x20\x00": 0xffff, "\xfe\xff\x00": 0xffff, "\x00\x00\x07": 0xffff, "\x00\x00\x08": 0xffff,
	} {
		m, _, _ := NextBatch(append(Append(nil, 1, example)[:headerSize+firstReadingSize], tail...))
		if got := m.Readings(nil)[0].Attributes; got != want || got.Valid() == (want == 0xffff) {
			t.Errorf("% x gives %#x, not %#x", tail, got, want)
		}
	}
}

func FuzzABatchEncodesAsItWasRead(f *testing.F) {
	f.Add(Append(nil, 1, example))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, whole, _ := NextBatch(b)
		if !whole {
			return
		}
		readings := m.Readings(nil)
		again := Append(nil, m.Number, readings)
		for i, r := range readings {
			at, size := headerSize+i*readingSize, readingSize
			if !r.Attributes.Valid() || le.Uint16(b[at+firstReadingSize:]) == 360 {
				size = firstReadingSize
			}
			if !bytes.Equal(again[at:][:size], b[at:][:size]) {
				t.Fatal("the bytes differ")
			}
		}
	})
}

func FuzzAnAckKeepsItsStatuses(f *testing.F) {
	f.Add(Plain.Append(nil, 1, []reading.Status{0, 1, 1, 4, 0, 5}), uint8(6), uint8(Plain))
	f.Add(WithAges.Append(nil, 1, []reading.Status{0, 0, 300, 300, 300, 5}), uint8(7), uint8(WithAges))
	f.Fuzz(func(t *testing.T, b []byte, n, version uint8) {
		form := AckForm(version % 3)
		m, whole, _ := form.Next(b)
		statuses, err := m.Statuses(nil, int(n))
		if !whole || err != nil {
			return
		}
		m, _, _ = form.Next(form.Append(nil, m.Number, statuses))
		if again, err := m.Statuses(nil, int(n)); err != nil || !slices.Equal(again, statuses) {
			t.Fatalf("%v became %v, %v", statuses, again, err)
		}
	})
}

func TestOnlyABatchWithTagsSpendsBytesOnThem(t *testing.T) {
	readings := []reading.Reading{example[0], example[0]}
	plain := len(Append(nil, 1, readings))
	readings[1].Tag = 550
	b := Append(nil, 1, readings)
	if _, whole, err := NextBatch(b[:len(b)-1]); whole || err != nil {
		t.Errorf("a batch without its last byte is whole: %v, %v", whole, err)
	}
	m, _, _ := NextBatch(b)
	if got := m.Readings([]reading.Reading{{Tag: 1}, {}}); !slices.Equal(got, readings) || m.Size() != plain+2*tagSize || plain != headerSize+2*readingSize {
		t.Errorf("%d bytes hold %v", m.Size(), got)
	}
}
