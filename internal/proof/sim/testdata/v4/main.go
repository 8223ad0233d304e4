package main

import "example.com/rulebook/internal/proof/sim/testdata/bank"

func init() { bank.Register(4) }

func main() {}
