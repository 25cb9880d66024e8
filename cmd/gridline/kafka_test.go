package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/kafka"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
)

// A feed is a topic, and a cluster to which sources send it.
type feed struct {
	*broker
	cluster  *harness.Cluster
	box      []float64
	topic    string
	group    string
	ode      bool
	produced atomic.Int64
}

func (b *broker) newFeed(t *testing.T, topic string, graceMS int) *feed {
	b.createTopic(topic, 4)
	return b.newCluster(t, topic, graceMS)
}

func (b *broker) newCluster(t *testing.T, topic string, graceMS int) *feed {
	file := harness.SmallCity()
	file.GraceMS = graceMS
	return b.feedOf(t, harness.Start(t, file, nil), topic)
}

func (b *broker) feedOf(t *testing.T, cluster *harness.Cluster, topic string) *feed {
	status, err := cluster.Gateways.Status(t.Context())
	check(t, err)
	return &feed{broker: b, cluster: cluster, box: cluster.Target.City.BBox, topic: topic, group: "gridline-" + topic + "-" + status.Cluster}
}

func (f *feed) source(flags string) *harness.Program {
	source, _ := f.sourceWithMetrics(flags)
	return source
}

func (f *feed) sourceWithMetrics(flags string) (_ *harness.Program, address string) {
	address = harness.FreeAddress(f.t)
	if !strings.Contains(flags, "--brokers") {
		flags += " --brokers " + f.open
	}
	return f.cluster.Command("kafka " + f.topic + " --json --metrics " + address + " " + flags), address
}

// produce publishes the readings of some new vehicles, all over the city. Every other one is a bus.
func (f *feed) produce(vehicles int, at time.Time) {
	for range vehicles {
		n := f.produced.Add(1)
		lon, lat := f.box[0]+(f.box[2]-f.box[0])*float64(n%97+1)/99, f.box[1]+(f.box[3]-f.box[1])*float64(n%89+1)/91
		class, speed := []string{"car", "bus"}[n%2], float64(n%1500)/50
		message := fmt.Appendf(nil, `{"vehicle":"%d","time_ms":%d,"lon":%.7f,"lat":%.7f,"speed_mps":%.2f,"heading_deg":90,"class":%q}`, n, at.UnixMilli(), lon, lat, speed, class)
		if f.ode {
			message = fmt.Appendf(nil, odeMessage, at.UTC().Format(time.RFC3339Nano), n, at.UnixMilli()%60_000, lat, lon, speed, class)
		}
		f.publish(message, at)
	}
}

// odeMessage has the size of a real one, about 2.6 KB, most of which is of no use to Gridline.
var odeMessage = `{"metadata":{"recordType":"bsmTx","asn1":"` + strings.Repeat("00A7", 180) + `","recordGeneratedAt":"","odeReceivedAt":%q},` +
	`"payload":{"data":{"coreData":{"msgCnt":1,"id":"%08X","secMark":%d,"position":{"latitude":%.7f,"longitude":%.7f},"speed":%.2f,"heading":90.0},` +
	`"partII":[{"id":"VehicleSafetyExtensions","value":{"pathHistory":{"crumbData":[` +
	strings.Repeat(`{"elevationOffset":-0.4,"latOffset":-0.0000101,"lonOffset":0.0000202,"timeOffset":2.5},`, 17) + `{}]}}},` +
	`{"id":"SupplementalVehicleExtensions","value":{"classDetails":{"hpmsType":%q}}}]}}}`

func (f *feed) publish(message []byte, at time.Time) {
	f.Produce(f.t.Context(), &kgo.Record{Topic: f.topic, Value: message, Timestamp: at}, nil)
}

// drive produces live readings at some rate, until stop is called.
func (f *feed) drive(perSecond int) (stop func()) {
	var stopped atomic.Bool
	var driving sync.WaitGroup
	drivers := perSecond/50_000 + 1
	for range drivers {
		driving.Go(func() {
			for tick := time.Tick(20 * time.Millisecond); !stopped.Load() && f.t.Context().Err() == nil; <-tick {
				f.produce(perSecond/50/drivers, time.Now())
			}
		})
	}
	return func() { stopped.Store(true); driving.Wait(); f.Flush(f.t.Context()) }
}

func (f *feed) awaitCommitted(t *testing.T, messages int64) {
	t.Helper()
	harness.Await(t, "the source commits", func() bool { return f.committed(f.group) >= messages })
}

// count waits until all that was produced is sealed, and asks how many readings the last ten minutes have.
func (f *feed) count(t *testing.T, of api.Measures) int64 {
	t.Helper()
	return f.countUpTo(t, f.awaitSealed(), of)
}

func (f *feed) countUpTo(t *testing.T, endMS int64, of api.Measures) int64 {
	t.Helper()
	answer, err := f.cluster.Gateways.Ask(t.Context(), api.Question{
		Area: api.Box(f.box[0], f.box[1], f.box[2], f.box[3]), Quantiles: []float64{0.5}, WindowS: 600, EndMS: endMS, PatienceS: new(harness.Timeout.Seconds()),
		Measures: of,
	})
	check(t, err)
	f.cluster.MustBeComplete(answer)
	return int64(answer.Count)
}

func (f *feed) awaitSealed() (endMS int64) {
	end := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(end) + f.cluster.Target.City.Schedule.Longest())
	return end.UnixMilli()
}

// outcomesOf stops a source, and adds up its reports.
func outcomesOf(t *testing.T, source *harness.Program) (total kafka.Report) {
	t.Helper()
	source.Process.Signal(syscall.SIGTERM)
	total.Outcomes, total.Delayed = map[string]int64{}, map[int]int64{}
	for line := range strings.Lines(string(source.MustSucceed(t))) {
		var r kafka.Report
		check(t, json.Unmarshal([]byte(line), &r))
		total.FirstBad += r.FirstBad
		for grace, n := range r.Delayed {
			total.Delayed[grace] += n
		}
		for outcome, n := range r.Outcomes {
			total.Outcomes[outcome] += n
		}
	}
	return total
}

func crash(source *harness.Program) {
	source.Process.Kill()
	<-source.Ended
}

func TestKafka(t *testing.T) {
	long.Only(t, "it starts a Kafka broker")
	t.Parallel()
	b := startBroker(t)
	t.Run("a backlog that is too old is counted, and not sent", b.tryBacklog)
	t.Run("safety messages come over TLS with a password, and bad ones are skipped", b.trySafetyMessages)
	t.Run("new partitions, and a topic that is made again, are read", b.tryChangingTopic)
	t.Run("each of two clusters gets every reading, or its source ends", b.tryTwoClusters)
	t.Run("an open transaction holds back only its own readings", b.tryTransactions)
	t.Run("an export that is stopped or killed goes on where its topic ends", b.tryExport)
}

func TestEveryKafkaReadingCountsOnceThroughCrashesWithinALongFirstGrace(t *testing.T) {
	long.Only(t, "it starts a Kafka broker")
	t.Parallel()
	startBroker(t).newFeed(t, "crashes", 90_000).tryCrashes(t)
}

func TestEveryKafkaReadingCountsOnceThroughCrashesWithinLateS(t *testing.T) {
	g := startLateTest(t, 88)
	b := startBroker(t)
	b.createTopic("crashes", 4)
	b.feedOf(t, g.Cluster, "crashes").tryCrashes(t)
}

// tryCrashes crashes the source, the stations and the broker. The grace or late_s outlasts each outage, so nothing may be lost.
func (f *feed) tryCrashes(t *testing.T) {
	source := f.source("")
	stop := f.drive(5000)
	for range 4 {
		f.awaitCommitted(t, f.produced.Load()+2000)
		crash(source)
		source = f.source("")
	}

	// What the source reads now cannot be settled, so its successor must read it again.
	f.awaitCommitted(t, f.produced.Load())
	for id := range city.StationID(4) {
		f.cluster.Kill(id.Name())
	}
	time.Sleep(3 * time.Second)
	crash(source)
	for id := range city.StationID(4) {
		check(t, f.cluster.Restart(id.Name()))
	}
	source = f.source("")
	f.awaitCommitted(t, f.produced.Load())

	// A second member shares the partitions, and takes them all when the first dies.
	second := f.source("--name second")
	f.awaitCommitted(t, f.produced.Load()+10_000)
	crash(source)
	f.awaitCommitted(t, f.produced.Load())

	f.kill()
	f.start()
	stop()
	f.awaitCommitted(t, f.produced.Load())
	if count := f.count(t, api.Measures{}); count != f.produced.Load() {
		t.Errorf("%d readings were produced, and %d counted; the last source says %v", f.produced.Load(), count, outcomesOf(t, second))
	}
	t.Logf("%d readings", f.produced.Load())

	f.source("--name second")
	<-second.Ended
	if !second.HasSaid("give each its own --name") {
		t.Errorf("a source whose name was taken said: %s", &second.Errors)
	}
}

func (b *broker) tryBacklog(t *testing.T) {
	const backlog = 300_000
	f := b.newFeed(t, "backlog", 20_000)
	source := f.source("")
	f.produce(1000, time.Now())
	f.awaitCommitted(t, 1000)
	crash(source)

	// Its timestamps may be wrong, so the backlog is read from its end, where the garbage is.
	f.produce(backlog, time.Now())
	f.publish([]byte("garbage"), time.Now())
	f.Flush(t.Context())
	f.awaitSealed()
	time.Sleep(time.Second) // the source's margin for clocks
	f.produce(1000, time.Now())
	source = f.source("")
	f.awaitCommitted(t, f.produced.Load()+1)
	if got, want := outcomesOf(t, source).Outcomes, map[string]int64{"saved": 1000, kafka.TooOld: backlog, kafka.Bad: 1}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func (b *broker) trySafetyMessages(t *testing.T) {
	f := b.newFeed(t, "topic.OdeBsmJson", 20_000)
	f.ode = true
	flags := fmt.Sprintf("--format ode --brokers %s --kafka-ca %[2]s/tls.pem --kafka-cert %[2]s/tls.pem --kafka-sasl scram-sha-512 --kafka-user city", b.guarded, b.dir)
	refused := f.source(flags + " --kafka-password wrong")
	<-refused.Ended
	if !refused.HasSaid("SASL_AUTHENTICATION_FAILED") {
		t.Errorf("with a wrong password: %s", &refused.Errors)
	}
	source, metrics := f.sourceWithMetrics(flags + " --kafka-password secret")
	f.produce(500, time.Now())
	f.publish([]byte(`{"payload":`), time.Now())
	f.produce(500, time.Now())
	f.awaitCommitted(t, 1001)
	if _, text := request(t, http.DefaultClient, "GET", "http://"+metrics+"/metrics", "", ""); !strings.Contains(string(text), `readings_total{outcome="saved"} 1000`) {
		t.Errorf("%s", text)
	}
	if r := outcomesOf(t, source); !maps.Equal(r.Outcomes, map[string]int64{"saved": 1000, kafka.Bad: 1}) || !strings.Contains(r.FirstBad, "offset") {
		t.Errorf("got %+v", r)
	}
	if count := f.count(t, api.Measures{HeadingDeg: []int{90, 90}, Classes: []string{"bus"}}); count != 500 {
		t.Errorf("%d of 500 eastbound buses were counted", count)
	}
}

var (
	kafkaRate = flag.Int("kafka-rate", 0, "messages a second with which to measure the Kafka source for a minute")
	kafkaODE  = flag.Bool("kafka-ode", false, "measure it with safety messages")
)

func TestTheRateOfTheKafkaSource(t *testing.T) {
	if *kafkaRate == 0 {
		t.Skip("it is a measurement: give -kafka-rate")
	}
	f := startBroker(t).newFeed(t, "rate", 500)
	f.ode = *kafkaODE
	source := f.source(map[bool]string{true: "--format ode"}[f.ode])
	stop := f.drive(5000)
	f.awaitCommitted(t, 20_000)
	stop()
	before := f.produced.Load()
	stop = f.drive(*kafkaRate)
	time.Sleep(time.Minute)
	stop()
	f.awaitCommitted(t, f.produced.Load())
	outcomes := outcomesOf(t, source).Outcomes
	used := source.ProcessState
	t.Logf("%d a second, %d in all: %v, %d counted; the source took %.2f cores and %d MB", (f.produced.Load()-before)/60, f.produced.Load(), outcomes, f.count(t, api.Measures{}),
		(used.UserTime() + used.SystemTime()).Minutes(), used.SysUsage().(*syscall.Rusage).Maxrss>>10)
}
