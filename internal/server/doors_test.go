package server_test

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

// A door is a pattern of HTTP, or a method of gRPC, with the kind of request after a colon if that matters.
// doors lists them all, under the rows of the table in docs/access.md.
var doors = []struct {
	row, needs string
	holders    string // who may pass, beside the operator
	records    bool   // the reply may quote keys and records
	doors      []string
}{
	{"Describe the methods, ping, or check health", "Any credentials", everyone, false, []string{
		"GET /v1/describe", "GET /v1/openapi.json", "GET /livez", "GET /readyz", "Describe", "Ping", "Position", "Stream",
		"Check", "List", "Watch", "ServerReflectionInfo",
	}},
	{"Call a method", "That method", "nod every caller support", false, []string{"POST /v1/call/{method}", "Call"}},
	{"Read the status,", "`--read status`", "monitor caller support watcher copier archiver a1 observer", false, []string{
		"GET /v1/status", "GET /v1/versions", "GET /v1/tables", "GET /v1/timers", "GET /v1/jobs", "GET /v1/vitals", "GET /v1/survey", "GET /metrics", "GET /{$}", "GET /console/",
		"Status", "Versions", "Progress", "Tables", "Timers", "Jobs",
	}},
	{"See a rehearsal's plan", "`--read status`, and every method", "caller support", true, []string{"GET /v1/rehearsal"}},
	{"Download [a sheet]", "Every method", "every caller support", false, []string{"GET /v1/sheets/{name}"}},
	{"Read [the feed]", "`--read feed`", "feed watcher support", true, []string{"GET /v1/feed", "Feed", "Outlet:TOPIC"}},
	{"Look up a record", "`--read status,feed`, and every method", "support", true, []string{"GET /v1/record"}},
	{"Take a backup", "`--read archive,status`", "archive copier archiver", true, []string{"Backup", "ReadReleased"}}, // the command also asks for the status
	{"Run [an archiver]", "`--archiver`", "archiver", false, []string{"ReportArchive", "Outlet:ARCHIVE"}},
	{"Change the rules, start a job, or do anything else", "`--role operator`", "", true, []string{
		"GET /v1/timers/stuck", "StuckTimers", "Stage", "Activate", "Rollback", "Steer", "SetQuotas", "RaiseLevel", "ChangeVoters", "SetPatience", "Trust", "Download", "StartJob",
		"DropTable", "Revoke", "SetRelays", "Rehearse", "Cue", "PostPlan", "RetireArchive", "RevokeFirst", "Vouch", "Resolve", "ReadLog", "Rejoin", "Bootstrap", "Outlet", "Outlet:RETIRED_ARCHIVE",
	}},
	{holders: "other nod every caller support", doors: []string{"Position:claim"}}, // which takes room among the receipts
	{holders: "a1 observer", records: true, doors: []string{"GET /v1/rehearsal/held"}},
	{holders: "caller support", doors: []string{"/"}}, // which only says that there is no such path
}

const everyone = "other nod every monitor caller feed watcher support archive copier archiver a1 observer"

const secretKey, secretNote = "447700900123", "owes-us-money"

func admitEveryKind(t *testing.T, c *servertest.Cluster) {
	all, reads := []string{cluster.AllMethods}, func(topics ...cluster.Topic) []cluster.Topic { return topics }
	for name, grant := range map[string]cluster.Grant{
		"other": {Methods: []string{"note"}}, "nod": {Methods: []string{"nod"}}, "every": {Methods: all},
		"monitor": {Reads: reads(cluster.Status)}, "feed": {Reads: reads(cluster.Feed)}, "archive": {Reads: reads(cluster.Archive)},
		"watcher": {Reads: reads(cluster.Status, cluster.Feed)}, "support": {Methods: all, Reads: reads(cluster.Status, cluster.Feed)},
		"copier": {Reads: reads(cluster.Status, cluster.Archive)}, "archiver": {Reads: reads(cluster.Status, cluster.Archive), Archiver: true},
		"revoked": cluster.OperatorGrant(),
	} {
		c.Admit(t, name, grant)
	}
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	for name, role := range map[string]cluster.Role{"observer": cluster.Observer, "revoked-observer": cluster.Observer, "revoked-operator": cluster.Operator} {
		credentials, err := authority.Issue(c.File, name, role)
		must(t, err)
		must(t, credentials.Save(filepath.Join(c.Dir, name)))
	}
}

// plantSecrets has one key and its record go through every kind of failure, and returns the last index.
func plantSecrets(t *testing.T, c *servertest.Cluster) uint64 {
	ctx, operator := t.Context(), clientAs(t, c, "operator")
	_, err := operator.Upgrade(ctx, servertest.Module(t, "blabs"), client.UpgradeOptions{Probation: new(client.Terms)}, nil)
	must(t, err)
	var last client.Answer
	for _, method := range []string{"note", "decline", "trap"} {
		last, err = operator.Call(ctx, method, json.RawMessage(`{"key": "`+secretKey+`", "note": "`+secretNote+`"}`), nil)
		must(t, err)
	}
	must(t, operator.StartJob(ctx, "blurt", "first", nil))
	servertest.Eventually(t, "the timer and the job have failed", func() bool {
		stuck, _ := operator.StuckTimers(ctx)
		return stuck.Total > 0 && c.Replicas[0].Node.Status().Migration == nil
	})
	plan, err := operator.Rehearse(ctx, servertest.Module(t, "blabs2"), client.UpgradeOptions{}, nil)
	must(t, err)
	if _, err = operator.Upgrade(ctx, servertest.Module(t, "blabs2"), client.UpgradeOptions{Rehearsal: plan.Verdict()}, nil); err == nil {
		t.Fatal("no record is stuck")
	}
	return last.Index
}

func TestEveryDoorAdmitsOnlyThoseWhomTheManualNames(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	admitEveryKind(t, c)
	last, revoked := plantSecrets(t, c), []string{"revoked", "revoked-observer", "revoked-operator"}
	for _, name := range revoked {
		_, err := clientAs(t, c, "operator").Revoke(t.Context(), name)
		must(t, err)
		servertest.Eventually(t, "the name is turned away", func() bool { return c.Replicas[0].Node.Revocations().Has(name) })
	}
	methods := c.Replicas[0].Server.RPCs()
	checkDoorsAreListed(t, slices.Collect(maps.Keys(methods)))
	isPath := func(door string) bool { return strings.Contains(door, "/") }

	for _, name := range slices.Concat(strings.Fields(everyone), revoked, []string{"operator"}) { // whose requests may change things
		config, conn := c.Credentials(t, name).ClientTLS(""), dial(t, c, name)
		for _, row := range doors {
			wanted, quoted := name == "operator" || slices.Contains(strings.Fields(row.holders), name), false
			check := func(door string, passed bool, reply string) {
				if quoted = quoted || quotesSecret(reply); passed != wanted {
					t.Errorf("%s at %s: passed is %v: %.200q", name, door, passed, reply)
				}
				if quotesSecret(reply) && !(wanted && row.records) && name != "operator" {
					t.Errorf("%s at %s sees a key or a record: %q", name, door, reply)
				}
			}
			for _, door := range row.doors {
				short, kind, _ := strings.Cut(door, ":")
				if !isPath(door) && methods[short] == nil {
					t.Fatalf("there is no method %s", short)
				}
				for _, method := range methods[short] {
					passed, reply := knockByGRPC(t, conn, method, kind, last)
					check(door, passed, reply)
				}
				for version := 1; version <= 2 && isPath(door); version++ {
					passed, reply := knockByHTTP(t, version, c.Replicas[0].Client, config, door, last)
					check(door, passed, reply)
				}
			}
			if wanted && row.records && !quoted {
				t.Errorf("%s finds no secret behind %v, so the search may be blind", name, row.doors)
			}
		}
	}

	monitor := c.Replicas[0].Server.Monitor("").Handler
	for _, row := range doors {
		for _, door := range row.doors {
			reply := httptest.NewRecorder()
			if isPath(door) {
				method, path, _ := strings.Cut(requestFor(door, last), " ")
				monitor.ServeHTTP(reply, httptest.NewRequest(method, path, nil))
				if open := slices.Contains([]string{"GET /metrics", "GET /livez", "GET /readyz"}, door); open != (reply.Code == http.StatusOK) || quotesSecret(reply.Body.String()) {
					t.Errorf("with no credentials, %s gives %d %s", door, reply.Code, reply.Body)
				}
			}
		}
	}
}

// checkDoorsAreListed fails for a path, a method or a row of the manual that doors lacks.
func checkDoorsAreListed(t *testing.T, served []string) {
	sources, _ := filepath.Glob("*.go")
	for _, source := range slices.DeleteFunc(sources, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		text, err := os.ReadFile(source)
		must(t, err)
		for _, match := range regexp.MustCompile(`\.Handle(?:Func)?\("([^"]+)"|"(GET /[^" ]*)"`).FindAllSubmatch(text, -1) {
			served = append(served, string(match[1])+string(match[2]))
		}
	}
	manual, err := os.ReadFile("../../docs/access.md")
	must(t, err)
	_, table, _ := strings.Cut(string(manual), "| To | It needs |\n|---|---|\n")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := strings.Split(table, "\n")
	for _, row := range doors {
		served = slices.DeleteFunc(served, func(door string) bool { return slices.Contains(row.doors, door) })
		if row.row == "" {
			continue
		}
		if len(rows) == 0 || !strings.HasPrefix(rows[0], "| "+row.row) || !strings.Contains(rows[0], " | "+row.needs) {
			t.Fatalf("the manual does not say that %q needs %q", row.row, row.needs)
		}
		rows = rows[1:]
	}
	if len(served)+len(rows) > 0 {
		t.Fatalf("add to doors: %q", slices.Concat(served, rows))
	}
}

func quotesSecret(reply string) bool {
	forms := []string{secretKey, secretNote, hex.EncodeToString([]byte(secretKey)), base64.StdEncoding.EncodeToString([]byte(secretKey))}
	return slices.ContainsFunc(forms, func(form string) bool { return strings.Contains(reply, form) })
}

func requestFor(pattern string, last uint64) string {
	if pattern == "/" {
		return "GET /nowhere"
	}
	return strings.NewReplacer("{method}", "nod", "{name}", "rates", "{$}", "", "/console/", "/console/main.js",
		"/v1/record", "/v1/record?key="+secretKey, "/v1/feed", "/v1/feed?after=0&until="+strconv.FormatUint(last, 10)).Replace(pattern)
}

func knockByHTTP(t *testing.T, version int, address string, config *tls.Config, pattern string, last uint64) (passed bool, reply string) {
	c := speaking(t, version, address, config.Clone())
	defer c.client.CloseIdleConnections()
	reply, err := c.do(requestFor(pattern, last), "")
	must(t, err)
	return !strings.HasPrefix(reply, "403 "), reply
}

func knockByGRPC(t *testing.T, conn *grpc.ClientConn, method, kind string, last uint64) (passed bool, reply string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	must(t, err)
	var request proto.Message = new(emptypb.Empty)
	switch method {
	case api.Rulebook_Call_FullMethodName:
		request = &api.Command{Method: "nod", Json: "{}"}
	case api.Rulebook_Feed_FullMethodName:
		request = &api.FeedRequest{After: new(uint64), Until: last}
	case api.Rulebook_Outlet_FullMethodName:
		request = &api.OutletRequest{Kind: api.OutletKind(api.OutletKind_value["OUTLET_KIND_"+kind])}
	case api.Rulebook_Position_FullMethodName:
		if id := api.KeyID("file"); kind == "claim" {
			request = &api.PositionRequest{Id: id[:], Claim: 2}
		}
	}
	stream.SendMsg(request) // Any error comes with the reply.
	stream.CloseSend()
	for message := new(emptypb.Empty); err == nil; {
		err = stream.RecvMsg(message)
		if reply += string(message.ProtoReflect().GetUnknown()); err == nil && strings.HasSuffix(method, "/Watch") {
			err = io.EOF // it never ends
		}
	}
	refusal := api.RefusalOf(err)
	if refusal == nil && status.Code(err) == codes.Unavailable { // a revoked name's connection lasts only a while
		return false, reply
	}
	return refusal.GetCode() != api.CodeForbidden && refusal.GetCode() != protocol.Revoked, reply + err.Error()
}
