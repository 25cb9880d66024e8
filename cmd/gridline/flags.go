package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
)

// clusterFlags say how a command finds a running cluster.
type clusterFlags struct {
	API       []string `env:"GRIDLINE_API" placeholder:"URL" group:"Finding the cluster" help:"Gateways' URLs. By default those in the cluster.json of --dir."`
	Token     string   `env:"GRIDLINE_TOKEN" group:"Finding the cluster" help:"Your token. By default the root token in the cluster.json of --dir. Others on this machine can read a flag, so prefer the variable or a file."`
	TokenFile []byte   `env:"GRIDLINE_TOKEN_FILE" type:"filecontent" placeholder:"FILE" group:"Finding the cluster" help:"A file that holds your token."`
	CA        string   `env:"GRIDLINE_CA" type:"path" placeholder:"FILE" group:"Finding the cluster" help:"Certificate of the cluster's authority, for https."`
	Dir       string   `env:"GRIDLINE_DIR" default:"gridline-data" type:"path" group:"Finding the cluster" help:"Folder of a cluster that runs on this machine."`
}

func (f *clusterFlags) options() (client.Options, error) {
	m := &cluster.Manifest{API: f.API}
	if len(f.API) == 0 {
		var err error
		if m, err = cluster.ReadManifest(f.Dir); errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("no cluster runs in %s: start one with \"gridline demo\" or \"gridline up\", or name one with --api or --dir", f.Dir)
		}
		if err != nil {
			return client.Options{}, err
		}
	}
	m.Token, m.CA = cmp.Or(f.Token, strings.TrimSpace(string(f.TokenFile)), m.Token), cmp.Or(f.CA, m.CA)
	return m.Options()
}

func (f *clusterFlags) connect() (*client.Client, error) {
	o, err := f.options()
	if err != nil {
		return nil, err
	}
	return client.New(o)
}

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
	began, ticker, ended := time.Now(), time.NewTicker(3*time.Second), make(chan struct{})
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

func (f unitFlag) speed(mps float64) string {
	return fmt.Sprintf("%.1f %s", f.fromMPS(mps), speedUnits[f.Unit].name)
}

func timeOfDay(ms int64) string { return time.UnixMilli(ms).Format(time.TimeOnly) }

func percentileName(quantile float64) string { return fmt.Sprintf("p%.10g", 100*quantile) }

// A span is a whole number of seconds, typed as 90, 90s or 1m30s.
type span int

func (s *span) UnmarshalText(text []byte) error {
	d, err := time.ParseDuration(string(text))
	if err != nil {
		d, err = time.ParseDuration(string(text) + "s")
	}
	if err != nil || d < 0 || d%time.Second != 0 {
		return fmt.Errorf("%q is not a whole number of seconds, such as 90s or 15m", text)
	}
	*s = span(d / time.Second)
	return nil
}

// A moment is a time in Unix milliseconds, typed as a span before now, a time of day, or RFC 3339. Zero is none.
type moment int64

func (m *moment) UnmarshalText(text []byte) error {
	now := time.Now()
	at, err := time.Parse(time.RFC3339, string(text))
	if ago, notSpan := time.ParseDuration(string(text)); notSpan == nil {
		at, err = now.Add(-ago.Abs()), nil
	} else if err != nil {
		at, err = time.ParseInLocation(time.DateTime, now.Format(time.DateOnly)+" "+string(text), time.Local)
	}
	if err != nil {
		return fmt.Errorf("%q is not a time: say how long ago (10m), a time today (17:30:00), or 2027-03-01T17:30:00Z", text)
	}
	*m = moment(at.Unix() * 1000)
	return nil
}
