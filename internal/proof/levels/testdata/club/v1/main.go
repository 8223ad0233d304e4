// V1 is the club at level 3. It cannot import package club, whose parts would make it need level 4.
package main

import (
	"strconv"

	"example.com/rulebook/sdk"
)

type member struct {
	Balance int64
	Notes   string
}

func join(tx sdk.Tx[member], j struct{ First, Last int }) (struct{}, error) {
	for n := j.First; n <= j.Last; n++ {
		tx.Put(strconv.Itoa(n), &member{Balance: 1000})
	}
	return struct{}{}, nil
}

func init() {
	sdk.Register(sdk.Rules[member]{Name: "club", Layout: 1, Methods: []sdk.Method[member]{sdk.Write("join", "", join)}})
}

func main() {}
