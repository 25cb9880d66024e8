package httpapi

import (
	"sync"
	"time"
)

// A recent keeps a few results that were costly to find. Each goes after a minute, since it may keep a whole map or table from being freed.
type recent[K comparable, V any] struct {
	mu     sync.Mutex
	values map[K]V
}

func (r *recent[K, V]) get(key K) (V, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	value, kept := r.values[key]
	return value, kept
}

func (r *recent[K, V]) put(key K, value V) {
	const most = 256
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, kept := r.values[key]; kept || len(r.values) >= most {
		return
	} else if r.values == nil {
		r.values = map[K]V{}
	}
	r.values[key] = value
	time.AfterFunc(time.Minute, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.values, key)
	})
}
