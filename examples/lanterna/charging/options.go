package charging

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/logs"
)

// Options are the flags that every gateway has.
type Options struct {
	Addr           []string      `group:"Cluster" env:"RULEBOOK_ADDR" placeholder:"HOST:PORT" help:"A replica to call; repeat it to fail over. The default is every replica that the credentials list, or else 127.0.0.1:7100."`
	Credentials    string        `group:"Cluster" env:"RULEBOOK_CREDENTIALS" placeholder:"DIR" help:"A caller's folder. All gateways must use the same caller's name. A dev cluster needs none."`
	Site           string        `group:"Cluster" placeholder:"NAME" help:"Prefer the replicas of this site."`
	Timeout        time.Duration `group:"Cluster" default:"10s" placeholder:"TIME" help:"Refuse a request as too busy if it has certainly not run after this long (default ${default})."`
	MaxPending     int           `group:"Cluster" default:"100000" placeholder:"N" help:"Refuse requests as too busy while this many requests are waiting, or an eighth more for peers that have few (default ${default})."`
	MaxWait        time.Duration `group:"Cluster" default:"2s" placeholder:"TIME" help:"Refuse a peer as too busy while any of its requests has waited this long (default ${default})."`
	QuotaThreshold int64         `group:"Cluster" default:"20" placeholder:"PERCENT" help:"Have clients ask for more when so much of a grant is left, from 0 for no threshold to 50 (default ${default})."`
	KeepEvents     time.Duration `group:"Cluster" default:"5m" placeholder:"TIME" help:"For at least this long, a copy of an event gets the first answer (default ${default}, at most 25h)."`

	HomeMCC     []string      `group:"Charging, the same at every gateway" name:"home-mcc" default:"001,999" placeholder:"CODE" help:"The mobile country codes of the home zone (default ${default})."`
	RatingGroup []ratingGroup `group:"Charging, the same at every gateway" placeholder:"N=SERVICE" help:"Charge a rating group as data, voice or sms, whatever service its request is for; repeat it for each. Entries with no rating group are in group 0."`
	// NewTerms lets the two flags above change in a roll. It is off because a mistake in them would then bill wrongly, with only an error in the log.
	// Set it for that roll alone. It gains no speed. See journal/gateways-compare-terms.md.
	NewTerms bool `group:"Charging, the same at every gateway" help:"Make this gateway's --home-mcc and --rating-group the cluster's, in order to change those one gateway at a time."`

	// Monitor serves probes and scrapers. It is off because it is one more port, which asks for no credentials.
	// Set it in production, on a private network. Its gain was not measured. See journal/diameter.md.
	Monitor string `placeholder:"HOST:PORT" help:"Serve /metrics, /readyz and /livez here."`
}

// Check returns an error for a value that is out of range.
func (o *Options) Check() error {
	switch {
	case o.QuotaThreshold < 0 || o.QuotaThreshold > 50:
		return errors.New("--quota-threshold must be from 0 to 50")
	case o.MaxWait <= 0 || o.MaxPending <= 0:
		return errors.New("--max-wait and --max-pending must be above zero")
	case o.Timeout <= 0 || o.Timeout > time.Minute:
		return errors.New("--timeout must be above zero, and at most a minute")
	case o.KeepEvents < 5*time.Minute || o.KeepEvents > 25*time.Hour:
		return errors.New("--keep-events must be from 5m to 25h")
	}
	return nil
}

// IsLoopback reports whether only this machine could reach a listener at an address.
func IsLoopback(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err != nil || resolved.IP.IsLoopback() // listening will explain the error
}

// Run is the life of a gateway's process. The context of serve ends at the first SIGINT or SIGTERM, and a second ends the process.
func (o *Options) Run(program string, serve func(context.Context, *Gateway, *slog.Logger) error) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400) // the heap is small and nearly all garbage, so collecting less often is cheap
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	stderr := logs.ToStderr(false)
	defer stderr.Flush()
	logs.OutlastHangUps(stderr.Logger)
	terms, err := o.terms()
	if err != nil {
		return err
	}
	cluster, err := o.cluster()
	if err != nil {
		return err
	}
	defer cluster.Close()
	g := New(cluster, Config{
		Program: program, Terms: terms, NewTerms: o.NewTerms, Limits: Limits{Pending: o.MaxPending, Wait: o.MaxWait},
		KeepEvents: o.KeepEvents, Threshold: o.QuotaThreshold, Log: stderr.Logger,
	})
	if o.Monitor != "" {
		if err := g.monitor(ctx, o.Monitor); err != nil {
			return err
		}
	}
	return serve(ctx, g, stderr.Logger)
}

func (o *Options) cluster() (_ *client.Client, err error) {
	config := client.Addresses("127.0.0.1:7100")
	if o.Credentials != "" {
		if config, err = client.Load(o.Credentials); err != nil {
			return nil, err
		}
	}
	if len(o.Addr) > 0 {
		config.Replicas = client.Addresses(o.Addr...).Replicas
	}
	config.Site, config.Timeout = o.Site, o.Timeout
	config.MaxOutstanding = 2 * o.MaxPending // so that the gateway's own limit is the one that counts
	return client.New(config)
}

// A ratingGroup is one value of --rating-group.
type ratingGroup struct {
	number uint32
	unit   Unit
}

// UnmarshalText is called by kong.
func (g *ratingGroup) UnmarshalText(text []byte) error {
	digits, service, _ := strings.Cut(string(text), "=")
	number, err := strconv.ParseUint(digits, 10, 32)
	unit, known := UnitOf(service)
	if err != nil || !known {
		return fmt.Errorf("%q is not a rating group's number with data, voice or sms, as in 100=voice", text)
	}
	g.number, g.unit = uint32(number), unit
	return nil
}

func (o *Options) terms() (Terms, error) {
	terms := Terms{Groups: map[uint32]Unit{}}
	for _, code := range strings.Split(strings.Join(o.HomeMCC, ","), ",") { // An empty list is one empty code.
		if code = strings.TrimSpace(code); !IsCountryCode(code) {
			return terms, fmt.Errorf("--home-mcc has %q, which is no mobile country code: give three digits for each, without the network's, as in 310,311", code)
		}
		terms.Home = append(terms.Home, code)
	}
	for _, g := range o.RatingGroup {
		if unit, listed := terms.Groups[g.number]; listed && unit != g.unit {
			return terms, fmt.Errorf("--rating-group gives group %d two services: keep one", g.number)
		}
		terms.Groups[g.number] = g.unit
	}
	return terms, nil
}

// IsCountryCode reports whether text has the form of a mobile country code, with which a Network begins.
func IsCountryCode(text string) bool { return len(text) == 3 && strings.Trim(text, "0123456789") == "" }
