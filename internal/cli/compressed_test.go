package cli

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestACompressedFileOfCallsIsCalledThat(t *testing.T) {
	calls := []byte(`{"account": "alice"}` + "\n")
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	w.Write(calls)
	w.Close()
	for name, content := range map[string][]byte{"calls.gz": zipped.Bytes(), "calls.zst": zstd.EncodeTo(nil, calls)} {
		command := callCommand{Method: "open", Batch: filepath.Join(t.TempDir(), name)}
		if err := os.WriteFile(command.Batch, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := command.runBatch(t.Context(), &output{}); err == nil || !strings.Contains(err.Error(), name+" is compressed") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
