package charging

import "time"

// A Kind is a request's place in its session. The numbers are those of Diameter's CC-Request-Type.
type Kind uint32

// The kinds.
const (
	Initial Kind = iota + 1
	Update
	Termination
	Event
)

func (k Kind) String() string {
	if k < Initial || k > Event {
		return "invalid"
	}
	return [...]string{"initial", "update", "termination", "event"}[k-Initial]
}

// A Request is what a network asks, in either protocol.
type Request struct {
	Kind Kind
	// Name is the same in every copy of every request of one session, and in no other's.
	Name    string
	Session uint64 // by which the rules know the session
	Number  uint32 // within the session
	// Subscriber is a phone number in E.164 form without its +, or empty.
	Subscriber string
	IMSI       string // or empty
	// Usual is the service of the rating groups that the terms do not list: data, voice, sms or none.
	Usual    string
	Network  string // the MCC of the serving network and perhaps more, if it is given
	Services []Service
	// Made is when the network made it, in Unix seconds, or 0 if it does not say.
	Made uint32
	// Stamp, if it is not 0, is another date that the previous release gives an event.
	Stamp uint32
	// Mark, if it is not 0, keeps a request from getting the answer of another that would otherwise make the same call.
	Mark uint32
	// Redated is set for a copy of an update that may have the time at which it was sent again, in place of the first one's.
	Redated bool
	// Unsteady is set for an update of which a copy may have been Redated.
	Unsteady bool
	// Earlier, if it is set, returns the request as the previous release read it.
	Earlier func() *Request
	// OnlyCopy is set for a request that could have run under another name. It gets an earlier copy's answer, and never runs.
	OnlyCopy bool
	// Once is set for a request that nothing tells from another which says the same. Its Mark is random, so that it gets no other's answer.
	Once bool
	// WantsReceipt asks for the ledger's own account of the request.
	WantsReceipt bool
	// Long is set if it holds much more memory than most.
	Long bool
}

// A Service is what a request says about one quota.
type Service struct {
	Group  uint32 // the rating group
	Part   uint64 // of that group, as in tariff.ServiceUse
	Former uint32 // as in tariff.CreditRequest
	// Ungrouped is set if the network has left out the rating group, so that Group is 0.
	Ungrouped bool
	// Bare is set for units that have no result of their own, so that theirs is the whole request's.
	Bare bool
	Used Units
	// Surplus is what a second count of the same traffic has beyond Used. It may have been in an earlier report, so it is refused.
	Surplus Units
	// Twin is set for an entry of an event that has nothing but a second count of another's traffic. It is served, and not charged.
	Twin bool
	// Asks is set if more is requested. Requested may then be empty, which leaves the amount to the gateway.
	Asks      bool
	Requested Units
}

// A Result says how a request, or one of its services, has ended. Each protocol has its own code for it.
type Result uint8

// The results.
const (
	Unable Result = iota // for any reason that has no other
	Success
	LimitReached
	ServiceDenied
	UserUnknown
	UnknownSession
	RatingFailed
	TooBusy // this copy has not run, and another gateway may do better
	BadDate
	// InDoubt means that the request may have been charged. Neither success nor failure may be reported.
	InDoubt
	// Stale is InDoubt for a request that may have waited long on its connection. So may those behind it.
	Stale
)

// An Answer is what became of a request.
type Answer struct {
	Result  Result
	Reason  string  // for the first failure
	Grants  []Grant // none, or one for each of the request's services
	Blamed  []int   // the services that could not be rated
	Receipt *Receipt
}

// A Grant is what an answer says about one service.
type Grant struct {
	Result   Result
	Reason   string
	Units    Units
	ValidFor time.Duration
	Final    bool // the service must end once these units are used
	// Threshold has the client ask for more when so many units are left, and go on using those until it is answered.
	Threshold Units
}

// A Receipt says where a request stands in the ledger. Its money is in millionths.
type Receipt struct {
	Index            uint64
	Version          uint32
	Time             time.Time
	Outcome          string
	Charged, Balance int64
}
