package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

const oneMethod = `{"name":"r","layout":1,"record":{"kind":"struct"},"methods":[{"name":"m","args":{"kind":"struct"},"reply":{"kind":"struct"}}]}`

// The file holds the indexes after 10 through 20, of which 12 and 14 are final writes, and 17 is a write that is not.
func TestASalvagedFeedSkipsNothing(t *testing.T) {
	var file bytes.Buffer
	s := feedSaver{file: bufio.NewWriter(&file), history: "old"}
	s.begin(10)
	s.gobs.Encode(salvagedWrite{Write: feed.Write{Index: 12, Method: "m"}, Rules: []byte(oneMethod)})
	s.gobs.Encode(salvagedWrite{Write: feed.Write{Index: 14, Method: "m", Keys: [][]byte{[]byte("ann")}}})
	s.gobs.Encode(salvagedWrite{Write: feed.Write{Index: 17, Method: "m"}, Unsure: true})
	s.file.Flush()
	unended := file.Len()
	s.end(20)
	for want, c := range map[string]struct {
		client.FeedQuery
		size int
	}{
		"12 14 17 through 20":         {FeedQuery: client.FeedQuery{FromNow: true}},
		"sent 14 through 16":          {FeedQuery: client.FeedQuery{History: "old", After: 12, Until: 16}},
		"sent 17 through 20":          {FeedQuery: client.FeedQuery{History: "old", After: 16, Until: 20}},
		"sent 14 through 20":          {FeedQuery: client.FeedQuery{FromNow: true, Filter: feed.Filter{Keys: []string{"ann"}}}},
		"begins after index 10":       {FeedQuery: client.FeedQuery{History: "old", After: 9}},
		"ends at index 20, before 21": {FeedQuery: client.FeedQuery{History: "old", After: 10, Until: 21}},
		"was not final":               {FeedQuery: client.FeedQuery{History: "old", After: 17}},
		"holds history old":           {FeedQuery: client.FeedQuery{History: "new", After: 12}},
		"must name":                   {FeedQuery: client.FeedQuery{After: 12}},
		"cut short":                   {FeedQuery: client.FeedQuery{FromNow: true}, size: unended},
	} {
		path, got := filepath.Join(t.TempDir(), "feed"), "sent "
		if err := os.WriteFile(path, file.Bytes()[:cmp.Or(c.size, file.Len())], 0o600); err != nil {
			t.Fatal(err)
		}
		err := readSalvaged(t.Context(), path, c.FeedQuery, func(part client.FeedPart) {
			for _, w := range part.Writes {
				got += fmt.Sprint(w.Index, " ")
			}
			got += fmt.Sprint("through ", part.Through)
		})
		if !strings.Contains(fmt.Sprint(got, err), want) {
			t.Errorf("it %s and ended with %v, want %q", got, err, want)
		}
	}
}

func TestADamagedSalvagedFeedSendsNothing(t *testing.T) {
	var file bytes.Buffer
	s := feedSaver{file: bufio.NewWriter(&file), history: "old"}
	s.begin(10)
	s.gobs.Encode(salvagedWrite{Write: feed.Write{Index: 12, Method: "m", Keys: [][]byte{[]byte("ann")}}, Rules: []byte(oneMethod)})
	s.gobs.Encode(salvagedWrite{Write: feed.Write{Index: 14, Method: "m"}})
	s.end(20)
	path := filepath.Join(t.TempDir(), "feed")
	read := func(content []byte) (sent bool, err error) {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		// This query is answered before the file's end.
		err = readSalvaged(t.Context(), path, client.FeedQuery{FromNow: true, Until: 12}, func(client.FeedPart) { sent = true })
		return sent, err
	}
	if sent, err := read(file.Bytes()); !sent || err != nil {
		t.Fatalf("the sound file: sent is %v, and the error %v", sent, err)
	}
	for i := range file.Len() {
		flipped := bytes.Clone(file.Bytes())
		flipped[i] ^= 1 << (i % 8)
		for how, content := range map[string][]byte{"flipped": flipped, "cut": flipped[:i]} {
			if sent, err := read(content); sent || err == nil {
				t.Fatalf("%s at byte %d: sent is %v, and the error %v", how, i, sent, err)
			}
		}
	}
}
