package feed

import "testing"

// The stories in cmd/rulebook test whole exports. Their rules have no keys like these.
func TestEveryKeyCanBeReadBackExactly(t *testing.T) {
	for key, want := range map[string]string{
		"ann":      `"key":"ann"`,
		"\"é\"\n":  `"key":"\"é\"\n"`,
		"\xff\x00": `"key":"\ufffd\u0000","key_base64":"/wA="`,
	} {
		if got := string(AppendKey(nil, []byte(key))); got != want {
			t.Errorf("%q became %s, want %s", key, got, want)
		}
	}
}
