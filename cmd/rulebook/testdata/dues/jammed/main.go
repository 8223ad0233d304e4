package main

import "example.com/rulebook/cmd/rulebook/testdata/dues"

func init() { dues.Register("jammed", 2, dues.Bill(1, ""), dues.Conversion("7")) }

func main() {}
