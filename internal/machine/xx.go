package machine

import (
	"os"
	"strings"
)

var xxs = os.Getenv("XX")

var xxH = xx("H")

func xx(s string) bool { return strings.Contains(xxs, s) }
