package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// usualBeat is the time between heartbeats that the gateway proposes. The NRF has the last word.
	usualBeat = 10 * time.Second
	// nrfWithin is how long the NRF has to answer, and nrfPause how long the gateway waits after a failure.
	nrfWithin, nrfPause = 3 * time.Second, time.Second
	// Every so many heartbeats, the profile is sent whole. Some NRFs take heartbeats for one that they have forgotten.
	wholeEvery = 8
)

// A registration keeps the gateway's profile at an NRF (3GPP TS 29.510), where the network's functions look for a CHF.
type registration struct {
	url     string // of the profile
	profile object
	client  *http.Client
	// serves returns an error while the gateway cannot reach the ledger.
	serves     func(context.Context) error
	registered prometheus.Gauge
	log        *slog.Logger
	beat       time.Duration
}

type object = map[string]any

// An endpoint is where the network's functions reach the gateway.
type endpoint struct {
	scheme, host string
	port         uint16
	prefix       string
}

func newRegistration(nrf string, at endpoint, security *tls.Config, serves func(context.Context) error, log *slog.Logger) *registration {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	id := at.instance()
	return &registration{
		url: nrf + "/nnrf-nfm/v1/nf-instances/" + id, profile: at.profile(id), serves: serves, log: log, beat: usualBeat,
		client:     &http.Client{Timeout: nrfWithin, CheckRedirect: checkRedirect, Transport: &http.Transport{Protocols: protocols, TLSClientConfig: security}},
		registered: prometheus.NewGauge(prometheus.GaugeOpts{Name: "chf_registered", Help: "1 while the NRF takes the gateway's heartbeats."}),
	}
}

// checkRedirect follows only 307 and 308. Any other would turn the request into a GET, whose success would pass for a registration.
func checkRedirect(next *http.Request, earlier []*http.Request) error {
	if next.Method != earlier[0].Method || len(earlier) > 3 {
		return http.ErrUseLastResponse
	}
	return nil
}

// instance makes a UUID of the address, so that a gateway which was killed replaces its old profile when it returns.
func (at endpoint) instance() string {
	id := sha256.Sum256(fmt.Append(nil, "chf ", at.host, " ", at.port))
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80 // 3GPP asks for the form of version 4.
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16])
}

func (at endpoint) profile(id string) object {
	const name = "nchf-convergedcharging"
	point := object{"transport": "TCP", "port": at.port}
	service := object{
		"serviceInstanceId": name, "serviceName": name, "scheme": at.scheme, "nfServiceStatus": "REGISTERED",
		"versions": []object{{"apiVersionInUri": "v3", "apiFullVersion": "3.0.0"}}, "ipEndPoints": []object{point},
	}
	if at.prefix != "" {
		service["apiPrefix"] = at.prefix
	}
	profile := object{
		"nfInstanceId": id, "nfType": "CHF", "heartBeatTimer": int(usualBeat.Seconds()),
		"nfServiceList": object{name: service}, "nfServices": []object{service}, // the second for an NRF of release 15
	}
	switch ip, err := netip.ParseAddr(at.host); {
	case err != nil:
		profile["fqdn"], service["fqdn"] = at.host, at.host
	case ip.Is4():
		profile["ipv4Addresses"], point["ipv4Address"] = []string{at.host}, at.host
	default:
		profile["ipv6Addresses"], point["ipv6Address"] = []string{at.host}, at.host
	}
	return profile
}

// keep registers, and sends heartbeats until ctx ends. Then it removes the profile. Charging never waits for any of that.
func (r *registration) keep(ctx context.Context) {
	for known, failing, beats := false, false, 0; ctx.Err() == nil; beats++ {
		began := time.Now()
		if !known {
			beats = 0
		}
		status, err := r.renew(ctx, beats%wholeEvery == 0)
		pause := r.beat * 2 / 3
		switch {
		case err == nil:
			if !known || failing {
				r.log.Info("registered with the NRF", "profile", r.url)
			}
			known, failing = true, false
			r.registered.Set(1)
		case known && status/100 == 4: // It has forgotten the gateway.
			known, pause = false, 0
		case ctx.Err() == nil:
			if !failing {
				r.log.Warn("cannot register with the NRF, and will keep trying", "error", err)
			}
			failing, pause = true, nrfPause
			r.registered.Set(0)
		}
		select {
		case <-time.After(pause - time.Since(began)):
		case <-ctx.Done():
		}
	}
	if status, err := r.send(context.Background(), http.MethodDelete, "", nil); err != nil && status != http.StatusNotFound {
		r.log.Warn("cannot leave the NRF, which will miss the heartbeats", "error", err)
	}
}

// renew sends a heartbeat, or the whole profile.
func (r *registration) renew(ctx context.Context, whole bool) (int, error) {
	status := "REGISTERED"
	checking, cancel := context.WithTimeout(ctx, r.beat/4)
	defer cancel()
	if r.serves(checking) != nil { // New sessions should go to another gateway.
		status = "UNDISCOVERABLE"
	}
	if whole {
		r.profile["nfStatus"] = status
		return r.send(ctx, http.MethodPut, "application/json", r.profile)
	}
	return r.send(ctx, http.MethodPatch, "application/json-patch+json", []object{{"op": "replace", "path": "/nfStatus", "value": status}})
}

// send makes one request, and notes any time between heartbeats that the answer has.
func (r *registration) send(ctx context.Context, method, media string, body any) (status int, _ error) {
	var text []byte
	if body != nil {
		text, _ = json.Marshal(body) // which has only plain values
	}
	request, err := http.NewRequestWithContext(ctx, method, r.url, bytes.NewReader(text))
	if err != nil {
		return 0, err
	}
	if request.Header.Set("User-Agent", "CHF"); body != nil {
		request.Header.Set("Content-Type", media)
	}
	response, err := r.client.Do(request)
	if err != nil {
		r.client.CloseIdleConnections() // The connection may have died silently.
		return 0, err
	}
	defer response.Body.Close()
	text, _ = io.ReadAll(io.LimitReader(response.Body, 1<<20)) // The status is what counts.
	if response.StatusCode/100 != 2 {
		return response.StatusCode, fmt.Errorf("it answered a %s with %s: %.300s", method, response.Status, text)
	}
	var profile struct{ HeartBeatTimer int32 }
	if json.Unmarshal(text, &profile) == nil && profile.HeartBeatTimer > 0 {
		r.beat = time.Duration(profile.HeartBeatTimer) * time.Second
	}
	return response.StatusCode, nil
}
