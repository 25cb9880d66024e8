package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/gtfs"
)

// longestMeasuring is how long a run without a unit waits for vehicles to drive.
const longestMeasuring = 3 * time.Minute

// measure sends nothing. It polls until the vehicles' ways suggest a unit, prints the command to run, and fails, so that no script takes it for a bridge.
func (c *gtfsCommand) measure(ctx context.Context, bridge *gtfs.Bridge) error {
	fmt.Fprintln(os.Stderr, "Nothing is sent without --speed-unit. Measuring the feed's speeds against its positions.")
	ctx, cancel := context.WithTimeout(ctx, longestMeasuring)
	defer cancel()
	err := c.poll(ctx, bridge, func(poll gtfs.Poll) (done bool, _ error) {
		delete(poll.Skipped, gtfs.NoUnit)
		m := bridge.Measurement()
		line := fmt.Sprintf("%d steps measured", m.Steps)
		if len(poll.Skipped) > 0 {
			line += "; " + describePoll(poll, 0)
		}
		return m.IsTelling(), c.say(m, "%s  %s", time.Now().Format(time.TimeOnly), line)
	})
	if err != nil {
		return err
	}
	finding, flags := adviceOn(bridge.Measurement())
	if c.Class == "" {
		flags, finding = flags+" --class bus", finding+" Give another --class if the vehicles are not buses."
	}
	if len(c.Header) > 0 || c.Token != "" || c.Feed.RawQuery != "" || c.Feed.User != nil { // A log must not get the key.
		fmt.Fprintf(os.Stderr, "%s To send its readings, run this command again with:\n\n  %s\n\n", finding, flags)
	} else {
		fmt.Fprintf(os.Stderr, "%s To send its readings, run:\n\n  gridline %s %s\n\n", finding, shellWords(os.Args[1:]), flags)
	}
	return errors.New("nothing was sent: give --speed-unit")
}

// adviceOn says what was measured, and which flags that suggests.
func adviceOn(m gtfs.Measurement) (finding, flags string) {
	switch {
	case m.LacksSpeeds:
		return "The feed's vehicles drive, and state no speed other than 0.", "--derive-speed"
	case !m.IsTelling():
		return "Too few vehicles drove to show the unit. The standard's is mps, but many feeds have kmh or mph, so ask the agency.", "--speed-unit UNIT"
	}
	finding = fmt.Sprintf("In %d steps, the stated speeds were %.2f times the metres a second that the vehicles covered in a straight line.", m.Steps, m.Ratio)
	const bends = 1.05 // the factor by which a road is usually longer than the straight line
	for _, unit := range []struct {
		name, says string
		perMPS     float64
	}{{"mps", "That suggests m/s.", 1}, {"mph", "That suggests mph, or else knots.", 2.237}, {"kmh", "That suggests km/h.", 3.6}} {
		if math.Abs(math.Log(m.Ratio/bends/unit.perMPS)) <= math.Log(1.26) {
			return finding + " " + unit.says, "--speed-unit " + unit.name
		}
	}
	return finding + " That fits no unit well, and the vehicles may differ, so ask the agency.", "--speed-unit UNIT"
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

func shellWords(words []string) string {
	words = slices.Clone(words)
	for i, word := range words {
		if !plainWord.MatchString(word) {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}

// wrongUnitWarning is for speeds that were saved since some time, and that the ways now contradict.
func wrongUnitWarning(since, now time.Time) string {
	const layout = time.RFC3339
	return fmt.Sprintf("Some vehicles' speeds contradict --speed-unit, and are skipped from now on. Their earlier reports were saved as stated. "+
		"To hide that time from answers and history, with all other readings of it, run this with the groups that \"gridline status\" lists:\n\n  gridline mask GROUP... --from %s --to %s\n",
		since.UTC().Format(layout), now.Add(time.Second).UTC().Format(layout))
}
