package replay

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
)

// composeStorm returns a medley without a script. It has so few keys and ids, and such tight quotas and short
// probations, that most blocks meet the end of one or another. Every fifth also fills a crowd.
func composeStorm(t *testing.T, seed uint64, levels int) *composer {
	c := &composer{Rand: rand.New(rand.NewPCG(seed, 38)), t: t, now: launch, receipts: sha256.New()}
	c.met, c.genesis = map[string]int{}, machine.Genesis{
		Seed: seed % 5, Voters: voters, Level: 1 + c.IntN(levels), Time: launch, Module: counterRules(1, 0, false),
		Limits: settings.Limits{DigestEvery: anyOf[int64](c.Rand, 1, 1, 7), StateBytes: 1 << 30, ReceiptBytes: 1 << 30, LongReceiptBytes: 1 << 29},
	}
	c.m = must(machine.New(c.genesis, machine.Options{Loader: compiler, RecallBytes: medleyRecall}))(t)
	defer c.m.Close()
	roomy, keys := c.m.Catalog().Limits.Quotas(), anyOf(c.Rand, 3, 20, 128)
	for range 40 {
		c.now += int64(anyOf(c.Rand, 0, 0, 0, 0, 0, 0, 0, 0, time.Minute, 16*24*time.Hour))
		c.beginBatch()
		for c.IntN(5) < 2 {
			c.meddle(roomy, levels)
		}
		for range anyOf(c.Rand, 1, 20, 100, 400) {
			c.apply(c.stormyCall(keys))
		}
	}
	c.countVersions()
	return c
}

// meddle does something that an operator might, whether or not it is allowed now.
func (c *composer) meddle(quotas settings.Quotas, levels int) {
	catalog := c.m.Catalog()
	switch c.IntN(8) {
	case 0, 1, 2:
		layout := min(int(catalog.Active().Description.Layout)+c.IntN(2), 6)
		c.activate(counterRules(layout, c.IntN(2), c.IntN(3) > 0), command.Activate{
			Probation: protocol.Terms{Window: anyOf[uint32](c.Rand, 5, 40, 200), Allowed: c.Uint32N(3)},
			Repair:    catalog.Migration != nil && c.IntN(2) == 0,
			At:        anyOf(c.Rand, 0, 0, c.now+1, c.now+int64(time.Second)),
		})
	case 3, 4:
		i := c.IntN(3)
		*[]*int64{&quotas.Records, &quotas.Receipts, &quotas.LongReceipts}[i] = max(c.m.Usage().Quotas(&catalog.Limits)[i].Used+c.Int64N(600)-200, 1)
		c.operate(command.Command{Body: command.SetQuotas{Quotas: quotas}})
	case 5:
		c.apply(command.Encode(command.Sweep{Records: c.Uint32N(60)}))
	default:
		c.operate(anyOf(c.Rand, []command.Command{
			{Body: command.Rollback{Replaces: catalog.Active().Number}}, {Body: command.Resume{}}, {Body: command.Cancel{}},
			{Body: command.Revoke{Name: "eve"}}, {Body: command.RaiseLevel{Level: uint32(min(catalog.Level+1, levels))}},
		}...))
	}
}

func (c *composer) stormyCall(keys int) []byte {
	key := func() string {
		if c.genesis.Seed == 0 {
			return collidingKey(c.IntN(3 * table.MaxCrowd))
		}
		return medleyKey(c.IntN(keys))
	}
	by, body := anyOf(c.Rand, "ann", "ann", "bob", "eve"), command.Call{
		Args:   counterArgs(key(), key(), c.IntN(20)),
		Method: anyOf(c.Rand, "add", "add", "add", "move", "move", "chase", "remove", "show"),
	}
	call := command.Command{By: by, Deadline: c.now + int64(anyOf(c.Rand, 0, 0, time.Second, 10*time.Minute)), Body: body}
	binary.LittleEndian.PutUint32(call.ID[:], c.Uint32N(anyOf[uint32](c.Rand, 1, 50, 1<<30, 1<<30)))
	switch n := c.IntN(40); {
	case n < 1:
		call.Body = command.Call{Method: "crash", Args: body.Args}
	case n < 3:
		call.Body = command.Ping{}
	case n < 6:
		call.ID = command.ID{byte(1 + c.IntN(8))} // which single calls use too
		call.Sequence = max(c.m.RanInSequence(&call)+anyOf[uint64](c.Rand, 0, 1, 1, 1, 2), 1)
	case n < 10 && len(c.sent) > 0:
		call = c.sent[max(len(c.sent)-1-c.IntN(200), 0)]
		call.Deadline = anyOf(c.Rand, call.Deadline, c.now)
	}
	c.sent = append(c.sent, call)
	return call.Append(nil)
}

// collidingKey returns the nth of some keys that have one hash under the seed 0.
func collidingKey(n int) string {
	key := make([]byte, table.MaxKey)
	binary.LittleEndian.PutUint64(key, uint64(n)<<32|0x396cfeb8)
	binary.LittleEndian.PutUint64(key[64:], uint64(-n)<<32|0x2c81017c)
	return string(key)
}
