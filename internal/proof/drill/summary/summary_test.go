package summary

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/rulebook/examples/lanterna/model"
)

// change alters each part of a value in turn, however deep, and calls changed after each.
func change(v reflect.Value, path string, changed func(path string)) {
	switch {
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			change(v.Field(i), path+"."+v.Type().Field(i).Name, changed)
		}
		return
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		changed(path)
		change(v.Index(0), path+"[0]", changed)
		return
	case v.Kind() == reflect.String:
		v.SetString("x")
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(-1)
	default:
		v.SetUint(1)
	}
	changed(path)
}

func TestEveryFieldChangesTheSummary(t *testing.T) {
	var a model.AccountReply
	before := Append(nil, &a)
	change(reflect.ValueOf(&a).Elem(), "account", func(path string) {
		after := Append(nil, &a)
		if bytes.Equal(before, after) {
			t.Errorf("%s makes no difference", path)
		}
		before = after
	})
	if bytes.Equal(Append(nil, &model.AccountReply{Name: "x"}), Append(nil, &model.AccountReply{Email: "x"})) {
		t.Error("text can move from one field to the next")
	}
}

func TestTheMoneyComesBack(t *testing.T) {
	want := &model.AccountReply{Balance: 1, BalanceFraction: 2, Credited: 3, Received: 4, Refunded: 5, Spent: 6, SpentFraction: 7, Sent: -8}
	summary := Append(nil, want)
	if got, err := Money(summary); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := Money(summary[:len(summary)-1]); err == nil {
		t.Error("a short summary was read")
	}
}
