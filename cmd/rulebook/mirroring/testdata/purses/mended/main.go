package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/purses"

func init() { purses.Register("mended", 2, 2, purses.Conversion("")) }

func main() {}
