package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/net/http2/hpack"

	"example.com/rulebook/api"
)

// connection is one HTTP/2 connection. Any number of goroutines may use it.
type connection interface {
	// start never blocks, and ends the exchange once, from any goroutine.
	start(x *exchange)
	Err() error // why it can no longer be used
	Close() error
}

// An exchange posts a body, with an Idempotency-Key unless that is empty. With no body, it gets.
// It is given up when its context ends, or at its deadline.
type exchange struct {
	ctx       context.Context
	deadline  time.Time
	path, key string
	fields    []hpack.HeaderField // more headers, on a lean connection
	body      []byte
	command   *api.Command // in place of the path and the body, in gRPC
	done      func(response, error)
}

type response struct {
	status     int
	retryAfter string
	fields     []hpack.HeaderField // on a lean connection
	body       []byte
	answer     *api.Answer // in place of the rest, in gRPC
}

// A dialer opens a connection.
type dialer func(ctx context.Context, address string, config *tls.Config) (connection, error)

// standardConnection is net/http's.
type standardConnection struct {
	*http.ClientConn
	address string
}

func dialStandard(ctx context.Context, address string, config *tls.Config) (connection, error) {
	transport := &http.Transport{TLSClientConfig: config.Clone(), Protocols: new(http.Protocols), DisableCompression: true, IdleConnTimeout: idleWithin}
	transport.Protocols.SetHTTP2(true)
	conn, err := transport.NewClientConn(ctx, "https", address)
	return standardConnection{conn, address}, err
}

func (c standardConnection) start(x *exchange) {
	go func() {
		ctx, cancel := context.WithDeadline(x.ctx, x.deadline)
		defer cancel()
		x.done(c.roundTrip(ctx, x.path, x.key, x.body))
	}()
}

func (c standardConnection) roundTrip(ctx context.Context, path, key string, body []byte) (response, error) {
	request := http.Request{Method: http.MethodGet, URL: &url.URL{Scheme: "https", Host: c.address, Path: path}, Header: http.Header{}}
	if body != nil {
		request.Method, request.Body, request.ContentLength = http.MethodPost, io.NopCloser(bytes.NewReader(body)), int64(len(body))
		request.Header.Set("Content-Type", "application/json")
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	got, err := c.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return response{}, err
	}
	defer got.Body.Close()
	text, err := io.ReadAll(got.Body)
	return response{status: got.StatusCode, retryAfter: got.Header.Get("Retry-After"), body: text}, err
}
