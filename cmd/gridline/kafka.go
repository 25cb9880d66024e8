package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/kafka"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/station/ingest"
)

type kafkaCommand struct {
	Topics []string `arg:"" name:"topic" help:"The topics to consume."`
	kafkaFlags
	Format  string        `enum:"json,ode" default:"json" help:"json: Gridline's own readings. ode: J2735 basic safety messages from the US DOT's Operational Data Environment."`
	Group   string        `help:"The consumer group. By default gridline-TOPIC-CLUSTER, with the cluster's id."`
	Name    string        `help:"This source's name, unique in its group. By default the machine's."`
	Every   time.Duration `default:"5s" help:"Time between reports."`
	Metrics string        `placeholder:"HOST:PORT" help:"Serve the counts to Prometheus here, at /metrics."`

	Tag      reading.Tag `placeholder:"NAME" help:"The tag of the readings that have none, such as the topic's supplier."`
	thinFlag `embed:""`

	SessionTimeout time.Duration `default:"6s" help:"How long a dead source's partitions wait for another. The default is the least that brokers usually allow."`

	flags.Cluster `embed:""`
	jsonFlag      `embed:""`
}

type kafkaFlags struct {
	Brokers []string    `env:"GRIDLINE_KAFKA_BROKERS" default:"localhost:9092" placeholder:"HOST:PORT" help:"Some of Kafka's brokers. By default localhost:9092."`
	Broker  brokerFlags `embed:"" prefix:"kafka-" envprefix:"GRIDLINE_KAFKA_" group:"Signing in to Kafka"`
}

type brokerFlags struct {
	TLS      bool   `help:"Use TLS. A certificate implies it."`
	CA       []byte `name:"ca" type:"filecontent" placeholder:"FILE" help:"Certificate of the brokers' authority. By default the system's are trusted."`
	Cert     []byte `type:"filecontent" placeholder:"FILE" help:"Your own certificate and its key, in one PEM file."`
	User     string `env:"USER" help:"Your name for SASL."`
	Password string `env:"PASSWORD" help:"Its password. Others on this machine can read a flag, so prefer the variable."`
	SASL     string `enum:"plain,scram-sha-256,scram-sha-512" default:"plain" help:"The mechanism: plain, scram-sha-256 or scram-sha-512."`
}

func (*kafkaCommand) Help() string {
	return `Examples:

  gridline kafka readings --brokers kafka-1:9092,kafka-2:9092
  gridline kafka topic.OdeBsmJson --format ode

The token needs the rights to read and to send. Besides the stations' statuses, the reports count the messages that are bad,
outside the city, or too_old: in a backlog, and beyond the city's late_s. Tombstones and aborted transactions are passed over.

The source follows new partitions, a topic that is made again, and stations that move. It exits if its group is in use for another cluster,
or if the brokers refuse its password, certificate, rights or --session-timeout.`
}

func (c *kafkaCommand) Validate() error {
	if c.Every < 100*time.Millisecond {
		return errors.New("--every must be at least 100ms")
	}
	return c.checkThin()
}

func (c *kafkaCommand) Run(ctx context.Context, apiClient *client.Client) error {
	status, err := apiClient.Status(ctx)
	if err != nil {
		return err
	} else if status.Cluster == "" {
		return errors.New("the cluster has not started yet")
	}
	machine, _ := os.Hostname()
	source := kafka.Source{
		Brokers: c.Brokers, Topics: c.Topics, Cluster: status.Cluster, Name: cmp.Or(c.Name, machine), SessionTimeout: c.SessionTimeout, Thinner: track.Thinner{Every: c.Thin},
		Group:  cmp.Or(c.Group, "gridline-"+strings.Join(c.Topics, "-")+"-"+status.Cluster),
		Decode: c.decoder(), Tally: kafka.NewTally(),
	}
	options, err := c.Options()
	if err != nil {
		return err
	}
	if source.Connection, err = c.Broker.options(); err != nil {
		return err
	}
	if source.Stations, err = kafka.Connect(ctx, options); err != nil {
		return err
	}
	defer source.Stations.Close()
	defer sayLeasesLapse(source.Stations.Leases)
	if c.Metrics != "" {
		listener, err := net.Listen("tcp", c.Metrics)
		if err != nil {
			return err
		}
		defer listener.Close()
		go http.Serve(listener, source.Tally.Metrics())
	}
	ended := make(chan error, 1)
	go func() { ended <- source.Run(ctx) }()
	for tick := time.Tick(c.Every); ; {
		select {
		case <-tick:
			if err := c.report(source.Tally.Take(), source.Stations); err != nil {
				return err
			}
		case err := <-ended:
			if last := source.Tally.Take(); len(last.Outcomes) > 0 {
				return errors.Join(err, c.report(last, source.Stations))
			}
			return err
		}
	}
}

func (c *kafkaCommand) report(r kafka.Report, to *kafka.Stations) error {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(r.Outcomes)) {
		parts = append(parts, fmt.Sprintf("%d %s", r.Outcomes[name], strings.ReplaceAll(name, "_", " ")))
	}
	line := cmp.Or(strings.Join(parts, ", "), "nothing new")
	line += delayedNote(r.Delayed)
	if advice := lateAdvice(r.Lateness, to.Schedule().Longest()); advice != "" {
		line += advice
	} else if r.Outcomes[kafka.TooOld] > 0 {
		line += ` (a backlog is saved only as far back as late_s: see "gridline late")`
	}
	line += unequalAdvice(r.Unequal)
	if r.FirstBad != "" {
		line += "; the first bad one is in " + r.FirstBad
	}
	return c.say(r, "%s  %s", time.Now().Format(time.TimeOnly), line)
}

func (f *brokerFlags) options() (options []kgo.Opt, err error) {
	security := new(tls.Config)
	if len(f.CA) > 0 {
		security.RootCAs = x509.NewCertPool()
		if !security.RootCAs.AppendCertsFromPEM(f.CA) {
			return nil, errors.New("--kafka-ca: there is no certificate in PEM form")
		}
	}
	if len(f.Cert) > 0 {
		own, err := tls.X509KeyPair(f.Cert, f.Cert)
		if err != nil {
			return nil, fmt.Errorf("--kafka-cert: %w", err)
		}
		security.Certificates = []tls.Certificate{own}
	}
	if f.TLS || len(f.CA)+len(f.Cert) > 0 {
		options = append(options, kgo.DialTLSConfig(security))
	}
	if f.User != "" {
		options = append(options, kgo.SASL(map[string]sasl.Mechanism{
			"plain":         plain.Auth{User: f.User, Pass: f.Password}.AsMechanism(),
			"scram-sha-256": scram.Auth{User: f.User, Pass: f.Password}.AsSha256Mechanism(),
			"scram-sha-512": scram.Auth{User: f.User, Pass: f.Password}.AsSha512Mechanism(),
		}[f.SASL]))
	}
	return options, nil
}

func (c *kafkaCommand) decoder() kafka.Decoder {
	decode := map[string]kafka.Decoder{"json": ingest.Decode, "ode": kafka.DecodeODE}[c.Format]
	if c.Tag == reading.NoTag {
		return decode
	}
	return func(message []byte) ([]reading.Reading, []error) {
		readings, problems := decode(message)
		for i := range readings {
			readings[i].Tag = cmp.Or(readings[i].Tag, c.Tag)
		}
		return readings, problems
	}
}
