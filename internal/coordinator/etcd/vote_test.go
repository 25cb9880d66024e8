package etcd

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
)

func TestAMemberThatCannotSaveAVoteCallsNoOtherOutOfRaft(t *testing.T) {
	c := newTestCluster(t)
	c.write(1)
	c.awaitAll()
	c.stop(1, 2)
	obstruction := filepath.Join(c.configs[2].Dir, voteFile+".new")
	must(t, os.MkdirAll(filepath.Join(obstruction, "inside"), 0o700))
	c.start(2)
	c.awaitObstacle(0, "It is waiting")
	time.Sleep(5 * c.configs[0].Election)
	if !c.members[0].status().Running {
		t.Fatal("the good member has left Raft")
	}
	c.awaitObstacle(2, "until its disk can be written")

	must(t, os.Rename(obstruction, filepath.Join(t.TempDir(), "gone")))
	c.start(1)
	c.awaitAll()
}

func TestACopyThatFailsTakesNoRoom(t *testing.T) {
	e := &Embedded{config: Config{Dir: t.TempDir()}}
	if e.stage(strings.NewReader("cut short"), quorum.Step{}) == nil {
		t.Fatal("the copy was taken")
	}
	if _, err := os.Stat(filepath.Join(e.config.Dir, "staged")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("its folder is left: %v", err)
	}
}

func TestAMemberThatWaitedForItsDiskKeepsTheVoteOnIt(t *testing.T) {
	c := newTestCluster(t)
	c.awaitAll()
	c.stop(0, 1, 2)
	dir, voted := c.configs[0].Dir, filepath.Join(t.TempDir(), "voted")
	must(t, os.WriteFile(filepath.Join(dir, voteFile), []byte("300"), 0o600))
	must(t, os.Rename(dir, voted))
	mount := filepath.Join(t.TempDir(), "mount")
	must(t, os.Symlink(mount, dir))
	c.start(0)
	c.awaitObstacle(0, "until its disk can be written")

	must(t, os.Rename(voted, mount))
	c.awaitObstacle(0, "It is waiting")
	if got := c.members[0].savedVote(); got != 300 {
		t.Errorf("its vote in generation 300 has become one in %d", got)
	}
}
