package main

import (
	"example.com/rulebook/internal/rehearsal/testdata/wallet"
	"example.com/rulebook/sdk"
)

func init() {
	sdk.Register(wallet.Without())
}

func main() {}
