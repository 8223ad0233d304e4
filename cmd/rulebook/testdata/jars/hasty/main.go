// Hasty has a new layout and no conversion, and it reads the clock.
package main

import (
	"time"

	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

func init() {
	sdk.Register(jars.Rules("hasty", 2, func(int) jars.Pennies { return jars.Pennies{Pennies: time.Now().Unix()} }))
}

func main() {}
