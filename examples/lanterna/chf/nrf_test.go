package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestTheGatewayStaysRegisteredUntilItStops(t *testing.T) {
	t.Parallel()
	requests, statuses := make(chan string), make(chan int)
	nrf := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		requests <- fmt.Sprintf("%s %s %s %s %s", r.Proto, r.Method, r.URL.Path, r.Header.Get("Content-Type"), body)
		w.Header().Set("Location", r.URL.Path)
		w.WriteHeader(<-statuses)
		fmt.Fprint(w, `{"heartBeatTimer": 1}`)
	}))
	nrf.Config.Protocols = onlyHTTP2()
	nrf.Start()
	defer nrf.Close()

	var cutOff atomic.Bool
	at := endpoint{scheme: "https", host: "chf.example.net", port: 8443}
	r := newRegistration(nrf.URL, at, nil, func(context.Context) error {
		if cutOff.Load() {
			return errors.New("no replica answers")
		}
		return nil
	}, slog.New(slog.DiscardHandler))
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		r.keep(ctx)
		close(stopped)
	}()
	expect := func(method, has string, status int, then func()) {
		t.Helper()
		got := <-requests
		if !strings.HasPrefix(got, "HTTP/2.0 "+method+" /nnrf-nfm/v1/nf-instances/"+at.instance()) || !strings.Contains(got, has) {
			t.Errorf("got %s, and not a %s with %s", got, method, has)
		}
		then()
		statuses <- status
	}
	nothing := func() {}
	expect("PUT", `"nfType":"CHF"`, 503, nothing)
	expect("PUT", `"fqdn":"chf.example.net"`, 201, nothing)
	expect("PATCH", `application/json-patch+json [{"op":"replace","path":"/nfStatus","value":"REGISTERED"}]`, 204, func() { cutOff.Store(true) })
	expect("PATCH", `"UNDISCOVERABLE"`, 404, func() { cutOff.Store(false) })
	expect("PUT", `"port":8443`, 201, nothing)
	expect("PATCH", `"REGISTERED"`, 405, func() { cutOff.Store(true) })
	expect("PUT", `"nfStatus":"UNDISCOVERABLE"`, 307, nothing)
	expect("PUT", `"nfStatus":"UNDISCOVERABLE"`, 303, func() { cutOff.Store(false) })
	expect("PUT", `"nfStatus":"REGISTERED"`, 201, nothing)
	for range wholeEvery - 1 { // which an NRF may take although it has forgotten the gateway
		expect("PATCH", `"REGISTERED"`, 204, nothing)
	}
	expect("PUT", `"nfStatus":"REGISTERED"`, 201, nothing)
	expect("PATCH", `"REGISTERED"`, 204, stop)
	expect("DELETE", "", 204, nothing)
	<-stopped
}
