package main

import (
	"fmt"
	"path/filepath"

	"github.com/gridline/gridline/internal/history/store"
)

// storeFlag says where the mergers and gateways of a cluster keep its history.
type storeFlag struct {
	HistoryStore string `env:"GRIDLINE_HISTORY_STORE" placeholder:"FOLDER|s3://BUCKET/PREFIX" help:"Where history is kept. All mergers and gateways must share it. By default the folder history beside the nodes' own."`
}

// openStore opens the store of a node with a given folder, which must have been opened.
func (f storeFlag) openStore(dir string) (s store.Store, err error) {
	asMount := store.Mounted
	if f.HistoryStore == "" {
		s, asMount = store.Folder(filepath.Join(filepath.Dir(dir), "history")), store.PerhapsMounted
	} else if s, err = store.Open(f.HistoryStore); err != nil {
		return nil, fmt.Errorf("--history-store: %w", err)
	}
	if folder, ok := s.(store.Folder); ok {
		mounted := asMount(folder, filepath.Join(dir, "history-store"))
		go mounted.Verify() // now, while it is there; a store that hangs must not hold up the node
		return mounted, nil
	}
	return s, nil
}
