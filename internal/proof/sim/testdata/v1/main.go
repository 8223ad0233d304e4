package main

import "example.com/rulebook/internal/proof/sim/testdata/bank"

func init() { bank.Register(1) }

func main() {}
