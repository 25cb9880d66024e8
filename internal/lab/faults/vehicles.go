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
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/acks"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// Traffic surges for surgeSeconds out of every surgeEvery.
	surgeEvery, surgeSeconds = 50, 14
	// One reading in stragglerOneIn is delayed until about the time of its seal.
	stragglerOneIn = 50
	// In a city with a late_s, one in lateOneIn is up to latestMS late.
	lateOneIn, latestMS = 5, 10_000
	// resendPoolSize readings that were already sent are kept. Each second, resentEachSecond of them are sent again,
	// to check that their status does not change.
	resendPoolSize, resentEachSecond = 4000, 200
)

// vehicles send the readings.
type vehicles struct {
	*workload
	sender       *load.Sender
	resender     *client.Sender
	first        reading.Second
	calm         atomic.Bool  // there is no surge meanwhile
	givenUpMS    atomic.Int64 // when an operator last gave seconds up
	lostBeforeMS atomic.Int64 // readings older than this may have been in a lost log, so their statuses may be forgotten

	mu       sync.Mutex
	toResend []client.Reading
}

func newVehicles(t *workload) (v *vehicles, err error) {
	var urls []string
	for _, s := range t.run.city.Stations {
		urls = append(urls, t.run.cluster.Node(s.ID.Name()).HTTP)
	}
	options := client.SendOptions{Token: t.run.options.Token, TLS: t.run.options.TLS}
	options.ReportGrace, options.NoHeadingFill = true, true
	options.NoRetryBudget = true // the promises must not depend on senders that hold back
	v = &vehicles{workload: t, sender: load.NewSender(load.NewTarget(t.run.city, urls), options), first: reading.SecondOf(time.Now().UnixMilli()) + 2}
	if v.resender, err = client.NewSender(urls, options); err != nil {
		return nil, err
	}
	return v, v.sender.Connect(context.Background(), nil)
}

func (v *vehicles) drive() {
	defer v.sender.Close()
	v.sender.Run(v.clientContext, load.Load{Source: v.fill, First: v.first, End: load.Forever, Done: v.recordStatuses})
	// A writer whose clock is ahead states cut-offs that are yet to come.
	if hidden := v.sender.Totals().LongestHiddenMS; hidden > audit.CountedWithinMS && !v.run.movedAClock.Load() {
		v.run.violation(audit.Hidden, "a reading counted only from %d ms after its acknowledgement", hidden)
	}
}

func (v *vehicles) fill(batch *load.StationSecond) {
	start := batch.Second - (batch.Second-v.first)%surgeEvery + 2
	surge := traffic.Surge{Start: start, End: start + surgeSeconds}
	if v.calm.Load() {
		surge = traffic.Surge{}
	}
	load.Synthetic(v.model, func() traffic.Surge { return surge })(batch)
	if batch.Second%3 == 0 { // logs and frames have another form for readings without headings and classes
		for i := range batch.Readings {
			batch.Readings[i].Attributes = 0
		}
	}
	for i := 0; batch.Second%3 == 1 && i < len(batch.Readings); i++ { // and a third for those with tags
		batch.Readings[i].Tag = client.Tag(batch.Readings[i].Vehicle % 4)
	}
	seal := 1000 + v.run.city.GraceMS
	for i := 0; i < len(batch.Readings); i += stragglerOneIn {
		batch.ReceivedMS[i] = uint32(seal - 300 + int((batch.Readings[i].Vehicle+uint64(batch.Second))*37%600))
	}
	for i := 1; v.run.city.LateS > 0 && i < len(batch.Readings); i += lateOneIn {
		batch.ReceivedMS[i] += uint32((batch.Readings[i].Vehicle + uint64(batch.Second)) * 7919 % latestMS)
	}
}

func (v *vehicles) recordStatuses(batch *load.StationSecond) {
	for i, replies := range batch.Statuses {
		if replies&acks.TwoAges != 0 && batch.Readings[i].Time < v.givenUpMS.Load() && !replies.Has(client.Late) {
			v.recordAck(batch.Readings[i], client.Unknown) // See there.
			continue
		} else if replies&acks.TwoAges != 0 {
			v.run.violation(audit.Contradiction, "the reading at %d was called %v", batch.Readings[i].Time, replies)
		}
		for outcome := range client.Shed + 1 {
			if outcome == client.Saved && replies.Saved() {
				v.recordAck(batch.Readings[i], reading.SavedAfter(reading.Second(batch.Ages[i])))
			} else if replies.Has(outcome) {
				v.recordAck(batch.Readings[i], outcome)
			}
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for range min(len(batch.Readings), 20) {
		v.toResend = append(v.toResend, batch.Readings[rand.IntN(len(batch.Readings))])
	}
	v.toResend = v.toResend[max(0, len(v.toResend)-resendPoolSize):]
}

// recordAck records a reading's status. The cluster must remember it for ResendHorizonS seconds,
// unless the log that held it was lost or abandoned.
func (v *vehicles) recordAck(r client.Reading, outcome client.ReadingStatus) {
	if at := v.givenUpMS.Load(); r.Time < at && r.Time+outcome.Age().Millis() > at-1000 && outcome.Age() > 0 {
		outcome = client.Unknown // A lost log may have given it another age. It must still count at most once.
	}
	v.record.Ack(r, outcome)
	if outcome != client.Expired || r.Time < v.lostBeforeMS.Load() {
		return
	}
	if age := time.Since(time.UnixMilli(r.Time)); age < time.Duration(v.run.city.ResendHorizonS-1)*time.Second {
		v.run.violation(ForgottenStatus, "the reading at %d from %d, %d was called expired after %.1f s", r.Time, r.Position.X, r.Position.Y, age.Seconds())
	}
}

// resendSample resends readings from before the latest faults. One that was saved must not now be late, nor the reverse.
func (v *vehicles) resendSample() {
	defer v.resender.Close()
	for sleep(v.clientContext, time.Second) {
		var readings []client.Reading
		v.mu.Lock()
		for range min(len(v.toResend), resentEachSecond) {
			readings = append(readings, v.toResend[rand.IntN(len(v.toResend))])
		}
		v.mu.Unlock()
		for _, r := range readings {
			v.record.Ack(r, client.Unknown)
		}
		ctx, cancel := context.WithTimeout(v.clientContext, time.Second)
		statuses, _ := v.resender.Send(ctx, slices.Clone(readings))
		cancel()
		for i, outcome := range statuses {
			v.recordAck(readings[i], outcome)
		}
	}
}
