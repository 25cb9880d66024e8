package thinning

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// appendThinned encodes a thinned share. Keys ascend, so each is given as its difference from the one before.
func appendThinned(b []byte, t *pane.Thinned) []byte {
	b = t.Whole.Append(appendNumbers(b, uint64(t.Cell), uint64(t.Slots), uint64(len(t.Cuts))))
	var key uint64
	for _, c := range t.Cuts {
		b = c.Pane.Append(appendNumbers(b, c.Key-key))
		key = c.Key
	}
	return b
}

// Read checks and decodes wire.Delivery.Thinned. The shares are of the group and second of the frame beside them.
func Read(thinned []byte) ([]pane.Thinned, error) {
	var shares []pane.Thinned
	r := reader{rest: thinned}
	for r.more() {
		t := pane.Thinned{Cell: r.cell(), Slots: reading.Slots(r.number())}
		cuts := r.number()
		t.Whole = r.pane()
		for key := uint64(0); cuts > 0 && r.err == nil; cuts-- {
			key += r.number()
			t.Cuts = append(t.Cuts, pane.Cut{Key: key, Pane: r.pane()})
		}
		shares = append(shares, t)
	}
	if r.err != nil {
		return nil, r.err
	}
	return shares, nil
}

// maxReadings is more than a frame can hold, and keeps a sum of thinned shares within a sketch.Builder's range.
const maxReadings = 1 << 28

func (r *reader) pane() (p sketch.Pane) {
	if r.err == nil {
		p, r.rest, r.err = sketch.ReadPane(r.rest)
	}
	if p.Count() > maxReadings {
		r.err = errMalformed
	}
	return p
}
