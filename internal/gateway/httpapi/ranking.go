package httpapi

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
)

const defaultRanked, maxRanked = 100, 10_000

// A shown is a place (a query or a segment) with its answer, which may be nil, and the verdict on its traffic.
type shown struct {
	gateway.Place
	answer *api.Answer
	verdict
}

func (s *shown) rank() api.Rank {
	return api.Rank{
		Query: s.Query.ID, Segment: s.SegmentID(), Name: s.Title(), LimitMPS: s.LimitMPS(), AssumedLimitMPS: s.assumedLimit, Delay: s.delay, ShareOfLimit: s.shareOfLimit,
		Jam: s.jam, Standstill: s.answer.Standstill(), Doubtful: s.traffic == api.TrafficUnobserved,
	}
}

// A place is an answer's position in a ranking: its sort keys, or the reason why it is left out.
type place struct {
	byDelay, byShare int64 // the worst traffic has the lowest key
	whyNot           omission
}

// An omission is the reason why an answer has no rank, or 0 for a ranked answer.
type omission uint8

const (
	isThin omission = iota + 1
	isDoubtful
	isMixed
	hasNoLimit
	hasNoReadings
	hasNoData
)

// omissionNames are the JSON names of the fields of api.LeftOut.
var omissionNames = [...]string{isThin: "thin", isDoubtful: "doubtful", isMixed: "mixed", hasNoLimit: "no_limit", hasNoReadings: "no_readings", hasNoData: "no_data"}

// omissions counts answers by their omission.
type omissions [hasNoData + 1]int

func (s *shown) place() place {
	switch {
	case s.ranked && s.answer.Standstill():
		byDelay := -int64(1e11 * s.delay)
		return place{byDelay: byDelay, byShare: byDelay - 1}
	case s.ranked:
		return place{byDelay: -int64(1e11 * s.delay), byShare: int64(1e9 * s.shareOfLimit)}
	case s.traffic == api.TrafficThin:
		return place{whyNot: isThin}
	case s.traffic == api.TrafficUnobserved:
		return place{whyNot: isDoubtful}
	case s.traffic == api.TrafficMixed:
		return place{whyNot: isMixed}
	case s.traffic == api.TrafficMoving:
		return place{whyNot: hasNoLimit}
	case s.traffic != api.TrafficStale && s.answer != nil && s.answer.Status == api.Empty:
		return place{whyNot: hasNoReadings}
	}
	return place{whyNot: hasNoData}
}

// A ranking keeps the answers with the worst traffic, live or from history, and counts the answers that cannot be ranked.
type ranking struct {
	order string
	limit int

	worst  []shown
	counts omissions
}

func newRanking(order string, limit int, page Page) (*ranking, error) {
	switch {
	case page.After != "":
		return nil, invalid("query.after", "a ranking has no pages")
	case limit == math.MaxInt:
		limit = defaultRanked
	case limit > maxRanked:
		return nil, invalid("query.limit", "a ranking has at most %d", maxRanked)
	}
	return &ranking{order: order, limit: limit}, nil
}

// severity returns the sort key for the ranking's order. The worst traffic has the lowest key.
func (r *ranking) severity(p place) int64 {
	switch {
	case r.order == api.ByShareOfLimit:
		return p.byShare
	case p.byDelay == 0: // places without delay come last, the slowest first
		return p.byShare
	}
	return p.byDelay
}

func (r *ranking) add(s shown) {
	r.counts[s.place().whyNot]++
	if !s.ranked {
		return
	}
	r.worst = append(r.worst, s)
	if len(r.worst) > 2*r.limit {
		r.cut()
	}
}

// cut sorts the answers, and keeps the worst.
func (r *ranking) cut() {
	slices.SortFunc(r.worst, func(a, b shown) int {
		return cmp.Or(cmp.Compare(r.severity(a.place()), r.severity(b.place())), a.Compare(b.Place))
	})
	r.worst = r.worst[:min(len(r.worst), r.limit)]
}

func (r *ranking) reply(ctx context.Context, format Output) (*huma.StreamResponse, error) {
	r.cut()
	bytes, ranks := 0, make([]api.Rank, len(r.worst))
	for i := range r.worst {
		q := r.worst[i].Query
		bytes, ranks[i] = bytes+itemBytes(len(q.Request)+figureBytes(q)), r.worst[i].rank()
	}
	if err := reserve(ctx, bytes); err != nil {
		return nil, err
	}
	total, leftOut := r.counts[0], &api.LeftOut{
		Thin: r.counts[isThin], Doubtful: r.counts[isDoubtful], Mixed: r.counts[isMixed],
		NoLimit: r.counts[hasNoLimit], NoReadings: r.counts[hasNoReadings], NoData: r.counts[hasNoData],
	}
	if format.wantsGeoJSON() {
		frame := featureCollection(total)
		frame.LeftOut = leftOut
		return asGeoJSON(streamItems(frame, r.worst, new(featureWriter).write))
	}
	frame := api.LatestAnswers{LeftOut: leftOut, Answers: []api.Answer{}, Ranking: ranks, Total: total}
	return streamItems(frame, r.worst, func(out *listWriter, s shown) error {
		if format.Verdicts {
			s.answer.Verdict = s.public()
		}
		return out.marshal(s.answer)
	})
}
