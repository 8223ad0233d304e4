package client

import (
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/grpc/status"
)

// causes put the usual mistakes in plain words. gRPC keeps only the text of a connection's error.
var causes = []struct{ symptom, cause string }{
	{"connection refused", "nothing listens there"},
	{"frame too large", "it wants credentials, or that is not a replica's client port"}, // a refusal in HTTP/1, read as HTTP/2
	{"does not look like a TLS handshake", "it takes no credentials, as in a dev cluster, or that is not a replica's client port"},
	{"signed by unknown authority", "it belongs to another cluster than these credentials, or they have been rotated"},
	{"missing selected ALPN", "that is not a replica's client port, but perhaps its peer port"},
	{"reading server preface", hungUp},
	{"EOF", hungUp},
}

const hungUp = "it hung up, so it has just ended or is full, or that is not a client port"

var wrapping = regexp.MustCompile(`^connection error: desc = "(?:transport: )?(?:Error while dialing: )?(.*)"$`)

// plainly says why a connection failed.
func plainly(err error) string {
	text := status.Convert(err).Message()
	for _, c := range causes {
		if strings.Contains(text, c.symptom) {
			return c.cause
		}
	}
	return wrapping.ReplaceAllString(text, "$1")
}

func (l *link) unreachable(err error) *Error {
	who := l.replica.Name
	if who != l.replica.Address {
		who += " at " + l.replica.Address
	}
	return &Error{Code: CodeUnreachable, Message: fmt.Sprintf("replica %s is unreachable: %s", who, plainly(err)), Retryable: true}
}
