package coordinator

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/founding"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Run runs a coordinator in a process until ctx ends or it fails. It closes the backend.
func Run(ctx context.Context, p *process.Process, config Config, backend etcd.Backend) error {
	config.Roster = backend
	c := New(config, p)
	p.Ready(func(now node.Now) error {
		if obstacle := backend.Obstacle(); obstacle != "" {
			return errors.New(obstacle)
		}
		return c.Ready(now)
	})
	p.Mux.Handle("POST "+control.Path, access.Administer, controlHandler{p, c})
	p.Metrics.MustRegister(metrics{p, c})

	ctx, stop := context.WithCancel(ctx)
	logic := &processLogic{Logic: c, started: make(chan struct{})}
	campaigned := make(chan struct{})
	go func() {
		defer close(campaigned)
		select {
		case <-logic.started:
			if err := campaign(ctx, p, c, backend, &logic.reach); ctx.Err() == nil {
				p.Fail(err)
			}
		case <-ctx.Done():
		}
		backend.Close()
	}()
	err := p.Run(ctx, logic)
	stop()
	<-campaigned
	return err
}

// processLogic is a Coordinator in a process. It notes whether nodes reach it, and closes a channel once the process is
// running it. Until then Process.Do does nothing.
type processLogic struct {
	node.Logic
	reach   reach
	started chan struct{}
	running bool
}

func (a *processLogic) Receive(now node.Now, from string, m wire.Message) {
	a.reach.observe(m)
	a.Logic.Receive(now, from, m)
}

func (a *processLogic) Advance(now node.Now) time.Duration {
	if !a.running {
		a.running = true
		close(a.started)
	}
	return a.Logic.Advance(now)
}

// campaign serves one term after another.
func campaign(ctx context.Context, p *process.Process, c *Coordinator, backend etcd.Backend, reach *reach) error {
	if err := backend.Start(ctx); err != nil {
		return err
	}
	go followFounding(ctx, p, c, backend)
	go followTokens(ctx, backend, p.Mux.Keyring())
	follow := func(leader string) {
		if leader != "" && leader != p.Self.Name {
			reach.anotherLeads()
		}
		p.Do(func(now node.Now) {
			p.UseCoordinators(c.config.addresses())
			c.Follow(now, leader)
		})
	}
	cutOff := func() (is bool) {
		p.Do(func(now node.Now) { is = c.CutOff(now) })
		return is
	}
	for {
		term, err := backend.Campaign(ctx, follow)
		if err == nil {
			go reach.watch(ctx, term, backend, cutOff, p.Log)
			err = serveTerm(p, c, term)
			term.Resign()
			follow("")
		}
		// These errors end the process. On restart, an embedded member copies good data from its peers.
		if ctx.Err() != nil || errors.Is(err, etcd.ErrStopped) || errors.Is(err, etcd.ErrSuperseded) ||
			errors.Is(err, etcd.ErrDamaged) || errors.Is(err, etcd.ErrTooLarge) || errors.Is(err, errUnreadable) {
			return err
		}
		p.Log.Warn("not leading", "reason", err)
		time.Sleep(100 * time.Millisecond)
	}
}

// followFounding watches the coordinator's folder for an operator's statement that this is the city's first cluster, and passes
// it to the logic. It removes the statement once the cluster's row has settled the question.
func followFounding(ctx context.Context, p *process.Process, c *Coordinator, backend etcd.Backend) {
	for {
		first := founding.SaysFirst(c.config.Dir)
		if first {
			if rows, _ := backend.ReadLocal(ctx, state.ClusterKey); len(rows) > 0 && state.PastIsSettled(rows[0]) {
				first = founding.Remove(c.config.Dir) != nil
			}
		}
		p.Do(func(node.Now) { c.config.FirstCluster = first })
		select {
		case <-time.After(250 * time.Millisecond):
		case <-ctx.Done():
			return
		}
	}
}

var errUnreadable = errors.New("cannot use what etcd holds")

// serveTerm loads the store, has the coordinator lead, and returns why the term has ended.
func serveTerm(p *process.Process, c *Coordinator, term *etcd.Term) error {
	term.Memory = c.config.Memory
	rows, err := term.Load()
	if err != nil {
		return err
	}
	stored, err := state.Load(rows)
	if err != nil {
		return errors.Join(errUnreadable, err)
	}
	p.Do(func(now node.Now) { c.Lead(now, term, stored) })
	<-term.Done()
	return term.Err()
}

// controlHandler serves package control's requests.
type controlHandler struct {
	process     *process.Process
	coordinator *Coordinator
}

func (a controlHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, control.MaxRequestBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	replies := make(chan *control.Reply, 1)
	request, err := control.Decode[control.Request](body)
	if err != nil {
		replies <- &control.Reply{Failure: control.ErrInvalid.WithDetail("unreadable request: %v", err)}
	} else {
		if p := access.PrincipalOf(r.Context()); p.Limited() { // An administrator's token cannot act in another's name.
			request.Origin.Token = control.Token{Name: p.Name, Digest: string(p.Digest())}
		}
		a.process.Do(func(now node.Now) {
			a.coordinator.HandleAt(now, request, func(reply *control.Reply) { replies <- reply })
		})
	}
	select {
	case reply := <-replies:
		if reply == nil {
			http.Error(w, a.process.Self.Name+" does not lead", http.StatusServiceUnavailable)
			return
		}
		if reply.Failure == nil && !reply.Stale && request.ChangeCoordinators != nil {
			reply.Failure = refusalOf(a.coordinator.config.Roster.Order(orderOf(request.ChangeCoordinators)))
		}
		w.Header().Set("Content-Type", "application/cbor")
		cbor.NewEncoder(w).Encode(reply)
	case <-r.Context().Done():
	}
}
