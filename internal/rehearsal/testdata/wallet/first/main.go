package main

import (
	"example.com/rulebook/internal/rehearsal/testdata/wallet"
	"example.com/rulebook/sdk"
)

func init() {
	sdk.Register(wallet.With(wallet.Table(1)))
}

func main() {}
