package sketch

import "unsafe"

// A Histogram is the exact counts by speed of a long run. A builder that may skip no readings adds it in a time that
// grows with the range of the speeds, and not with their number.
type Histogram struct {
	summary
	counts [speeds]uint32
}

// WorthCounting reports whether adding the run's histogram is quicker than reading all its speeds.
func (r *Run) WorthCounting() bool {
	return r.length > tiedRun && 2*r.length > uint32(r.greatest-r.least)
}

// Set makes h the histogram of a run, whose stopped readings it includes.
func (h *Histogram) Set(r *Run) {
	clear(h.counts[h.least : h.greatest+1])
	h.summary, _ = summarize([]Run{*r})
	h.include(stoppedSummary(uint64(r.stopped)))
	h.counts[0] = r.stopped
	all := stride{r.Moving(), 1, 1}
	all.take(&h.counts)
}

// AddHistogram counts the readings of a histogram.
func (b *Builder) AddHistogram(h *Histogram) {
	// No count overflows, so one addition can do two.
	const chunk = 8
	type pairs [speeds / chunk][chunk / 2]uint64
	from, to := (*pairs)(unsafe.Pointer(&h.counts)), (*pairs)(unsafe.Pointer(&b.counts))
	for i := h.least / chunk; i <= h.greatest/chunk; i++ {
		more, sum := &from[i], &to[i]
		sum[0] += more[0]
		sum[1] += more[1]
		sum[2] += more[2]
		sum[3] += more[3]
	}
	b.sum.include(h.summary)
}
