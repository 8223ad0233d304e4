package main

import "example.com/rulebook/internal/sim/testdata/bank"

func init() { bank.Register(4) }

func main() {}
