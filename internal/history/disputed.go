package history

import (
	"context"
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Disputed are the logs that went on beside their replacements. A bin that was recorded meanwhile
// looked complete, but may lack their readings. It does not say which groups it needed, so all such bins are taken as missing.
type Disputed []view.VouchedLog

// DisputedIn returns those of a view.
func DisputedIn(v *view.View) (d Disputed) {
	for _, g := range v.Groups {
		d = append(d, g.Vouched...)
		for _, void := range g.Void { // The log that was lost stands for the one that went on.
			d = append(d, view.VouchedLog{End: void.From, RanThrough: void.Through})
		}
	}
	return d
}

// MaskedIn returns the seconds that are masked in any group of a view.
func MaskedIn(v *view.View) (d Disputed) {
	for _, g := range v.Groups {
		for _, span := range g.Masks.Spans {
			d = append(d, view.VouchedLog{End: span.From, RanThrough: span.Through})
		}
	}
	return d
}

// overlaps reports whether any second from one up to another is disputed.
func (d Disputed) overlaps(from, to reading.Second) bool {
	return slices.ContainsFunc(d, func(log view.VouchedLog) bool { return from <= log.RanThrough && log.End < to })
}

func (d Disputed) has(b *Bin) bool {
	return b.ImportedMS == 0 && d.overlaps(b.Start(), b.Start()+reading.Second(b.Seconds))
}

// leaveOut returns a function that calls take with all other bins.
func (d Disputed) leaveOut(take func(*Bin)) func(*Bin) {
	return func(b *Bin) {
		if !d.has(b) {
			take(b)
		}
	}
}

// setDisputedAside rewrites those files of a day that have disputed bins, which anybody who reads the files would otherwise count.
// The bins are kept: most are right, and there is no other copy.
func (h *History) setDisputedAside(ctx context.Context, midnight reading.Second) error {
	if !h.Disputed.overlaps(midnight, midnight+day) {
		return nil
	}
	rewritten := false
	err := h.eachFile(ctx, midnight, func(f file) error {
		found := false
		if f.aside || !h.Disputed.overlaps(f.from, f.to) {
			return nil
		}
		if err := h.scan(ctx, f, &everyKey, func(b *Bin) { found = found || h.Disputed.has(b) }); err != nil || !found {
			return err
		}
		rewritten = true
		return h.replace(ctx, []file{f}, nil)
	})
	if rewritten { // perhaps with bins that were removed meanwhile
		err = errors.Join(err, h.purge(ctx, midnight))
	}
	return err
}
