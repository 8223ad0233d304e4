package main

import "example.com/rulebook/cmd/rulebook/testdata/dues"

func init() {
	dues.Blind = true
	dues.Register("blind", 1, dues.Bill(1, ""))
}

func main() {}
