package stationcmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestAFolderOfOneReplicationIsRefusedInAClusterOfTheOther(t *testing.T) {
	for file, cluster := range map[string]string{"logs/1-1.wal": city.Pair, "logs/1-1.log": ""} {
		dir := t.TempDir()
		path := filepath.Join(dir, file)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil || os.WriteFile(path, nil, 0o600) != nil {
			t.Fatal("cannot write", path)
		}
		var refusal error
		e := &either{replication: replicationOf(dir), dir: dir, fail: func(err error) { refusal = err }}
		e.ApplyView(node.Now{}, &view.View{City: &city.City{File: city.File{Replication: cluster}}}, &view.Update{})
		if refusal == nil || !strings.Contains(refusal.Error(), `"raft"`) || !strings.Contains(refusal.Error(), `"pair"`) {
			t.Errorf("%s: %v", file, refusal)
		}
	}
}
