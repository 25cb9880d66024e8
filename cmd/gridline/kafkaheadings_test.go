package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/api"
)

func TestANewKafkaSourceKnowsTheHeadingOfAVehicleThatHasStoodForLong(t *testing.T) {
	t.Parallel()
	b := startBroker(t)
	b.createTopic("queue", 1)
	b.Client = b.newProducer(kgo.ProducerBatchCompression(kgo.NoCompression()))
	f, messages := b.newCluster(t, "queue", 20_000), int64(0)
	report := func(times int, vehicle string, ago time.Duration, rest string) {
		for at := time.Now().Add(-ago); times > 0; times-- {
			f.publish(fmt.Appendf(nil, `{"vehicle":%q,"time_ms":%d,"lon":%f,"lat":%f,%s}`, vehicle, at.UnixMilli(), f.box[0]+0.001, f.box[1]+0.001, rest), at)
			messages++
		}
	}
	large := `"speed_mps":9` + strings.Repeat(" ", 500_000) // stands for a busy topic's other messages
	report(4, "other", 210*time.Second, large)
	report(1, "queued", 200*time.Second, `"speed_mps":3,"heading_deg":90`)
	report(200, "other", 190*time.Second, large)
	report(1, "queued", 100*time.Second, `"speed_mps":0`)
	check(t, f.Flush(t.Context()))
	report(1, "queued", 0, `"speed_mps":0`)
	f.source("")
	f.awaitCommitted(t, messages)
	if east := f.count(t, api.Measures{HeadingDeg: []int{45, 135}}); east != 1 {
		t.Errorf("the east has %d readings, and all directions %d", east, f.count(t, api.Measures{}))
	}
}
