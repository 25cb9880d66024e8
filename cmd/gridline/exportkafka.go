package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/gateway/export"
	"github.com/gridline/gridline/internal/kafka"
	"github.com/gridline/gridline/internal/load"
)

// toKafka is the export into a topic, which always goes on where that ends.
func (c *exportCommand) toKafka(ctx context.Context) error {
	connection, err := c.Broker.options()
	if err != nil {
		return err
	}
	sink, err := kafka.NewSink(c.Brokers, c.Topic, connection)
	if err != nil {
		return err
	}
	defer sink.Close()
	queries, err := c.followed(ctx)
	if err != nil {
		return err
	}
	done := showWaiting("Reading where the topic ends")
	latest, dueAfter, err := sink.Latest(ctx, queries, answeredWithin)
	for said := false; kafka.IsDown(err) && load.SleepUntil(ctx, time.Now().Add(time.Second)); said = true {
		if !said {
			fmt.Fprintf(os.Stderr, "Waiting for Kafka: %v\n", err)
		}
		latest, dueAfter, err = sink.Latest(ctx, queries, answeredWithin)
	}
	done()
	if err != nil {
		return fmt.Errorf("--topic %s: %w", c.Topic, err)
	}
	if !dueAfter.IsZero() {
		c.After, c.dueAfterMS = flags.Moment{}, dueAfter.UnixMilli()
	}
	sink.FitBatches(ctx)
	progress, written := export.ProgressAfter(slices.Collect(maps.Values(latest))), 0
	err = c.each(ctx, progress.LastEndMS, func(answers []api.Answer) error {
		const patience = 10 * time.Second
		defer time.AfterFunc(patience, func() { fmt.Fprintln(os.Stderr, "Kafka has taken no answer for 10 s. Waiting for it.") }).Stop()
		answers = progress.Rest(answers)
		if err := sink.Write(ctx, answers); err != nil {
			return fmt.Errorf("--topic %s: %w", c.Topic, err)
		}
		written += len(answers)
		return nil
	})
	if err != nil && ctx.Err() == nil {
		return err
	}
	return c.say(map[string]any{"topic": c.Topic, "answers": written}, "Wrote %d answers to the topic %s.", written, c.Topic)
}

// followed returns the queries of which the stream will have answers.
func (s *streamFlags) followed(ctx context.Context) (map[string]kafka.Followed, error) {
	apiClient, err := s.ProvideClient()
	if err != nil {
		return nil, err
	}
	defer apiClient.Close()
	all, err := apiClient.Queries(ctx)
	if err != nil {
		return nil, err
	}
	city, err := apiClient.City(ctx)
	if err != nil {
		return nil, err
	}
	labelled := all
	if s.Selector != "" {
		list, err := apiClient.FindQueries(ctx, client.Search{Selector: string(s.Selector)})
		labelled = list.Queries
		if err != nil {
			return nil, err
		}
	}
	named := func(q api.Registered) bool { return len(s.IDs) == 0 || slices.Contains(s.IDs, q.ID) }
	onlySegments := len(s.IDs) == 0 && (len(s.Segment) > 0 || s.Search != "" || s.Box != nil)
	followed := map[string]kafka.Followed{}
	add := func(q api.Registered) {
		followed[q.ID] = kafka.Followed{Created: time.UnixMilli(q.CreatedMS), Wait: time.Duration(max(q.GraceMS-city.GraceMS, 0)) * time.Millisecond}
	}
	for _, q := range labelled {
		if q.Network == "" && named(q) && !onlySegments {
			add(q)
		}
	}
	for _, q := range all {
		if q.Network == "" || !named(q) {
			continue
		}
		some, err := apiClient.FindPlaces(ctx, client.Search{Queries: []string{q.ID}, Selector: string(s.Selector), Segments: s.Segment, Text: s.Search, BBox: s.Box.degrees(), Limit: 1})
		if err != nil || len(some.Queries) > 0 { // If in doubt, it is looked for.
			add(q)
		}
	}
	return followed, nil
}
