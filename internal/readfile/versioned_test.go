package readfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func TestNoPartOfAVersionedTableIsRead(t *testing.T) {
	for _, log := range []string{"_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/v1.metadata.json"} {
		root := t.TempDir()
		must(0, os.CopyFS(root, fstest.MapFS{"table/" + log: {}, "table/fleet=a/part": {Data: []byte(clean)}}))
		must(0, os.Symlink("table/fleet=a", filepath.Join(root, "link")))
		for _, path := range []string{".", "table", "table/fleet=a", "table/fleet=a/part", "link"} {
			if _, _, err := read(t, filepath.Join(root, path), Format{}); err == nil || !strings.Contains(err.Error(), "have been deleted") {
				t.Errorf("%s with %s: %v", path, log, err)
			}
		}
	}
}

func TestOtherMetadataDoesNotMakeATable(t *testing.T) {
	root := t.TempDir()
	must(0, os.CopyFS(root, fstest.MapFS{"metadata/vehicles.metadata.json": {}, "metadata/2027-01.metadata.json": {}, "csv/part": {Data: []byte(clean)}}))
	if _, _, err := read(t, filepath.Join(root, "csv"), Format{}); err != nil {
		t.Error(err)
	}
}
