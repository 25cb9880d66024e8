package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/gateway/export"
)

// answeredWithin allows for the windows that had ended when an export began, but had no answer yet.
const answeredWithin = 10 * time.Second

type exportCommand struct {
	Out       string `short:"o" xor:"to" type:"path" placeholder:"FILE" help:"The file to write: answers.csv or answers.parquet."`
	Topic     string `xor:"to,afresh" help:"In place of a file: a Kafka topic, which gets each answer as JSON. It always goes on where the topic ends."`
	Resume    bool   `xor:"existing" help:"If the file exists, go on from each query's last window in it."`
	Overwrite bool   `xor:"existing,afresh" help:"If the file exists, start it afresh."`
	streamFlags
	kafkaFlags
	jsonFlag
}

func (*exportCommand) Help() string {
	return `It records until --for, --count or Ctrl-C ends it, and skips no window if a gateway fails meanwhile. Examples:

  gridline export harbor -o rush-hour.parquet --after 5m --for 2h
  gridline export streets --topic speeds --brokers kafka-1:9092

A kill loses nothing that was received. A Parquet file is brought up to date from time to time; until it is finished, all its rows are also in FILE` + export.LogSuffix + `.
Windows that the gateways no longer keep, after five minutes, become a gap.

An export to Kafka needs the rights to write and to read the topic, and waits while Kafka is down. Run one for each query and topic:
a second would repeat the messages, as may a restart soon after partitions were added.`
}

func (c *exportCommand) Validate() error {
	if c.Out+c.Topic == "" {
		return errors.New("give --out FILE, or --topic for Kafka")
	}
	return nil
}

func (c *exportCommand) Run(ctx context.Context) error {
	if err := c.chooseZoneOf(ctx, &c.Cluster); err != nil {
		return err
	}
	c.columns = true
	if c.Topic != "" {
		return c.toKafka(ctx)
	}
	file, err := c.open(ctx)
	if err != nil {
		return err
	}
	if c.TZ != "" {
		file.WriteTimesIn(localZone())
	}
	// A query that has no row yet starts where the file does. A later --after would leave a hole.
	if file.FirstEndMS != 0 {
		c.After, c.dueAfterMS = flags.Moment{}, file.FirstEndMS-1
	} else if !file.EmptyAt.IsZero() && c.After == (flags.Moment{}) {
		c.dueAfterMS = file.EmptyAt.Add(-answeredWithin).UnixMilli()
	}
	written := 0
	shownAt := time.Now()
	stopped := c.each(ctx, file.LastEndMS, func(answers []api.Answer) error {
		written += len(answers)
		if time.Since(shownAt) > 10*time.Second {
			shownAt = time.Now()
			fmt.Fprintf(os.Stderr, "%d answers so far, up to %s. Ctrl-C finishes the file.\n", written, timeOfDay(answers[len(answers)-1].EndMS))
		}
		return file.Write(answers...)
	})
	done := showWaiting("Finishing " + c.Out)
	err = file.Close()
	done()
	if err := cmp.Or(stopped, err); err != nil {
		return err
	}
	return c.say(map[string]any{"file": c.Out, "answers": written}, "Wrote %d answers to %s.", written, c.Out)
}

// open tries the stream first, so that a misspelt id or a wrong token neither creates a file nor overwrites one.
// A query of which the file has rows is not misspelt, even if it has been deleted since.
func (c *exportCommand) open(ctx context.Context) (*export.Recording, error) {
	err := c.try(ctx, c.IDs)
	if err == nil {
		return c.record()
	} else if client.StatusOf(err) != http.StatusNotFound || !c.Resume || !export.Exists(c.Out) {
		return nil, err
	}
	file, err := c.record()
	if err != nil {
		return nil, err
	}
	if others := slices.DeleteFunc(slices.Clone(c.IDs), func(id string) bool { return file.LastEndMS[id] != 0 }); len(others) > 0 {
		if err := c.try(ctx, others); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

func (c *exportCommand) try(ctx context.Context, ids []string) error {
	stream := c.streamFlags
	stream.IDs = ids
	trial, err := stream.subscribe(ctx, nil)
	if err == nil {
		trial.Close()
	}
	return err
}

func (c *exportCommand) record() (*export.Recording, error) {
	mode := export.Refuse
	if c.Resume {
		mode = export.Resume
	} else if c.Overwrite {
		mode = export.Overwrite
	}
	file, err := export.Record(c.Out, mode)
	if errors.Is(err, export.ErrExists) {
		return nil, fmt.Errorf("--out %s: %w; add --resume to go on where it ends, or --overwrite to start it afresh", c.Out, err)
	} else if err != nil {
		return nil, fmt.Errorf("--out %s: %w", c.Out, err)
	}
	return file, nil
}
