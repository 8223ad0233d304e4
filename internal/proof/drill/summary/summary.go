// Package summary shortens a final account to its money and a hash of all its fields.
//
// Thirty million whole accounts would fill the checker's link for a minute or two, and decoding
// them would take its cores as long. So the machines that read them send summaries, of about 35 bytes.
// The checker makes the model's summary in the same way, and the two are equal only if every field is.
package summary

import (
	"encoding/binary"
	"errors"
	"reflect"
	"sync"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/examples/lanterna/model"
)

const hashBytes = 16

// money lists the fields that the audit of money reads.
func money(a *model.AccountReply) [8]*int64 {
	return [...]*int64{&a.Balance, &a.BalanceFraction, &a.Credited, &a.Received, &a.Refunded, &a.Spent, &a.SpentFraction, &a.Sent}
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Append appends an account's summary.
func Append(b []byte, a *model.AccountReply) []byte {
	fields := buffers.Get().(*[]byte)
	defer buffers.Put(fields)
	*fields = appendValue((*fields)[:0], reflect.ValueOf(a).Elem())
	hash := xxh3.Hash128(*fields).Bytes()
	b = append(b, hash[:]...)
	for _, amount := range money(a) {
		b = binary.AppendVarint(b, *amount)
	}
	return b
}

// Money returns an account that has a summary's money, and nothing else.
func Money(summary []byte) (*model.AccountReply, error) {
	a, rest := new(model.AccountReply), summary[min(hashBytes, len(summary)):]
	for _, amount := range money(a) {
		var size int
		if *amount, size = binary.Varint(rest); size <= 0 {
			return nil, errors.New("the account's summary is cut short")
		}
		rest = rest[size:]
	}
	return a, nil
}

// appendValue walks the fields by reflection, so that none can be forgotten.
// Every length is written, so no two values of one type give the same bytes.
func appendValue(b []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			b = appendValue(b, v.Field(i))
		}
		return b
	case reflect.Slice:
		if b = appendNumber(b, uint64(v.Len())); v.Type().Elem().Kind() == reflect.Uint8 {
			return append(b, v.Bytes()...)
		}
		for i := range v.Len() {
			b = appendValue(b, v.Index(i))
		}
		return b
	case reflect.String:
		return append(appendNumber(b, uint64(v.Len())), v.String()...)
	case reflect.Bool:
		if v.Bool() {
			return append(b, 1)
		}
		return append(b, 0)
	}
	if v.CanInt() {
		return appendNumber(b, uint64(v.Int()))
	}
	return appendNumber(b, v.Uint()) // which panics for any other kind
}

func appendNumber(b []byte, n uint64) []byte { return binary.LittleEndian.AppendUint64(b, n) }
