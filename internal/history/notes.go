package history

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
)

// Notes tell a later import which readings the bins have. A note holds either some fingerprints and rows of parts, or a
// manifest, which lists the parts of some bins. Its name is a hash of its contents, and their size.
const (
	notesFolder = "_imports"
	noteName    = "%x-%d"
)

// longestImport is how long a note may wait for the bins that refer to it.
const longestImport = 10 * time.Minute

// A manifest has the parts of bins, by their start.
type manifest map[int64][]api.Part

func (h *History) notesOf(ms int64) string {
	return path.Join(h.Cluster, notesFolder, time.UnixMilli(ms).UTC().Format(dayFolder))
}

func nameOfNote(data []byte) string {
	sum := sha256.Sum256(data)
	return fmt.Sprintf(noteName, sum[:12], len(data))
}

// sizeOfNote returns 0 for what is no note's name.
func sizeOfNote(name string) (size int) {
	var sum []byte
	if _, err := fmt.Sscanf(name, noteName, &sum, &size); err != nil || fmt.Sprintf(noteName, sum, size) != name {
		return 0
	}
	return max(size, 0)
}

// WriteNote stores a note, and returns its name.
func (h *History) WriteNote(ctx context.Context, n api.Note) (string, error) {
	name := nameOfNote(n.Data)
	return name, h.Store.Write(ctx, path.Join(h.notesOf(n.DayMS), name), n.Data)
}

// ReadNote returns some bytes of one of a day's notes. The error matches fs.ErrNotExist if there are no such bytes.
func (h *History) ReadNote(ctx context.Context, dayMS int64, e api.Extent) ([]byte, error) {
	if e.Offset < 0 || e.Size <= 0 || e.Size > sizeOfNote(e.Note)-e.Offset {
		return nil, fs.ErrNotExist
	}
	data := make([]byte, e.Size)
	return data, h.Store.ReadAt(ctx, path.Join(h.notesOf(dayMS), e.Note), data, int64(e.Offset))
}

// readManifest returns an empty manifest for one that is lost or damaged.
func (h *History) readManifest(ctx context.Context, dayMS int64, name string) (m manifest, _ error) {
	text, err := h.ReadNote(ctx, dayMS, api.Extent{Note: name, Size: sizeOfNote(name)})
	if errors.Is(err, fs.ErrNotExist) || err == nil && (nameOfNote(text) != name || json.Unmarshal(text, &m) != nil) {
		return manifest{}, nil
	}
	return m, err
}

// sweepNotes removes the notes to which none of a day's bins refers. An import writes its
// notes before its bins, so notes that were written after the given time stay.
func (h *History) sweepNotes(ctx context.Context, midnight reading.Second, before time.Time) error {
	folder := h.notesOf(midnight.Millis())
	notes, err := h.Store.List(ctx, folder)
	if err != nil || len(notes) == 0 {
		return err
	}
	manifests, ofParts := map[string]bool{}, map[string]bool{}
	imported := selection{to: everything.to, keysOnly: true, since: BeforeAllImports + 1}
	err = h.eachFile(ctx, midnight, func(f file) error {
		return h.merge(ctx, []file{f}, &imported, false, func(b *Bin) error { manifests[b.Manifest] = true; return nil })
	})
	for name := range manifests {
		m, failure := h.readManifest(ctx, midnight.Millis(), name)
		err = errors.Join(err, failure)
		for _, parts := range m {
			for _, part := range parts {
				for _, e := range slices.Concat(part.Fingerprints, part.Traits, part.Rows) {
					ofParts[e.Note] = true
				}
			}
		}
	}
	for _, e := range notes {
		if err == nil && !manifests[e.Name] && !ofParts[e.Name] && !e.Modified.After(before) {
			err = h.Store.Remove(ctx, path.Join(folder, e.Name))
		}
	}
	return err
}
