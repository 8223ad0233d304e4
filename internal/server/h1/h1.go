// Package h1 reads and answers the plainest POST requests of HTTP/1.1, at a fraction of net/http's cost.
//
// It refuses nothing. Whatever it is not sure that net/http would read in the same way, it leaves to net/http, unread.
package h1

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"example.com/rulebook/internal/server/h2"
)

const method, lineEnd = http.MethodPost + " ", "\r\n"

// mostFields bounds the memory that a request takes beyond its bytes.
const mostFields = 32

// Parse reads the request at the start of some bytes, in the form that HTTP/2 gives one. Its body shares their memory.
// It returns the request's length, which is more than theirs if more must come first. It is 0 if the request is not plain.
func Parse(b []byte, r *h2.Message) (length int) {
	if n := min(len(b), len(method)); string(b[:n]) != method[:n] {
		return 0
	}
	head, rest, whole := bytes.Cut(b, []byte(lineEnd+lineEnd))
	if !whole {
		return len(b) + 1
	}
	first, headers, _ := strings.Cut(string(head), lineEnd)
	path, known := strings.CutSuffix(first[len(method):], " HTTP/1.1")
	if !known || !strings.HasPrefix(path, "/") || strings.ContainsFunc(path, oddInPath) {
		return 0
	}
	*r = h2.Message{Method: http.MethodPost, Path: path, Fields: r.Fields[:0]}
	body := readHeaders(headers, r)
	if body < 0 {
		return 0
	}
	r.Body = rest[:min(body, len(rest))]
	return len(b) - len(rest) + body
}

func oddInPath(c rune) bool { return c <= ' ' || c > '~' || c == '%' || c == '#' }

// readHeaders returns the length of the body, or -1.
func readHeaders(headers string, r *h2.Message) (body int) {
	body = -1
	for line := range strings.SplitSeq(headers, lineEnd) {
		name, value, found := strings.Cut(line, ":")
		if !found || len(r.Fields) == mostFields || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return -1
		}
		switch name, value = strings.ToLower(name), strings.Trim(value, " \t"); name {
		case "host":
			if r.Authority != "" || value == "" || !httpguts.ValidHostHeader(value) {
				return -1
			}
			r.Authority = value
		case "content-length":
			length, err := strconv.ParseUint(value, 10, 16)
			if body >= 0 || err != nil {
				return -1
			}
			body = int(length)
		case "connection":
			if !strings.EqualFold(value, "keep-alive") {
				return -1
			}
		case "transfer-encoding", "expect", "upgrade", "trailer":
			return -1
		default:
			r.Fields = append(r.Fields, h2.Field{Name: name, Value: value})
		}
	}
	if r.Authority == "" {
		return -1
	}
	return body
}

// AppendResponse appends one that leaves the connection open, unless it is the last.
func AppendResponse(b []byte, r h2.Response, last bool) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(r.Status), 10)
	b = append(append(b, ' '), http.StatusText(r.Status)...)
	for _, field := range r.Header {
		b = append(append(b, lineEnd...), http.CanonicalHeaderKey(field.Name)...)
		b = append(append(b, ": "...), field.Value...)
	}
	if last {
		b = append(b, lineEnd+"Connection: close"...)
	}
	b = time.Now().UTC().AppendFormat(append(b, lineEnd+"Date: "...), http.TimeFormat)
	b = strconv.AppendInt(append(b, lineEnd+"Content-Length: "...), int64(len(r.Body)), 10)
	return append(append(b, lineEnd+lineEnd...), r.Body...)
}
