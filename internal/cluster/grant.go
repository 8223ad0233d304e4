package cluster

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// Grant says what a member may call and read. A caller's is signed into its
// certificate, as URIs such as rulebook:call:charge and rulebook:read:status.
// That of any other role follows from the role.
type Grant struct {
	Methods []string `json:"methods"` // of the rules, or AllMethods
	Reads   []Topic  `json:"reads"`
	// Archiver allows reports on an archive, which hold the replicas' log and can raise an alarm.
	Archiver bool `json:"archiver,omitempty"`
}

// AllMethods stands for every method, those of later versions included.
const AllMethods = "*"

// Topic is something that a member can read without calling a method.
type Topic string

// Status covers the status, the versions, the metrics and the console.
const Status Topic = "status"

// Feed covers every write, with its arguments and its reply. A caller has it only if it is named.
const Feed Topic = "feed"

// Archive covers the log and the snapshots, and so every command and every record.
const Archive Topic = "archive"

// topics are all that there are.
var topics = []Topic{Status, Feed, Archive}

// FullGrant allows every method, and reading the status.
func FullGrant() Grant { return Grant{Methods: []string{AllMethods}, Reads: []Topic{Status}} }

// OperatorGrant allows everything that a grant can.
func OperatorGrant() Grant {
	return Grant{Methods: []string{AllMethods}, Reads: slices.Clone(topics), Archiver: true}
}

// MayCall reports whether the grant covers a method.
func (g Grant) MayCall(method string) bool {
	return slices.Contains(g.Methods, AllMethods) || slices.Contains(g.Methods, method)
}

// MayRead reports whether the grant covers a topic.
func (g Grant) MayRead(topic Topic) bool { return slices.Contains(g.Reads, topic) }

// OnlyMonitors reports whether the grant covers the status, and nothing else.
func (g Grant) OnlyMonitors() bool {
	return len(g.Methods) == 0 && slices.Equal(g.Reads, []Topic{Status})
}

// String completes the sentence "It may ...".
func (g Grant) String() string {
	text := "call only " + strings.Join(g.Methods, ", ")
	if g.MayCall(AllMethods) {
		text = "call every method"
	} else if len(g.Methods) == 0 {
		text = "call no method"
	}
	for _, topic := range topics {
		if g.MayRead(topic) {
			text += ", and may read the " + string(topic)
		} else if topic == Status { // which a caller has by default
			text += ", and may not read the " + string(topic)
		}
	}
	if g.Archiver {
		text += ", and may run an archiver"
	}
	return text
}

// methodName is what docs/module-interface.md allows.
var methodName = regexp.MustCompile(`^\w[\w.-]{0,63}$`)

// mostMethods is as many as a module can have.
const mostMethods = 256

func (g Grant) check() error {
	if len(g.Methods) > mostMethods {
		return fmt.Errorf("credentials can name at most %d methods", mostMethods)
	}
	for _, method := range g.Methods {
		if method != AllMethods && !methodName.MatchString(method) {
			return fmt.Errorf("%q cannot be a method: list names from `rulebook describe` with commas between them, or %s for all", method, AllMethods)
		}
	}
	for _, topic := range g.Reads {
		if !slices.Contains(topics, topic) {
			return fmt.Errorf("there is nothing called %q to read: choose from %v", topic, topics)
		}
	}
	return nil
}

const callPrefix, readPrefix, archiverURI = "call:", "read:", "report:archive"

func (g Grant) uris(scheme string) (uris []*url.URL) {
	for _, method := range g.Methods {
		uris = append(uris, &url.URL{Scheme: scheme, Opaque: callPrefix + method})
	}
	for _, topic := range g.Reads {
		uris = append(uris, &url.URL{Scheme: scheme, Opaque: readPrefix + string(topic)})
	}
	if g.Archiver {
		uris = append(uris, &url.URL{Scheme: scheme, Opaque: archiverURI})
	}
	return uris
}

// GrantOf reads the grant of a certificate that has been verified to have the given role.
// It ignores what it does not know, so a permission from a later release allows nothing here.
func GrantOf(role Role, cert *x509.Certificate) (g Grant) {
	switch {
	case role == Operator:
		return OperatorGrant()
	case role.IsReplica():
		return Grant{Reads: []Topic{Status}} // for the console's survey
	}
	for _, uri := range cert.URIs {
		if uri.Scheme != schemeOf(cert.Subject.CommonName) {
			continue
		}
		if method, ok := strings.CutPrefix(uri.Opaque, callPrefix); ok {
			g.Methods = append(g.Methods, method)
		} else if topic, ok := strings.CutPrefix(uri.Opaque, readPrefix); ok {
			g.Reads = append(g.Reads, Topic(topic))
		} else if uri.Opaque == archiverURI {
			g.Archiver = true
		}
	}
	return g
}
