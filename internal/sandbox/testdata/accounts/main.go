// Accounts are rules written in the natural way, for the tests of the module interface.
package main

import (
	"errors"
	"slices"
	"strconv"

	"example.com/rulebook/sdk"
)

type Hold struct {
	Session string
	Amount  int64
	Expires int64
	Parts   []uint16
}

type OldAccount struct {
	Cents int32
	Holds []Hold
}

type Account struct {
	Balance int64
	Since   int64
	Key     string
	Holds   []Hold
}

type Args struct {
	Keys    []string
	Session string
	Amount  int64
}

type Reply struct {
	Balances []int64
	Text     string
}

var (
	errNoAccount = errors.New("no_account")
	errNegative  = errors.New("negative")
	calls        int
)

func hold(tx sdk.Tx[Account], args Args) (Reply, error) {
	reply := Reply{Balances: sdk.Slice[int64](len(args.Keys))}
	for _, key := range args.Keys {
		account, _ := tx.Get(key)
		account.Balance += args.Amount
		account.Since, account.Key = tx.Now(), key
		h := Hold{Session: args.Session, Amount: args.Amount, Expires: tx.Now() + 3600e9}
		account.Holds = append(account.Holds, h)
		if len(account.Holds) > 64 {
			account.Holds = slices.Delete(account.Holds, 0, 1)
		}
		tx.Put(key, account)
		reply.Balances = append(reply.Balances, account.Balance)
		if account.Balance < 0 {
			return reply, errNegative
		}
	}
	return reply, nil
}

func balance(view sdk.View[Account], args Args) (Reply, error) {
	account, found := view.Get(args.Keys[0])
	if !found {
		return Reply{}, errNoAccount
	}
	return Reply{Balances: append(sdk.Slice[int64](1), account.Balance), Text: account.Key}, nil
}

func remove(tx sdk.Tx[Account], args Args) (Reply, error) {
	for _, key := range args.Keys {
		tx.Delete(key)
	}
	return Reply{}, nil
}

// allocate does all that the natural way avoids.
func allocate(tx sdk.Tx[Account], args Args) (reply Reply, err error) {
	calls++
	set := map[string]int64{}
	for i := range args.Amount {
		set["key"+strconv.FormatInt(i, 10)] = i
	}
	for key, value := range set {
		reply.Text += key
		reply.Balances = append(reply.Balances, value*int64(calls))
	}
	return reply, nil
}

func convert(key string, old *OldAccount, activated int64) Account {
	if old.Cents < 0 {
		panic("cannot convert " + key)
	}
	return Account{Balance: int64(old.Cents) * 10_000, Since: activated, Key: key, Holds: old.Holds}
}

func init() {
	sdk.Register(sdk.Rules[Account]{
		Name: "accounts", Label: "v2", Layout: 2,
		Methods: []sdk.Method[Account]{
			sdk.Write("hold", "", hold),
			sdk.Read("balance", "", balance),
			sdk.Write("remove", "", remove),
			sdk.Write("allocate", "", allocate),
			sdk.Read("nothing", "", func(sdk.View[Account], struct{}) (struct{}, error) { return struct{}{}, nil }),
		},
		Convert: sdk.From(convert),
	})
}

func main() {}
