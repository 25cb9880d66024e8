package etcd

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gridline/gridline/internal/platform/disk"
)

// voteFile holds the highest generation of the log in which the member has voted.
const voteFile = "generation"

// savedVote returns the generation in voteFile. It is 0 if the file is lost or unreadable, which package quorum bears like any
// other bad disk.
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

// probeDisk tests whether a vote could be saved, by writing the temporary file that saveVote would. It leaves the vote itself
// alone, since that may have been unreadable until now.
func (e *Embedded) probeDisk() error {
	dir, err := disk.OS(e.config.Dir)
	if err != nil {
		return err
	}
	f, err := dir.Create(voteFile + ".new")
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte("0"), 0)
	return errors.Join(err, f.Sync(), f.Close(), dir.Remove(voteFile+".new"))
}

// awaitDisk returns once the member can save a vote. Until then it is down to its peers,
// which would otherwise leave Raft for a generation that cannot begin without that vote.
func (e *Embedded) awaitDisk(ctx context.Context) error {
	for {
		err := e.probeDisk()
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
