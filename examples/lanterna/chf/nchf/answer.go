package nchf

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/rulebook/examples/lanterna/charging"
)

// A Problem is a ProblemDetails.
type Problem struct {
	Status  int     `json:"status"`
	Cause   string  `json:"cause,omitempty"`
	Detail  string  `json:"detail"`
	Invalid []Param `json:"invalidParams,omitempty"`
}

// A Param says which member of a request is at fault, as a JSON pointer.
type Param struct {
	Param  string `json:"param"`
	Reason string `json:"reason,omitempty"`
}

// Append appends the problem's JSON.
func (p *Problem) Append(out []byte) []byte {
	text, _ := json.Marshal(p, jsontext.AllowInvalidUTF8(true)) // which has no other way to fail
	return append(out, text...)
}

// Some causes.
const (
	chargingFailed = "CHARGING_FAILED"
	noContext      = "CONTEXT_NOT_FOUND"
	userUnknown    = "USER_UNKNOWN"
)

func missing(member string) *Problem {
	return &Problem{http.StatusBadRequest, "MANDATORY_IE_MISSING", "the request needs " + member, []Param{{Param: member}}}
}

func incorrect(member, why string) *Problem {
	return &Problem{http.StatusBadRequest, "MANDATORY_IE_INCORRECT", member + ": " + why, []Param{{member, why}}}
}

func malformed(err error) *Problem {
	p := &Problem{Status: http.StatusBadRequest, Cause: "INVALID_MSG_FORMAT", Detail: "the body must be a JSON object"}
	var at jsontext.Pointer
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		at, p.Detail = syntax.JSONPointer, fmt.Sprintf("the body is not valid JSON, at byte %d: %.200v", syntax.ByteOffset, syntax.Err)
	} else if errors.Is(err, errTooManyEntries) {
		at, p.Detail = "/multipleUnitUsage", errTooManyEntries.Error()
	} else if semantic, ok := errors.AsType[*json.SemanticError](err); ok && semantic.JSONPointer != "" {
		at, p.Detail = semantic.JSONPointer, fmt.Sprintf("%.200s has the wrong type, or is out of range", semantic.JSONPointer)
	}
	if at != "" {
		p.Invalid = []Param{{Param: fmt.Sprintf("%.200s", at)}}
	}
	return p
}

// refusals are those of a whole request.
var refusals = [...]Problem{
	charging.Unable:         {Status: http.StatusInternalServerError, Cause: "SYSTEM_FAILURE"},
	charging.LimitReached:   {Status: http.StatusForbidden, Cause: "QUOTA_LIMIT_REACHED"},
	charging.ServiceDenied:  {Status: http.StatusForbidden, Cause: "END_USER_REQUEST_DENIED"},
	charging.UserUnknown:    {Status: http.StatusNotFound, Cause: userUnknown},
	charging.UnknownSession: {Status: http.StatusNotFound, Cause: noContext},
	charging.RatingFailed:   {Status: http.StatusBadRequest, Cause: chargingFailed},
	charging.TooBusy:        {Status: http.StatusServiceUnavailable, Cause: "NF_CONGESTION"},
}

// ownFaults explains the reasons for Unable that lie in the request.
var ownFaults = map[string]string{
	"id_reused":       "another request has run with this number or charging identifier",
	"number_reused":   "another request has run with this number",
	"too_late":        "it came too late to be told from a copy",
	"bad_services":    "it reports on too many rating groups: send it in parts, under new numbers",
	charging.NoFirst:  "it is marked as a copy, and nothing shows whether the first has run",
	charging.OldRules: "its steady time is over two minutes from its own, and the active rules could not know its copy: upgrade them",
}

const saidBefore = "said_before: this one charged nothing, because a request like it has run, and no identifier shows whether it is a copy. " +
	"Give each event a chargingId or a messageReference, and number each report"

// resultCodes are those of one entry.
var resultCodes = [...]string{
	charging.Unable:         "END_USER_SERVICE_REJECTED",
	charging.Success:        "SUCCESS",
	charging.LimitReached:   "QUOTA_LIMIT_REACHED",
	charging.ServiceDenied:  "END_USER_SERVICE_DENIED",
	charging.UserUnknown:    userUnknown,
	charging.UnknownSession: "END_USER_SERVICE_DENIED",
	charging.RatingFailed:   "RATING_FAILED",
}

// ProblemOf returns the problem with which to answer the request, or nil if it has succeeded.
func (r *Request) ProblemOf(a *charging.Answer) *Problem {
	switch a.Result {
	case charging.Success:
		if r.Kind != charging.Termination {
			return nil
		}
		return r.unrated(a) // A release's success has no body in which an entry could fail.
	case charging.BadDate:
		return incorrect("/invocationTimeStamp", "it, or a triggerTimestamp, submissionTime or startTime, is too far in the future: correct the clock")
	case charging.InDoubt, charging.Stale:
		return &Problem{Status: http.StatusGatewayTimeout, Cause: "TIMED_OUT_REQUEST", Detail: "the request may have been charged, and it is safe to send it again unchanged: " + a.Reason}
	}
	if r.Kind == charging.Termination && r.sequence == 0 && a.Reason == "id_reused" { // All such releases of a session have one id.
		return &Problem{Status: http.StatusNotFound, Cause: noContext, Detail: "the session has had another release, and this one charged nothing"}
	}
	if r.Once && a.Reason == "id_reused" {
		return &Problem{Status: http.StatusBadRequest, Cause: chargingFailed, Detail: saidBefore}
	}
	p := refusals[a.Result]
	if p.Detail = a.Reason; ownFaults[a.Reason] != "" {
		p = Problem{Status: http.StatusBadRequest, Cause: chargingFailed, Detail: a.Reason + ": this copy charged nothing, because " + ownFaults[a.Reason]}
	}
	for _, i := range a.Blamed {
		p.Invalid = append(p.Invalid, Param{pointerTo(i), a.Reason})
	}
	return &p
}

// unrated lists the entries of a served request that could not be rated. In a release, only those with usage matter.
func (r *Request) unrated(a *charging.Answer) *Problem {
	var invalid []Param
	for _, i := range a.Blamed {
		s, reason := &r.Services[i], a.Grants[i].Reason
		if a.Grants[i].Result != charging.RatingFailed { // It is blamed only for its surplus.
			reason = "counted_online"
		}
		if entry, found := r.entryOf(i); found && (r.Kind != charging.Termination || !s.Used.IsZero() || !s.Surplus.IsZero()) {
			invalid = append(invalid, Param{pointerTo(entry), reason})
		}
	}
	if invalid == nil {
		return nil
	}
	return &Problem{http.StatusBadRequest, chargingFailed, "the listed entries could not be rated. The rest of the request was carried out", invalid}
}

// Status returns that of a success.
func (r *Request) Status() int {
	switch r.Kind {
	case charging.Update:
		return http.StatusOK
	case charging.Termination:
		return http.StatusNoContent
	}
	return http.StatusCreated
}

// Location returns the path of the session that a create has opened.
func (r *Request) Location() string { return Path + "/" + r.session.String() }

// names are those of each unit's counter and threshold.
var names = [...]struct{ counter, threshold string }{
	charging.Octets:  {`,"grantedUnit":{"totalVolume":`, `,"volumeQuotaThreshold":`},
	charging.Events:  {`,"grantedUnit":{"serviceSpecificUnits":`, `,"unitQuotaThreshold":`},
	charging.Seconds: {`,"grantedUnit":{"time":`, `,"timeQuotaThreshold":`},
}

// Append appends the ChargingDataResponse of a success. A release has none.
func (r *Request) Append(out []byte, a *charging.Answer, now time.Time) []byte {
	if r.Kind == charging.Termination {
		return out
	}
	out = now.UTC().AppendFormat(append(out, `{"invocationTimeStamp":"`...), time.RFC3339)
	out = strconv.AppendUint(append(out, `","invocationSequenceNumber":`...), uint64(r.sequence), 10)
	if r.Kind == charging.Initial { // Without these, an SMF ends its sessions when their gateway dies.
		out = append(out, `,"sessionFailover":"FAILOVER_SUPPORTED"`...)
	}
	if p := r.unrated(a); p != nil {
		out = append(p.Append(append(out, `,"invocationResult":{"failureHandling":"RETRY_AND_TERMINATE","error":`...)), '}')
	} else if r.Kind == charging.Initial {
		out = append(out, `,"invocationResult":{"failureHandling":"RETRY_AND_TERMINATE"}`...)
	}
	out = append(out, `,"multipleUnitInformation":[`...)
	for i := range r.entries {
		if i > 0 {
			out = append(out, ',')
		}
		out = r.appendGrant(out, i, &a.Grants[i])
	}
	return append(out, "]}"...)
}

func (r *Request) appendGrant(out []byte, i int, g *charging.Grant) []byte {
	out = append(append(out, `{"resultCode":"`...), resultCodes[g.Result]...)
	out = strconv.AppendUint(append(out, `","ratingGroup":`...), uint64(r.Services[i].Group), 10)
	if upf := r.entries[i].UPF; upf != "" {
		out, _ = jsontext.AppendQuote(append(out, `,"uPFID":`...), upf) // It was read as UTF-8.
	}
	for unit, name := range names {
		if units := g.Units.Of(charging.Unit(unit)); units > 0 {
			out = append(strconv.AppendInt(append(out, name.counter...), units, 10), '}')
		}
		if left := g.Threshold.Of(charging.Unit(unit)); left > 0 {
			out = strconv.AppendInt(append(out, name.threshold...), min(left, math.MaxInt32), 10)
		}
	}
	if g.Final && r.Kind != charging.Event {
		out = append(out, `,"finalUnitIndication":{"finalUnitAction":"TERMINATE"}`...)
	}
	if g.ValidFor > 0 {
		out = strconv.AppendInt(append(out, `,"validityTime":`...), int64(g.ValidFor/time.Second), 10)
	}
	// Some SMFs enforce only what a trigger names. Without the first, they would let a refused subscriber go on.
	if r.Services[i].Asks && r.Kind != charging.Event {
		const immediate = `,"triggerCategory":"IMMEDIATE_REPORT"}`
		out = append(out, `,"triggers":[{"triggerType":"QUOTA_EXHAUSTED"`+immediate...)
		if g.ValidFor > 0 {
			out = append(out, `,{"triggerType":"VALIDITY_TIME"`+immediate...)
		}
		if !g.Threshold.IsZero() {
			out = append(out, `,{"triggerType":"QUOTA_THRESHOLD"`+immediate...)
		}
		out = append(out, ']')
	}
	return append(out, '}')
}
