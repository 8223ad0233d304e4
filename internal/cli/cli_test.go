// Whole commands are tested in and below cmd/rulebook, against real processes.

package cli

import (
	"io"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
)

func TestAnArgumentThatIsNotUTF8IsAMistake(t *testing.T) {
	for _, args := range [][]string{{"{\"account\": \"m\xfcller\"}"}, {"--key", "m\xf6ller"}} {
		if code := Main(append([]string{"call", "--addr", "127.0.0.1:1", "--timeout", "1ms", "topup"}, args...)); code != 2 {
			t.Errorf("with %q the exit code was %d, and not 2", args, code)
		}
	}
}

func TestTimeLeft(t *testing.T) {
	began := time.Unix(0, 0)
	g := progress{since: began, from: 1_000}
	for _, c := range []struct {
		converted, stuck uint64
		want             string
	}{
		{1_000, 0, "1,000 of 1,001,000 keys (0%)"},
		{101_000, 0, "101,000 of 1,001,000 keys (10%), about 1m30s left"},
		{1_000_998, 1, "1,000,998 of 1,001,000 keys (99%), 1 stuck, about 1s left"},
		{1_000_999, 1, "1,000,999 of 1,001,000 keys (99%), 1 stuck"},
	} {
		p := client.Progress{Phase: client.Migrating, Total: 1_001_000, Converted: c.converted, Stuck: c.stuck}
		if got := g.describe(p, began.Add(10*time.Second)); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestStatusShowsAgreementOnlyWhereDigestsWereCompared(t *testing.T) {
	follower := &client.Status{State: status.Serving}
	members := roster{
		{Name: "b1", Status: follower}, {Name: "b2", Status: follower}, {Name: "b3", Status: follower},
		{Name: "a1", Status: &client.Status{Name: "a1", Role: status.Leader, State: status.Serving, Peers: []status.Peer{
			{Name: "b1", Digests: status.Agreed, DigestIndex: 20_000},
			{Name: "b2", Digests: status.NotCompared},
			{Name: "b3", Digests: status.Differs},
		}}},
	}
	var table strings.Builder
	members.show(&table)
	for _, want := range []string{"AGAINST a1\nb1", "\tagreed at 20,000\nb2", "\tnot compared\nb3", "\tdiffers\na1"} {
		if !strings.Contains(table.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &table)
		}
	}
}

func TestBackupMovesOnFromAReplicaThatCannotServe(t *testing.T) {
	follower := &client.Status{State: status.Serving}
	members := roster{
		{Name: "leader", Status: &client.Status{State: status.Serving, Role: status.Leader}},
		{Name: "joining", Status: &client.Status{State: status.Joining}},
		{Name: "follower", Status: follower},
		{Name: "named", Address: "named:7100", Status: follower},
	}
	backup := backupCommand{target: target{Addr: []string{"named:7100"}}}
	catchingUp := &client.Error{Code: api.CodeJoining, Retryable: true}
	for _, c := range []struct {
		second error // what the second replica says; the others are catching up
		asked  string
	}{
		{nil, "named follower"},
		{catchingUp, "named follower leader"},
		{&client.Error{Code: api.CodeForbidden}, "named follower"},
		{io.ErrShortWrite, "named follower"},
	} {
		var asked []string
		err := backup.fromAny(members, &output{}, func(name string) error {
			if asked = append(asked, name); len(asked) == 2 {
				return c.second
			}
			return catchingUp
		})
		if got := strings.Join(asked, " "); got != c.asked || err != c.second {
			t.Errorf("asked %q and got %v, want %q and %v", got, err, c.asked, c.second)
		}
	}
}

func TestAFailedCallPointsAtWhatCanExplainIt(t *testing.T) {
	for code, want := range map[string]string{"out_of_fuel": "sdktest", "trap": logName} {
		if got := lead(code); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", code, got, want)
		}
	}
}

func TestOutputCannotSteerTheTerminal(t *testing.T) {
	var shown strings.Builder
	io.WriteString(harmless{&shown}, "é\t\x1b[2J\r\u009b\x9b\n")
	if want := "é\t\uFFFD[2J\uFFFD\uFFFD\uFFFD\n"; shown.String() != want {
		t.Errorf("got %q, want %q", shown.String(), want)
	}
}

func TestInitSaysWhatAClusterCanLose(t *testing.T) {
	for sites, want := range map[string]string{
		"AB":      "It stops if any voter is lost.",
		"ABC":     "any 1 of its 3 voters, or any one site.",
		"ABBC":    "any 1 of its 4 voters, but stops if site B is lost.",
		"AAABBCC": "any 3 of its 7 voters, or any one site.",
	} {
		var members []voters.Member
		for _, site := range sites {
			members = append(members, voters.Member{Site: string(site)})
		}
		if got := voters.ToleranceOf(members).String(); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", sites, got, want)
		}
	}
}

func TestVouchSaysWhenTheMissingVotersAreOnlyCutOff(t *testing.T) {
	voter := func(name string, peers ...status.Peer) member {
		return member{Name: name, Status: &client.Status{Name: name, State: status.Joining, Reason: "waits for others", Peers: peers}}
	}
	_, err := vouchable(roster{
		voter("a1", status.Peer{Name: "b1"}, status.Peer{Name: "c1"}),
		voter("b1", status.Peer{Name: "a1"}, status.Peer{Name: "c1", Reachable: true}),
		voter("c1", status.Peer{Name: "a1"}, status.Peer{Name: "b1", Reachable: true}),
	})
	if want := "every voter is running, but b1 cannot reach a1"; err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want it to say %q", err, want)
	}
}
