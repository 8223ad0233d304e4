package main

import "example.com/rulebook/sdk/sdktest/testdata/cents"

func init() { cents.Register("") }

func main() {}
