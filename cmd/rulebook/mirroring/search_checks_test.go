//go:build tools && linux

package mirroring

import (
	"context"
	"encoding/json"
	"maps"
	"math/big"
	"os"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/rulebook/internal/proof/story"
)

// An instant is the time of a call, after which none was made for a moment.
type instant struct {
	madeCall
	vault   string   // that has it, unless it begins later
	answers []totals // that the mirror has given for it with no warning
}

type totals map[string]*big.Int

func (t totals) equals(other totals) bool {
	for _, each := range [...]totals{t, other} {
		maps.DeleteFunc(each, func(_ string, amount *big.Int) bool { return amount.Sign() == 0 })
	}
	return maps.EqualFunc(t, other, func(a, b *big.Int) bool { return a.Cmp(b) == 0 })
}

// at returns the last nanosecond of its microsecond, since the mirror's times are cut.
func (i *instant) at() string {
	return i.Time.Truncate(time.Microsecond).Add(time.Microsecond - 1).Format(time.RFC3339Nano)
}

// ask notes the mirror's totals at an instant, and reports whether they came with no warning.
func (s *searcher) ask(i *instant) bool {
	var answer struct {
		Totals   totals
		Warnings []string
	}
	s.Check(s.Exec("rulebook", "totals", "--at", i.at(), "--json"))
	if s.Check(json.Unmarshal([]byte(s.ReadFile("stdout")), &answer)); len(answer.Warnings) == 0 {
		i.answers = append(i.answers, answer.Totals)
	}
	return len(answer.Warnings) == 0
}

// askEarly asks about a recent instant, while its steps may be yet to run.
func (s *searcher) askEarly() { s.ask(s.instants[max(len(s.instants)-2-s.random.IntN(3), 0)]) }

func (s *searcher) check() {
	story.Eventually(s.TestScript, "^Timers: 0 set", func() string {
		s.Exec("rulebook", "timers")
		return s.ReadFile("stdout")
	})
	s.poke()
	mirrored(s.TestScript, false, nil)
	s.checkCalls()
	compared := 0
	for _, i := range s.instants {
		if s.ask(i); len(i.answers) == 0 {
			s.checkWarningIsDue(i)
			continue
		}
		var want struct{ Totals totals }
		s.Check(s.Exec("rulebook", "export", "then.jsonl", "--from", i.vault, "--until-time", i.at(), "--json"))
		s.Check(json.Unmarshal([]byte(s.ReadFile("stdout")), &want))
		s.Check(os.Remove(s.MkAbs("then.jsonl")))
		for _, got := range i.answers {
			if compared++; !got.equals(want.Totals) {
				s.Fatalf("at %s, after index %d, the mirror gave %v with no warning, and an export has %v", i.at(), i.Index, got, want.Totals)
			}
		}
	}
	if s.Logf("%d answers for %d instants equal an export", compared, len(s.instants)); compared == 0 {
		s.Fatalf("every answer warned")
	}
}

func (s *searcher) query(sql string, args ...any) (answer string) {
	conn, err := pgx.Connect(context.Background(), s.server.ledger())
	s.Check(err)
	defer conn.Close(context.Background())
	s.Check(conn.QueryRow(context.Background(), sql, args...).Scan(&answer))
	return answer
}

// checkWarningIsDue keeps a mirror from passing by warning of everything.
func (s *searcher) checkWarningIsDue(i *instant) {
	if s.query(`SELECT count(*)::text FROM breaks WHERE resumed_time >= $1`, i.Time.Truncate(time.Microsecond)) == "0" {
		s.Fatalf("the mirror warns of %s, although no break comes after that", i.at())
	}
}

func (s *searcher) checkCalls() {
	const (
		there = `EXISTS (SELECT FROM history h WHERE (h.index, h.time, h.key) = (c.index, c.time, c.key) AND cause !~ ':')`
		inGap = `EXISTS (SELECT FROM breaks WHERE c.index > kept_index AND c.index <= resumed_index)`
	)
	forbid := func(calls []madeCall, condition, flaw string) {
		var indexes []uint64
		var times []time.Time
		var keys []string
		for _, c := range calls {
			indexes, times, keys = append(indexes, c.Index), append(times, c.Time.Truncate(time.Microsecond)), append(keys, c.key)
		}
		const sql = `SELECT coalesce(string_agg(c::text, ' '), '') FROM unnest($1::bigint[], $2::timestamptz[], $3::text[]) AS c (index, time, key) WHERE `
		if found := s.query(sql+condition, indexes, times, keys); found != "" {
			s.Fatalf("%s: %s", flaw, found)
		}
	}
	forbid(s.calls, `NOT `+there+` AND NOT `+inGap, "the history lacks calls, and no break accounts for that")
	forbid(s.undone, there, "the history has calls that a restore has undone")
}
