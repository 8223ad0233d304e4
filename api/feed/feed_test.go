package feed_test

import (
	"encoding/json"
	"testing"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/schema"
)

func TestAWriteWithMalformedArgumentsHasALine(t *testing.T) {
	w := feed.Write{Index: 7, Outcome: feed.Failed, Args: feed.Value{Type: &schema.Type{Kind: schema.Struct}, Wire: []byte{0xff}}}
	line, err := w.AppendLine(nil, false)
	var shown struct {
		Args  json.RawMessage
		Bytes []byte `json:"args_base64"`
	}
	if err != nil || json.Unmarshal(line, &shown) != nil || string(shown.Args) != "{}" || string(shown.Bytes) != "\xff" {
		t.Errorf("got %s, %v", line, err)
	}
}
