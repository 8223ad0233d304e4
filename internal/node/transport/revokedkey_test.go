package transport

import (
	"testing"

	"example.com/rulebook/internal/cluster"
)

// An override has lost r3's admission, so no list shows it as removed. Its name is revoked instead.
// A voter that does not serve must refuse that key, and drop it if it learns of the revocation late.
func TestARevokedKeyCannotNameItselfAMember(t *testing.T) {
	w := newWorld(t, 3, true)
	key, list := w.credentials("r3", cluster.Voter), w.stages(2)
	w.file.Replicas = w.file.Replicas[:2]
	one, hello := w.start(1), introduction{greeting{protocol, w.file.ID, 3, 1, knockPurpose}, &list}
	_, err := w.introduce(key, hello, 1)
	check(t, err)

	one.config.Revoked.Add("r3")
	if _, err := w.introduce(key, hello, 1); err == nil || len(one.config.Book.File().Present()) != 2 {
		t.Errorf("it got %v, and left the members as %v", err, one.config.Book.File().Present())
	}
}
