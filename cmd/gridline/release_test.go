package main

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

func TestTheProgramTheChangelogAndThePythonPackageHaveOneVersion(t *testing.T) {
	for _, found := range []string{
		matches(`^gridline (\S+)`, string(harness.Launch(t, "--version").MustSucceed(t)))[0],
		matches(`(?m)^## (\S+)`, readText(t, "../../CHANGELOG.md"))[0],
		matches(`(?m)^version = "(.*)"`, readText(t, "../../python/pyproject.toml"))[0],
	} {
		if found != version {
			t.Errorf("%s is not %s", found, version)
		}
	}
}

// The package is unpacked and not installed, so that the test leaves the machine as it was.
const tryRelease = `
cd "$1"
sha256sum --check SHA256SUMS
tar -xzf gridline-*.tar.gz
dpkg-deb --extract gridline_*.deb root
cmp gridline-*/gridline root/usr/bin/gridline
grep ExecStart=/usr/bin/gridline root/lib/systemd/system/gridline-machine.service
root/usr/bin/gridline init root/usr/share/doc/gridline/internal/demo/helsinki/helsinki.osm.pbf
python3 -m zipfile --extract gridline-*.whl wheel
test -e wheel/gridline/py.typed

PATH=$PWD/root/usr/bin:$PATH
trap 'kill $(jobs -p); wait' EXIT
gridline demo >demo.log &
until [ -s demo.log ]; do kill -0 $!; sleep 0.1; done
PYTHONPATH=wheel "$2" -c 'import gridline; assert "/wheel/" in gridline.__file__; city = gridline.connect(); print(next(city.watch(*city.queries())))'
`

func TestAReleaseRunsTheDemoAndReadsItsAnswersInPython(t *testing.T) {
	long.Only(t, "it builds a release")
	t.Parallel()
	dist := t.TempDir()
	release := exec.Command("../../deploy/release", dist)
	// The wheel is built with what is installed already, so that the test needs no network. To pip, that 0 turns isolation off.
	release.Env = append(release.Environ(), "ARCHITECTURES="+runtime.GOARCH,
		"PATH="+installed(t, "venv/bin")+":"+os.Getenv("PATH"), "PIP_NO_BUILD_ISOLATION=0", "PIP_NO_INDEX=1")
	for _, command := range []*exec.Cmd{release, exec.Command("bash", "-ec", tryRelease, "bash", dist, installed(t, "venv/bin/python"))} {
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, strings.TrimSpace(string(output)))
		}
	}
}
