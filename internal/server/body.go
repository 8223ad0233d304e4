package server

import (
	"bytes"
	"encoding/json"
	"strconv"
	"time"

	"example.com/rulebook/api"
)

// retryAfter is the seconds that a retryable refusal asks for. It is the least that the header can say.
const retryAfter = "1"

var outcomeNames = [...]string{
	api.Outcome_OUTCOME_OK:       "ok",
	api.Outcome_OUTCOME_DECLINED: "declined",
	api.Outcome_OUTCOME_FAILED:   "failed",
}

// appendJSON appends a value as one line.
func appendJSON(dst []byte, value any) []byte {
	text := bytes.NewBuffer(dst)
	encoder := json.NewEncoder(text)
	encoder.SetEscapeHTML(false)
	encoder.Encode(value)
	return text.Bytes()
}

func appendRefusal(dst []byte, r *api.Refusal) []byte {
	return appendJSON(dst, struct {
		Code      string `json:"code"`
		Message   string `json:"message"`
		Retryable bool   `json:"retryable"`
		Unknown   bool   `json:"unknown"`
	}{r.Code, r.Message, r.Retryable, r.Unknown})
}

// appendAnswer takes an answer whose reply is JSON. It is written out by hand, since every call pays for it.
func appendAnswer(dst []byte, a *api.Answer) []byte {
	dst = strconv.AppendUint(append(dst, `{"index":`...), a.Index, 10)
	dst = append(append(dst, `,"history":"`...), a.History...) // which needs no escapes
	dst = strconv.AppendUint(append(dst, `","version":`...), uint64(a.Version), 10)
	dst = api.Time(a.Time).AppendFormat(append(dst, `,"time":"`...), time.RFC3339Nano)
	if a.KeptUntil != 0 {
		dst = api.Time(a.KeptUntil).AppendFormat(append(dst, `","kept_until":"`...), time.RFC3339Nano)
	}
	dst = append(append(append(dst, `","outcome":"`...), outcomeNames[a.Outcome]...), '"')
	if a.Reason != "" {
		dst = bytes.TrimSuffix(appendJSON(append(dst, `,"reason":`...), a.Reason), []byte("\n"))
	}
	return append(append(append(dst, `,"reply":`...), a.Json...), "}\n"...)
}
