package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	// askWithin bounds the requests that prepare an attempt, and each later check.
	askWithin = 30 * time.Second
	usual     = -1 // leaves a topic's partitions or replicas to the brokers' settings
)

func (e *Exporter) cursorTopic() string { return e.Topic + ".cursor" }

// prepare finds the place from which to send.
func (a *attempt) prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	if err := a.findBrokers(ctx); err != nil {
		return err
	}
	if err := a.createTopics(ctx); err != nil && a.prepared {
		return fromBrokers("%v", err) // even a refusal may pass, since a broker can deny a topic that it has yet to learn of
	} else if err != nil {
		return err
	}
	if err := a.inspect(ctx); err != nil {
		return err
	}
	if !a.prepared {
		a.at = a.given
		if err := a.findPlace(ctx); err != nil {
			a.at = a.given
			return err
		}
		a.prepared, a.endedSplit = true, nil
	}
	if err := a.followSplit(ctx); err != nil {
		return err
	}
	if a.at.Split == splitUnknown && a.Notes != nil {
		a.learnSplit(ctx)
	}
	return a.rewind(ctx)
}

// findBrokers replaces the seeds. The client would go on asking each in its turn, and one that is down would fail or hold up that request.
func (a *attempt) findBrokers(ctx context.Context) error {
	brokers, err := a.admin.ListBrokers(ctx)
	for _, b := range brokers {
		a.running = append(a.running, net.JoinHostPort(b.Host, strconv.Itoa(int(b.Port))))
	}
	if err == nil {
		err = a.kafka.UpdateSeedBrokers(a.running...)
	}
	if err != nil {
		return fromBrokers("asking for the brokers: %w", err)
	}
	return nil
}

// createTopics makes those that are missing, as they are at first, and after a loss that took them whole.
func (a *attempt) createTopics(ctx context.Context) error {
	topics, err := a.admin.ListTopics(ctx, a.Topic, a.cursorTopic())
	if err != nil {
		return fromBrokers("asking the brokers for their topics: %w", err)
	}
	create := func(name string, partitions int32, policy string) error {
		if topics.Has(name) {
			return nil
		}
		_, err := a.admin.CreateTopic(ctx, partitions, usual, map[string]*string{"cleanup.policy": &policy}, name)
		if err == nil {
			a.Log.Info("created a topic", "topic", name)
		} else if !errors.Is(err, kerr.TopicAlreadyExists) {
			return fromBrokers("topic %s is missing, and cannot be created: %w", name, err)
		}
		return nil
	}
	partitions := int32(usual)
	if a.prepared {
		partitions = int32(a.spread)
	}
	return cmp.Or(create(a.Topic, partitions, "delete"), create(a.cursorTopic(), 1, "compact"))
}

// inspect refuses topics that are sure to lose writes, and warns of settings that make a loss likely.
func (a *attempt) inspect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	topics, err := a.admin.ListTopics(ctx, a.Topic, a.cursorTopic())
	if err := cmp.Or(err, topics.Error()); err != nil {
		return fromBrokers("looking for topics %s and %s: %w", a.Topic, a.cursorTopic(), err)
	}
	partitions := topics[a.Topic].Partitions
	if len(partitions) == 0 || len(topics[a.cursorTopic()].Partitions) == 0 {
		return fromBrokers("they list no partition of topic %s, or of %s", a.Topic, a.cursorTopic())
	}
	if n := len(topics[a.cursorTopic()].Partitions); n != 1 {
		return fmt.Errorf("topic %s has %d partitions, and must have one, with cleanup.policy=compact", a.cursorTopic(), n)
	}
	if !a.prepared || len(partitions) < a.spread { // Only a topic that was lost whole can have shrunk.
		a.spread = len(partitions)
	}
	writes, err := a.settings(ctx, a.Topic)
	if err != nil {
		return err
	}
	cursors, err := a.settings(ctx, a.cursorTopic())
	if err != nil {
		return err
	}
	if strings.Contains(writes["cleanup.policy"], "compact") {
		return fmt.Errorf("topic %s has cleanup.policy=%s, and compaction drops all but the last write of each key. Set it to delete, and run this again. "+
			"If the topic has been compacted already, export to a new one", a.Topic, writes["cleanup.policy"])
	}
	if strings.Contains(cursors["cleanup.policy"], "delete") {
		a.warnOnce(fmt.Sprintf("topic %s has cleanup.policy=%s, so the cursor may expire: set it to compact", a.cursorTopic(), cursors["cleanup.policy"]))
	}
	for _, risk := range risks(partitions, writes) {
		a.warnOnce(fmt.Sprintf("topic %s %s, so one broker's failure can undo acknowledged writes. They are then sent again, if the feed still has them", a.Topic, risk))
	}
	a.keptFor = 0
	if millis, _ := strconv.ParseInt(writes["retention.ms"], 10, 43); writes["message.timestamp.type"] == "CreateTime" {
		a.keptFor = time.Duration(millis) * time.Millisecond // 43 bits of them fit
	}
	return nil
}

func risks(partitions kadm.PartitionDetails, settings map[string]string) (risks []string) {
	if partitions.NumReplicas() == 1 {
		risks = append(risks, "has only one copy")
	} else if settings["min.insync.replicas"] == "1" {
		risks = append(risks, "has min.insync.replicas=1")
	}
	if settings["unclean.leader.election.enable"] == "true" {
		risks = append(risks, "has unclean.leader.election.enable=true")
	}
	return risks
}

// settings returns none if the exporter may not see them.
func (a *attempt) settings(ctx context.Context, topic string) (map[string]string, error) {
	described, err := a.admin.DescribeTopicConfigs(ctx, topic)
	settings := map[string]string{}
	for _, one := range described {
		err = cmp.Or(err, one.Err)
		for _, setting := range one.Configs {
			settings[setting.Key] = setting.MaybeValue()
		}
	}
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		a.warnOnce(fmt.Sprintf("it cannot see whether compaction or another setting of topic %s loses records: allow it DescribeConfigs there", topic))
	} else if err != nil {
		return nil, fromBrokers("asking for the settings of topic %s: %w", topic, err)
	}
	return settings, nil
}
