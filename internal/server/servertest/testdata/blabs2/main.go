// Blabs2 follows blabs, and can convert no record.
package main

import (
	"example.com/rulebook/internal/server/servertest/testdata/blab"
	"example.com/rulebook/sdk"
)

func init() {
	rules := blab.Rules(3)
	rules.Convert = sdk.From(func(key string, old *blab.Account, _ int64) blab.Account { panic(key + old.Note) })
	sdk.Register(rules)
}

func main() {}
