package archive

import (
	"errors"
	"testing"

	"example.com/rulebook/client"
)

func TestOnlyANewArchiveNeedsRoomOnTheVoters(t *testing.T) {
	voter := &source{ReleasedLog: client.ReleasedLog{Cluster: "ours", Serving: true}}
	s := &shipper{archiver: &archiver{Config: Config{Store: folder(t, t.TempDir())}, sources: &sources{byName: map[string]*source{"a": voter}}}}
	for i, why := range []string{"it is small", "", "it is small"} {
		voter.NoRoom = why
		_, err := s.open(t.Context())
		if _, refused := errors.AsType[refusal](err); refused != (i == 0) || !refused && err != nil {
			t.Errorf("at start %d, it got %v", i+1, err)
		}
	}
}
