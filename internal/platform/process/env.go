package process

import (
	"fmt"
	"runtime"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Do calls f as it would a method of the logic, and returns when f has. It is how HTTP handlers
// reach the logic; they are not served before a role's first See. Once the node has stopped, f is not called.
func (p *Process) Do(f func(node.Now)) {
	p.waiting.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting.Add(-1)
	if p.logic == nil || p.failed.Load() {
		return
	}
	if f(p.now()); !p.failed.Load() {
		p.advance(p.now())
	}
}

// advance lets the logic judge what is overdue, but only once it has been handed what has arrived.
// A node that is behind would otherwise blame its peers, ask them again, and fall further behind.
func (p *Process) advance(now node.Now) {
	if now.Mono < p.listenUntil {
		p.wakeAt(now, p.listenUntil)
		return
	}
	if p.waiting.Load() > 0 && now.Mono-p.advanced < longestBacklog {
		return // the last of them will advance
	}
	wake := now.Mono + max(0, p.logic.Advance(now))
	p.advanced = time.Since(p.born)
	if busy := p.advanced - now.Mono; busy > longCall {
		p.listenUntil = p.advanced + min(busy/16, longCall) // the connections' readers may not have had a core yet
	}
	p.wakeAt(now, wake)
}

const (
	longCall       = 20 * time.Millisecond
	longestBacklog = 200 * time.Millisecond
)

func (p *Process) wakeAt(now node.Now, wake time.Duration) {
	// A logic that sleeps until a time on the wall clock, which has whole milliseconds, asks for nearly the same time again and again.
	if p.wake <= now.Mono || (wake-p.wake).Abs() > time.Millisecond {
		p.wake = wake
		p.timer.Reset(wake - time.Since(p.born))
	}
}

func (p *Process) now() node.Now {
	t := time.Now()
	return node.Now{Wall: t.UnixMilli(), Mono: t.Sub(p.born)}
}

// Send implements node.Env.
func (p *Process) Send(to string, m wire.Message) bool {
	address, ok := p.options.Coordinators[to]
	if !ok && p.attached != nil {
		address = p.attached.View().Nodes[to].Address
	}
	before := p.mesh.Taken.Load()
	queued := p.mesh.Send(to, address, m)
	switch m.(type) {
	case *wire.FetchReply, *wire.RepairReply:
		p.meter.history += p.mesh.Taken.Load() - before
	}
	return queued
}

// Queued implements node.Env.
func (p *Process) Queued(to string) int { return p.mesh.Queued(to) }

// Background implements node.Env.
func (p *Process) Background(work func(), then func(node.Now)) {
	go func() {
		runtime.Gosched() // let what was just sent leave first: a sync holds up a node that has one thread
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

// arrivals is a Process as the mesh sees it.
type arrivals Process

func (a *arrivals) Receive(from string, messages []wire.Message) {
	(*Process)(a).Do(func(now node.Now) {
		for _, m := range messages {
			if a.Identity == nil || mayCome(trust.RoleOf(from), m) {
				a.logic.Receive(now, from, m)
			} else {
				a.complain.Do(func() {
					a.Log.Error("dropping a message that is not for its sender's role", "peer", from, "kind", fmt.Sprintf("%T", m))
				})
			}
		}
	})
}

func (a *arrivals) Lost(peer string) {
	(*Process)(a).Do(func(now node.Now) { a.logic.Lost(now, peer) })
}
