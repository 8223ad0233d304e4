package batch

import (
	"bytes"
	"encoding/json"
	"fmt"

	"example.com/rulebook/internal/schema"
)

// asOfName can be no argument's name. So a program that sends such a line as it is gets a refusal.
const asOfName = `"@as_of"`

// AsOf marks a call that was worked out from a history's commands through an index, as a refund is.
// It must not run where a restore, an override or an import has left out some of those.
type AsOf struct {
	History string `json:"history"`
	Index   uint64 `json:"index"`
}

// Mark adds it to a JSON object that has some member.
func (a AsOf) Mark(object []byte) []byte {
	text, _ := json.Marshal(a) // It has only a string and a number.
	return fmt.Appendf(object[:len(object)-1], ",%s:%s}", asOfName, text)
}

// cutAsOf takes the mark out of a line, if it has one.
func cutAsOf(e entry) (rest []byte, mark AsOf, _ error) {
	if !bytes.Contains(e.text, []byte(asOfName)) || e.text[0] != '{' || !json.Valid(e.text) {
		return e.text, mark, nil
	}
	rest = []byte("{")
	for name, value := range schema.Members(e.text) {
		if string(name) != asOfName {
			rest = fmt.Appendf(rest, "%s:%s,", name, value)
		} else if mark != (AsOf{}) || json.Unmarshal(value, &mark) != nil || mark.History == "" || mark.Index == 0 {
			return nil, mark, fmt.Errorf(`line %d may have %s once, in the form {"history": "NAME", "index": N}`, e.line, asOfName)
		}
	}
	return append(bytes.TrimSuffix(rest, []byte(",")), '}'), mark, nil
}

// An OtherHistoryError says that a marked call was not sent, or not again, since the cluster is in another history.
type OtherHistoryError struct {
	AsOf
	error
}

func (e OtherHistoryError) Unwrap() error { return e.error }
