package highwater

import "sync"

// A Pool is a sync.Pool that drops what a burst has left too large. A plain one keeps that for as long as it is used at all.
type Pool[T any] struct{ pool sync.Pool }

// Pooled is memory from a Pool.
type Pooled[T any] struct {
	Memory T
	use    Mark
}

// Get returns memory that may have been used before.
func (p *Pool[T]) Get() *Pooled[T] {
	if x, ok := p.pool.Get().(*Pooled[T]); ok {
		return x
	}
	return new(Pooled[T])
}

// Put returns a value to the pool, unless its capacity has been far more than its uses needed.
func (p *Pool[T]) Put(x *Pooled[T], used, capacity int) {
	if !x.use.Oversized(used, capacity, 32) {
		p.pool.Put(x)
	}
}
