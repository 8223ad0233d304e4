package server_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// validator holds real calls to a document that a replica has served.
type validator struct {
	curl
	router routers.Router
}

func newValidator(t *testing.T, c curl, query string) validator {
	text := c.want(t, "200 ", "GET /v1/openapi.json"+query, "")
	document, err := openapi3.NewLoader().LoadFromData([]byte(text[len("200 "):]))
	must(t, err)
	must(t, document.Validate(t.Context()))
	document.Servers = openapi3.Servers{{URL: c.base}}
	router, err := legacy.NewRouter(document)
	must(t, err)
	return validator{c, router}
}

// post makes a call, and returns its answer and what the validator finds wrong with each of the two.
func (v validator) post(t *testing.T, path, body string) (answer string, ofRequest, ofAnswer error) {
	request, err := http.NewRequest("POST", v.base+"/v1/call/"+path, strings.NewReader(body))
	must(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {client.NewID().String()}, "Idempotency-Lifetime": {"60"}}
	route, parameters, err := v.router.FindRoute(request)
	if err != nil {
		return "", err, nil
	}
	options := &openapi3filter.Options{IncludeResponseStatus: true}
	asked := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
	ofRequest = openapi3filter.ValidateRequest(t.Context(), asked)
	response, err := v.client.Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.Status[:4] + string(text), ofRequest, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: asked, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(text)), Options: options,
	})
}

func TestOpenAPIDescribesRealCalls(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, false, "a", "b", "c")
	c := newCurl(t, cluster.Replicas[0].Client, nil)
	operator, err := client.New(client.Addresses(cluster.Replicas[0].Client))
	must(t, err)
	defer operator.Close()
	_, err = operator.Upgrade(t.Context(), servertest.Module(t, "kinds"), client.UpgradeOptions{}, nil)
	must(t, err)
	first, plain, quoted := newValidator(t, c, "?version=1"), newValidator(t, c, ""), newValidator(t, c, "?integers=strings")

	const rest = `"flag":true,"tiny":-128,"short":65535,"word":4294967295,"blob":"AAE=",`
	for _, test := range []struct {
		validator
		path, body, want string
		sound            bool // the request is as the document says
	}{
		{plain, "add", `{"account": "ann", "amount": 5}`, `"outcome":"ok"`, true},
		{plain, "add", `{"account": "ann", "amount": -9}`, `"outcome":"declined"`, true},
		{plain, "crash", `{}`, `"outcome":"failed"`, true},
		{plain, "echo", `{}`, `"pair":[0,0]`, true},
		{plain, "echo", `{` + rest + `"signed":-5,"wide":7,"ratio":0.5,"parts":[{"units":[1]}],"pair":[1]}`, `"signed":-5,"wide":7`, true},
		{plain, "echo", `{"ratio": "+Inf"}`, `"ratio":"+Inf"`, true},
		{quoted, "echo?integers=strings", `{` + rest + `"signed":"-9223372036854775808","wide":"18446744073709551615","part":{"units":["9007199254740993"]}}`,
			`"word":4294967295,"signed":"-9223372036854775808","wide":"18446744073709551615","ratio":0,"blob":"AAE=","part":{"name":"","units":["9007199254740993"]},"parts":[],"pair":["0","0"]`, true},
		{first, "old", `{"account": "ann"}`, `404 `, true},

		// What the document rules out, the replica refuses.
		{plain, "echo", `{"tiny": 128}`, `400 `, false},
		{plain, "echo", `{"wide": -1}`, `400 `, false},
		{plain, "echo", `{"pair": [1, 2, 3]}`, `400 `, false},
		{plain, "echo", `{"part": {"colour": 1}}`, `400 `, false},
		{quoted, "echo?integers=words", `{}`, `400 `, false},
	} {
		answer, ofRequest, ofAnswer := test.post(t, test.path, test.body)
		if !strings.Contains(answer, test.want) || (ofRequest == nil) != test.sound || ofAnswer != nil {
			t.Errorf("%s %s\ngot %s\nrequest: %v\nanswer: %v", test.path, test.body, answer, ofRequest, ofAnswer)
		}
	}
	if _, unlisted, _ := first.post(t, "echo", `{}`); unlisted == nil {
		t.Error("version 1 is said to have a later method")
	}
	if _, _, wrong := plain.post(t, "echo?integers=strings", `{}`); wrong == nil {
		t.Error("the validator takes strings for numbers, so it proves little")
	}

	cluster.Replicas[0].Peers.Shut()
	if answer, _, ofAnswer := plain.post(t, "get", `{}`); !strings.HasPrefix(answer, "503 ") || ofAnswer != nil {
		t.Errorf("without a majority, got %s: %v", answer, ofAnswer)
	}
}
