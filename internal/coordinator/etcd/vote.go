package etcd

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gridline/gridline/internal/platform/disk"
)

// voteFile holds the highest generation of the log in which the member has voted.
const voteFile = "generation"

// savedVote is 0 if the file is lost or unreadable, which is a bad disk like any other.
func (e *Embedded) savedVote() uint64 {
	text, _ := os.ReadFile(filepath.Join(e.config.Dir, voteFile))
	if voted, err := strconv.ParseUint(string(text), 10, 32); err == nil {
		return voted
	}
	return 0
}

func (e *Embedded) saveVote(generation uint64) error {
	dir, err := disk.OS(e.config.Dir)
	if err != nil {
		return err
	}
	return disk.WriteFile(dir, voteFile, strconv.AppendUint(nil, generation, 10))
}

// awaitDisk returns once the member can save a vote. Until then it is down to its peers,
// which would otherwise leave Raft for a generation that cannot begin without that vote.
func (e *Embedded) awaitDisk(ctx context.Context) error {
	for voted := max(e.savedVote(), e.status().Generation); ; {
		err := e.saveVote(voted)
		if err == nil {
			e.unwritable.Store(nil)
			return nil
		}
		if why := "It takes no part until its disk can be written: " + err.Error(); e.unwritable.Swap(&why) == nil {
			e.config.Log.Error(why)
		}
		select {
		case <-time.After(e.config.Election / 3):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
