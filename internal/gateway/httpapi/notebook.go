package httpapi

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/platform/disk"
)

// A notePage is the file of one rule's alerts that were posted unsaved. It has the rule, which may be gone when it is read.
type notePage struct {
	Rule  json.RawMessage `json:"rule"`
	Notes []alert.Note    `json:"notes"`
	Copy  string          `json:"copy,omitempty"` // its name in the estate
}

func notePageName(rule []byte) string { return fmt.Sprintf("%.12x.json", sha256.Sum256(rule)) }

// readNotePages returns the pages by name. One that cannot be read is removed.
func readNotePages(folder disk.Folder, log *slog.Logger) map[string]notePage {
	pages := map[string]notePage{}
	if folder == nil {
		return pages
	}
	names, err := folder.List()
	for _, name := range names {
		var page notePage
		if text, unread := disk.ReadFile(folder, name); unread == nil && json.Unmarshal(text, &page) == nil && name == notePageName(page.Rule) {
			pages[name] = page
		} else {
			err = errors.Join(err, fmt.Errorf("%s is damaged", name), unread, folder.Remove(name))
		}
	}
	if err != nil {
		log.Warn("some alerts that were posted without the coordinators may never be resolved", "error", err)
	}
	return pages
}

// A notebook implements alert.Notebook.
type notebook struct {
	folder disk.Folder // nil if nothing is kept
	estate *estate
	name   string // of its page
	rule   []byte
	log    *slog.Logger
	source interface {
		Notes() []alert.Note
		NotesVersion() int
	}

	mu             sync.Mutex // held while the page is written
	version        int        // of the notes on it
	copied         int        // and of those in the estate
	stored, wanted string     // the names of its copy there, and of the next
	copyAfter      time.Time
	discarded      bool
}

// Write lets a stalled disk delay an alert no longer than absent coordinators do.
func (n *notebook) Write() {
	written := make(chan struct{})
	go func() {
		defer close(written)
		n.write()
	}()
	select {
	case <-written:
	case <-time.After(receiptTimeout):
	}
}

// write reports whether the estate has the notes.
func (n *notebook) write() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.update()
}

func (n *notebook) hasCopy(name string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return name == n.stored || name == n.wanted
}

// tidy takes the resolved alerts off the page, and repeats a write that has failed. It does not wait.
func (n *notebook) tidy() {
	if n.mu.TryLock() {
		go func() {
			defer n.mu.Unlock()
			n.update()
		}()
	}
}

func (n *notebook) update() (copied bool) {
	version := n.source.NotesVersion()
	if version == n.version && version == n.copied || n.discarded {
		return !n.discarded
	}
	notes := n.source.Notes()
	if version != n.copied {
		if n.wanted = ""; len(notes) > 0 {
			n.wanted = n.estate.newCopyName(n.name, version)
		}
	}
	if version != n.version && n.replace(notes) {
		n.version = version
	}
	if version != n.copied && time.Now().After(n.copyAfter) {
		if err := n.estate.replace(n.stored, n.wanted, notes); err != nil {
			n.log.Warn("cannot copy the notes of alerts to the store of history", "error", err)
			n.copyAfter = time.Now().Add(copyPause)
		} else {
			n.copied, n.stored = version, n.wanted
		}
	}
	return n.copied == version
}

// discard is for a deleted rule that has been paid off or given up on.
func (n *notebook) discard() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replace(nil)
	_ = n.estate.replace(n.stored, "", nil) // or it expires
	n.discarded = true
}

func (n *notebook) replace(notes []alert.Note) (done bool) {
	var err error
	switch {
	case n.folder == nil:
	case len(notes) > 0:
		text, _ := json.Marshal(notePage{n.rule, notes, n.wanted})
		err = disk.WriteFile(n.folder, n.name, text)
	default:
		if err = n.folder.Remove(n.name); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	if err != nil {
		n.log.Warn("cannot note the alerts that were posted without the coordinators", "error", err)
	}
	return err == nil
}

// resumeNoted starts a monitor for each page and each shelf that the first view has no rule for. The node's lock must be held.
func (h *alertHandlers) resumeNoted() {
	resume := func(rule []byte) {
		if m := h.newMonitor(rule, nil); m != nil {
			h.retire(m)
			h.start(m)
		}
	}
	for _, page := range h.pages {
		resume(page.Rule)
	}
	for _, rule := range h.shelves.Unclaimed() {
		if keysToRetire(rule) != nil {
			resume(rule)
		} else { // Its receiver goes by labels, which a later rule may have.
			go h.shelves.Of(rule).Discard()
		}
	}
	h.pages = nil
}
