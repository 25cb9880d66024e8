//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// auditArchive waits until a span is archived, asks each standing query's question about it bin by bin, and adds the answers to the record.
func (r *run) auditArchive(ctx context.Context, fromMS, toMS int64) bool {
	const binMS = 1000 * binS
	request := api.HistoryRequest{FromMS: (fromMS/binMS + 1) * binMS, ToMS: toMS / binMS * binMS, StepS: binS}
	if !r.Archive || request.FromMS >= request.ToMS {
		return true
	}
	if !r.await(ctx, func(ctx context.Context) error { return r.isArchived(ctx, request.ToMS) }) {
		return false
	}
	for _, q := range r.standing {
		asked := q.Asked
		question := api.Question{Area: asked.Area, WidthM: asked.WidthM, Quantiles: asked.Quantiles, Epsilon: asked.Epsilon, MinSpeedMPS: asked.MinSpeedMPS, Measures: asked.Measures}
		question.FromMS, question.ToMS, question.StepS = request.FromMS, request.ToMS, request.StepS
		var answers []api.Answer
		present := r.await(ctx, func(ctx context.Context) error {
			_, err := r.retry(ctx, func(c *client.Client) (err error) { answers, err = c.AskPeriod(ctx, question, nil); return err })
			if missing := q.CheckPresent(answers); err == nil && missing != nil {
				return errors.New("in the archive, " + missing.String())
			}
			return err
		})
		if !present {
			return false
		}
		for i := range answers {
			answers[i].Query = q.ID
		}
		r.record.History(q.Query, request, answers)
		r.report.ArchivedBins += len(answers)
	}
	return true
}

func (r *run) isArchived(ctx context.Context, toMS int64) error {
	_, err := r.retry(ctx, func(c *client.Client) error {
		city, err := c.City(ctx)
		if err == nil && city.ArchivedMS < toMS {
			return fmt.Errorf("the archive has got to %d, and not to %d", city.ArchivedMS, toMS)
		}
		return err
	})
	return err
}
