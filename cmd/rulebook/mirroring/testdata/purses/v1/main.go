package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/purses"

func init() { purses.Register("v1", 1, 1) }

func main() {}
