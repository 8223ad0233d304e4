package main

import "example.com/rulebook/cmd/rulebook/testdata/dues"

func init() { dues.Register("rewritten", 2, dues.Bill(1, ""), dues.Conversion("")) }

func main() {}
