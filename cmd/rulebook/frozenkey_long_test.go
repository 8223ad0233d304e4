//go:build long

package main

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/story"
)

func TestATryThatOutlastsItsReceiptInASocketDoesNotRunAgain(t *testing.T) {
	story.Run(t, testscript.Params{
		Files: []string{"testdata/long-frozen-key.txtar"},
		Cmds:  map[string]func(*testscript.TestScript, bool, []string){"try": tryOnce, "linger": linger},
	})
}

// linger ADDRESS JSON KEY begins a top-up on a new connection, and leaves it under way for as long as it takes.
func linger(ts *testscript.TestScript, _ bool, args []string) {
	config, err := client.Load(ts.MkAbs("prod/caller"))
	ts.Check(err)
	ctx, cancel := context.WithCancel(context.Background())
	ts.Defer(cancel)
	request, err := http.NewRequestWithContext(ctx, "POST", "https://"+args[0]+"/v1/call/topup", strings.NewReader(args[1]))
	ts.Check(err)
	request.Header.Set("Idempotency-Key", args[2])
	go func() {
		if response, err := (&http.Transport{TLSClientConfig: config.Credentials.ClientTLS("")}).RoundTrip(request); err == nil {
			response.Body.Close()
		}
	}()
}
