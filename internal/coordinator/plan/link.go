package plan

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// If the city file states the width of the link to the centre, a second's frames should cross it in half a second.
// Speculative frames leave before the seal, so the grace hides most of that time. The planner adds up what the frames
// take in each form, and chooses the first that fits: plain, compact, or panes that spend ever more of the queries' bounds.

const (
	linkTime = 0.5 // seconds

	// About the bytes that a reading takes in a plain and in a compact frame, and that an entry takes in a pane.
	plainBytes, compactBytes, entryBytes = 4.2, 1.0, 1.0

	// While the groups have fewer than quietReadings a second each, the link is made ready for expectedReadings.
	// A smaller form costs little CPU then, and a change of form would come seconds too late when traffic begins.
	quietReadings, expectedReadings = 100, 5000
)

type linkReport struct {
	wire.LinkLoad
	at time.Duration
}

// RecordLink takes a merger's report.
func (p *Planner) RecordLink(now time.Duration, merger string, load wire.LinkLoad) {
	maps.DeleteFunc(p.links, func(_ string, r linkReport) bool { return now-r.at > limits.LoadStaleAfter })
	p.links[merger] = linkReport{load, now}
	for _, e := range load.Entries {
		if g := p.groups[e.Home]; g != nil {
			g.entries = float64(e.Entries)
		}
	}
}

// An option is one way for all groups to deliver, and the bytes a second that it takes.
type option struct {
	view.Delivery
	bytes float64
}

// options returns the forms of delivery that the mode allows, from the largest to the
// smallest, and the readings a second for which their sizes are estimated.
func (p *Planner) options() (options []option, readings float64) {
	most := p.settings.ErrorBudget
	for _, d := range []view.Delivery{
		{Form: view.Plain}, {Form: view.Compact},
		{Form: view.Panes, ErrorBudget: most / 4}, {Form: view.Panes, ErrorBudget: most / 2}, {Form: view.Panes, ErrorBudget: most},
	} {
		if d.Form <= p.settings.Mode.smallestForm() {
			options = append(options, option{Delivery: d})
		}
	}
	for _, g := range p.ordered {
		readings += g.readings
	}
	quiet := readings < float64(quietReadings*len(p.ordered))
	if quiet {
		readings = float64(expectedReadings * len(p.ordered))
	}
	for _, g := range p.ordered {
		own := g.readings
		if quiet {
			own = expectedReadings
		}
		for i := range options {
			options[i].bytes += frameBytes(options[i].Delivery, own, g.entries)
		}
	}
	return options, readings
}

// frameBytes is what one group takes of the link in a second.
func frameBytes(d view.Delivery, readings, entries float64) float64 {
	switch {
	case d.Form == view.Plain:
		return 2 * plainBytes * readings // each merger is sent its own copy
	case d.ErrorBudget == 0 || entries == 0:
		return compactBytes * readings
	}
	return min(compactBytes*readings, entryBytes*entries/d.ErrorBudget) // a station sends whichever is smaller
}

// choose returns the index of the first option that fits the link, or else of the last.
func (p *Planner) choose(options []option) int {
	for i, o := range options {
		if p.city.CentreMbit == 0 || mbit(o.bytes) <= linkTime*p.city.CentreMbit {
			return i
		}
	}
	return len(options) - 1
}

func (p *Planner) sharedDelivery() view.Delivery {
	options, _ := p.options()
	i := p.choose(options)
	d := options[i].Delivery
	if i > 0 {
		d.Reason = fmt.Sprintf("the link to the centre has %g Mbit/s, and %s frames would take %.0f", p.city.CentreMbit, options[d.Form-1].Form, mbit(options[d.Form-1].bytes))
	}
	return d
}

func mbit(bytes float64) float64 { return math.Round(bytes*8/1e4) / 100 }

// Link describes the link for the API.
func (p *Planner) Link(now time.Duration) api.Link {
	options, readings := p.options()
	link := api.Link{WidthMbit: p.city.CentreMbit, Readings: int(readings)}
	for _, o := range options {
		link.Options = append(link.Options, api.LinkOption{Form: o.Form.String(), ErrorBudget: o.ErrorBudget, Mbit: mbit(o.bytes)})
	}
	link.Options[p.choose(options)].Chosen = true
	bytes := 0
	for _, r := range p.links {
		if now-r.at <= limits.LoadStaleAfter {
			bytes += r.Bytes
		}
	}
	link.Mbit = mbit(float64(bytes))
	return link
}

// Deliveries lists for the API the groups whose frames are packed, by the plan or by a merger's own choice.
func (p *Planner) Deliveries(now time.Duration) []api.Delivery {
	deliveries := []api.Delivery{}
	mergers := slices.Sorted(maps.Keys(p.links))
	for _, g := range p.ordered {
		d := p.view.DeliveryOf(g.id)
		for _, merger := range mergers {
			r := p.links[merger]
			i, chose := slices.BinarySearchFunc(r.Smaller, g.id, func(f wire.GroupForm, id city.StationID) int { return cmp.Compare(f.Group, id) })
			if chose && r.Smaller[i].Form >= d.Form && now-r.at <= limits.LoadStaleAfter {
				d.Form, d.Reason = r.Smaller[i].Form, "the send window kept running out on the way to "+merger
				if d.Form == view.Panes {
					d.ErrorBudget = d.MaxErrorBudget
				}
			}
		}
		if d.Form != view.Plain {
			deliveries = append(deliveries, api.Delivery{Station: int32(g.id), Form: d.Form.String(), ErrorBudget: d.ErrorBudget, Reason: d.Reason})
		}
	}
	return deliveries
}
