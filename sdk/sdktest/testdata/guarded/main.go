package main

import "example.com/rulebook/sdk/sdktest/testdata/guarded/supply"

func init() { supply.Register("mint") }

func main() {}
