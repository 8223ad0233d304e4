package machine

import (
	"os"
	"strings"
)

var xxs = os.Getenv("XX")

func xx(s string) bool { return strings.Contains(xxs, s) }
