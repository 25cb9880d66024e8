package format8

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/internal/history/store"
)

// In 0.9.0 each gateway kept alerts in two folders of its own, and copies of one folder's files in the store of history. Any
// gateway may have such files, so each puts its files in records, from which the owner of the alerts takes them.

const (
	owedFolder    = "owed-alerts"    // episodes that had ended before their webhook came back; a file is a rule, a newline and packed JSON
	unsavedFolder = "unsaved-alerts" // alerts that were posted without the coordinators
	copiesFolder  = "_alerts"        // copies of the unsaved alerts, without their rule, whose digest ends the file's name

	// AlertLeftoversPrefix begins the key of a record that has AlertLeftovers.
	AlertLeftoversPrefix = "rule-leftovers/"
	episodesPerRecord    = 4000
)

// AlertLeftovers are the episodes of one rule that a gateway has found in files of 0.9.0. Several gateways may find the same episodes.
type AlertLeftovers struct {
	Rule     json.RawMessage `json:"rule,omitempty"`
	Digest   string          `json:"digest"` // the start of the rule's SHA-256, in hexadecimal
	Episodes []AlertEpisode  `json:"episodes"`
}

// ReadAlertLeftovers decodes a record whose key begins with AlertLeftoversPrefix.
func ReadAlertLeftovers(record []byte) (l AlertLeftovers, err error) {
	return l, unpackJSON(record, &l)
}

// An AlertMover moves one gateway's files to records.
type AlertMover struct {
	Dir     string // the gateway's
	Store   store.Store
	Cluster string
	Put     func(ctx context.Context, key string, value []byte) error
	Log     *slog.Logger
}

// Run calls Move until that succeeds, once the gateway knows its cluster's id.
func (m *AlertMover) Run(ctx context.Context, clusterID func() string) {
	for pause := 100 * time.Millisecond; ; {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		m.Cluster = clusterID()
		if m.Cluster == "" {
			continue
		}
		err := m.Move(ctx)
		if err == nil {
			return
		}
		m.Log.Debug("cannot yet look for all alerts that an earlier version has left", "error", err)
		pause = min(2*pause, time.Minute)
	}
}

// Move puts the episodes of all remaining files in records, and removes the files. After an error it must be called again.
func (m *AlertMover) Move(ctx context.Context) error {
	return errors.Join(m.moveFolder(ctx, owedFolder, readOwed), m.moveFolder(ctx, unsavedFolder, readNotes), m.moveCopies(ctx))
}

func digestOf(rule []byte) string { return fmt.Sprintf("%.12x", sha256.Sum256(rule)) }

func readOwed(file []byte) (AlertLeftovers, error) {
	rule, packed, _ := bytes.Cut(file, []byte("\n"))
	l := AlertLeftovers{Rule: rule, Digest: digestOf(rule)}
	return l, unpackJSON(packed, &l.Episodes)
}

func readNotes(file []byte) (AlertLeftovers, error) {
	var page struct {
		Rule  json.RawMessage `json:"rule"`
		Notes []AlertEpisode  `json:"notes"`
	}
	err := json.Unmarshal(file, &page)
	return AlertLeftovers{page.Rule, digestOf(page.Rule), page.Notes}, err
}

// put stores episodes in a record. Its key is a digest of its contents, so a repeat, or another gateway's copy, adds no second record.
func (m *AlertMover) put(ctx context.Context, l AlertLeftovers) error {
	text, err := json.Marshal(l)
	if err != nil || len(l.Episodes) == 0 {
		return err
	}
	kind := "ended-" // Keys are taken in order, and an episode that has ended may still be noted as open.
	if l.Episodes[0].EndMS == 0 {
		kind = "open-"
	}
	return m.Put(ctx, AlertLeftoversPrefix+kind+digestOf(text), zstd.EncodeTo(nil, text))
}

// moveFolder moves the files of one of the gateway's folders to records, and then removes the folder. In order of name, a rule's files
// follow each other, oldest first, so several go into one record. A file is removed only after its record is stored.
func (m *AlertMover) moveFolder(ctx context.Context, name string, read func([]byte) (AlertLeftovers, error)) error {
	folder := filepath.Join(m.Dir, name)
	entries, err := os.ReadDir(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var batch AlertLeftovers
	var files []string
	flush := func() error {
		err := m.put(ctx, batch)
		for i := 0; i < len(files) && err == nil; i++ {
			err = os.Remove(files[i])
		}
		batch, files = AlertLeftovers{}, nil
		return err
	}
	for _, entry := range entries {
		file := filepath.Join(folder, entry.Name())
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		l, err := read(text)
		if err != nil { // It is half written, in which case another file has its episodes, or it is damaged.
			m.Log.Warn("passing over a file of alerts that cannot be read", "file", file, "error", err)
			files = append(files, file)
			continue
		}
		if l.Digest != batch.Digest || len(batch.Episodes) >= episodesPerRecord {
			if err := flush(); err != nil {
				return err
			}
		}
		l.Episodes = append(batch.Episodes, l.Episodes...)
		batch, files = l, append(files, file)
	}
	if err := flush(); err != nil {
		return err
	}
	return os.Remove(folder)
}

// moveCopies does as moveFolder for the copies in the store of history, which all gateways share.
func (m *AlertMover) moveCopies(ctx context.Context) error {
	folder := path.Join(m.Cluster, copiesFolder)
	entries, err := m.Store.List(ctx, folder)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name, text := path.Join(folder, entry.Name), make([]byte, entry.Size)
		if err := m.Store.ReadAt(ctx, name, text, 0); err != nil { // If another gateway has moved it, the next try does not list it.
			return err
		}
		l, unread := readNotes(text)
		_, page, _ := strings.Cut(entry.Name, "-")
		l.Digest = strings.TrimSuffix(page, ".json")
		if unread != nil {
			m.Log.Warn("passing over a file of alerts that cannot be read", "file", name, "error", unread)
		} else if err := m.put(ctx, l); err != nil {
			return err
		}
		if err := m.Store.Remove(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
