package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/platform/node"
)

// A gateway may never return with its notebooks. So it leaves a copy of each in the store of history, which needs no coordinator.
// Once it is gone, any other inherits the notes. The copy lacks the rule, since a webhook's URL is a secret.

const (
	estateFolder = "_alerts"
	// A store that has not taken a copy in copyTimeout is left alone for copyPause, so that it delays few posts.
	copyTimeout, copyPause = time.Second, 10 * time.Second
	inheritEvery           = 5 * time.Second
	// goneAfter is how long a gateway has to return before its notes are inherited.
	goneAfter = 15 * time.Second
)

// An estate is the copies of all gateways' notebooks.
type estate struct {
	backend   *backend
	store     store.Store     // nil if there is none
	gateway   string          // this one's name
	run       string          // begins the names of this process's copies
	inherited map[string]bool // the copies that it has taken on, and has yet to remove
}

func newEstate(b *backend, s store.Store, gateway string) estate {
	return estate{b, s, gateway, rand.Text(), map[string]bool{}}
}

type noteCopy struct {
	Gateway string       `json:"gateway"`
	Notes   []alert.Note `json:"notes"`
}

// newCopyName returns a name that no file has had, since those of the store never change.
func (e *estate) newCopyName(page string, version int) string {
	return fmt.Sprint(e.run, ".", version, "-", page)
}

func (e *estate) path(name string) string {
	cluster, _ := inspect(e.backend, func(node.Now) string { return e.backend.View().Cluster.ID })
	return path.Join(cluster, estateFolder, name)
}

// replace writes one copy and then removes another. Either name may be empty.
func (e *estate) replace(old, name string, notes []alert.Note) (err error) {
	if e.store == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), copyTimeout)
	defer cancel()
	if name != "" {
		text, _ := json.Marshal(noteCopy{e.gateway, notes})
		err = e.store.Write(ctx, e.path(name), text)
	}
	if err == nil && old != "" {
		err = e.store.Remove(ctx, e.path(old))
	}
	return err
}

// keepInheriting looks for copies while any rule could have one.
func (h *alertHandlers) keepInheriting() {
	for h.estate.store != nil {
		select {
		case <-time.After(inheritEvery):
		case <-h.ctx.Done():
			return
		}
		byPage := map[string]*monitor{}
		h.backend.host.Do(func(node.Now) {
			for _, m := range h.monitors {
				if leavesRecord(&m.rule) {
					byPage[m.notebook.name] = m
				}
			}
		})
		if len(byPage) > 0 {
			_ = h.inheritAll(byPage) // or the next try does
		}
	}
}

func (h *alertHandlers) inheritAll(byPage map[string]*monitor) error {
	ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
	defer cancel()
	files, err := h.estate.store.List(ctx, h.estate.path(""))
	if len(files) == 0 {
		return err
	}
	status, err := h.backend.control.Status(ctx)
	if err != nil {
		return err
	}
	mayReturn := func(gateway string) bool {
		return gateway != h.name && slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool {
			return n.Name == gateway && n.SilentMS < goneAfter.Milliseconds()
		})
	}
	for _, file := range files {
		_, page, _ := strings.Cut(file.Name, "-")
		switch m, name := byPage[page], h.estate.path(file.Name); {
		case m == nil && !file.Modified.IsZero() && time.Since(file.Modified) > keepRetired:
			err = cmp.Or(err, h.estate.store.Remove(ctx, name))
		case m != nil && !m.notebook.hasCopy(file.Name):
			// One of its own is left by a write that came through too late.
			if !h.estate.inherited[name] && !strings.HasPrefix(file.Name, h.estate.run) {
				var left noteCopy
				text := make([]byte, file.Size)
				if h.estate.store.ReadAt(ctx, name, text, 0) != nil || json.Unmarshal(text, &left) != nil || mayReturn(left.Gateway) || !m.inherit(left.Notes) {
					continue
				}
				h.estate.inherited[name] = true
			}
			if m.notebook.write() && h.estate.store.Remove(ctx, name) == nil {
				delete(h.estate.inherited, name)
			}
		}
	}
	return err
}

// inherit takes on another gateway's notes, unless the rule is gone.
func (m *monitor) inherit(notes []alert.Note) bool {
	if m.many != nil {
		<-m.many.loaded
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isDeleted() {
		return false
	}
	settling := m.inherited
	if m.many != nil {
		settling = m.many.matches.Inherited()
	}
	if notes = alert.Beside(notes, settling); m.many != nil {
		m.many.batcher.Inherit(m.many.matches, notes)
		m.many.unswept.Store(true)
	} else {
		m.inherited = append(m.inherited, notes...)
		m.notifier.Inherit(&m.rule, notes)
	}
	return true
}
