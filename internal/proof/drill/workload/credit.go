package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	"example.com/rulebook/examples/lanterna/model"
)

// A CreditStep is the kind of a credit-control request.
type CreditStep uint8

// The steps.
const (
	Initial CreditStep = iota
	Update
	Termination
	SingleEvent
)

var steps = [...]string{Initial: "initial", Update: "update", Termination: "termination", SingleEvent: "event"}

// kept is for how many seconds a gateway with default settings has a receipt kept.
const kept = 300

// SessionID returns the Diameter Session-Id of a Credit operation.
func (op Op) SessionID() string {
	return "pgw.lanterna.example;" + strconv.FormatUint(op.Serial>>32, 10) + ";" + strconv.FormatUint(uint64(uint32(op.Serial)), 10)
}

// creditArgs returns the arguments that a gateway must make of a Credit operation.
func (op Op) creditArgs(account string) *model.CreditControlArgs {
	use := model.ServiceUse{Group: uint32(op.Service) + 1, Service: services[op.Service], Used: int64(op.Amount), Want: int64(op.Want)}
	if op.Service == data { // in octets, and seldom a whole number of kilobytes
		use.Used, use.Want = use.Used*1000-use.Used*7%1000, use.Want*1000
	}
	hash := sha256.Sum256([]byte(op.SessionID()))
	return &model.CreditControlArgs{
		Account: account, Kind: steps[op.Step], Session: binary.BigEndian.Uint64(hash[:]), Number: op.Number,
		Zone: zones[op.Zone], Services: []model.ServiceUse{use}, Made: int64(op.Made), Kept: kept,
	}
}
