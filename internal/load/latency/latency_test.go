package latency

import (
	"encoding/json"
	"testing"
	"time"
)

func TestWaitsThatNeverEndCountAsTheLongest(t *testing.T) {
	h := Histogram{}
	h.Add(500*time.Millisecond+1, 500)
	h.Add(1234*time.Millisecond, 490)
	h.AddEndless(10)
	text, _ := json.Marshal(h.Summary())
	if want := `{"p50":501,"p99":1240,"p999":null,"max":null,"count":1000,"endless":10}`; string(text) != want {
		t.Errorf("got %s, want %s", text, want)
	}
	var back Summary
	if err := json.Unmarshal(text, &back); err != nil || back != h.Summary() {
		t.Errorf("read back as %+v, %v", back, err)
	}
	h.AddEndless(1)
	if h.Summary().P99 != Endless {
		t.Error("over 1% never ended, yet the 99th percentile did")
	}
}
