package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/storm"

func init() { storm.Register(storm.Kind{Label: "plain", Layout: 1}) }

func main() {}
