package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAMosquittoBridgeDeliversPastBadAndLateMessages(t *testing.T) {
	long.Only(t, "it starts Mosquitto")
	t.Parallel()
	mosquitto, err := exec.LookPath("mosquitto")
	if err != nil {
		mosquitto = "/usr/sbin/mosquitto"
	}
	file := harness.SmallCity()
	file.GraceMS = 15_000
	cluster := &harness.Launcher{Dir: t.TempDir(), CityFile: harness.WriteCity(t, file), Flags: "--mqtt"}
	cluster.Up(t)

	// The settings are those of the documents, and some that users are likely to have in their place.
	documented := matches("(?s)```conf\n(.*?)```", readText(t, "../../docs/feeds.md"))[0]
	documented = strings.NewReplacer("station-0.example:1883", nodesOf(cluster, view.Station)[0].MQTT, "TOKEN", cluster.Token).Replace(documented)
	plain, _, _ := strings.Cut(documented, "topic ")
	delivering := []string{
		documented,
		plain + "topic fleet/# out 0 \"\" gridline/readings/\nbridge_protocol_version mqttv31\n",
		plain + "topic fleet/# both 0 \"\" gridline/readings/\n",
		plain + "topic fleet/# out 1 \"\" gridline/readings/\nbridge_protocol_version mqttv50\n",
		plain + "topic fleet/# out 2 \"\" gridline/readings/\nbridge_protocol_version mqttv50\n",
	}
	// These could not be told that a reading was late, so none of theirs is taken.
	variants := append(delivering,
		plain+"topic fleet/# out 1 \"\" gridline/readings/\n",
		plain+"topic fleet/# out 2 \"\" gridline/readings/\nbridge_protocol_version mqttv31\n",
		plain+"topic fleet/# both 1 \"\" gridline/readings/\n",
	)
	const each = 30
	for v, bridge := range variants {
		address := harness.FreeAddress(t)
		host, port, _ := net.SplitHostPort(address)
		settings := filepath.Join(t.TempDir(), "mosquitto.conf")
		check(t, os.WriteFile(settings, fmt.Appendf(nil, "listener %s %s\nallow_anonymous true\n%s", port, host, bridge), 0o600))
		startServer(t, address, exec.Command(mosquitto, "-c", settings))
		harness.Await(t, "the bridge connects", func() bool {
			state, _ := exec.Command("mosquitto_sub", "-h", host, "-p", port, "-t", "$SYS/broker/connection/#", "-C", "1", "-W", "1").Output()
			return string(state) == "1\n"
		})
		message := func(n int, at time.Time) string {
			return fmt.Sprintf(`{"vehicle": "%d", "time_ms": %d, "lon": %f, "lat": %f, "speed_mps": 9}`+"\n", v*each+n, at.UnixMilli(), file.Stations[0].Lon, file.Stations[0].Lat)
		}
		messages := "garbage\n" + message(0, time.Now().Add(-30*time.Second))
		for n := range each {
			messages += message(n, time.Now())
		}
		publish := exec.Command("mosquitto_pub", "-h", host, "-p", port, "-t", "fleet/bus", "-q", "2", "-l")
		publish.Stdin = strings.NewReader(messages)
		check(t, publish.Run())
	}

	end := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(end) + time.Duration(file.GraceMS)*time.Millisecond)
	answer, err := cluster.Connect(t).Ask(t.Context(), api.Question{
		Area: api.Box(file.BBox[0], file.BBox[1], file.BBox[2], file.BBox[3]), Quantiles: []float64{0.5}, WindowS: 600, EndMS: end.UnixMilli(),
	})
	if err != nil || int(answer.Count) != each*len(delivering) {
		t.Errorf("got %+v, %v; want %d readings", answer, err, each*len(delivering))
	}
}
