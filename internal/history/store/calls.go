package store

import (
	"context"
	"errors"
	"sync"
)

// mostAbandoned bounds the threads and the memory that a mount which hangs can hold.
const mostAbandoned = 512

var errNoAnswer = errors.New("the store's folder does not answer")

// calls gives a deadline to calls of a file system. Such a call cannot be interrupted, so it runs on a goroutine of its own, which is
// abandoned at the deadline. The zero value is ready.
type calls struct {
	mu        sync.Mutex
	abandoned map[chan struct{}]string // the names that they are about; each channel is closed when its call returns
}

// do runs a call about a file's name, and returns its error, unless the context or callTimeout ends first. The call may then go on, so
// it must share no memory with its caller. do first waits for any abandoned call about the same name, so that one file which hangs
// cannot use up mostAbandoned.
func (c *calls) do(ctx context.Context, name string, call func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, callTimeout, errNoAnswer)
	defer cancel()
	for earlier := c.inTheWay(name); earlier != nil && ctx.Err() == nil; earlier = c.inTheWay(name) {
		select {
		case <-earlier:
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	var err error
	done := make(chan struct{})
	go func() {
		err = call()
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.abandoned, done)
		close(done)
	}()
	select {
	case <-done:
		return err
	case <-ctx.Done():
		c.abandon(done, name)
		return context.Cause(ctx)
	}
}

func (c *calls) abandon(done chan struct{}, name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-done:
	default:
		if c.abandoned == nil {
			c.abandoned = map[chan struct{}]string{}
		}
		c.abandoned[done] = name
	}
}

// inTheWay returns the channel of a call that must return before one about a name may begin, or nil.
func (c *calls) inTheWay(name string) chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	for done, other := range c.abandoned {
		if other == name || len(c.abandoned) >= mostAbandoned {
			return done
		}
	}
	return nil
}
