package known

import (
	"flag"
	"fmt"
	"os"
	"testing"
)

func TestAShortRunStaysShort(t *testing.T) {
	if os.Getenv(show) == "" {
		defer flag.Set("test.short", fmt.Sprint(testing.Short()))
		flag.Set("test.short", "true")
	}
	if Bug(t, "short is true") {
		return
	}
	t.Error("short is", testing.Short())
}
