package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const behaviourSwitch = "KNOWN_TEST_BEHAVIOUR"

// TestMarked is what the test below runs.
func TestMarked(t *testing.T) {
	mark, behaviour, chosen := strings.Cut(os.Getenv(behaviourSwitch), " ")
	if !chosen {
		return
	}
	map[string]func(*testing.T, string){"bug": Bug, "intermittent": Intermittent}[mark](t, "example")
	switch behaviour {
	case "fails":
		t.Error("the bug")
	case "panics":
		panic("something else")
	}
}

func TestAMarkedTestMustShowItsBug(t *testing.T) {
	for behaviour, accepted := range map[string]bool{
		"bug fails": true, "bug passes": false, "bug panics": false,
		"intermittent fails": true, "intermittent passes": true, "intermittent panics": false,
	} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMarked$")
		command.Env = append(os.Environ(), behaviourSwitch+"="+behaviour, "GRIDLINE_LONG=1", failSwitch+"=")
		output, err := command.CombinedOutput()
		if (err == nil) != accepted || !strings.Contains(string(output), "known bug example: ") {
			t.Errorf("%s: %v\n%s", behaviour, err, output)
		}
	}
}
