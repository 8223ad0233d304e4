package model

// Args is a pointer to the arguments of one of Lanterna's methods.
// Money in arguments and replies is in millionths, and times are Unix seconds.
type Args interface {
	// Method returns the name that the method is called by.
	Method() string
}

func (*OpenArgs) Method() string      { return "open" }
func (*BalanceArgs) Method() string   { return "balance" }
func (*TopupArgs) Method() string     { return "topup" }
func (*ChargeArgs) Method() string    { return "charge" }
func (*UsageArgs) Method() string     { return "usage" }
func (*BuyArgs) Method() string       { return "buy" }
func (*TransferArgs) Method() string  { return "transfer" }
func (*RefundArgs) Method() string    { return "refund" }
func (*QuoteArgs) Method() string     { return "quote" }
func (*AccountArgs) Method() string   { return "account" }
func (*ProvisionArgs) Method() string { return "provision" }

func (*CreditControlArgs) Method() string { return "credit_control" }

// OpenArgs opens an empty account.
type OpenArgs struct {
	Account string `json:"account"`
}

// OpenReply answers OpenArgs.
type OpenReply struct {
	Balance int64 `json:"balance"`
}

// BalanceArgs reads a balance.
type BalanceArgs struct {
	Account string `json:"account"`
}

// BalanceReply answers BalanceArgs.
type BalanceReply struct {
	Balance int64 `json:"balance"`
}

// TopupArgs adds money.
type TopupArgs struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// TopupReply answers TopupArgs.
type TopupReply struct {
	Credited int64 `json:"credited"`
	Balance  int64 `json:"balance"`
}

// ChargeArgs pays for units at once.
type ChargeArgs struct {
	Account string `json:"account"`
	Service string `json:"service"`
	Units   int64  `json:"units"`
	Zone    string `json:"zone"`
}

// ChargeReply answers ChargeArgs.
type ChargeReply struct {
	Charged int64 `json:"charged"`
	Balance int64 `json:"balance"`
}

// UsageArgs reports a session's used units and reserves more. A Want of 0 closes it.
type UsageArgs struct {
	Account string `json:"account"`
	ID      uint64 `json:"id"`
	Service string `json:"service"`
	Used    int64  `json:"used"`
	Want    int64  `json:"want"`
	Zone    string `json:"zone"`
}

// UsageReply answers UsageArgs.
type UsageReply struct {
	Granted int64 `json:"granted"`
	Charged int64 `json:"charged"`
	Balance int64 `json:"balance"`
}

// BuyArgs buys a bundle.
type BuyArgs struct {
	Account string `json:"account"`
	Offer   string `json:"offer"`
}

// BuyReply answers BuyArgs.
type BuyReply struct {
	Charged int64 `json:"charged"`
	Expires int64 `json:"expires"`
	Balance int64 `json:"balance"`
}

// TransferArgs moves money to another account.
type TransferArgs struct {
	Account string `json:"account"`
	To      string `json:"to"`
	Amount  int64  `json:"amount"`
}

// TransferReply answers TransferArgs.
type TransferReply struct {
	Sent    int64 `json:"sent"`
	Balance int64 `json:"balance"`
}

// RefundArgs gives back money that was spent.
type RefundArgs struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount"`
}

// RefundReply answers RefundArgs.
type RefundReply struct {
	Credited int64 `json:"credited"`
	Balance  int64 `json:"balance"`
}

// QuoteArgs asks what a charge would cost. It exists from v2.
type QuoteArgs struct {
	Account string `json:"account"`
	Service string `json:"service"`
	Units   int64  `json:"units"`
	Zone    string `json:"zone"`
}

// QuoteReply answers QuoteArgs.
type QuoteReply struct {
	Cost    int64 `json:"cost"`
	Balance int64 `json:"balance"`
}

// AccountArgs reads every field of an account.
type AccountArgs struct {
	Account string `json:"account"`
}

// AccountReply answers AccountArgs.
type AccountReply struct {
	Layout uint32 `json:"layout"`

	Balance         int64 `json:"balance"`
	BalanceFraction int64 `json:"balance_fraction"`
	Credited        int64 `json:"credited"`
	Received        int64 `json:"received"`
	Refunded        int64 `json:"refunded"`
	Spent           int64 `json:"spent"`
	SpentFraction   int64 `json:"spent_fraction"`
	Sent            int64 `json:"sent"`
	Overrun         int64 `json:"overrun"`

	VoiceUsed  int64 `json:"voice_used"`
	SMSUsed    int64 `json:"sms_used"`
	DataUsed   int64 `json:"data_used"`
	Points     int64 `json:"points"`
	OpenedAt   int64 `json:"opened_at"`
	ToppedUpAt int64 `json:"topped_up_at"`
	Pooled     bool  `json:"pooled"`

	Name     string `json:"name"`
	Email    string `json:"email"`
	Address  string `json:"address"`
	Postcode string `json:"postcode"`
	IMSI     string `json:"imsi"`
	ICCID    string `json:"iccid"`
	IMEI     string `json:"imei"`
	Card     string `json:"card"`
	Document []byte `json:"document"`

	Bundles      []Bundle      `json:"bundles"`
	Rollover     []Bundle      `json:"rollover"`
	Reservations []Reservation `json:"reservations"`
	Sessions     []Session     `json:"sessions"`
	Dated        int64         `json:"dated"`
	Events       []Event       `json:"events"`
}

// Bundle is one entry of an account's bundles or rollover.
type Bundle struct {
	Offer   uint8 `json:"offer"`
	Units   int64 `json:"units"`
	Expires int64 `json:"expires"`
}

// Reservation covers one grant, with Bundled units and Held money, and keeps the terms on which it was made.
type Reservation struct {
	ID      uint64 `json:"id"`
	Service uint8  `json:"service"`
	Bundled int64  `json:"bundled"`
	Held    int64  `json:"held"`
	Expires int64  `json:"expires"`
	Bought  int64  `json:"bought"`
	Rate    int64  `json:"rate"` // in billionths

	// Only those of credit control have these.
	Session bool   `json:"session"`
	Group   uint32 `json:"group"`
	Part    uint64 `json:"part"`
	Number  uint32 `json:"number"`
	Ended   bool   `json:"ended"`
	Lent    int64  `json:"lent"`     // always 0
	Margin  int64  `json:"margin"`   // always 0
	Spare   int64  `json:"spare"`    // octets that it covers beside its kilobytes
	EndedBy uint32 `json:"ended_by"` // the lowest number of a request that ended it
}

// Event is what an account remembers of one event of credit control.
type Event struct {
	Session uint64 `json:"session"`
	Number  uint32 `json:"number"`
	At      int64  `json:"at"`
	Undated bool   `json:"undated"`
}

// Session is what an account remembers of one credit-control session.
type Session struct {
	ID      uint64 `json:"id"`
	Latest  uint32 `json:"latest"`  // the highest request number that has run
	Missing uint64 `json:"missing"` // bit i is set while the number Latest-1-i has been skipped
	Spare   int64  `json:"spare"`   // always 0
	Heard   int64  `json:"heard"`
	Closed  bool   `json:"closed"`
	Prior   int64  `json:"prior"` // the account's Dated when it was opened
}

// ProvisionArgs opens up to 32 numbered accounts with made-up subscribers.
type ProvisionArgs struct {
	First       uint64 `json:"first"`
	Count       uint32 `json:"count"`
	Seed        uint64 `json:"seed"`
	LowPPM      uint32 `json:"low_ppm"`
	PooledEvery uint64 `json:"pooled_every"`
}

// ProvisionReply answers ProvisionArgs.
type ProvisionReply struct {
	Opened   int64 `json:"opened"`
	Credited int64 `json:"credited"`
}

// CreditControlArgs is one Diameter request: an event, or a session's initial request, update or termination.
type CreditControlArgs struct {
	Account  string       `json:"account"`
	Kind     string       `json:"kind"`
	Session  uint64       `json:"session"`
	Number   uint32       `json:"number"`
	Zone     string       `json:"zone"`
	Services []ServiceUse `json:"services"`
	Made     int64        `json:"made"`
	Kept     uint32       `json:"kept"`
	Former   []uint32     `json:"former,omitempty"` // ignored
}

// ServiceUse reports what one rating group used, and asks for more. Data is counted in octets.
type ServiceUse struct {
	Group   uint32 `json:"group"`
	Service string `json:"service"`
	Used    int64  `json:"used"`
	Want    int64  `json:"want"`
	Part    uint64 `json:"part"`
}

// CreditControlReply answers CreditControlArgs, with a grant for each of its services.
type CreditControlReply struct {
	Grants   []Grant `json:"grants"`
	ValidFor int64   `json:"valid_for"`
	Charged  int64   `json:"charged"`
	Balance  int64   `json:"balance"`
}

// Grant answers one ServiceUse. It is Final if the account could cover no more.
type Grant struct {
	Units   int64  `json:"units"`
	Final   bool   `json:"final"`
	Refusal string `json:"refusal"`
}

// NewReply returns an empty reply to decode a real answer into, or nil if v has no such method.
func NewReply(method string, v Version) any {
	switch method {
	case "open":
		return new(OpenReply)
	case "balance":
		return new(BalanceReply)
	case "topup":
		return new(TopupReply)
	case "charge":
		return new(ChargeReply)
	case "usage":
		return new(UsageReply)
	case "buy":
		return new(BuyReply)
	case "transfer":
		return new(TransferReply)
	case "refund":
		return new(RefundReply)
	case "quote":
		if v.Number >= 2 {
			return new(QuoteReply)
		}
	case "account":
		return new(AccountReply)
	case "provision":
		return new(ProvisionReply)
	case "credit_control":
		return new(CreditControlReply)
	}
	return nil
}
