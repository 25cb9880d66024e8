// Package sim runs nodes' logic in a world that exists only in memory, in a time of its own.
//
// It stands in for package process and the machines under it. A Host has clocks that can be
// wrong, and runs one process after another, each of which can be paused or killed (host.go).
// Processes talk in the wire's encoding, over connections that are dialled, stall and break
// as the mesh's do (connection.go), on a network that can be made worse (network.go).
// Stations write to a memdisk, and coordinators to a memstore.
//
// Everything happens on the caller's goroutine, and all chance comes from one seed. So a seed
// replays exactly, as long as the logic keeps the rules of package node. Trace shows whether it did.
//
// The package's own tests build a whole cluster of the real roles in such a world, inject faults, and check what its clients received
// against the guarantees. They begin at cluster_test.go.
package sim

import (
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
)

// StartTime is the true time at which every world begins.
const StartTime reading.Second = 1_800_000_000

// A World is some hosts, the network between them, and all that is yet to happen.
type World struct {
	Random *rand.Rand
	// Delay is the least time that a message takes, and Jitter the most that chance adds to it, or to any work.
	Delay, Jitter time.Duration
	// Tap, if set, is shown each message just before its receiver is. A change to it stands for a thief's.
	Tap func(from, to string, m wire.Message)

	now         time.Duration
	eventQueue  eventQueue
	scheduled   uint64
	hosts       map[string]*Host
	impairments []*impairment
	trace       *xxhash.Digest
}

// New returns a world without hosts, whose messages take a millisecond.
func New(seed uint64) *World {
	return &World{Random: rand.New(rand.NewPCG(seed, 0)), Delay: time.Millisecond, hosts: map[string]*Host{}, trace: xxhash.New()}
}

// Elapsed is the time since StartTime.
func (w *World) Elapsed() time.Duration { return w.now }

// Millis is the true time in Unix milliseconds.
func (w *World) Millis() int64 { return StartTime.Millis() + w.now.Milliseconds() }

// Second is the second that is truly under way.
func (w *World) Second() reading.Second { return reading.SecondOf(w.Millis()) }

// Between draws a time from least to most.
func (w *World) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Random.Int64N(int64(most-least)+1))
}

// Chance is true with the given probability.
func (w *World) Chance(p float64) bool { return p > 0 && w.Random.Float64() < p }

// After has something done later. Things that are due together are done in the order of asking.
func (w *World) After(d time.Duration, do func()) {
	w.scheduled++
	heap.Push(&w.eventQueue, &event{w.now + max(d, 0), w.scheduled, do})
}

// Every has something done again and again, for the first time after one period.
func (w *World) Every(period time.Duration, do func()) {
	w.After(period, func() { do(); w.Every(period, do) })
}

// maxSimultaneous is far more events than a cluster has at one instant, unless it is in an endless loop.
const maxSimultaneous = 1_000_000

// Run lets some time pass. It panics if events keep causing others that take no time, since it would never return.
func (w *World) Run(d time.Duration) {
	end := w.now + d
	simultaneous := 0
	for len(w.eventQueue) > 0 && w.eventQueue[0].at <= end {
		e := heap.Pop(&w.eventQueue).(*event)
		if e.at > w.now {
			simultaneous = 0
		}
		simultaneous++
		if simultaneous > maxSimultaneous {
			panic("time stands still at " + w.now.String())
		}
		w.now = e.at
		e.do()
	}
	w.now = end
}

// Trace is a digest of every message that has arrived, with its time and its ends.
func (w *World) Trace() uint64 { return w.trace.Sum64() }

var sortedEncoding, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()

func (w *World) record(from, to string, m wire.Message, encoded []byte) {
	var head [16]byte
	binary.LittleEndian.PutUint64(head[:], uint64(w.now))
	binary.LittleEndian.PutUint64(head[8:], uint64(len(encoded)))
	w.trace.Write(head[:])
	w.trace.WriteString(from)
	w.trace.WriteString(to)
	if hasMaps(m) {
		encoded, _ = sortedEncoding.Marshal(m)
	}
	w.trace.Write(encoded)
	if w.Tap != nil {
		w.Tap(from, to, m)
	}
}

// hasMaps reports whether a message has some of a view's maps, which are sent in any order.
func hasMaps(m wire.Message) bool {
	switch m.(type) {
	case *wire.ViewUpdate, *wire.DirectoryReply:
		return true
	}
	return false
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// An eventQueue is a heap of events, the soonest on top.
type eventQueue []*event

func (a eventQueue) Len() int      { return len(a) }
func (a eventQueue) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a eventQueue) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}
func (a *eventQueue) Push(e any) { *a = append(*a, e.(*event)) }
func (a *eventQueue) Pop() (e any) {
	e = (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return e
}
