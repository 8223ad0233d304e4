package main

import "example.com/rulebook/internal/proof/audit/steps/testdata/prepaid"

func init() { prepaid.Register(2) }

func main() {}
