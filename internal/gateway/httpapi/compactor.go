package httpapi

import (
	"context"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// A storeEnv is the compactor.Env of a real gateway.
type storeEnv struct {
	backend *backend
	memory  *requestMemory
}

func (e storeEnv) Go(work, then func()) {
	go func() {
		work()
		e.backend.host.Do(func(node.Now) { then() })
	}()
}

func (e storeEnv) Locked(f func(node.Now) error) error { return e.backend.do(f) }

func (e storeEnv) Call(ctx context.Context, r *control.Request) (*control.Reply, error) {
	return e.backend.control.Call(ctx, r)
}

func (e storeEnv) CatchUp(ctx context.Context) error { return e.backend.catchUp(ctx) }

func (e storeEnv) WithMemory(work func(bytes int)) { e.memory.inBackground(work) }
