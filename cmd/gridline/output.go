package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"text/tabwriter"
	"time"
)

// jsonFlag chooses between output for programs and for people.
type jsonFlag struct {
	JSON bool `help:"Print JSON, as the API gives it."`
}

// print writes v as a line of JSON, or else calls forPeople with a table whose cells end in tabs.
func (f jsonFlag) print(v any, forPeople func(table *tabwriter.Writer)) error {
	if f.JSON {
		return json.NewEncoder(os.Stdout).Encode(v)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	forPeople(table)
	return table.Flush()
}

// say writes v as a line of JSON, or else a sentence.
func (f jsonFlag) say(v any, format string, args ...any) error {
	return f.print(v, func(w *tabwriter.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// showWaiting says every few seconds what is taking so long, until done is called.
func showWaiting(what string) (done func()) {
	began := time.Now()
	ticker := time.NewTicker(3 * time.Second)
	ended := make(chan struct{})
	go func() {
		for {
			select {
			case <-ticker.C:
				fmt.Fprintf(os.Stderr, "%s: %.0f s so far ...\n", what, time.Since(began).Seconds())
			case <-ended:
				return
			}
		}
	}()
	return func() { close(ended) }
}

// unitFlag chooses the unit of the speeds that people type and read.
type unitFlag struct {
	Unit string `env:"GRIDLINE_UNIT" enum:"kmh,mph,mps" default:"kmh" help:"Unit of speeds: kmh, mph or mps. JSON is always in m/s."`
}

var speedUnits = map[string]struct {
	name   string
	perMPS float64
}{"kmh": {"km/h", 3.6}, "mph": {"mph", 3600 / 1609.344}, "mps": {"m/s", 1}}

func (f unitFlag) toMPS(speed float64) float64 { return speed / speedUnits[f.Unit].perMPS }
func (f unitFlag) fromMPS(mps float64) float64 { return mps * speedUnits[f.Unit].perMPS }

// hundredths rounds a speed as a reading is rounded.
func hundredths(mps float64) float64 { return math.Round(100*mps) / 100 }

func (f unitFlag) allToMPS(speeds []float64) (mps []float64) {
	for _, speed := range speeds {
		mps = append(mps, f.toMPS(speed))
	}
	return mps
}

func (f unitFlag) speed(mps float64) string {
	return fmt.Sprintf("%.1f %s", f.fromMPS(mps), speedUnits[f.Unit].name)
}

// counted puts a number before the noun that suits it.
func counted(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}

func timeOfDay(ms int64) string { return localTime(ms).Format(time.TimeOnly) }

func percentileName(quantile float64) string { return fmt.Sprintf("p%.10g", 100*quantile) }
