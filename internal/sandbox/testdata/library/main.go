// Library is a rulebook whose one method uses the part of the standard library that it is asked to.
package main

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"example.com/rulebook/sdk"
)

type Message struct {
	Text string
	N    int64
}

type cents int64

var (
	errFunds = errors.New("insufficient_funds")
	number   = regexp.MustCompile(`^\+(\d\d)(\d+)$`)
)

func digits(n int64) string { return strconv.FormatInt(n, 10) }

var uses = map[string]func(n int64) string{
	"big":    func(n int64) string { return big.NewRat(n, 7).FloatString(9) },
	"errors": func(int64) string { return strconv.FormatBool(errors.Is(fmt.Errorf("no: %w", errFunds), errFunds)) },
	"float":  func(n int64) string { return strconv.FormatFloat(math.Pow(float64(n), 0.3), 'g', -1, 64) },
	"fmt":    func(n int64) string { return fmt.Sprintf("%08d %q %.2f", n, "EUR", float64(n)/3) },
	"named":  func(n int64) string { return fmt.Sprint(cents(n)) },
	"regexp": func(n int64) string { return number.ReplaceAllString("+44"+digits(n), "$2 $1") },
	"time":   func(n int64) string { return time.Unix(n, 0).UTC().AddDate(0, 1, 3).Format(time.RFC1123) },
	"hash": func(n int64) string {
		sum := sha256.Sum256([]byte(digits(n)))
		return hex.EncodeToString(sum[:])
	},
	"json": func(n int64) string {
		text, _ := json.Marshal(Message{"a", n})
		return string(text)
	},
	"maps": func(n int64) string {
		counts := map[string]int{}
		for digit := range strings.SplitSeq(digits(n)+"abcdefghij", "") {
			counts[digit]++
		}
		return strings.ToUpper(strings.Join(slices.Sorted(maps.Keys(counts)), ","))
	},
	"sort": func(n int64) string {
		text := []byte(strings.Repeat(digits(n), 5))
		sort.Slice(text, func(i, j int) bool { return text[i] < text[j] })
		return string(text)
	},
}

func use(_ sdk.View[Message], m Message) (reply Message, _ error) {
	defer func() { reply.N++ }()
	return Message{Text: uses[m.Text](m.N)}, nil
}

func init() {
	sdk.Register(sdk.Rules[Message]{Name: "library", Layout: 1, Methods: []sdk.Method[Message]{sdk.Read("use", "", use)}})
}

func main() {}
