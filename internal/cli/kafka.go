package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"example.com/rulebook/api"
	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/dial"
	"example.com/rulebook/internal/kafka"
	"example.com/rulebook/internal/logs"
	"example.com/rulebook/internal/text"
)

const (
	kafkaPasswordVariable = "KAFKA_PASSWORD"
	brokerDialLimit       = 10 * time.Second
)

type kafkaCommand struct {
	feedFlags
	Brokers []string `placeholder:"HOST:PORT" help:"Some of Kafka's brokers. Only --exporters needs none."`
	Topic   string   `help:"The topic (default rulebook, or rulebook.events with --events). The exporter's cursor is in TOPIC.cursor. It creates either if it is missing."`
	After   position `default:"0" placeholder:"INDEX" help:"Where to begin if there is no cursor yet: after this index, or now. The default is the cluster's first command."`
	// Events gives consumers each event in its own key's partition. It is off because billing needs the writes.
	// Set it for a second exporter, with a topic of its own. Its gain was not measured. See journal/steps-from-outside.md.
	Events bool `help:"Send a record for each event, and not for each write. --event and --key choose among them."`
	// Archive lets the exporter outlast an outage longer than the replicas' feed. It is off because it needs an archive, and a replica's memory.
	// Set it wherever both exist. Its gain was not measured at full size. See journal/feed.md.
	Archive string `placeholder:"PLACE" help:"Fill in from this archive whatever the replicas no longer have. That takes as much memory as a replica, while it lasts."`
	// Until delivers what an exporter had not reached when its history ended. It is off because the exporter then reads no replica's feed, and ends.
	// Set it for one run, before a reset that would skip writes. Its gain was not measured. See journal/bugs/kafka-skips-its-backlog-after-a-restore.md.
	Until uint64 `placeholder:"INDEX" help:"Send only from --archive, through this index, and end. It is for the writes that a restore or an override has kept, and for a salvage's FILE.feed."`
	// Reset gets past a cursor that can no longer be followed. It is off because it skips or repeats writes.
	// Set it for one start, after a restore or an override, or once the writes are gone. Its gain was not measured. See journal/feed.md.
	Reset bool `help:"Begin at --after even if there is a cursor, and allow other filters or --quoted than it has. With --until, it begins at the cursor if that is lower."`
	// Exporters lets several names share a topic. It is off because the first name to export one is its only exporter, so that no reader can
	// leave a false note there. Set it once, for a standby or a new name. See journal/who-exports-a-topic.md.
	Exporters []string `placeholder:"NAME" help:"Send nothing, but tell the cluster all the names that export the topic, or have done so. It needs an operator."`

	// TLS, like the flags after it, protects the writes on their way to Kafka. It is off because the brokers must be set up for it.
	// Set it whenever they are. Neither its gain nor its cost was measured. See journal/feed.md.
	TLS  bool   `name:"tls" group:"Signing in to Kafka:" help:"Use TLS."`
	CA   string `name:"tls-ca" group:"Signing in to Kafka:" placeholder:"FILE" help:"Use TLS, and trust these authorities instead of the system's."`
	Cert string `name:"tls-cert" group:"Signing in to Kafka:" placeholder:"FILE" help:"Use TLS, and present the certificate and key in this PEM file."`
	User string `group:"Signing in to Kafka:" help:"Sign in with SASL, and the password in the variable KAFKA_PASSWORD."`
	SASL string `name:"sasl" group:"Signing in to Kafka:" default:"scram-sha-512" enum:"scram-sha-512,scram-sha-256,plain" placeholder:"MECHANISM" help:"One of ${enum}. The first is the default."`
}

func (*kafkaCommand) Help() string {
	return `It sends every write to a topic, at least once, keyed by the first key that the write touched. It runs until it is stopped, on any machine, and keeps nothing there: started again, it goes on from its cursor in Kafka. If the brokers lose writes, it sends those again. It needs credentials made with --read feed. docs/kafka.md tells consumers how to drop repeats.

	rulebook kafka --brokers kafka1:9092,kafka2:9092 --topic charges --credentials prod/billing
	rulebook kafka --brokers kafka1:9092,kafka2:9092 --topic notices --events --credentials prod/billing
	rulebook kafka --brokers localhost:9092 --after now --stats 10s
	rulebook kafka --topic charges --exporters billing,standby --credentials prod/operator`
}

func (c *kafkaCommand) Run(ctx context.Context, out *output) error {
	switch {
	case len(c.Exporters) > 0 && len(c.Brokers) > 0:
		return errors.New("--exporters sends nothing to Kafka: run it once by itself, with --topic and without --brokers")
	case len(c.Exporters) > 0:
		return c.nameExporters(ctx, out)
	case len(c.Brokers) == 0:
		return errors.New("name some of Kafka's brokers with --brokers HOST:PORT")
	case c.Until != 0 && (c.Archive == "" || c.After.now):
		return errors.New("--until reads an archive alone, so it needs --archive, and cannot begin now")
	}
	options, err := c.options()
	if err != nil {
		return err
	}
	reader, err := c.reader(ctx, out)
	if err != nil {
		return err
	}
	defer reader.Close()
	log := out.logger()
	logs.OutlastHangUps(log)
	meter := startLagMeter(c.Stats, out.stderr())
	defer meter.stop()
	exporter := kafka.Exporter{
		Options: options, Topic: c.topic(), Source: reader.Feed, Query: c.query(c.After), Events: c.Events, Reset: c.Reset, Quoted: c.Quoted,
		OnDelivered: meter.note, OnWait: meter.waits, Log: log, Notes: reader,
	}
	if c.Archive != "" {
		archived := &archivedFeed{place: c.Archive, checker: c.checkerFor(&c.target, out), out: out}
		defer archived.close()
		if exporter.Source = archived.behind(reader); c.Until != 0 {
			exporter.Source, exporter.Query.Until = archived.oneHistory, c.Until
		}
	}
	err = exporter.Run(ctx)
	refusal, refused := errors.AsType[*client.Error](err)
	if earlier, at := exporter.Behind(), exporter.Delivered(); earlier.History != "" && (refused && refusal.Code == api.CodeGone || errors.Is(err, errOtherSide)) {
		return fmt.Errorf(`%w
The writes that the topic lacks are from before a change of history. Send them from the old archive, and then go on:
    rulebook kafka ... --archive OLD_ARCHIVE --until %d --reset --after %d --history %s
    rulebook kafka ... --reset --after %[2]d --history %[5]s`, err, earlier.Through, at.Through, earlier.History, at.History)
	}
	if refused && (refusal.Code == api.CodeGone || refusal.Code == api.CodeOtherHistory) {
		return fmt.Errorf("%w\n%s", err, kafkaAdvice(refusal.Code, exporter.Delivered()))
	}
	if c.Until != 0 && ctx.Err() != nil {
		return errors.New("it was stopped, perhaps before --until: run it again")
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (c *kafkaCommand) nameExporters(ctx context.Context, out *output) error {
	for _, name := range c.Exporters {
		if err := cluster.CheckCallersName(name); err != nil {
			return fmt.Errorf("--exporters: %w", err)
		}
	}
	operator, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer operator.Close()
	if err := operator.NameExporters(ctx, c.topic(), c.Exporters); err != nil {
		return err
	}
	return out.result(map[string]any{"topic": c.topic(), "exporters": c.Exporters}, func(w io.Writer) {
		fmt.Fprintf(w, "Topic %s is exported by %s. No other name's notes of it count.\n", c.topic(), strings.Join(c.Exporters, " and "))
	})
}

// kafkaAdvice gives the steps of docs/kafka.md to an exporter that the feed has refused.
func kafkaAdvice(code string, delivered feed.Mark) string {
	advice := fmt.Sprintf("Nothing was skipped, and the topic has every write through index %d. ", delivered.Through)
	if code == api.CodeGone {
		return advice + "--archive fills in what the replicas no longer have. To go on from another place, run this once with --reset, --after and --history"
	}
	return advice + fmt.Sprintf(`To go on in the history NEW, where N is the last index that both share:
1. Now stop the topic's other exporters. Have its consumers read it to its end, reverse the writes and steps after N, and set those keys' highest order back.
2. Have them drop, for good, each record after N whose reset header (or history, if it has none) they have seen by now.
3. If N is above %[1]d, the new history has kept writes that are not sent yet: first send those from the old archive, with --archive and --until. If none has them, reset to %[1]d in place of N.
     rulebook kafka ... --archive OLD_ARCHIVE --until N
4. Run this once:
     rulebook kafka ... --reset --after N --history NEW
After a salvage, N is its final_index in steps 1 and 2, and the commands are those that it printed`, delivered.Through)
}

func (c *kafkaCommand) topic() string {
	if c.Events {
		return cmp.Or(c.Topic, "rulebook.events")
	}
	return cmp.Or(c.Topic, "rulebook")
}

// brokerDialer uses TLS unless config is nil.
func brokerDialer(config *tls.Config) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, brokerDialLimit)
		defer cancel()
		conn, err := dial.Watched(ctx, new(net.Dialer), address)
		if err != nil || config == nil {
			return conn, err
		}
		named := config.Clone()
		named.ServerName, _, _ = net.SplitHostPort(address) // it has just been dialled
		secured := tls.Client(conn, named)
		if err := secured.HandshakeContext(ctx); err != nil {
			conn.Close()
			return nil, err
		}
		return secured, nil
	}
}

func (c *kafkaCommand) options() ([]kgo.Opt, error) {
	var config *tls.Config
	if c.TLS || c.CA != "" || c.Cert != "" {
		var err error
		if config, err = c.tlsConfig(); err != nil {
			return nil, err
		}
	}
	options := []kgo.Opt{kgo.SeedBrokers(c.Brokers...), kgo.Dialer(brokerDialer(config))}
	if c.User == "" {
		return options, nil
	}
	password := os.Getenv(kafkaPasswordVariable)
	if password == "" {
		return nil, fmt.Errorf("--user needs a password in $%s", kafkaPasswordVariable)
	}
	return append(options, kgo.SASL(map[string]sasl.Mechanism{
		"scram-sha-512": scram.Auth{User: c.User, Pass: password}.AsSha512Mechanism(),
		"scram-sha-256": scram.Auth{User: c.User, Pass: password}.AsSha256Mechanism(),
		"plain":         plain.Auth{User: c.User, Pass: password}.AsMechanism(),
	}[c.SASL])), nil
}

func (c *kafkaCommand) tlsConfig() (*tls.Config, error) {
	config := new(tls.Config)
	if c.CA != "" {
		authorities, err := text.ReadAuthorities(c.CA)
		if err != nil {
			return nil, fmt.Errorf("--tls-ca: %w", err)
		}
		config.RootCAs = authorities
	}
	if c.Cert != "" {
		pair, err := text.ReadKeyPair(c.Cert, c.Cert)
		if err != nil {
			return nil, fmt.Errorf("--tls-cert takes one file with a certificate and its key: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}
