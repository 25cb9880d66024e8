package link

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	probedStations = 100
	roundTimeout   = 3 * time.Second
	// Probes start small, so that they do not fill a very narrow link. They grow until they wait for
	// narrowWait, which is more than a busy machine adds, or until they have fullBytes for each station there is.
	firstPadding = 256
	maxGrowth    = 4
	fullBytes    = 12 << 10
	narrowWait   = 120 * time.Millisecond
	// Whatever else delays a probe makes the link look narrower, so the best of some rounds counts.
	measuredRounds = 2
	// A narrow link is checked after this long, if it has room for that, by probes that should wait for checkWait.
	checkAfter = 20 * time.Second
	checkWait  = 40 * time.Millisecond
	// A shorter silence may be the death of the other merger, and leaves little to fetch.
	cutSeconds = 4
)

// A prober measures the width before there is traffic to show it. By the time that delays
// could be acted on, some seconds of plain frames would be in the queue, and every answer late.
//
// In a round, some stations each send one probe at the same moment. The middle one to arrive has waited
// for half of the bytes. The first round has no padding, and gives the stations' baselines.
type prober struct {
	width     int  // as in wire.LinkLoad
	doubted   bool // it had a width, which has been forgotten
	postponed bool // until frames come on time again
	quiet     int  // silent seconds in a row
	probeAt   time.Duration
	widths    []int // that the rounds of this measurement have given

	round    uint64
	padding  int
	checking bool // the round is only to show whether the known width still holds
	asked    int  // 0 if no round is under way
	waits    []time.Duration
	stalled  time.Duration
	deadline time.Duration
}

// Probed takes a station's probe.
func (l *Link) Probed(now node.Now, station string, m *wire.Probe) {
	if waited := l.waited(now, station, m.Sent); m.Round == l.round && l.asked > 0 {
		l.waits = append(l.waits, waited)
	}
}

// checkWidth forgets a width that the live frames contradict. It does so too after a cut, when
// the link may be another one, and a minute's frames are about to be fetched across it.
func (l *Link) checkWidth(now node.Now, last second) {
	if l.quiet++; !last.silent {
		l.quiet = 0
	}
	slow := millis(last.SealedMS) > limits.SlowDelay
	if l.width == wire.WideLink && (slow || l.quiet >= cutSeconds) || l.narrow() && last.bytes > 1.5*float64(l.width) {
		l.width = 0
		l.doubted = true
		l.probeAt = now.Mono
	}
	l.postponed = l.doubted && (slow || last.silent)
}

func (l *Link) probe(now node.Now, stations func() []string) {
	switch {
	case l.asked == 0:
		if l.width != wire.WideLink && now.Mono >= l.probeAt && !l.postponed && l.delay <= limits.CalmDelay {
			l.widths = nil
			l.beginRound(now, stations(), 0)
		}
	case 4*len(l.waits) >= 3*l.asked: // some stations may be down
		l.endRound(now, stations())
	case now.Mono >= l.deadline && 2*len(l.waits) > l.asked:
		l.endRound(now, stations())
	case now.Mono >= l.deadline:
		l.asked = 0
	}
}

func (l *Link) beginRound(now node.Now, stations []string, padding int) {
	l.round++
	l.padding = padding
	l.asked = min(len(stations), probedStations)
	l.waits = l.waits[:0]
	l.prober.stalled = 0
	l.deadline = now.Mono + roundTimeout
	failed := 0
	for i := range l.asked {
		if !l.env.Send(stations[i*len(stations)/l.asked], &wire.ProbeRequest{Round: l.round, Bytes: padding}) {
			failed++
		}
	}
	if 4*failed > l.asked && padding == 0 {
		l.deadline = now.Mono + roundTimeout/10 // they may be starting
	}
}

func (l *Link) endRound(now node.Now, stations []string) {
	slices.Sort(l.waits)
	ahead := (l.asked + 1) / 2
	waited := max(l.waits[ahead-1]-l.prober.stalled, time.Millisecond)
	full := min(fullBytes*len(stations)/l.asked, limits.ProbeBytes)
	checked := l.checking
	l.checking = false
	switch {
	case l.padding == 0 && l.narrow():
		l.checking = true
		l.beginRound(now, stations, min(1+int(float64(l.width)*checkWait.Seconds())/ahead, full))
	case l.padding == 0:
		l.beginRound(now, stations, firstPadding)
	case checked && waited > checkWait/2:
		l.setWidth(now, l.width)
	case waited < narrowWait && l.padding >= full:
		l.setWidth(now, wire.WideLink)
	case waited < narrowWait:
		growth := min(1.3*float64(narrowWait)/float64(waited), maxGrowth)
		l.beginRound(now, stations, min(1+int(growth*float64(l.padding)), full))
	default:
		if l.widths = append(l.widths, int(float64(ahead*l.padding)/waited.Seconds())); len(l.widths) < measuredRounds {
			l.beginRound(now, stations, l.padding)
		} else {
			l.setWidth(now, slices.Max(l.widths))
		}
	}
}

func (l *Link) setWidth(now node.Now, width int) {
	if width != wire.WideLink && l.width == 0 {
		l.rate = float64(width) / 8
	}
	l.width = width
	l.doubted = false
	l.asked = 0
	l.probeAt = now.Mono + checkAfter
}

// narrow reports whether the probe found a width.
func (p *prober) narrow() bool { return p.width > 0 && p.width != wire.WideLink }
