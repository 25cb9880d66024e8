// Package auditfiles keeps the audit log's entries in the store of history, so that the coordinators need hold only the newest.
//
// A file has some entries in order, as lines of JSON in gzip. Its name says which, and the time of the latest.
package auditfiles

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/control"
)

const (
	fileName    = "%012d-%012d-%d.jsonl.gz"
	readTimeout = 5 * time.Second // a store that hangs shall not keep a reader from the leader's entries

	// A batch is about a MiB, and JSON takes at most six bytes for each byte. A file larger than mostBytes is therefore damaged.
	mostBytes = 16 << 20
)

// Files are one cluster's audit files in the history store.
type Files struct {
	Store   store.Store
	Cluster string
}

func (f Files) folder() string { return path.Join(f.Cluster, store.AuditFolder) }

// Write durably stores some consecutive entries.
func (f Files) Write(ctx context.Context, entries []api.AuditEntry) error {
	var file bytes.Buffer
	var latestMS int64
	packer := gzip.NewWriter(&file)
	lines := json.NewEncoder(packer)
	for _, e := range entries {
		latestMS = max(latestMS, e.TimeMS)
		_ = lines.Encode(e) // it has only numbers and text, and goes to memory
	}
	_ = packer.Close()
	name := fmt.Sprintf(fileName, entries[0].Number, entries[len(entries)-1].Number, latestMS)
	return f.Store.Write(ctx, path.Join(f.folder(), name), file.Bytes())
}

// A Gap is the numbers of some consecutive entries that no file has.
type Gap struct{ After, Through int64 }

// Gaps returns, in order, the ranges of entry numbers up to through that no file covers.
func (f Files) Gaps(ctx context.Context, through int64) (gaps []Gap, _ error) {
	files, err := f.Store.List(ctx, f.folder())
	if err != nil {
		return nil, err
	}
	var covered int64
	for _, file := range files {
		if first, last, _, ok := parseName(file.Name); ok && first <= through {
			if first > covered+1 {
				gaps = append(gaps, Gap{covered, first - 1})
			}
			covered = max(covered, last)
		}
	}
	if covered < through {
		gaps = append(gaps, Gap{covered, through})
	}
	return gaps, nil
}

func parseName(name string) (first, last, latestMS int64, ok bool) {
	_, err := fmt.Sscanf(name, fileName, &first, &last, &latestMS)
	return first, last, latestMS, err == nil
}

// Between yields the entries up to a number, by file and in order, or why it cannot. The first may be from before the start.
func (f Files) Between(ctx context.Context, start control.AuditStart, through int64) iter.Seq2[[]api.AuditEntry, error] {
	return func(yield func([]api.AuditEntry, error) bool) {
		listing, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		files, err := f.Store.List(listing, f.folder())
		if err != nil {
			yield(nil, err)
			return
		}
		for _, file := range files {
			if first, last, latestMS, ok := parseName(file.Name); !ok || last <= start.After || first > through || latestMS < start.FromMS {
				continue
			}
			entries, err := f.read(ctx, file)
			entries = slices.DeleteFunc(entries, func(e api.AuditEntry) bool { return e.Number > through })
			if !yield(entries, err) || ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) {
				return
			}
		}
	}
}

// read returns a file's entries. It returns none of a damaged file, since gzip's checksum comes last, and nothing before it can be
// trusted.
func (f Files) read(ctx context.Context, file store.Entry) (entries []api.AuditEntry, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	name, packed := path.Join(f.folder(), file.Name), make([]byte, min(file.Size, mostBytes))
	if err := f.Store.ReadAt(ctx, name, packed, 0); err != nil {
		return nil, err
	}
	text, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %v", name, err)
	}
	for lines := json.NewDecoder(&io.LimitedReader{R: text, N: mostBytes}); ; {
		var e api.AuditEntry
		if err := lines.Decode(&e); errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s is damaged: %v", name, err)
		}
		entries = append(entries, e)
	}
}
