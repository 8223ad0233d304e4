package console

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/dial"
	"example.com/rulebook/internal/server/traffic"
)

const (
	surveyWithin   = 2 * time.Second
	unheardWithin  = 500 * time.Millisecond // for a member that a serving voter does not hear
	mostReplicas   = 1000
	mostVitalBytes = 1 << 20
)

// Vitals is what one replica tells a survey, at GET /v1/vitals.
type Vitals struct {
	Status  status.Status    `json:"status"`
	Seconds []traffic.Second `json:"seconds"`
	// Preparation is of the upgrade that an operator's client is busy with at this replica, if any.
	Preparation *Preparation `json:"preparation,omitempty"`
}

// Survey is the whole cluster, as one replica finds it.
type Survey struct {
	Replicas []Member `json:"replicas"` // the one that was asked comes first
	Seconds  []Second `json:"seconds"`  // in order, leaving out those without calls
}

// Member is a replica's status, or why there is none.
type Member struct {
	Name    string         `json:"name"`
	Site    string         `json:"site"`
	Address string         `json:"address"`
	Voter   bool           `json:"voter"`
	Status  *status.Status `json:"status"`
	Error   string         `json:"error,omitempty"`

	Preparation *Preparation `json:"preparation,omitempty"`

	unheard bool
}

// Second sums up one second's calls, at all the replicas that answered.
type Second struct {
	At       int64   `json:"at"`
	Answered uint64  `json:"answered"`
	Failed   uint64  `json:"failed"`   // of those answered
	Declined uint64  `json:"declined"` // likewise
	Refused  uint64  `json:"refused"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`

	Failures []traffic.Failures `json:"failures,omitempty"`
	Declines []traffic.Declines `json:"declines,omitempty"`
}

// Surveyor asks the other replicas on behalf of one.
type Surveyor struct {
	client      http.Client
	scheme      string
	credentials *cluster.Credentials
}

// NewSurveyor takes the replica's own credentials, which are nil in development.
func NewSurveyor(credentials *cluster.Credentials) *Surveyor {
	transport := &http.Transport{DialContext: dial.Within(10 * time.Second), IdleConnTimeout: 10 * time.Second, TLSHandshakeTimeout: 10 * time.Second}
	s := &Surveyor{client: http.Client{Transport: transport}, scheme: "http", credentials: credentials}
	if credentials != nil {
		s.scheme, transport.TLSClientConfig = "https", credentials.ClientTLS("")
	}
	return s
}

// Current is Survey for a page, which shows it as the present. What the replicas said before it gave up on a silent voter
// is out of date, since they may have lost their majority with that voter. So it asks them again.
func (s *Surveyor) Current(ctx context.Context, own func() *Vitals, last int64) Survey {
	began := time.Now()
	survey := s.Survey(ctx, own(), last)
	silent := slices.ContainsFunc(survey.Replicas, func(m Member) bool { return m.Voter && m.Status == nil })
	if !silent || time.Since(began) < unheardWithin {
		return survey
	}
	ctx, done := context.WithTimeout(ctx, unheardWithin)
	defer done()
	var all sync.WaitGroup
	for i := 1; i < len(survey.Replicas); i++ {
		if m := &survey.Replicas[i]; m.Status != nil {
			all.Go(func() {
				if vitals, err := s.ask(ctx, *m, 0); err == nil {
					m.Status = &vitals.Status
				}
			})
		}
	}
	all.Wait()
	survey.Replicas[0].Status = &own().Status
	return survey
}

// Survey starts from a replica's own vitals, and goes on to every replica that
// is named in any status. It asks each for the last so many seconds.
func (s *Surveyor) Survey(ctx context.Context, own *Vitals, last int64) Survey {
	ctx, done := context.WithTimeout(ctx, surveyWithin)
	defer done()

	type reply struct {
		member int
		vitals *Vitals
		err    error
	}
	self := &own.Status
	members := []Member{{Name: self.Name, Site: self.Site, Address: self.Address, Voter: self.Votes()}}
	seconds := map[int64]*traffic.Second{}
	replies := make(chan reply, 1)
	replies <- reply{vitals: own}
	for heard := 0; heard < len(members); heard++ {
		r := <-replies
		if r.err != nil {
			members[r.member].Error = r.err.Error()
			continue
		}
		members[r.member].Status, members[r.member].Preparation = &r.vitals.Status, r.vitals.Preparation
		addSeconds(seconds, r.vitals.Seconds)
		for _, m := range neighbours(&r.vitals.Status) {
			if len(members) < mostReplicas && !slices.ContainsFunc(members, func(known Member) bool { return known.Name == m.Name }) {
				at := len(members)
				members = append(members, m)
				go func() {
					vitals, err := s.ask(ctx, m, last)
					replies <- reply{at, vitals, err}
				}()
			}
		}
	}
	return Survey{members, summarise(seconds)}
}

func neighbours(s *status.Status) (members []Member) {
	wouldHear := s.Votes() && s.State == status.Serving
	for _, p := range s.Peers {
		members = append(members, Member{Name: p.Name, Site: p.Site, Address: p.Address, Voter: true, unheard: wouldHear && !p.Reachable})
	}
	for _, p := range s.Learners {
		members = append(members, Member{Name: p.Name, Site: p.Site, Address: p.Address, unheard: wouldHear && !p.Reachable})
	}
	for _, c := range s.Feeds {
		members = append(members, Member{Name: c.Name, Site: c.Site, Address: c.Address})
	}
	return members
}

func (s *Surveyor) ask(ctx context.Context, m Member, last int64) (*Vitals, error) {
	if m.unheard {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, unheardWithin)
		defer cancel()
	}
	vitals := new(Vitals)
	err := s.get(ctx, m.Address, fmt.Sprint("/v1/vitals?seconds=", last), mostVitalBytes, vitals)
	if err == nil && vitals.Status.Name != m.Name {
		err = fmt.Errorf("replica %s answered in its place", vitals.Status.Name)
	}
	return vitals, err
}

// get reads at most so many bytes of JSON from another replica.
func (s *Surveyor) get(ctx context.Context, address, path string, most int64, into any) error {
	return s.getFrom(ctx, "", address, path, most, into)
}

// getFrom is get, but fails unless it reaches the voter that it names, if it names one.
func (s *Surveyor) getFrom(ctx context.Context, voter, address, path string, most int64, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.scheme+"://"+address+path, nil)
	if err != nil {
		return err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return cmp.Or(ctx.Err(), errors.Unwrap(err), err)
	}
	defer response.Body.Close()
	if voter != "" && s.credentials != nil {
		if m, err := s.credentials.MemberOf(*response.TLS); err != nil || m.Name != voter || m.Role != cluster.Voter {
			return fmt.Errorf("it is not voter %s", voter)
		}
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %s", response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, most))
	return cmp.Or(err, json.Unmarshal(body, into))
}

func addSeconds(sums map[int64]*traffic.Second, seconds []traffic.Second) {
	for i := range seconds {
		if s := &seconds[i]; sums[s.At] == nil {
			sums[s.At] = s
		} else {
			sums[s.At].Add(s)
		}
	}
}

func summarise(sums map[int64]*traffic.Second) []Second {
	seconds := []Second{}
	for _, at := range slices.Sorted(maps.Keys(sums)) {
		s := sums[at]
		ms := func(p float64) float64 { return float64(s.Waits.Percentile(p).Microseconds()) / 1000 }
		seconds = append(seconds, Second{at, s.Waits.Calls(), s.Failed, s.Declined, s.Refused, ms(50), ms(99), s.Failures, s.Declines})
	}
	return seconds
}
