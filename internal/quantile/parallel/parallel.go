// Package parallel runs the iterations of a loop on several goroutines.
package parallel

import (
	"sync"
	"sync/atomic"
)

// For calls do for each number below n, on up to the given number of goroutines, and returns when all
// calls have returned. Calls must not write to shared state, so that their order cannot affect the result.
func For(workers, n int, do func(i int)) {
	var next atomic.Int64
	// It waits for the calls and not for the goroutines, of which a busy machine may start some only after all is done.
	var calls sync.WaitGroup
	calls.Add(max(n, 0))
	work := func() {
		done := 0
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			do(int(i))
			done++
		}
		if done > 0 {
			calls.Add(-done)
		}
	}
	for range min(workers, n) - 1 {
		go work()
	}
	work()
	calls.Wait()
}

// InOrder is For, but it also calls then for each number, in order and on the caller's goroutine, as soon as it can. Meanwhile the
// other goroutines go on. Several calls of For in its place would each have to wake them, which can take longer than the work.
func InOrder(workers, n int, do, then func(i int)) {
	var next atomic.Int64
	finished, done := make(chan int, n), make([]bool, n)
	take := func() (i int, ok bool) {
		i = int(next.Add(1) - 1)
		if i < n {
			do(i)
		}
		return i, i < n
	}
	for range min(workers, n) - 1 {
		go func() {
			for i, ok := take(); ok; i, ok = take() {
				finished <- i
			}
		}()
	}
	for first := 0; first < n; {
		i, ok := 0, false
		if len(finished) == 0 {
			i, ok = take()
		}
		if !ok {
			i = <-finished
		}
		for done[i] = true; first < n && done[first]; first++ {
			then(first)
		}
	}
}

// chunkSize is how many iterations of ForChunked a goroutine takes at a time.
const chunkSize = 64

// Chunks returns the number of chunks into which ForChunked divides n iterations.
func Chunks(n int) int { return (n + chunkSize - 1) / chunkSize }

// ForChunked is For for iterations that are too short to hand out one by one. Each chunk runs on one goroutine.
func ForChunked(workers, n int, do func(chunk, i int)) {
	For(workers, Chunks(n), func(chunk int) {
		for i := chunk * chunkSize; i < min((chunk+1)*chunkSize, n); i++ {
			do(chunk, i)
		}
	})
}

// glancesPerWorker is how many items are worth a goroutine, if each takes little more than a cache miss.
const glancesPerWorker = 8000

// Each is For for a very short function.
func Each(workers, n int, do func(i int)) {
	ForChunked(min(workers, 1+n/glancesPerWorker), n, func(_, i int) { do(i) })
}

// Map returns the result of a very short function for each item.
func Map[T, R any](workers int, items []T, f func(T) R) []R {
	results := make([]R, len(items))
	Each(workers, len(items), func(i int) { results[i] = f(items[i]) })
	return results
}
