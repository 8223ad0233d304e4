package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/dues"
	"example.com/rulebook/sdk"
)

func init() {
	dues.RegisterWithoutTheJob("lucky", 1, dues.Bill(1, ""), dues.Gift(func(sdk.Entry, dues.Amount) {}))
}

func main() {}
