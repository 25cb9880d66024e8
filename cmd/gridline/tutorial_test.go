package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/demo"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/wallclock"
)

// The tutorial's blocks are told apart by what follows the opening fence:
//
//	sh              commands, all run by one shell
//	sh terminal=2   a command that stays running, in place of the last such one
//	text            lines that the commands before it print, whatever their numbers and spaces
//	LANGUAGE NAME   a file
var fenced = regexp.MustCompile("(?ms)^```(\\w+) ?(\\S*)\n(.*?)^```$")

// secondTerminal does what a reader does: Ctrl-C, the next command, and a wait for its first message.
const secondTerminal = `
[ -z "$second" ] || { kill $second; wait $second; }
%[1]s >%[2]s & second=$!
until [ -s %[2]s ]; do kill -0 $second; sleep 0.1; done
`

func TestTheTutorialWorksAsWritten(t *testing.T) {
	follow(t, "tutorial.md", t.TempDir())
}

func TestTheGuideToYourOwnCityWorksAsWritten(t *testing.T) {
	follow(t, "city.md", t.TempDir())
}

// follow runs a document's commands in dir.
func follow(t *testing.T, document, dir string) {
	long.Only(t, "it runs a cluster, with other programs")
	for _, needed := range []string{"bash", "curl", "python3"} {
		if _, err := exec.LookPath(needed); err != nil {
			t.Skip("the tutorial is NOT tested: ", err)
		}
	}
	script := fmt.Sprintf("GRIDLINE_FILES=%q\ntrap 'kill $(jobs -p); wait' EXIT\n", must(filepath.Abs("../..")))
	if strings.Contains(readText(t, "../../docs/"+document), "duckdb") {
		script += withDuckDB(t)
	}
	const longest = 4 * time.Minute
	zone := must(wallclock.Zone(demo.TimeZone))
	if left := time.Until(wallclock.StartOfDay(time.Now().In(zone), 1)); left < longest {
		time.Sleep(left) // The tutorial counts days back, so it must not run over the town's midnight.
	}
	printed := ""
	expected := map[string]string{} // by the file that has what was printed
	for i, block := range fenced.FindAllStringSubmatch(readText(t, "../../docs/"+document), -1) {
		switch language, name, text := block[1], block[2], block[3]; {
		case language == "text":
			expected[printed] = text
		case language != "sh":
			check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		case name == "terminal=2":
			script += fmt.Sprintf(secondTerminal, strings.TrimSpace(text), fmt.Sprint("printed-", i))
		default:
			printed = fmt.Sprint("printed-", i)
			script += fmt.Sprintf("{\n%s} >%s\n", text, printed)
		}
	}
	runScript(t, dir, script)
	for file, lines := range expected {
		got := readText(t, filepath.Join(dir, file))
		for line := range strings.Lines(lines) {
			if !strings.Contains(shapeOf(got), shapeOf(line)) {
				t.Errorf("the tutorial shows\n%sbut the command printed\n%s", line, got)
			}
		}
	}
}

// shapeOf keeps a lone 0 apart from other numbers, so that "0 saved" is not taken for success. A day of the week counts as a number.
func shapeOf(text string) string {
	return regexp.MustCompile(`[0-9][0-9.:]*|\b(Mon|Tue|Wed|Thu|Fri|Sat|Sun)\b`).ReplaceAllStringFunc(strings.Join(strings.Fields(text), " "), func(number string) string {
		if number == "0" {
			return number
		}
		return "N"
	})
}

func runScript(t *testing.T, dir, script string) {
	self, err := os.Executable()
	check(t, err)
	bin := t.TempDir()
	check(t, os.Symlink(self, filepath.Join(bin, "gridline")))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-exc", script)
	shell.Dir = dir
	shell.Env = append(os.Environ(), "PATH="+bin+string(os.PathListSeparator)+os.Getenv("PATH"))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	if trace, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, regexp.MustCompile(`(?m)^\+ (\[|'\['|kill -0|sleep 0\.1).*\n`).ReplaceAll(trace, nil))
	}
}

// withDuckDB returns a line of shell after which python3 has DuckDB and pandas.
func withDuckDB(t *testing.T) string {
	venv, err := filepath.Abs("../../bin/venv/bin") // which .ci/run fills
	check(t, err)
	line := fmt.Sprintf("export PATH=%q:$PATH\n", venv)
	if said, err := exec.Command("bash", "-c", line+"python3 -c 'import duckdb, pandas, pyarrow'").CombinedOutput(); err != nil {
		t.Skipf("this is NOT tested, for want of Python's duckdb, pandas and pyarrow: %s", said)
	}
	return line
}
