package ask

import (
	"context"
	"crypto/rand"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A job is cancelled and forgotten when nobody has asked about it for this long.
	keptFor = 10 * time.Minute
	// mostKept bounds the finished jobs. The caller bounds the running jobs.
	mostKept = 32
)

// Jobs are the questions of one gateway that go on after their requests. The zero Jobs is empty, and it is safe for concurrent use.
type Jobs[R any] struct {
	mu       sync.Mutex
	byID     map[string]*Job[R]
	finished []*Job[R] // oldest first
}

// A Job is some work with a result.
type Job[R any] struct {
	ID, Owner string

	progress atomic.Uint64   // the bits of a float64
	fetched  atomic.Bool     // Wait has returned its result
	ctx      context.Context // ends when it is removed
	cancel   func()
	timer    *time.Timer // removes it
	done     chan struct{}
	result   R
	err      error
}

// Start runs work in the background.
func (js *Jobs[R]) Start(ctx context.Context, owner string, work func(ctx context.Context, progress func(float64)) (R, error)) *Job[R] {
	j := &Job[R]{ID: rand.Text(), Owner: owner, done: make(chan struct{})}
	j.ctx, j.cancel = context.WithCancel(ctx)
	js.mu.Lock()
	defer js.mu.Unlock()
	if js.byID == nil {
		js.byID = map[string]*Job[R]{}
	}
	js.byID[j.ID], j.timer = j, time.AfterFunc(keptFor, func() { js.Remove(j) })
	go func() {
		defer close(j.done)
		j.result, j.err = work(j.ctx, func(share float64) { j.progress.Store(math.Float64bits(share)) })
		js.finish(j)
	}()
	return j
}

func (js *Jobs[R]) finish(j *Job[R]) {
	js.mu.Lock()
	defer js.mu.Unlock()
	if js.byID[j.ID] == nil {
		return
	}
	js.finished = append(js.finished, j)
	if len(js.finished) > mostKept {
		js.remove(js.finished[0])
	}
}

// Find returns nil if there is no such job. Otherwise the job is kept for longer.
func (js *Jobs[R]) Find(id string) *Job[R] {
	js.mu.Lock()
	defer js.mu.Unlock()
	j := js.byID[id]
	if j != nil {
		j.timer.Reset(keptFor)
	}
	return j
}

// Remove cancels a job, and forgets it.
func (js *Jobs[R]) Remove(j *Job[R]) {
	js.mu.Lock()
	defer js.mu.Unlock()
	js.remove(j)
}

// RemoveAfter removes a job when a context ends.
func (js *Jobs[R]) RemoveAfter(ctx context.Context, j *Job[R]) {
	stop := context.AfterFunc(ctx, func() { js.Remove(j) })
	context.AfterFunc(j.ctx, func() { stop() })
}

// RemoveFetched removes the jobs whose results somebody has had.
func (js *Jobs[R]) RemoveFetched() {
	js.mu.Lock()
	defer js.mu.Unlock()
	for _, j := range js.byID {
		if j.fetched.Load() {
			js.remove(j)
		}
	}
}

func (js *Jobs[R]) remove(j *Job[R]) {
	j.cancel()
	j.timer.Stop()
	delete(js.byID, j.ID)
	js.finished = slices.DeleteFunc(js.finished, func(other *Job[R]) bool { return other == j })
}

// Progress is from 0 to 1.
func (j *Job[R]) Progress() float64 { return math.Float64frombits(j.progress.Load()) }

// Wait returns the job's result, if it ends within some time.
func (j *Job[R]) Wait(ctx context.Context, longest time.Duration) (result R, done bool, _ error) {
	select {
	case <-j.done:
		j.fetched.Store(true)
		return j.result, true, j.err
	case <-time.After(longest):
		return result, false, nil
	case <-ctx.Done():
		return result, false, ctx.Err()
	}
}
