package server_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/servertest"
)

// startStrict returns a replica at the level of a roll, a client of it, and the upgrade that has add require its amount.
func startStrict(t *testing.T) (address string, c *client.Client, upgrade func()) {
	address = servertest.StartAt(t, release.LowestServed, false, "a").Replicas[0].Client
	c, err := client.New(client.Addresses(address))
	must(t, err)
	t.Cleanup(c.Close)
	return address, c, func() {
		_, err := c.Upgrade(t.Context(), servertest.Module(t, "strict"), client.UpgradeOptions{}, nil)
		must(t, err)
	}
}

const noAmount = `amount is required, and is missing or null`

func lacksAmount(err error) bool {
	e, ok := errors.AsType[*client.Error](err)
	return ok && e.Code == protocol.BadArguments && strings.Contains(e.Message, noAmount) && !e.Unknown && !e.Retryable
}

func TestJSONThatLacksARequiredArgumentNeverRuns(t *testing.T) {
	t.Parallel()
	address, goClient, upgrade := startStrict(t)
	_, err := goClient.Call(t.Context(), "add", json.RawMessage(`{"account": "bo"}`), nil) // so it knows a version that requires nothing
	must(t, err)
	upgrade()
	rpc := api.NewRulebookClient(dialPlain(t, address))
	const add, refused = "POST /v1/call/add", `400 {"code":"bad_arguments"...` + noAmount + `","retryable":false,"unknown":false}`
	for _, body := range []string{`{"account": "ann"}`, `{"account": "ann", "amount": null}`, `{}`, `null`, ` `} {
		for version := range 2 {
			c := speaking(t, version+1, address, nil)
			c.want(t, refused, add, body)
			c.want(t, refused, add, body, "Idempotency-Key", "k")
		}
		for _, id := range []client.ID{{}, client.KeyID("k")} {
			if _, err := goClient.Do(t.Context(), client.Command{Method: "add", Args: json.RawMessage(body), ID: id}); !lacksAmount(err) {
				t.Errorf("%s in Go: %#v", body, err)
			}
		}
		id := api.KeyID("series")
		if _, err := rpc.Call(t.Context(), &api.Command{Method: "add", Json: body, Id: id[:], Sequence: 1}); !strings.Contains(api.RefusalOf(err).GetMessage(), noAmount) {
			t.Errorf("%s over gRPC: %v", body, err)
		}
		if _, err := rpc.StartJob(t.Context(), &api.JobRequest{Name: "visit", JobId: "j", Json: body}); !strings.Contains(api.RefusalOf(err).GetMessage(), noAmount) {
			t.Errorf("%s for a job: %v", body, err)
		}
	}
	if _, err := goClient.Call(t.Context(), "add", nil, nil); !lacksAmount(err) {
		t.Errorf("no arguments in Go: %#v", err)
	}
	c := newCurl(t, address, nil)
	c.want(t, refused, add, "")
	c.want(t, `200 ..."record":null,"writes":[]`, "GET /v1/record?key=ann", "")

	// A zero that is written out is allowed, and so is one that Protobuf leaves out. The refusals have not used the key up.
	c.want(t, `200 ..."outcome":"ok"`, add, `{"account": "ann", "amount": 0}`, "Idempotency-Key", "k")
	_, err = goClient.Call(t.Context(), "add", servertest.Change{Account: "ann"}, nil)
	must(t, err)
	c.want(t, `200 ...Pays money in or out."...amount`, "GET /v1/describe", "")
}

func TestAnIdleClientIsToldOfANewlyRequiredArgument(t *testing.T) {
	t.Parallel()
	address, _, upgrade := startStrict(t)
	stream, err := api.NewRulebookClient(dialPlain(t, address)).Stream(t.Context())
	must(t, err)
	awaitDescription := func(version uint32) *api.Answers {
		for {
			message, err := stream.Recv()
			if must(t, err); message.Descriptions[version] != nil {
				return message
			}
		}
	}
	must(t, stream.Send(&api.Commands{Ping: 1}))
	awaitDescription(1)
	upgrade()
	if message := awaitDescription(2); message.History == "" {
		t.Error("the description came without its history")
	}
}

func TestAResendKeepsItsAnswerOnceItsArgumentIsRequired(t *testing.T) {
	t.Parallel()
	address, goClient, upgrade := startStrict(t)
	const add, body = "POST /v1/call/add", `{"account": "ann"}`
	first := newCurl(t, address, nil).want(t, "200 ", add, body, "Idempotency-Key", "k")
	commands := []client.Command{
		{Method: "add", Args: json.RawMessage(body), ID: client.KeyID("k")},
		{Method: "add", Args: json.RawMessage(body), ID: client.KeyID("series"), Sequence: 1},
	}
	var indexes []uint64
	for _, command := range commands {
		answer, err := goClient.Do(t.Context(), command)
		must(t, err)
		indexes = append(indexes, answer.Index)
	}
	upgrade()
	for version := range 2 {
		speaking(t, version+1, address, nil).want(t, first, add, body, "Idempotency-Key", "k")
	}
	fresh, err := client.New(client.Addresses(address))
	must(t, err)
	defer fresh.Close()
	for i, command := range commands {
		if answer, err := fresh.Do(t.Context(), command); err != nil || answer.Index != indexes[i] {
			t.Errorf("%+v ran at %d, and its resend got %+v, %v", command, indexes[i], answer, err)
		}
	}
	commands[1].Sequence++
	if _, err := fresh.Do(t.Context(), commands[1]); !lacksAmount(err) {
		t.Errorf("the next call of the sequence got %#v", err)
	}
}

func TestOpenAPIRequiresWhatTheReplicaDoes(t *testing.T) {
	t.Parallel()
	address, _, upgrade := startStrict(t)
	upgrade()
	v := newValidator(t, newCurl(t, address, nil), "")
	for body, lacks := range map[string]string{
		`{"lines": []}`: "", `{"lines": [{"price": 0}], "discount": {"price": 1}}`: "",
		``: "lines", `{}`: "lines", `{"lines": null}`: "lines", `{"lines": [null]}`: "lines[0]",
		`{"lines": [{"price": 1}, {}]}`: "lines[1].price", `{"lines": [], "discount": {}}`: "discount.price",
	} {
		answer, ofRequest, ofAnswer := v.post(t, "count", body)
		want := ": " + lacks + " is required"
		if lacks == "" {
			want = `"outcome":"ok"`
		}
		if !strings.Contains(answer, want) || (ofRequest == nil) != (lacks == "") || ofAnswer != nil {
			t.Errorf("%s\ngot %s\nrequest: %v\nanswer: %v", body, answer, ofRequest, ofAnswer)
		}
	}
}
