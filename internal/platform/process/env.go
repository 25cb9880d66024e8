package process

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/mesh"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Do calls f under the lock that guards the node's state machine (its logic), and waits for f to return. HTTP handlers
// use it to reach that state; they are not served before the first view has been applied. Once the node has stopped, f is not called.
func (p *Process) Do(f func(node.Now)) { p.do(f, p.oneThread.Load()) }

func (p *Process) do(f func(node.Now), yield bool) {
	p.waiting.Add(1)
	if yield {
		// Callers that were woken together would otherwise never wait for the lock, and each would cause an Advance.
		// A station that gets its core late would then commit before it had read the batches in its sockets.
		runtime.Gosched()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.failOnPanic()
	p.waiting.Add(-1)
	if p.logic == nil || p.failed.Load() {
		return
	}
	sharpenTimers()
	now := p.now()
	f(now)
	if !p.failed.Load() {
		p.advance(p.now())
	}
	p.meter.threads.locked += time.Since(p.startedAt) - now.Mono
	p.adjustThreads(now)
}

// failOnPanic stops the node. Otherwise net/http would swallow a panic of the logic, and leave that running half changed.
func (p *Process) failOnPanic() {
	if reason := recover(); reason != nil {
		p.Fail(fmt.Errorf("panic: %v\n\n%s", reason, debug.Stack()))
		panic(reason)
	}
}

// advance lets the logic check its timeouts, but only once it has received the messages that are waiting.
// A node that is behind would otherwise think that its peers are slow, ask them again, and fall further behind.
func (p *Process) advance(now node.Now) {
	if now.Mono < p.noAdvanceBefore {
		p.wakeAt(now, p.noAdvanceBefore)
		return
	}
	if p.waiting.Load() > 0 && now.Mono-p.advanced < maxAdvanceDelay {
		return // the last waiting caller will call Advance
	}
	if p.naps && p.readAt < p.wake && now.Mono >= p.wake-timerTolerance {
		return // The timer is about to bring the messages that have come during a nap.
	}
	wake := now.Mono + max(0, p.logic.Advance(now))
	p.advanced = time.Since(p.startedAt)
	if busy := p.advanced - now.Mono; busy > slowAdvance {
		p.noAdvanceBefore = p.advanced + min(busy/16, slowAdvance) // the connections' readers may not have had a core yet
	}
	p.wakeAt(now, wake)
}

const (
	// After an Advance that took longer than slowAdvance, the next waits a little so that messages can be read.
	slowAdvance = 20 * time.Millisecond
	// Waiting callers put off an Advance for at most maxAdvanceDelay.
	maxAdvanceDelay = 200 * time.Millisecond
	// The wall clock has whole milliseconds, so repeated requests for one wall time differ
	// by up to timerTolerance. Such small differences do not reset the timer.
	timerTolerance = time.Millisecond
)

func (p *Process) wakeAt(now node.Now, wake time.Duration) {
	if p.wake <= now.Mono || (wake-p.wake).Abs() > timerTolerance {
		p.wake = wake
		p.timer.Reset(wake - time.Since(p.startedAt))
	}
}

func (p *Process) now() node.Now {
	t := time.Now()
	return node.Now{Wall: t.UnixMilli(), Mono: t.Sub(p.startedAt)}
}

// Send implements node.Env.
func (p *Process) Send(to string, m wire.Message) bool {
	before := p.mesh.QueuedBytes.Load()
	queued := p.mesh.SendVia(to, p.addressOf, m)
	bytes := p.mesh.QueuedBytes.Load() - before
	switch m.(type) {
	case *wire.FetchReply, *wire.RepairReply:
		p.meter.replyBytes += bytes
	}
	if p.inOtherZone(to) {
		p.zoneBytes.WithLabelValues(wire.NameOf(m)).Add(float64(bytes))
	}
	return queued
}

func (p *Process) inOtherZone(name string) bool {
	if p.Self.Zone == "" || p.attached == nil {
		return false
	}
	zone := p.attached.View().Nodes[name].Zone
	return zone != "" && zone != p.Self.Zone
}

func (p *Process) addressOf(name string) string {
	if address, ok := p.coordinators.inUse[name]; ok || p.attached == nil {
		return address
	}
	return p.attached.View().AddressOf(name)
}

// Queued implements node.Env.
func (p *Process) Queued(to string) int { return p.mesh.Queued(to) }

// Nap calls the mesh's Nap, until a time on the state machine's monotonic clock. Only stations use it.
func (p *Process) Nap(until time.Duration) { p.mesh.Nap(until - time.Since(p.startedAt)) }

// Background implements node.Env.
func (p *Process) Background(work func(), then func(node.Now)) {
	go func() {
		if p.oneThread.Load() {
			runtime.Gosched() // Let queued messages be written first, since a sync holds the thread for a while.
		}
		work()
		p.Do(then)
	}()
}

// Fail implements node.Env.
func (p *Process) Fail(err error) {
	if !p.failed.Swap(true) {
		p.failure <- err
	}
}

const heartbeatNap = 5 * time.Millisecond

// meshHandler passes the mesh's events (messages and lost connections) to the logic.
type meshHandler Process

func (a *meshHandler) Receive(arrivals []mesh.Arrival) {
	(*Process)(a).do(func(now node.Now) {
		a.readAt = now.Mono
		for _, in := range arrivals {
			if !a.mesh.Foreign(in.Cluster) && !a.failed.Load() {
				a.learnAddresses(in.From, in.Message)
				a.logic.Receive(now, in.From, in.Message)
			}
		}
	}, false)
	if a.Self.Role == view.Coordinator && len(arrivals) > 0 && trust.RoleOf(arrivals[0].From) == view.Station {
		a.mesh.Nap(heartbeatNap) // The stations' heartbeats come close together.
	}
}

func (a *meshHandler) learnAddresses(from string, m wire.Message) {
	if update, ok := m.(*wire.ViewUpdate); ok {
		for name, address := range update.Coordinators {
			a.coordinators.add(name, address)
		}
		if update.Replaced { // Only the end of a connection makes a node try another address.
			a.mesh.Disconnect(from)
		}
	}
}

func (a *meshHandler) Lost(peer string) {
	(*Process)(a).Do(func(now node.Now) {
		a.coordinators.lost(peer)
		a.logic.Lost(now, peer)
	})
}
