package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/purses"

func init() { purses.Register("jammed", 2, 2, purses.Conversion("bob")) }

func main() {}
