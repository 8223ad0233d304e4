package cli

import (
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/archive"
)

func TestACutoffTimeNeedsItsZone(t *testing.T) {
	var at instant
	if err := at.UnmarshalText([]byte("2027-01-05 13:03:10")); err == nil || !strings.Contains(err.Error(), "write it as 2027-") {
		t.Errorf("a time without a zone gave %v", err)
	}
	if err := at.UnmarshalText([]byte("2027-01-05T14:03:10.5+01:00")); err != nil || !at.Equal(time.Date(2027, 1, 5, 13, 3, 10, 5e8, time.UTC)) {
		t.Errorf("got %v, %v", at, err)
	}
}

func TestTheFirstStateHasNoTime(t *testing.T) {
	if text := pointText(archive.Point{Time: time.Unix(0, 0), Version: 1}); strings.Contains(text, "logged at") {
		t.Error(text)
	}
}
