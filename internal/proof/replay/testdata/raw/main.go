// Raw calls the imports of host level 2 with whatever values its caller names.
package main

import (
	"unsafe"

	"example.com/rulebook/sdk"
)

//go:wasmimport rulebook get_row
func getRow(key, size, part uint32) uint32

//go:wasmimport rulebook put_row
func putRow(key, size, part, row uint32)

//go:wasmimport rulebook delete_row
func deleteRow(key, size, part uint32)

//go:wasmimport rulebook get_kept
func getKept(key, size, part uint32) uint32

//go:wasmimport rulebook get_timer
func getTimer(key, size, part uint32) int64

//go:wasmimport rulebook set_timer
func setTimer(key, size, part uint32, at int64)

//go:wasmimport rulebook emit
func emit(key, size, part, value uint32)

//go:wasmimport rulebook sheet_row
func sheetRow(key, size, part uint32) uint32

//go:wasmimport rulebook sheet_longest
func sheetLongest(key, size, part uint32) uint32

type (
	Row struct {
		N int64
		S string
	}
	// An address below 64 is one within zeros.
	Use struct {
		Import, Key, Size, Part uint32
		Value                   int64
	}
)

var zeros [128]byte

func address(n uint32) uint32 {
	if n < 64 {
		return uint32(uintptr(unsafe.Pointer(&zeros[n])))
	}
	return n
}

func (u Use) run() int64 {
	key, value := address(u.Key), address(uint32(u.Value))
	switch u.Import {
	case 0:
		return int64(getRow(key, u.Size, u.Part))
	case 1:
		putRow(key, u.Size, u.Part, value)
	case 2:
		deleteRow(key, u.Size, u.Part)
	case 3:
		return int64(getKept(key, u.Size, u.Part))
	case 4:
		return getTimer(key, u.Size, u.Part)
	case 5:
		setTimer(key, u.Size, u.Part, u.Value)
	case 6:
		emit(key, u.Size, u.Part, value)
	case 7:
		return int64(sheetRow(key, u.Size, u.Part))
	case 8:
		return int64(sheetLongest(key, u.Size, u.Part))
	default: // which the lean form quits at
		done := make(chan bool)
		go close(done)
		<-done
	}
	return 0
}

func use(_ sdk.Tx[Row], c struct{ Uses []Use }) (sum Row, _ error) {
	for _, u := range c.Uses {
		sum.N = 31*sum.N + u.run()
	}
	return sum, nil
}

func init() {
	records := sdk.Records[Row]()
	sdk.Register(sdk.Rules[Row]{
		Name: "raw", Layout: 2, Methods: []sdk.Method[Row]{sdk.Write("use", "", use)},
		Parts: []sdk.Part{sdk.NewTable[Row]("table", 1), sdk.NewList[Row](records, "list", 1, 0), sdk.Former[Row]("record", 1),
			records.Timer("timer").Runs(records.Delete), sdk.NewEvent[Row]("event"), sdk.NewSheet[Row]("sheet")},
	})
}

func main() {}
