package sim_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An eventLog is what happened in one seed, for whoever has to find out why it failed.
type eventLog struct {
	lines    []string
	violated string
	tally    tally
}

// A tally counts things by name.
type tally map[string]int

func (t tally) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&text, "\n%10d  %s", t[name], name)
	}
	return text.String()
}

func (c *cluster) logf(format string, args ...any) {
	if c.violated == "" {
		c.lines = append(c.lines, fmt.Sprintf("%8.3f  ", c.Elapsed().Seconds())+fmt.Sprintf(format, args...))
	}
}

// violation records a broken guarantee. The first one ends the event log, and the rest of the seed is cut short.
func (c *cluster) violation(format string, args ...any) {
	c.logf("VIOLATION "+format, args...)
	c.violated = cmp.Or(c.violated, fmt.Sprintf(format, args...))
}

// at is a time in Unix milliseconds as the event log gives it.
func at(millis int64) float64 { return float64(millis-sim.StartTime.Millis()) / 1000 }

// logOf returns a node's logger. The coordinators' decisions always go to the event log, and other nodes' lines only with -logs.
func (c *cluster) logOf(m *machine) *slog.Logger { return slog.New(logHandler{cluster: c, machine: m}) }

type logHandler struct {
	cluster *cluster
	machine *machine
	attrs   []slog.Attr
}

func (l logHandler) Enabled(_ context.Context, level slog.Level) bool {
	return *verbose || level >= slog.LevelError || l.machine.self.Role == view.Coordinator
}

func (l logHandler) Handle(_ context.Context, r slog.Record) error {
	r = r.Clone()
	r.AddAttrs(l.attrs...)
	line := l.machine.Name + ": " + r.Message
	for attr := range r.Attrs {
		line += " " + attr.String()
	}
	switch {
	case r.Level >= slog.LevelError && l.machine.self.Role != view.Station && !l.cluster.expectsError(r.Message):
		l.cluster.violation("%s", line)
	case r.Message != "leading" || l.machine.self.Role != view.Coordinator:
		l.cluster.logf("    %s", line)
	}
	if l.machine.self.Role == view.Coordinator {
		l.cluster.tally["coordinator: "+r.Message]++
	}
	return nil
}

func (l logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	l.attrs = slices.Concat(l.attrs, attrs)
	return l
}

func (l logHandler) WithGroup(string) slog.Handler { return l }

func describePlan(plan map[grid.Cell]view.CellPlan) string {
	var cells []string
	for _, cell := range slices.Sorted(maps.Keys(plan)) {
		text := fmt.Sprint("cell ", cell)
		for _, transfer := range plan[cell].Transfers {
			text += fmt.Sprintf(" %.2f to %d", transfer.Slots.Fraction(), transfer.To)
		}
		cells = append(cells, text)
	}
	return cmp.Or(strings.Join(cells, "; "), "none")
}

// payloads matches the bytes and the empty fields in a message's JSON.
var payloads = regexp.MustCompile(`"[A-Za-z0-9+/=]{24,}"|"\w+":(null|false|0),?`)

func describe(m wire.Message) string {
	text, _ := json.Marshal(m)
	return fmt.Sprintf("%T%s", m, strings.ReplaceAll(string(payloads.ReplaceAll(text, nil)), `"`, ""))
}
