// Costly sorts as many numbers as it has been asked to so far.
package main

import (
	"slices"

	"example.com/rulebook/sdk"
)

type Count struct{ N int }

func shuffled(n int) []int {
	numbers := make([]int, n)
	for i := range numbers {
		numbers[i] = i * 7919 % n
	}
	return numbers
}

func more(tx sdk.Tx[Count], add Count) (Count, error) {
	count, _ := tx.Get("count")
	tx.Put("count", &Count{count.N + add.N})
	count, _ = tx.Get("count")
	slices.Sort(shuffled(count.N))
	return *count, nil
}

func init() {
	sdk.Register(sdk.Rules[Count]{Name: "costly", Layout: 1, Methods: []sdk.Method[Count]{sdk.Write("more", "", more)}})
}

func main() {}
