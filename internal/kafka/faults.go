package kafka

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// brokersError is a failure of the brokers, or of the way to them.
type brokersError struct{ error }

func (b brokersError) Unwrap() error { return b.error }

func fromBrokers(format string, args ...any) error { return brokersError{fmt.Errorf(format, args...)} }

// refusals are the answers that say what an operator must change: the exporter's sign-in, its permissions, or a topic's name or settings.
// Brokers give many other codes for faults that pass, whether or not the protocol calls them retriable.
var refusals = []*kerr.Error{
	kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.IllegalSaslState,
	kerr.TopicAuthorizationFailed, kerr.ClusterAuthorizationFailed, kerr.PolicyViolation,
	kerr.InvalidTopicException, kerr.InvalidConfig, kerr.UnsupportedForMessageFormat, kerr.UnsupportedCompressionType,
	kerr.MessageTooLarge, kerr.RecordListTooLarge, kerr.InvalidRecord, kerr.InvalidTimestamp,
}

// passing reports whether to make another attempt. Only a refusal in so many words, or a certificate, shows that waiting is of no use.
func passing(err error) bool {
	if code, answered := errors.AsType[*kerr.Error](err); answered {
		return !slices.Contains(refusals, code)
	}
	return errors.As(err, new(brokersError)) && !errors.As(err, new(*tls.CertificateVerificationError))
}

func explain(err error) string {
	if errors.Is(err, io.EOF) {
		return err.Error() + ". They hung up, as does a proxy with no broker behind it. If they are running, check whether they want TLS, and the user and password"
	}
	if errors.Is(err, kgo.ErrRecordRetries) {
		return err.Error() + ". Its partition has changed its leader, or too few in-sync replicas took it in time"
	}
	return err.Error()
}
