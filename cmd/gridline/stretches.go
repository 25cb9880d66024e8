package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/streets"
)

// roadFlags are shared by the commands that watch many stretches of road.
type roadFlags struct {
	Percentiles []percentile   `short:"p" default:"50,85" help:"Percentiles, each from 0 to 100."`
	Window      flags.Duration `short:"w" default:"5m" help:"Length of the window."`
	Refresh     flags.Duration `short:"r" default:"10s" help:"Time between answers."`
	Epsilon     float64        `default:"0.01" help:"Rank error allowed: 0.01 lets p85 be anything from p84 to p86. 0 is exact."`
	MinCount    uint64         `placeholder:"N" help:"Withhold answers over fewer readings."`
	Prefix      string         `help:"Goes before each id, so that a stretch can have a second query."`
	labelFlag
	graceFlag
	jsonFlag
	flags.Cluster
}

// stretchFlags are for stretches that each get a corridor.
type stretchFlags struct {
	Width      float64 `placeholder:"METRES" help:"Width of the corridors. By default 30."`
	NoHeadings bool    `help:"Count traffic whichever way it goes, for a feed that has no headings."`
	roadFlags
}

// A stretchSummary is what the commands that register stretches print.
type stretchSummary struct {
	Registered int `json:"registered"`
	Existing   int `json:"existing"`
	Outside    int `json:"outside"`
	Outdated   int `json:"outdated"` // earlier queries whose corridors are no longer right
}

// A stretchSet is stretches that are measured in the same way.
type stretchSet struct {
	stretches []streets.Stretch
	measures  api.Measures
	labels    map[string]string
}

// existing returns the queries whose ids have the prefix, by the rest of their ids. They are left as they are, so a run that was cut short can be repeated.
func (f *stretchFlags) existing(ctx context.Context, apiClient *client.Client) (map[string]api.Registered, error) {
	queries, err := apiClient.Queries(ctx)
	byID := map[string]api.Registered{}
	for _, q := range queries {
		if id, ok := strings.CutPrefix(q.ID, f.Prefix); ok {
			byID[id] = q
		}
	}
	return byID, err
}

// linesOf returns the centre of a query's corridor, if it has one.
func linesOf(q api.Registered) (lines []streets.Line) {
	switch q.Area.Type { // a gateway has checked the coordinates
	case "LineString":
		lines = make([]streets.Line, 1)
		_ = json.Unmarshal(q.Area.Coordinates, &lines[0])
	case "MultiLineString":
		_ = json.Unmarshal(q.Area.Coordinates, &lines)
	}
	return lines
}

// register makes a query for each stretch that is in the city, and counts them.
func (f *stretchFlags) register(ctx context.Context, apiClient *client.Client, told *stretchSummary, sets ...stretchSet) error {
	const batch, batchesAtOnce = 2000, 4
	place, err := apiClient.City(ctx)
	if err != nil {
		return err
	}
	template := api.Collection{IDPrefix: f.Prefix, WindowS: int(f.Window), RefreshS: int(f.Refresh), Epsilon: f.Epsilon, MinCount: f.MinCount}
	template.Quantiles = quantilesOf(f.Percentiles)
	if template.GraceMS, err = f.graceMS(ctx, apiClient); err != nil {
		return err
	}
	defer showWaiting("Registering the queries")()
	var registered atomic.Int64
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(batchesAtOnce)
	for _, set := range sets {
		var inside []streets.Stretch
		for _, s := range set.stretches {
			if slices.ContainsFunc(s.Parts, func(part streets.Line) bool { return reachesInto(part, place.BBox) }) {
				inside = append(inside, s)
			} else {
				told.Outside++
			}
		}
		template.Measures, template.Labels = set.measures, labels.Merge(set.labels, f.Label)
		for part := range slices.Chunk(inside, batch) {
			collection := streets.Collection(template, part)
			if f.NoHeadings {
				collection.Direction = ""
			}
			calls.Go(func() error {
				err := putPatiently(ctx, apiClient, collection)
				if err == nil {
					registered.Add(int64(len(part)))
				}
				return err
			})
		}
	}
	err = calls.Wait()
	told.Registered += int(registered.Load())
	if err != nil {
		return fmt.Errorf("after %d queries: %w", told.Registered, err)
	}
	if told.Registered+told.Existing == 0 && told.Outside > 0 {
		return fmt.Errorf("all %d stretches are outside the city, whose box is %v", told.Outside, place.BBox)
	}
	return nil
}

// report prints what was registered, and a line for each note.
func (f *stretchFlags) report(told stretchSummary, notes []string) error {
	words := fmt.Sprintf("Registered %d queries, one for each stretch in each direction.", told.Registered)
	if told.Existing > 0 {
		words += fmt.Sprintf(" %d more were there already.", told.Existing)
	}
	if told.Outside > 0 {
		words += fmt.Sprintf(" %d stretches are outside the city.", told.Outside)
	}
	return f.say(told, "%s", strings.Join(slices.Concat([]string{words}, notes, []string{"To find one: gridline query list --search NAME"}), "\n"))
}

// reachesInto looks at each segment, as a gateway does, since a line may bend round a corner of the box.
func reachesInto(line streets.Line, box [4]float64) bool {
	for i := 1; i < len(line); i++ {
		if b := line[i-1 : i+1].Bounds().Degrees(); b[0] <= box[2] && b[2] >= box[0] && b[1] <= box[3] && b[3] >= box[1] {
			return true
		}
	}
	return false
}

// putPatiently sends a collection again if there was no room for it, since new queries count with a generous estimate at first.
func putPatiently(ctx context.Context, apiClient *client.Client, collection api.Collection) error {
	for tries := 1; ; tries++ {
		_, err := apiClient.PutCollection(ctx, collection)
		if client.StatusOf(err) != http.StatusTooManyRequests || tries == 4 || !load.SleepUntil(ctx, time.Now().Add(2*time.Second)) {
			return err
		}
	}
}
