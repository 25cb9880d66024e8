// Package columns writes and reads answers as an Apache Arrow IPC stream (docs/reference/formats.md).
//
// Each record batch stands by itself, with a row for each answer. Compression is left to HTTP. Speeds and the standing
// readings are the integers that the mergers found, which compress to a third of what their quotients would.
package columns

import (
	"math"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

// A Mark is what a batch says of its stream.
type Mark struct {
	EventID  string // resumes the stream from before the batch
	Isolated bool   // see api.IsolatedComment
}

// The keys of a Mark in a batch's metadata.
const eventIDKey, isolatedKey = "id", "isolated"

// A table is the answers of one batch.
type table struct {
	query, status, reason             texts
	generation                        numbers[uint64]
	start, end, cutoff, firstEnd      numbers[int64]
	epsilon, error, observed, covered numbers[float64]
	count, standing, refused          numbers[int64]
	mean, silent                      numbers[int32]
	final, thin                       flags

	refusedShare                 numbers[float64]
	withoutHeading, withoutClass numbers[int64]
	withoutTag                   numbers[int64]
	doubt                        texts

	values           lists
	quantile         numbers[float64]
	speed, low, high numbers[int16]

	above     lists
	threshold numbers[int16]
	share     numbers[float64]

	missing lists
	station numbers[int32]

	digest  texts
	bbox    lists
	degrees numbers[float64]

	segment, version      texts
	rowsLeft              numbers[int32]
	unmatched, closeCalls numbers[int64]

	vehicles numbers[int64]
	// The following columns have the two ends of each sampling interval. The speeds are the mean's and then each value's.
	sampledSpeeds, sampledShares lists
	sampledSpeed                 numbers[int16]
	sampledShare                 numbers[float64]
}

// layout is the stream's schema. New columns go last.
func (t *table) layout() structs {
	t.values.items = structs{{"quantile", &t.quantile}, {"speed_cmps", &t.speed}, {"low_cmps", &t.low}, {"high_cmps", &t.high}}
	t.above.items = structs{{"speed_cmps", &t.threshold}, {"share", &t.share}}
	t.missing.items, t.bbox.items = &t.station, &t.degrees
	t.sampledSpeeds.items, t.sampledShares.items = &t.sampledSpeed, &t.sampledShare
	return structs{
		{"query", &t.query}, {"generation", &t.generation}, {"status", &t.status}, {"start_ms", &t.start}, {"end_ms", &t.end},
		{"epsilon", &t.epsilon}, {"error", &t.error}, {"count", &t.count}, {"standing_count", &t.standing},
		{"values", &t.values}, {"mean_mmps", &t.mean}, {"above", &t.above},
		{"observed", &t.observed}, {"refused", &t.refused}, {"silent_stations", &t.silent}, {"cutoff_ms", &t.cutoff}, {"final", &t.final},
		{"covered", &t.covered}, {"missing", &t.missing}, {"first_end_ms", &t.firstEnd}, {"reason", &t.reason},
		{"area_digest", &t.digest}, {"area_bbox", &t.bbox},
		{"refused_share", &t.refusedShare}, {"without_heading", &t.withoutHeading}, {"without_class", &t.withoutClass}, {"doubt", &t.doubt},
		{"thin", &t.thin},
		{"segment", &t.segment}, {"network_version", &t.version}, {"rows_left", &t.rowsLeft}, {"unmatched", &t.unmatched}, {"close_calls", &t.closeCalls},
		{"vehicles", &t.vehicles}, {"sampling_cmps", &t.sampledSpeeds}, {"sampling_above", &t.sampledShares},
		{"without_tag", &t.withoutTag},
	}
}

func centimetres(metres float64) int16 { return int16(metres*100 + 0.5) }
func metres(centimetres int16) float64 { return float64(centimetres) / 100 }

func (t *table) add(a *api.Answer) {
	ok, gap, incomplete := a.Status == api.OK, a.Status == api.Gap, a.Status == api.Incomplete
	complete := !gap && !incomplete
	t.query.add(a.Query, true)
	t.generation.add(a.Generation, true)
	t.status.add(a.Status, true)
	t.start.add(a.StartMS, true)
	t.end.add(a.EndMS, true)
	t.epsilon.add(a.Epsilon, true)
	t.error.add(a.Error, ok)
	t.count.add(int64(a.Count), ok || a.Status == api.Empty)
	if a.Standing != nil {
		t.standing.add(int64(math.RoundToEven(*a.Standing*float64(a.Count))), true)
	} else {
		t.standing.add(0, false)
	}
	for _, v := range a.Values {
		t.quantile.add(v.Quantile, true)
		t.speed.add(centimetres(v.SpeedMPS), true)
		t.low.add(centimetres(v.LowMPS), true)
		t.high.add(centimetres(v.HighMPS), true)
	}
	t.values.add(len(a.Values))
	t.mean.add(int32(a.MeanMPS*1000+0.5), ok)
	for _, s := range a.Above {
		t.threshold.add(centimetres(s.SpeedMPS), true)
		t.share.add(s.Share, true)
	}
	t.above.add(len(a.Above))
	t.observed.add(a.Observed, complete)
	t.refused.add(int64(a.Refused), complete)
	t.silent.add(int32(a.SilentStations), complete)
	t.refusedShare.add(a.RefusedShare, ok || a.Status == api.Empty)
	t.withoutHeading.add(a.WithoutHeading, complete)
	t.withoutClass.add(a.WithoutClass, complete)
	t.withoutTag.add(a.WithoutTag, complete)
	t.doubt.add(strings.Join(a.Doubt, " "), a.InDoubt())
	t.cutoff.add(a.CutoffMS, complete)
	t.final.add(a.Final, complete)
	t.thin.add(a.Thin, complete)
	t.covered.add(a.Covered, incomplete)
	for _, id := range a.Missing {
		t.station.add(int32(id), true)
	}
	t.missing.add(len(a.Missing))
	t.firstEnd.add(a.FirstEndMS, gap)
	t.reason.add(a.Reason, gap)
	t.digest.add(a.Area.Digest, true)
	for _, edge := range a.Area.BBox {
		t.degrees.add(edge, true)
	}
	t.bbox.add(len(a.Area.BBox))
	ofSegment := a.Segment != ""
	t.segment.add(a.Segment, ofSegment)
	t.version.add(a.NetworkVersion, ofSegment)
	t.rowsLeft.add(int32(orZero(a.RowsLeft)), a.RowsLeft != nil)
	t.unmatched.add(int64(orZero(a.Unmatched)), a.Unmatched != nil)
	t.closeCalls.add(int64(a.CloseCalls), ofSegment && (ok || a.Status == api.Empty))
	t.vehicles.add(int64(a.Vehicles), a.Vehicles > 0)
	t.addSampling(a.Sampling)
}

func (t *table) addSampling(s *api.Sampling) {
	if s == nil {
		t.sampledSpeeds.add(0)
		t.sampledShares.add(0)
		return
	}
	addSpeeds := func(ends api.Interval) {
		t.sampledSpeed.add(centimetres(ends[0]), true)
		t.sampledSpeed.add(centimetres(ends[1]), true)
	}
	addSpeeds(s.MeanMPS)
	for _, ends := range s.ValuesMPS {
		addSpeeds(ends)
	}
	t.sampledSpeeds.add(2 + 2*len(s.ValuesMPS))
	for _, ends := range s.Above {
		t.sampledShare.add(ends[0], true)
		t.sampledShare.add(ends[1], true)
	}
	t.sampledShares.add(2 * len(s.Above))
}

func (t *table) readSampling(i int, memory *blocks) *api.Sampling {
	first, n := t.sampledSpeeds.span(i)
	if n == 0 {
		return nil
	}
	s, speeds := &cut(&memory.samplings, 1)[0], cut(&memory.intervals, n/2)
	for j := range speeds {
		speeds[j] = api.Interval{metres(t.sampledSpeed.values[first+2*j]), metres(t.sampledSpeed.values[first+2*j+1])}
	}
	first, n = t.sampledShares.span(i)
	s.MeanMPS, s.ValuesMPS, s.Above = speeds[0], speeds[1:], cut(&memory.intervals, n/2)
	for j := range s.Above {
		s.Above[j] = api.Interval(t.sampledShare.values[first+2*j:])
	}
	return s
}

func orZero[T any](p *T) (value T) {
	if p != nil {
		return *p
	}
	return value
}

// blocks are the memory from which answers' lists are cut, so that each needs no allocation of its own.
type blocks struct {
	values    []api.Value
	shares    []api.Share
	standing  []float64
	samplings []api.Sampling
	intervals []api.Interval
	left      []int
	unmatched []uint64

	segments        string // the batch's ids
	digest, version string // the last that were read
}

func cut[T any](block *[]T, n int) (part []T) {
	if n == 0 {
		return nil
	}
	if len(*block) < n {
		*block = make([]T, max(n, 512))
	}
	part, *block = (*block)[:n:n], (*block)[n:]
	return part
}

// read sets a to a row, but for its Query. The writer has put a zero under each null.
func (t *table) read(i int, a *api.Answer, memory *blocks) {
	*a = api.Answer{
		Status: api.OK, Generation: t.generation.values[i], StartMS: t.start.values[i], EndMS: t.end.values[i],
		Epsilon: t.epsilon.values[i], Error: t.error.values[i], Count: uint64(t.count.values[i]), MeanMPS: answer.Mean(t.mean.values[i]).MPS(),
		Observed: t.observed.values[i], Refused: uint64(t.refused.values[i]), SilentStations: int(t.silent.values[i]),
		RefusedShare: t.refusedShare.values[i], WithoutHeading: t.withoutHeading.values[i], WithoutClass: t.withoutClass.values[i], WithoutTag: t.withoutTag.values[i],
		CutoffMS: t.cutoff.values[i], Final: t.final.at(i), Thin: t.thin.at(i), Vehicles: uint32(t.vehicles.values[i]), Sampling: t.readSampling(i, memory),
		Covered: t.covered.values[i], FirstEndMS: t.firstEnd.values[i], Reason: string(t.reason.at(i)),
	}
	if status := t.status.at(i); string(status) == api.Empty {
		a.Status = api.Empty
	} else if string(status) != api.OK {
		a.Status = string(status)
	}
	if doubt := t.doubt.at(i); len(doubt) > 0 {
		a.Doubt = strings.Fields(string(doubt))
	}
	if t.standing.has(i) {
		a.Standing = &cut(&memory.standing, 1)[0]
		*a.Standing = float64(t.standing.values[i]) / float64(max(a.Count, 1))
	}
	first, n := t.bbox.span(i)
	a.Area.Digest = sameOrNew(&memory.digest, t.digest.at(i))
	if len(t.segment.at(i)) > 0 {
		t.readSegment(i, a, memory)
	}
	copy(a.Area.BBox[:], t.degrees.values[first:][:n])
	first, n = t.values.span(i)
	a.Values = cut(&memory.values, n)
	for j := range n {
		at := first + j
		a.Values[j] = api.Value{Quantile: t.quantile.values[at], SpeedMPS: metres(t.speed.values[at]), LowMPS: metres(t.low.values[at]), HighMPS: metres(t.high.values[at])}
	}
	first, n = t.above.span(i)
	a.Above = cut(&memory.shares, n)
	for j := range n {
		s := &a.Above[j]
		s.SpeedMPS, s.Share = metres(t.threshold.values[first+j]), t.share.values[first+j]
		s.Low, s.High = (&answer.Answer{Error: a.Error}).Band(s.Share)
	}
	first, n = t.missing.span(i)
	for _, id := range t.station.values[first:][:n] {
		a.Missing = append(a.Missing, int(id))
	}
}

func (t *table) readSegment(i int, a *api.Answer, memory *blocks) {
	if memory.segments == "" {
		memory.segments = string(t.segment.text)
	}
	first, n := t.segment.span(i)
	a.Segment, a.NetworkVersion, a.CloseCalls = memory.segments[first:][:n], sameOrNew(&memory.version, t.version.at(i)), uint64(t.closeCalls.values[i])
	if t.rowsLeft.has(i) {
		a.RowsLeft = &cut(&memory.left, 1)[0]
		*a.RowsLeft = int(t.rowsLeft.values[i])
	}
	if t.unmatched.has(i) {
		a.Unmatched = &cut(&memory.unmatched, 1)[0]
		*a.Unmatched = uint64(t.unmatched.values[i])
	}
}

// sameOrNew makes a string only of a text that differs from the last.
func sameOrNew(last *string, text []byte) string {
	if *last != string(text) {
		*last = string(text)
	}
	return *last
}
