package disk

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// Only the calls to the kernel show what a power cut would leave, so the test runs itself under strace.
func TestAReplacedFileIsSyncedBeforeItsRenameAndItsFolderAfter(t *testing.T) {
	const variable = "GRIDLINE_TEST_REPLACE"
	if path := os.Getenv(variable); path != "" {
		if err := ReplacePrivate(path, []byte("new")); err != nil {
			t.Fatal(err)
		}
		return
	}
	if err := exec.Command("strace", "true").Run(); err != nil {
		t.Skip("it needs strace:", err)
	}
	folder, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	traced := exec.Command("strace", "-f", "-y", "-e", "trace=/sync|rename", os.Args[0], "-test.run", "^"+t.Name()+"$")
	traced.Env = append(os.Environ(), variable+"="+filepath.Join(folder, "key"))
	calls, err := traced.CombinedOutput()
	in := regexp.QuoteMeta(folder)
	if want := `(?s)fsync\(\d+<` + in + `/\.key\..*rename.*fsync\(\d+<` + in + `>`; err != nil || !regexp.MustCompile(want).Match(calls) {
		t.Errorf("%v:\n%s", err, calls)
	}
}
