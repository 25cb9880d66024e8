package merger

import (
	"sync"
	"sync/atomic"
)

// spread calls do for each number below n, on up to the given number of goroutines, and returns when
// all calls have. Calls must touch nothing in common, so that their order cannot show in the result.
func spread(workers, n int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			do(int(i))
		}
	}
	var helpers sync.WaitGroup
	for range min(workers, n) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}

// chunk is how many queries a goroutine takes at a time.
const chunk = 64

func chunks(queries int) int { return (queries + chunk - 1) / chunk }

// spreadQueries is spread for work that is too small to hand out one by one.
func spreadQueries(workers, queries int, do func(inChunk, i int)) {
	spread(workers, chunks(queries), func(c int) {
		for i := c * chunk; i < min((c+1)*chunk, queries); i++ {
			do(c, i)
		}
	})
}
