//go:build linux

package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// The stadium empties for surgeSeconds out of every surgeEvery.
	surgeEvery, surgeSeconds = 50, 14
	// One reading in so many is held up on its way, until about the time of its seal.
	stragglerOneIn = 50
	// So many settled readings are kept, of which some are sent again each second to see whether their verdict stands.
	doubtedKept, doubtedEachSecond = 4000, 200
)

// vehicles send the readings.
type vehicles struct {
	*town
	sender    *load.Sender
	again     *client.Sender
	first     reading.Second
	givenUpMS atomic.Int64 // readings from before it may have been in a log that was replaced

	mu      sync.Mutex
	doubted []client.Reading
}

func newVehicles(t *town) (v *vehicles, err error) {
	var urls []string
	for _, s := range t.run.city.Stations {
		urls = append(urls, t.run.cluster.Node(s.ID.Name()).HTTP)
	}
	options := client.SendOptions{Token: t.run.options.Token, TLS: t.run.options.TLS}
	v = &vehicles{town: t, sender: load.NewSender(load.NewTarget(t.run.city, urls), options), first: reading.SecondOf(time.Now().UnixMilli()) + 2}
	v.sender.NoBackoff = true // the promises must not depend on senders that back off
	if v.again, err = client.NewSender(urls, options); err != nil {
		return nil, err
	}
	return v, v.sender.Connect(nil)
}

func (v *vehicles) drive() {
	defer v.sender.Close()
	v.sender.Run(v.leave, load.Load{Source: v.fill, First: v.first, End: load.Forever, Done: v.note})
}

func (v *vehicles) fill(lot *load.StationSecond) {
	start := lot.Second - (lot.Second-v.first)%surgeEvery + 2
	load.Synthetic(v.model, func() traffic.Surge { return traffic.Surge{Start: start, End: start + surgeSeconds} })(lot)
	seal := 1000 + v.run.city.GraceMS
	for i := 0; i < len(lot.Readings); i += stragglerOneIn {
		lot.ReceivedMS[i] = uint16(seal - 300 + int((lot.Readings[i].Vehicle+uint64(lot.Second))*37%600))
	}
}

func (v *vehicles) note(lot *load.StationSecond) {
	for i, fate := range lot.Statuses {
		for verdict := range client.ReadingStatus(8) {
			if fate.Has(verdict) {
				v.told(lot.Readings[i], verdict)
			}
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for range min(len(lot.Readings), 20) {
		v.doubted = append(v.doubted, lot.Readings[rand.IntN(len(lot.Readings))])
	}
	v.doubted = v.doubted[max(0, len(v.doubted)-doubtedKept):]
}

// told records a verdict. A fate must be known throughout the resend horizon, unless an operator has given up a log.
func (v *vehicles) told(r client.Reading, verdict client.ReadingStatus) {
	if v.record.Verdict(r, verdict); verdict != client.Expired || r.Time < v.givenUpMS.Load() {
		return
	}
	if age := time.Since(time.UnixMilli(r.Time)); age < time.Duration(v.run.city.ResendHorizonS-1)*time.Second {
		v.run.breach(ForgottenFate, "the reading at %d from %d, %d was called expired after %.1f s", r.Time, r.Position.X, r.Position.Y, age.Seconds())
	}
}

// askAgain resends readings from before the latest faults. One that was saved must not now be late, nor the reverse.
func (v *vehicles) askAgain() {
	defer v.again.Close()
	for sleep(v.leave, time.Second) {
		var readings []client.Reading
		v.mu.Lock()
		for range min(len(v.doubted), doubtedEachSecond) {
			readings = append(readings, v.doubted[rand.IntN(len(v.doubted))])
		}
		v.mu.Unlock()
		for _, r := range readings {
			v.record.Verdict(r, client.Unknown)
		}
		ctx, cancel := context.WithTimeout(v.leave, time.Second)
		verdicts, _ := v.again.Send(ctx, slices.Clone(readings))
		cancel()
		for i, verdict := range verdicts {
			v.told(readings[i], verdict)
		}
	}
}
