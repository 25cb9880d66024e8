package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Combine adds up the records of the parts of a run, checks the answers that they sampled, and reports.
// The readings of a part that gave no record are in doubt, and the figures leave that part out.
func Combine(ctx context.Context, c *city.City, records []*Record) (*Report, error) {
	combined, err := addUp(records)
	if err != nil {
		return nil, err
	}
	model := combined.Profile.model(c)
	for _, r := range records {
		if r.Part.Count > 0 && r.Fingerprint != model.Fingerprint() {
			return nil, fmt.Errorf("part %d made other traffic than is made here: is this the cluster's city file, and the same program?", r.Part.Index)
		}
	}
	claims, err := combined.claims(model)
	if err != nil {
		return nil, err
	}
	checked := audit.Verify(ctx, claims, combined.truth(model))
	var rows audit.Result
	if model.land != nil {
		if rows, err = combined.checkRows(ctx, model, combined.truth(model)); err != nil {
			return nil, err
		}
	}
	for _, c := range combined.Sent.Contradictions {
		checked.Add(audit.Contradicted(c.Reading, c.Statuses))
	}
	if hidden := combined.Sent.LongestHiddenMS; hidden > audit.CountedWithinMS {
		checked.Add(&audit.Violation{Kind: audit.Hidden, Detail: fmt.Sprintf("a reading counted only from %d ms after its acknowledgement", hidden)})
	}
	checked.Merge(combined.Answers.Audit)
	if combined.Outage != nil {
		combined.Outage.FarUnsavedFraction = unsavedOutsideDistrict(&combined.Sent, c)
	}

	var machines []Machine
	for _, r := range records {
		if r.Machine != nil {
			machines = append(machines, *r.Machine)
		}
	}
	return newReport(combined, c, machines, checked, rows), ctx.Err()
}

// addUp makes one record of those of all parts.
func addUp(records []*Record) (*Record, error) {
	first := slices.IndexFunc(records, func(r *Record) bool { return r.Part.Count > 0 })
	if first < 0 {
		return nil, errors.New("no record is of a part that sent readings")
	}
	p := records[first].Profile
	combined := &Record{Profile: p, Start: records[first].Start, Part: Part{Count: records[first].Part.Count}, Answers: newAnswers(p.Seconds)}
	combined.Sent = newSent(p.Seconds)
	present := map[int]bool{}
	for _, r := range records {
		if r.Start != combined.Start || r.Profile.Seconds != p.Seconds {
			return nil, errors.New("the records are of different runs: their starts or lengths differ")
		}
		combined.Attack = cmp.Or(combined.Attack, r.Attack)
		combined.PlanResponse = cmp.Or(combined.PlanResponse, r.PlanResponse)
		combined.Outage = cmp.Or(combined.Outage, r.Outage)
		combined.Upkeep = cmp.Or(combined.Upkeep, r.Upkeep)
		combined.ZoneBytes += r.ZoneBytes
		combined.Bulk.merge(r.Bulk)
		combined.Recoveries = append(combined.Recoveries, r.Recoveries...)
		combined.Notes = append(combined.Notes, r.Notes...)
		combined.Void = append(combined.Void, r.Void...)
		if r.Part.Count == 0 {
			continue
		}
		if r.Part.Count != combined.Part.Count || !reflect.DeepEqual(r.Profile, p) || present[r.Part.Index] {
			return nil, fmt.Errorf("part %d/%d is given twice, or had other flags than the rest", r.Part.Index, r.Part.Count)
		}
		present[r.Part.Index] = true
		combined.Sent.merge(&r.Sent)
		combined.Answers.merge(&r.Answers)
	}
	for i := range combined.Part.Count {
		if !present[i] {
			combined.Missing = append(combined.Missing, i)
		}
	}
	if len(combined.Missing) > 0 {
		combined.Notes = append(combined.Notes, fmt.Sprintf("%d of %d records are missing: those parts' readings are in doubt, and the figures leave out their senders, subscribers and nodes",
			len(combined.Missing), combined.Part.Count))
	}
	return combined, nil
}

func (s *Sent) merge(other *Sent) {
	s.Outcomes.Merge(other.Outcomes)
	s.Resent += other.Resent
	s.Unsettled += other.Unsettled
	s.LongestHiddenMS = max(s.LongestHiddenMS, other.LongestHiddenMS)
	s.Acks.Merge(other.Acks)
	s.Lag.Merge(other.Lag)
	s.Contradictions = append(s.Contradictions, other.Contradictions...)
	for second, n := range other.Saved {
		s.Saved[second] += n
		s.Offered[second] += other.Offered[second]
	}
	maps.Copy(s.ByStation, other.ByStation)
	s.Exceptions = append(s.Exceptions, other.Exceptions...)
}

func (r *Record) claims(m *world) ([]audit.Claim, error) {
	queries := map[int]*audit.Query{}
	claims := make([]audit.Claim, len(r.Answers.Samples))
	for i, s := range r.Answers.Samples {
		if queries[s.Query] == nil {
			var err error
			q := r.Profile.query(m, s.Query)
			if queries[s.Query], err = audit.NewQuery(q.Request(), api.Registered{ID: q.ID}); err != nil {
				return nil, err
			}
		}
		claims[i] = audit.Claim{Query: queries[s.Query], Answer: s.Answer}
	}
	return claims, nil
}

// truth regenerates the readings that were sent, and leaves out those that were recorded as not saved.
func (r *Record) truth(m *world) audit.Truth {
	exceptions := map[[3]int]Exception{}
	for _, e := range r.Sent.Exceptions {
		exceptions[[3]int{e.Station, e.Second, e.Part}] = e
	}
	missing := make([]bool, max(1, r.Part.Count))
	for _, part := range r.Missing {
		missing[part] = true
	}
	source := r.Profile.source(m, r.Start)
	batches := sync.Pool{New: func() any { return new(load.StationSecond) }}
	box := m.City.Grid.Box
	return audit.Truth{
		First: int64(r.Start), End: int64(r.Start) + int64(r.Profile.Seconds),
		SouthWest: box.Min, NorthEast: box.Max, Rate: max(r.Profile.Rate, r.Profile.PeakRate),
		Second: func(unix int64, take func([]client.Reading, audit.CountedFrom)) {
			batch, second := batches.Get().(*load.StationSecond), reading.Second(unix)
			defer batches.Put(batch)
			for station := range m.City.Stations {
				for batch.Part = range r.Profile.parts() {
					batch.Reset(station, second)
					source(batch)
					e := exceptions[[3]int{station, int(second - r.Start), batch.Part}]
					e.Unlisted = e.Unlisted || missing[station%len(missing)]
					e.handOver(m.City, batch, r.Profile.sealSlackMS(), take)
				}
			}
		},
	}
}
