// Ccr sends one credit-control request, as a network's gateway would, and prints the answer.
package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"
	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/internal/decimal"
)

type options struct {
	Type       string `arg:"" enum:"initial,update,termination,event" help:"One of ${enum}."`
	Subscriber string `arg:"" help:"A phone number, without its +, or imsi: and an IMSI."`
	IMSI       string `name:"imsi" placeholder:"DIGITS" help:"An IMSI to send beside the phone number."`
	Service    string `arg:"" enum:"data,voice,sms" help:"One of ${enum}, counted in octets, seconds or messages."`

	Session string `required:"" placeholder:"ID" help:"The Session-Id."`
	Number  uint32 `placeholder:"N" help:"The CC-Request-Number, which starts at 0 in each session."`
	Used    int64  `placeholder:"N" help:"What was used since the last request."`
	Want    int64  `placeholder:"N" help:"What is wanted next."`
	Made    date   `xor:"date" placeholder:"TIME" help:"The Event-Timestamp: now, or a time such as 2027-01-05T12:00:00Z, which a copy must repeat. A gateway needs one for an event. The default is now for an initial request, and otherwise none."`
	// Undated plays a network that sends no dates. It is off because a gateway refuses such an initial request.
	// Set it to see that refusal, or to try a gateway's --accept-undated. See journal/gateway-units-and-dates.md.
	Undated bool          `xor:"date" help:"Send no Event-Timestamp, even in an initial request."`
	Gateway string        `default:"127.0.0.1:3868" placeholder:"HOST:PORT" help:"Where to send it, over plain TCP (default ${default})."`
	Host    string        `default:"ccr.lanterna.example" placeholder:"NAME" help:"The Origin-Host (default ${default})."`
	Timeout time.Duration `default:"1m" placeholder:"TIME" help:"How long to wait (default ${default})."`
}

// A date is a value of --made.
type date struct{ time.Time }

// UnmarshalText is called by kong.
func (d *date) UnmarshalText(text []byte) error {
	if string(text) != "now" {
		return d.Time.UnmarshalText(text)
	}
	d.Time = time.Now().UTC()
	return nil
}

var (
	kinds    = map[string]charging.Kind{"initial": charging.Initial, "update": charging.Update, "termination": charging.Termination, "event": charging.Event}
	services = map[string]struct {
		context, units string
		unit           charging.Unit
	}{
		"data":  {credit.PacketData, "octets", charging.Octets},
		"voice": {credit.IMS, "seconds", charging.Seconds},
		"sms":   {credit.SMS, "messages", charging.Events},
	}
)

func main() {
	var o options
	command := kong.Parse(&o, kong.Name("ccr"), decimal.Integers(), kong.Description("Sends one Diameter credit-control request, and prints the answer."))
	if !utf8.ValidString(strings.Join(os.Args[1:], " ")) { // Kong has replaced such bytes, which would merge two sessions.
		command.Fatalf("an argument is not UTF-8, so nothing was sent: convert it, as with iconv")
	}
	// An event is never dated unasked: the same command, run again later, would be another event and be charged.
	if o.Type == "initial" && o.Made.IsZero() && !o.Undated {
		o.Made.Time = time.Now().UTC()
	}
	answer, err := o.ask()
	command.FatalIfErrorf(err)
	o.print(answer)
}

func (o *options) ask() (answer credit.Answer, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), o.Timeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", o.Gateway)
	if err != nil {
		return answer, err
	}
	node := diameter.Node{Host: o.Host, Realm: "lanterna.example"}
	conn, err := diameter.Open(ctx, socket, node, diameter.DefaultWatchdog)
	if err != nil {
		return answer, err
	}
	context.AfterFunc(ctx, conn.Close)
	conn.Send(o.request().Message(node))
	err = conn.Run(func(m *diameter.Message) {
		answer = credit.ReadAnswer(m)
		conn.Disconnect()
	})
	if answer.Result == 0 {
		return answer, fmt.Errorf("no answer came, and the request may have been charged; it is safe to send it again%s: %w", o.sameDate(), cmp.Or(ctx.Err(), err))
	}
	return answer, nil
}

// sameDate says what a copy of the request needs.
func (o *options) sameDate() string {
	if o.Made.IsZero() {
		return ""
	}
	return " with --made " + o.Made.Format(time.RFC3339)
}

func (o *options) request() *credit.Request {
	service := services[o.Service]
	entry := credit.Service{Label: credit.RatingGroup(uint32(service.unit) + 1), Asks: o.Want > 0, Requested: charging.Amount(o.Want, service.unit)}
	if o.Used > 0 {
		entry.Used = charging.Amount(o.Used, service.unit)
	}
	r := &credit.Request{
		Session: o.Session, Kind: kinds[o.Type], Number: o.Number, Subscriber: o.Subscriber, Context: service.context,
		Services: []credit.Service{entry}, WantsReceipt: true,
	}
	r.IMSI = o.IMSI
	if imsi, ok := strings.CutPrefix(o.Subscriber, "imsi:"); ok {
		r.Subscriber, r.IMSI = "", imsi
	}
	if !o.Made.IsZero() {
		r.Made = uint32(o.Made.Unix())
	}
	return r
}

func (o *options) print(answer credit.Answer) {
	if answer.Receipt != nil && answer.Receipt.Outcome == "ok" && answer.Result == diam.Success {
		answer.Reason = "" // any reason is the service's, whose own result follows
	}
	fmt.Println(strings.TrimSpace(fmt.Sprint("result ", answer.Result, " ", answer.Reason)))
	service := services[o.Service]
	for _, grant := range answer.Grants {
		if grant.Result != diam.Success {
			fmt.Println("refused with", grant.Result)
		} else if n := grant.Units.Of(service.unit); n > 0 {
			fmt.Print("granted ", n, " ", service.units)
			if grant.ValidFor > 0 {
				fmt.Print(", valid for ", grant.ValidFor)
			}
			if grant.Final {
				fmt.Print(", final")
			}
			if left := grant.Threshold.Of(service.unit); left > 0 {
				fmt.Print(", ask again with ", left, " left")
			}
			fmt.Println()
		}
	}
	if r := answer.Receipt; r != nil {
		fmt.Printf("charged %d, balance %d, at index %d under version %d\n", r.Charged, r.Balance, r.Index, r.Version)
	}
}
