package h1

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"example.com/rulebook/internal/server/h2"
)

const plain = "POST /v1/call/add?integers=strings HTTP/1.1\r\nHost: a\r\nConnection: Keep-Alive\r\nIdempotency-Key: \tk \r\nContent-Length: 2\r\n\r\n{}"

// oddities are each a change to that request.
var oddities = [][2]string{
	{"POST", "GET"}, {"POST ", "POST  "}, {"1.1", "1.0"}, {"add", "%61dd"}, {"/v1", "http://b/v1"},
	{"Host: a\r\n", ""}, {"Host: a", "Host: a\r\nhost: b"}, {"Host: a", "Host: a b"}, {"Host: a\r\n", "Host: a\n"},
	{"Keep-Alive", "close"}, {"Connection", "Transfer-Encoding"}, {"Connection", "Transfer-Encoding "}, {"Connection", "Expect"}, {"Connection", "Upgrade"},
	{"k ", "k\r\n folded: on"}, {"k ", "k\nContent-Length: 0"}, {"k ", "k\r"}, {"k ", "k\x00"},
	{"Content-Length", "Length"}, {": 2", ": +2"}, {": 2", ": 2, 2"}, {": 2", ": 2\r\nContent-Length: 0"}, {": 2", ": 18446744073709551618"},
}

func TestOnlyAPlainRequestIsTaken(t *testing.T) {
	var r h2.Message
	for sent := range len(plain) {
		if length := Parse([]byte(plain[:sent]), &r); length <= sent {
			t.Errorf("the first %d bytes gave a length of %d", sent, length)
		}
	}
	if length := Parse([]byte(plain+plain), &r); length != len(plain) || r.Header("idempotency-key") != "k" || string(r.Body) != "{}" {
		t.Errorf("got %d bytes of %+v", length, r)
	}
	for _, odd := range oddities {
		if length := Parse([]byte(strings.Replace(plain, odd[0], odd[1], 1)), &r); length != 0 {
			t.Errorf("with %q, the length is %d", odd, length)
		}
	}
}

// FuzzParse holds every request that is taken to net/http's reading of it.
func FuzzParse(f *testing.F) {
	f.Add([]byte(plain + plain))
	for _, odd := range oddities {
		f.Add([]byte(strings.Replace(plain, odd[0], odd[1], 1)))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var got h2.Message
		length := Parse(b, &got)
		if length == 0 || length > len(b) {
			return
		}
		in := bufio.NewReader(bytes.NewReader(b))
		want, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(want.Body)
		rest, _ := io.ReadAll(in)
		if got.Path != want.RequestURI || got.Authority != want.Host || !bytes.Equal(got.Body, body) || len(rest) != len(b)-length || want.Close {
			t.Errorf("got %d bytes of %+v, and want %+v", length, got, want)
		}
		for _, name := range []string{"idempotency-key", "origin"} {
			if got.Header(name) != want.Header.Get(name) {
				t.Errorf("%s is %q", name, got.Header(name))
			}
		}
	})
}
