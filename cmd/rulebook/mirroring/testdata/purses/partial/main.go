package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/purses"

func init() {
	purses.RareWorth = 10
	purses.Register("partial", 1, 1)
}

func main() {}
