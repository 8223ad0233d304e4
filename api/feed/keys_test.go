package feed

import (
	"strings"
	"testing"
)

func TestKeysThatAreNotUTF8AlsoLeaveInBase64(t *testing.T) {
	for key, want := range map[string]string{"ü": `"keys":["a","ü"],"args"`, "\xfc": `"keys":["a","\ufffd"],"keys_base64":["YQ==","/A=="],"args"`} {
		w := Write{Keys: [][]byte{[]byte("a"), []byte(key)}}
		if line, err := w.AppendLine(nil, false); err != nil || !strings.Contains(string(line), want) {
			t.Errorf("got %s (%v)", line, err)
		}
	}
}
