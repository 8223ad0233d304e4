package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// callers are the three ways into one cluster.
type callers struct {
	places    []client.Replica
	home      string
	deadline  time.Time // of every id, so that any command can be resent at the end
	web, peek *http.Client
	web2      *http.Client // speaks only HTTP/2
	watch     *http.Client // an operator's, since a replica that does not serve hides its status from callers
	conns     []*grpc.ClientConn
	stubs     []api.RulebookClient
	clients   []*client.Client // one at each site
	operator  *client.Client
}

// codeBroken stands for any request that got no reply from the server.
const codeBroken = "no_reply"

func connect(home string) *callers { return connectAs(home, filepath.Join(home, "caller")) }

// connectAs calls with the credentials in a folder.
func connectAs(home, folder string) *callers {
	config := tlsConfig(folder, folder)
	c := &callers{places: must(client.Load(filepath.Join(home, "caller"))).Replicas, home: home, deadline: time.Now().Add(12 * time.Hour), web: webClient(config), peek: webClient(config)}
	operator := filepath.Join(home, "operator")
	c.web2, c.watch = webClient(config), webClient(tlsConfig(operator, operator))
	only := new(http.Protocols)
	only.SetHTTP2(true)
	c.web2.Transport.(*http.Transport).Protocols = only
	for _, place := range c.places {
		conn := dial(place.Address, config)
		c.conns, c.stubs = append(c.conns, conn), append(c.stubs, api.NewRulebookClient(conn))
	}
	for _, site := range sites {
		c.clients = append(c.clients, goClient(folder, site))
	}
	c.operator = goClient(operator, "A")
	return c
}

func (k *callers) close() {
	for _, c := range append(k.clients, k.operator) {
		c.Close()
	}
	for _, conn := range k.conns {
		conn.Close()
	}
	k.web.CloseIdleConnections()
	k.web2.CloseIdleConnections()
	k.peek.CloseIdleConnections()
	k.watch.CloseIdleConnections()
}

// tlsConfig trusts the authority in one folder, and shows the certificate in another, if any.
func tlsConfig(trust, show string) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(trust, "ca.pem"))))
	if show != "" {
		pair := must(tls.LoadX509KeyPair(filepath.Join(show, "cert.pem"), filepath.Join(show, "key.pem")))
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	}
	return config
}

func webClient(config *tls.Config) *http.Client {
	return &http.Client{Timeout: 4 * time.Second, Transport: &http.Transport{
		TLSClientConfig: config.Clone(), TLSHandshakeTimeout: 4 * time.Second, MaxConnsPerHost: 32, MaxIdleConnsPerHost: 32}}
}

func stub(address string, config *tls.Config) api.RulebookClient {
	return api.NewRulebookClient(dial(address, config))
}

func dial(address string, config *tls.Config) *grpc.ClientConn {
	redial := grpc.ConnectParams{MinConnectTimeout: 4 * time.Second,
		Backoff: backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second}}
	return must(grpc.NewClient(address,
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithConnectParams(redial)))
}

func goClient(folder, site string) *client.Client {
	config := must(client.Load(folder))
	config.Site = site
	return must(client.New(config))
}

func idOf(c *history.Command) (id client.ID) {
	binary.BigEndian.PutUint64(id[8:], c.Args.Token) // not random, to be hard on any hashing of ids
	return id
}

func keyOf(c *history.Command) string { return fmt.Sprint("audit-", c.Args.Token) }

func keyed(c *history.Command) bool { return !c.Loose && !c.Reads() }

func broken(err error) history.Attempt {
	return history.Attempt{Code: codeBroken, Message: err.Error(), Unknown: true, Retryable: true}
}

// httpStatuses are those that docs/api.md gives for the codes that are not retryable.
var httpStatuses = map[string]int{"bad_request": 400, "bad_arguments": 400, "deadline_too_far": 400, "forbidden": 403, "revoked": 403,
	"unknown_method": 404, "id_reused": 409, "deadline_passed": 409, "too_large": 413}

func (k *callers) viaHTTP(web *http.Client, replica int, c *history.Command) history.Attempt {
	url := "https://" + k.places[replica].Address + "/v1/call/" + c.Method
	request := must(http.NewRequest("POST", url, bytes.NewReader(must(json.Marshal(c.Sent())))))
	request.GetBody = nil // or net/http would resend it unseen
	if keyed(c) {
		request.Header.Set("Idempotency-Key", keyOf(c))
		request.Header.Set("Idempotency-Lifetime", "86400") // so that it outlasts any run
	}
	return fromHTTP(web, request)
}

func fromHTTP(web *http.Client, request *http.Request) history.Attempt {
	response, err := web.Do(request)
	if err != nil {
		return broken(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return broken(err)
	}
	return fromJSON(response.StatusCode, text)
}

func fromJSON(status int, text []byte) history.Attempt {
	var body struct {
		history.Answer
		Time               time.Time
		History            string
		KeptUntil          time.Time `json:"kept_until"`
		Code, Message      string
		Retryable, Unknown bool
	}
	if json.Unmarshal(text, &body) != nil || body.Retryable != (status == 503) || status == 500 ||
		cmp.Or(httpStatuses[body.Code], status) != status {
		return history.Attempt{Code: "malformed", Message: fmt.Sprint(status, " ", string(text)), Unknown: true}
	}
	if status != 200 {
		return history.Attempt{Code: body.Code, Message: body.Message, Unknown: body.Unknown, Retryable: body.Retryable}
	}
	body.Answer.Time = body.Time.UnixNano()
	return history.Attempt{Answer: &body.Answer, History: body.History, KeptUntil: nanos(body.KeptUntil)}
}

func nanos(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixNano()
}

var outcomes = map[api.Outcome]string{api.Outcome_OUTCOME_OK: "ok", api.Outcome_OUTCOME_DECLINED: "declined", api.Outcome_OUTCOME_FAILED: "failed"}

func (k *callers) viaGRPC(replica int, c *history.Command, deadline time.Time) history.Attempt {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	return fromGRPC(k.stubs[replica].Call(ctx, forGRPC(c, deadline)))
}

func forGRPC(c *history.Command, deadline time.Time) *api.Command {
	command := &api.Command{Method: c.Method, Json: string(must(json.Marshal(c.Sent())))}
	if id := idOf(c); keyed(c) {
		command.Id, command.Deadline = id[:], deadline.UnixNano()
	}
	return command
}

func fromGRPC(got *api.Answer, err error) history.Attempt {
	if err != nil {
		return refusal(err)
	}
	answer := &history.Answer{Index: got.Index, Version: got.Version, Time: got.Time, Outcome: outcomes[got.Outcome], Reason: got.Reason}
	if got.Json != "" && json.Unmarshal([]byte(got.Json), &answer.Reply) != nil {
		return history.Attempt{Code: "malformed", Message: got.Json, Unknown: true}
	}
	return history.Attempt{Answer: answer, History: got.History, KeptUntil: got.KeptUntil}
}

func refusal(err error) history.Attempt {
	for _, detail := range status.Convert(err).Details() {
		if r, ok := detail.(*api.Refusal); ok {
			return fromRefusal(r)
		}
	}
	return broken(err)
}

func fromRefusal(r *api.Refusal) history.Attempt {
	return history.Attempt{Code: r.Code, Message: r.Message, Unknown: r.Unknown, Retryable: r.Retryable}
}

// viaClient is one call of the Go client, which fails over and resends by itself.
func (k *callers) viaClient(pick int, c *history.Command, deadline time.Time) history.Attempt {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return fromClient(k.clients[pick%len(k.clients)].Do(ctx, forClient(c, deadline)))
}

func forClient(c *history.Command, deadline time.Time) client.Command {
	command := client.Command{Method: c.Method, Args: c.Sent()}
	if keyed(c) {
		command.ID, command.Deadline = idOf(c), deadline
	}
	return command
}

func fromClient(got client.Answer, err error) history.Attempt {
	if e, refused := errors.AsType[*client.Error](err); refused {
		return history.Attempt{Code: e.Code, Message: e.Message, Unknown: e.Unknown, Retryable: e.Retryable || e.Code == client.CodeCanceled}
	}
	answer := &history.Answer{Index: got.Index, Version: got.Version, Time: got.Time.UnixNano(), Outcome: string(got.Outcome), Reason: got.Reason}
	if err := errors.Join(err, got.Decode(&answer.Reply)); err != nil {
		return history.Attempt{Code: "malformed", Message: err.Error(), Unknown: true}
	}
	return history.Attempt{Replica: got.Replica, Answer: answer, History: got.History, KeptUntil: nanos(got.KeptUntil)}
}

// get returns the HTTP status of a page, or 0 if there is no reply.
func (k *callers) get(replica int, path string) int { return k.getBy(k.peek, replica, path) }

func (k *callers) getBy(web *http.Client, replica int, path string) int {
	response, err := web.Get("https://" + k.places[replica].Address + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// metric returns a replica's value of one series, or infinity if it will not give one.
func (k *callers) metric(replica int, series string) float64 {
	value := math.Inf(1)
	eventually(patience/3, func() bool {
		response, err := k.watch.Get("https://" + k.places[replica].Address + "/metrics")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		_, rest, _ := strings.Cut(string(text), "\n"+series+" ")
		return errorOf(fmt.Sscan(rest, &value)) == nil
	})
	return value
}

// status returns a replica's account of itself, which is empty if it gives none.
func (k *callers) status(replica int) history.Status { return statusAs[history.Status](k, replica) }

// account is status with every field.
func (k *callers) account(replica int) client.Status { return statusAs[client.Status](k, replica) }

func statusAs[S any](k *callers, replica int) (s S) {
	response, err := k.watch.Get("https://" + k.places[replica].Address + "/v1/status")
	if err != nil {
		return s
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err == nil && response.StatusCode == 200 {
		check(json.Unmarshal(text, &s))
	}
	return s
}
