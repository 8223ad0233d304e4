package main

import (
	"example.com/rulebook/internal/rehearsal/testdata/wallet"
	"example.com/rulebook/sdk"
)

func init() {
	wallets := wallet.Table(2)
	sdk.Register(wallet.With(wallets, sdk.Convert(wallets, func(sdk.Entry, *wallet.Money) wallet.Money { return wallet.Money{} })))
}

func main() {}
