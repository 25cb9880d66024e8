package kafka

import (
	"log"
	"os"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestAWarningIsNotRepeatedAtEveryAttempt(t *testing.T) {
	var logged strings.Builder
	log.SetOutput(&logged)
	defer log.SetOutput(os.Stderr)
	var w warnings
	for range 5 {
		w.Log(kgo.LogLevelWarn, "no connection")
		w.Log(kgo.LogLevelWarn, "no group")
	}
	if strings.Count(logged.String(), "no connection") != 1 || strings.Count(logged.String(), "no group") != 1 {
		t.Error(logged.String())
	}
}
