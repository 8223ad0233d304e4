package server

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
)

// maxMessage bounds a refusal's text, which may quote the request.
const maxMessage = 2048

var stopping = &api.Refusal{Code: api.CodeStopping, Message: "the replica is stopping: use another", Retryable: true}

func refuse(code, format string, args ...any) *api.Refusal {
	message := fmt.Sprintf(format, args...)
	return &api.Refusal{Code: code, Message: text(message[:min(len(message), maxMessage)])}
}

// text makes a string safe to send. Modules can say anything, and Protobuf takes only UTF-8.
func text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }

// refusalOf returns why what the backend gave back is no answer, or nil if it is one.
func refusalOf(r *machine.Receipt, err error) *api.Refusal {
	if err != nil {
		unserved, ok := errors.AsType[*replica.Unserved](err)
		if !ok {
			unserved = &replica.Unserved{Code: api.CodeHalted, Message: err.Error(), Unknown: true}
		}
		return &api.Refusal{Code: unserved.Code, Message: text(unserved.Message), Retryable: true, Unknown: unserved.Unknown}
	}
	if r.Outcome != machine.Refused && r.Outcome != machine.Expired {
		return nil
	}
	message := cmp.Or(r.Detail, r.Reason)
	if r.Reason == protocol.DeadlineTooFar {
		message += ". A lifetime counts from the first sending, so check that the caller's clock and time zone are not ahead"
	}
	return &api.Refusal{
		Code: r.Reason, Message: text(message), Retryable: r.Retryable,
		Unknown: r.Outcome == machine.Expired, Index: r.Index,
	}
}

// statusOf returns how HTTP and gRPC each say what a refusal says.
func statusOf(r *api.Refusal) (int, codes.Code) {
	if r.Retryable {
		return http.StatusServiceUnavailable, codes.Unavailable
	}
	switch r.Code {
	case api.CodeBadRequest, protocol.BadArguments, protocol.BadChunk, protocol.BadPatience, protocol.BadRelays, protocol.DeadlineTooFar:
		return http.StatusBadRequest, codes.InvalidArgument
	case api.CodeForbidden, protocol.Revoked:
		return http.StatusForbidden, codes.PermissionDenied
	case api.CodeNotFound, api.CodeUnknownVersion, protocol.UnknownMethod:
		return http.StatusNotFound, codes.NotFound
	case api.CodeGone:
		return http.StatusGone, codes.OutOfRange
	case api.CodeTooLarge:
		return http.StatusRequestEntityTooLarge, codes.InvalidArgument
	}
	return http.StatusConflict, codes.FailedPrecondition
}

// grpcError returns nil for no refusal.
func grpcError(r *api.Refusal) error {
	if r == nil {
		return nil
	}
	_, code := statusOf(r)
	return r.Status(code)
}
