package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/purses"

func init() { purses.Register("doubled", 1, 2) }

func main() {}
