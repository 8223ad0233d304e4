package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
)

// etcd runs no logic, so a client reads and then swaps. Clients at three sites would
// starve each other of the busy accounts, so both styles go through a gateway.
var etcdStyles = []style{
	{name: "unbatched", connections: 1024, batch: 1, gateway: true, guess: 1500},
	{name: "gateway", connections: 24, batch: etcdBatch, gateway: true, guess: 30_000},
}

const etcdBatch = 1024

const etcdConfig = `name: %[1]s
data-dir: %[2]s
listen-client-urls: http://%[3]s
advertise-client-urls: http://%[3]s
listen-peer-urls: http://%[4]s
initial-advertise-peer-urls: http://%[5]s
initial-cluster: %[6]s
max-txn-ops: %[7]d
quota-backend-bytes: 8589934592
log-level: error
`

// etcdMember is this program run as one unmodified member.
type etcdMember struct {
	Config string `arg:""`
}

func (m *etcdMember) Run() error {
	config, err := embed.ConfigFromFile(m.Config)
	if err != nil {
		return err
	}
	member, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	return <-member.Err()
}

// etcd is seven members, and a client of their leader that every lane shares.
type etcd struct {
	*members
	client *clientv3.Client
}

func startEtcd(ctx context.Context, c *comparison) (cluster, error) {
	m, err := newMembers(c)
	if err != nil {
		return nil, err
	}
	e := &etcd{members: m}
	if e.client, err = dialEtcd(m.leader[home]); err != nil {
		m.close()
		return nil, err
	}
	for _, step := range []func(context.Context) error{e.serve, e.lead, e.fill} {
		if err := step(ctx); err != nil {
			e.close()
			return nil, err
		}
	}
	return e, nil
}

func dialEtcd(address string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
}

func (e *etcd) close() {
	e.client.Close()
	e.members.close()
}

// serve starts the members. Each has one address for all its peers, so a delay cannot depend on
// who dials. But the receiver dials each stream: what the leader sends is not delayed, and what a
// follower sends back takes the whole of their round trip, which comes to the same.
func (e *etcd) serve(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var delayed, all []string
	for _, seat := range e.seats {
		address, err := e.shop.Delay(seat.Peer, 2*rig.RoundTrip(home, seat.Site))
		if err != nil {
			return err
		}
		delayed, all = append(delayed, address), append(all, seat.Name+"=http://"+address)
	}
	for i, seat := range e.seats {
		path := e.dir(seat) + ".yaml"
		config := fmt.Appendf(nil, etcdConfig, seat.Name, e.dir(seat), seat.Client, seat.Peer, delayed[i], strings.Join(all, ","), etcdBatch)
		if err := errors.Join(os.WriteFile(path, config, 0o600), e.launch(e.shop.Guest(ctx, self, "etcd-member", path))); err != nil {
			return err
		}
	}
	return nil
}

// lead gives the lead to the first member, and waits until all have applied everything.
func (e *etcd) lead(ctx context.Context) error {
	return await(ctx, "the members", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		first, err := e.client.Status(ctx, e.seats[0].Client)
		if err != nil {
			return err
		}
		var problems error
		for _, seat := range e.seats[1:] {
			status, err := e.client.Status(ctx, seat.Client)
			switch {
			case err != nil:
				return err
			case status.Leader == status.Header.MemberId:
				return errors.Join(fmt.Errorf("%s leads", seat.Name), moveLeader(ctx, seat, first.Header.MemberId))
			case status.Leader != first.Header.MemberId || status.RaftAppliedIndex < first.RaftIndex:
				problems = fmt.Errorf("%s is behind", seat.Name)
			}
		}
		return problems
	})
}

func moveLeader(ctx context.Context, from rig.Seat, to uint64) error {
	client, err := dialEtcd(from.Client)
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.MoveLeader(ctx, to)
	return err
}

// A record is a balance and then a profile.
func balanceOf(record []byte) int64           { return int64(binary.BigEndian.Uint64(record)) }
func setBalance(record []byte, balance int64) { binary.BigEndian.PutUint64(record, uint64(balance)) }
func keyOf(account int) string                { return fmt.Sprintf("%010d", account) }

func (e *etcd) fill(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for low := 0; low < e.accounts; low += etcdBatch {
		group.Go(func() error {
			var puts []clientv3.Op
			for account := low; account < min(low+etcdBatch, e.accounts); account++ {
				record := make([]byte, 8+profileBytes)
				if rand.Read(record[8:]); account%emptyEvery != 0 {
					setBalance(record, openingBalance)
				}
				puts = append(puts, clientv3.OpPut(keyOf(account), string(record)))
			}
			_, err := e.client.Txn(ctx).Then(puts...).Commit()
			return err
		})
	}
	return group.Wait()
}

func (e *etcd) total(ctx context.Context) (int64, error) {
	const step = 20_000
	sums := make([]int64, (e.accounts+step-1)/step)
	var group errgroup.Group
	group.SetLimit(8)
	for i := range sums {
		group.Go(func() error {
			read, err := e.client.Get(ctx, keyOf(i*step), clientv3.WithRange(keyOf((i+1)*step)))
			if err != nil {
				return err
			}
			for _, kv := range read.Kvs {
				sums[i] += balanceOf(kv.Value)
			}
			return nil
		})
	}
	err := group.Wait()
	var total int64
	for _, sum := range sums {
		total += sum
	}
	return total, err
}

func (e *etcd) try(ctx context.Context, s style, file *workload.File) (trial, error) {
	if err := e.lead(ctx); err != nil {
		return trial{}, err
	}
	return drive(ctx, e, s, file, nil)
}

// rewrite has nothing to try: etcd knows no layouts, so it would be only more puts.
func (e *etcd) rewrite(context.Context, style, *workload.File) ([]rewrite, error) { return nil, nil }

type etcdConnection struct{ client *clientv3.Client }

func (e *etcd) connect(context.Context, string) (connection, error) {
	return etcdConnection{e.client}, nil
}

func (etcdConnection) close() {}

// apply reads without a quorum, since the swap checks what was read. So a batch costs one round trip.
func (e etcdConnection) apply(ctx context.Context, batch []command) error {
	slots := map[int32]int{}
	var gets []clientv3.Op
	for _, c := range batch {
		if _, ok := slots[c.account]; !ok {
			slots[c.account] = len(gets)
			gets = append(gets, clientv3.OpGet(keyOf(int(c.account)), clientv3.WithSerializable()))
		}
	}
	for {
		read, err := e.client.Txn(ctx).Then(gets...).Commit()
		if err != nil {
			return err
		}
		for i := range batch {
			c := &batch[i]
			record := read.Responses[slots[c.account]].GetResponseRange().Kvs[0].Value
			if c.change = prices[c.kind] * int64(c.units); balanceOf(record)+c.change < 0 {
				c.change = 0
			}
			setBalance(record, balanceOf(record)+c.change)
		}
		var unchanged []clientv3.Cmp
		var puts []clientv3.Op
		for _, response := range read.Responses {
			kv := response.GetResponseRange().Kvs[0]
			unchanged = append(unchanged, clientv3.Compare(clientv3.ModRevision(string(kv.Key)), "=", kv.ModRevision))
			puts = append(puts, clientv3.OpPut(string(kv.Key), string(kv.Value)))
		}
		if swap, err := e.client.Txn(ctx).If(unchanged...).Then(puts...).Commit(); err != nil || swap.Succeeded {
			return err
		}
	}
}
