package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway/export"
)

type exportCommand struct {
	Out string `short:"o" required:"" type:"path" placeholder:"FILE" help:"The file to write: answers.csv or answers.parquet."`
	streamFlags
	jsonFlag
}

func (*exportCommand) Help() string {
	return `It records until --for, --count or Ctrl-C ends it, and skips no window if a gateway fails meanwhile. Example:

  gridline export harbor -o rush-hour.parquet --after 5m --for 2h`
}

func (c *exportCommand) Run(ctx context.Context) error {
	format, known := export.Formats[strings.TrimPrefix(filepath.Ext(c.Out), ".")]
	if !known {
		return fmt.Errorf("--out: %s ends in neither .csv nor .parquet", c.Out)
	}
	// An older file of the same name is replaced only by a whole one that has something in it.
	file, err := os.Create(c.Out + ".partial")
	if err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	table, written, shownAt := format.New(file), 0, time.Now()
	stopped := c.each(ctx, func(a client.Answer) error {
		if written++; time.Since(shownAt) > 10*time.Second {
			shownAt = time.Now()
			fmt.Fprintf(os.Stderr, "%d answers so far, up to %s. Ctrl-C finishes the file.\n", written, timeOfDay(a.EndMS))
		}
		return table.Write(&a)
	})
	if err := errors.Join(table.Close(), file.Close()); err != nil {
		return err
	}
	if written == 0 && stopped != nil {
		return errors.Join(stopped, os.Remove(file.Name()))
	}
	if err := errors.Join(stopped, os.Rename(file.Name(), c.Out)); err != nil {
		return err
	}
	return c.say(map[string]any{"file": c.Out, "answers": written}, "Wrote %d answers to %s.", written, c.Out)
}
