package main

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

// installed returns the path of something that .ci/install-integrations puts in bin.
func installed(t *testing.T, name string) string {
	t.Helper()
	long.Only(t, "it needs bin/"+name)
	path, err := filepath.Abs("../../bin/" + name)
	if _, missing := os.Stat(path); err != nil || missing != nil {
		t.Fatalf("there is no bin/%s: run .ci/install-integrations", name)
	}
	return path
}

// startServer runs another project's server until the test ends or stop is called, and waits until it listens.
func startServer(t *testing.T, address string, server *exec.Cmd) (stop func()) {
	t.Helper()
	log := filepath.Join(t.TempDir(), "log")
	file, err := os.Create(log)
	check(t, err)
	defer file.Close()
	server.Stdout, server.Stderr = file, file
	check(t, server.Start())
	stop = func() { server.Process.Kill(); server.Wait() }
	t.Cleanup(func() {
		stop()
		if t.Failed() {
			t.Logf("%s said:\n%s", server.Path, readText(t, log))
		}
	})
	harness.Await(t, server.Path+" listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return stop
}

const brokerSettings = `
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@%[3]s
listeners=PLAINTEXT://%[1]s,SASL_SSL://%[2]s,CONTROLLER://%[3]s
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
controller.listener.names=CONTROLLER
log.dirs=data
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
group.initial.rebalance.delay.ms=0
broker.session.timeout.ms=3000
broker.heartbeat.interval.ms=500
ssl.keystore.type=PEM
ssl.keystore.location=tls.pem
ssl.truststore.type=PEM
ssl.truststore.location=tls.pem
listener.name.sasl_ssl.ssl.client.auth=required
sasl.enabled.mechanisms=SCRAM-SHA-512
listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
`

// A broker is a real Kafka, with a producer.
type broker struct {
	*kgo.Client
	t             *testing.T
	dir           string
	open, guarded string // addresses; the second wants TLS with the certificate tls.pem, and the user city with the password secret
	kill          func()
}

func startBroker(t *testing.T) *broker {
	b := &broker{t: t, dir: t.TempDir(), open: harness.FreeAddress(t), guarded: harness.FreeAddress(t)}
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	key, err := x509.MarshalPKCS8PrivateKey(web.TLS.Certificates[0].PrivateKey)
	check(t, err)
	certificate := append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: web.Certificate().Raw})...)
	check(t, os.WriteFile(filepath.Join(b.dir, "tls.pem"), certificate, 0o600))
	check(t, os.WriteFile(filepath.Join(b.dir, "settings"), fmt.Appendf(nil, brokerSettings, b.open, b.guarded, harness.FreeAddress(t)), 0o600))
	format := b.java("kafka.tools.StorageTool", "format", "-t", "GridlineTestBrokerAAAA", "-c", "settings", "--add-scram", "SCRAM-SHA-512=[name=city,password=secret]")
	if output, err := format.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	b.start()
	b.Client = b.newProducer()
	return b
}

func (b *broker) newProducer(options ...kgo.Opt) *kgo.Client {
	producer, err := kgo.NewClient(append(options, kgo.SeedBrokers(b.open), kgo.RecordPartitioner(kgo.RoundRobinPartitioner()), kgo.MaxBufferedRecords(200_000))...)
	check(b.t, err)
	b.t.Cleanup(producer.Close)
	return producer
}

func (b *broker) java(args ...string) *exec.Cmd {
	command := exec.Command("java", append([]string{"-Xmx1g", "-cp", installed(b.t, "kafka") + "/*"}, args...)...)
	command.Dir = b.dir
	return command
}

func (b *broker) start() { b.kill = startServer(b.t, b.open, b.java("kafka.Kafka", "settings")) }

func (b *broker) createTopic(name string, partitions int32, settings ...kmsg.CreateTopicsRequestTopicConfig) {
	request := kmsg.NewPtrCreateTopicsRequest()
	request.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: name, NumPartitions: partitions, ReplicationFactor: 1, Configs: settings}}
	harness.Await(b.t, "a topic is made", func() bool {
		reply, err := request.RequestWith(b.t.Context(), b)
		return err == nil && reply.Topics[0].ErrorCode == 0
	})
}

func (b *broker) growTopic(name string, partitions int32) {
	request := kmsg.NewPtrCreatePartitionsRequest()
	request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: name, Count: partitions}}
	reply, err := request.RequestWith(b.t.Context(), b)
	check(b.t, err)
	check(b.t, kerr.ErrorForCode(reply.Topics[0].ErrorCode))
	b.awaitPartitions(name, int(partitions))
}

func (b *broker) deleteTopic(name string) {
	request := kmsg.NewPtrDeleteTopicsRequest()
	request.Topics = []kmsg.DeleteTopicsRequestTopic{{Topic: &name}}
	reply, err := request.RequestWith(b.t.Context(), b)
	check(b.t, err)
	check(b.t, kerr.ErrorForCode(reply.Topics[0].ErrorCode))
	b.awaitPartitions(name, 0)
}

// awaitPartitions waits until the broker shows a change of a topic, and then replaces the producer by one that knows of it.
func (b *broker) awaitPartitions(name string, partitions int) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &name}}
	harness.Await(b.t, "the topic changes", func() bool {
		reply, err := request.RequestWith(b.t.Context(), b)
		return err == nil && len(reply.Topics[0].Partitions) == partitions
	})
	b.Client = b.newProducer()
}

// awaitMembers waits until a group is stable with so many members.
func (b *broker) awaitMembers(group string, members int) {
	request := kmsg.NewPtrDescribeGroupsRequest()
	request.Groups = []string{group}
	harness.Await(b.t, "the group is stable", func() bool {
		reply, err := request.RequestWith(b.t.Context(), b)
		return err == nil && reply.Groups[0].State == "Stable" && len(reply.Groups[0].Members) == members
	})
}

// committed adds up a group's offsets, which is how many messages it is done with.
func (b *broker) committed(group string) (messages int64) {
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Group = group
	if reply, err := request.RequestWith(b.t.Context(), b); err == nil {
		for _, topic := range reply.Topics {
			for _, partition := range topic.Partitions {
				messages += max(0, partition.Offset)
			}
		}
	}
	return messages
}
