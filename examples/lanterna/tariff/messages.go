package tariff

// Arguments and replies. Their money is in millionths, and their times are Unix seconds.

// A Lookup names an account.
type Lookup struct{ Account string }

// A Payment puts money into an account.
type Payment struct {
	Account string
	Amount  int64 `rulebook:"required"`
}

// An Event is one use of a service.
type Event struct {
	Account, Service string
	Units            int64 `rulebook:"required"`
	Zone             string
}

// A Report is what a session has used since its last one, and what it wants next.
type Report struct {
	Account    string
	ID         uint64
	Service    string
	Used, Want int64
	Zone       string
}

// A CreditRequest is one request of credit control. Its data is in octets.
type CreditRequest struct {
	Account  string
	Kind     string // initial, update, termination or event
	Session  uint64
	Number   uint32 // within the session
	Zone     string
	Services []ServiceUse
	Made     uint32   // when the network made it, or 0 if it does not say
	Kept     uint32   // for how many seconds its receipt answers a copy
	Former   []uint32 // tells a copy from a request that differs only in what the rules do not see. See isHashed
	IMSI     string   // of the SIM in use, if that is known beside the account
}

// A ServiceUse is what a rating group has used since its last report, and what it wants next.
type ServiceUse struct {
	Group      uint32
	Service    string
	Used, Want int64
	Part       uint64  // 0 for the whole group, or 2³² plus the identifier of one of its services
	Others     []Count // in case it was granted as another service
}

// A Count is what a ServiceUse has used in the units of another service than its own.
type Count struct {
	Service string
	Used    int64
}

// Credit answers a CreditRequest.
type Credit struct {
	Grants           []Grant // one for each of the request's services
	ValidFor         int64   // seconds
	Charged, Balance int64
}

// A Grant is what a rating group may use.
type Grant struct {
	Units     int64
	Final     bool   // the account can pay for no more
	Refusal   string // why it gets nothing
	Recounted bool   // its report was charged by one of its Others
}

// An Order asks for a bundle.
type Order struct{ Account, Offer string }

// A Transfer moves money between accounts.
type Transfer struct {
	Account, To string
	Amount      int64 `rulebook:"required"`
}

// A Range is a run of accounts to make up from a seed.
type Range struct {
	First       uint64
	Count       uint32
	Seed        uint64
	LowPPM      uint32 // how many in a million are nearly empty
	PooledEvery uint64 // the multiples of this are pooled
}

// The replies, named for what they tell.
type (
	Balance     struct{ Balance int64 }
	Credited    struct{ Credited, Balance int64 }
	Charged     struct{ Charged, Balance int64 }
	Granted     struct{ Granted, Charged, Balance int64 }
	Bought      struct{ Charged, Expires, Balance int64 }
	Sent        struct{ Sent, Balance int64 }
	Quoted      struct{ Cost, Balance int64 }
	Provisioned struct{ Opened, Credited int64 }
)
