package main

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/mesh"
)

// probes requires replicas that are cut off to refuse the other linearizable requests too, from the first moment.
func (a *audit) probes() {
	for _, i := range members {
		if !eventually(patience/2, func() bool { return a.get(i, "/readyz") == http.StatusOK }) {
			a.fail("probes", "%s answers, but is not ready", roster[i])
		}
	}
	side := slices.Concat(a.lineup()[:3], observers)
	heal := a.isolate("both", side...)
	defer heal()
	for _, i := range side {
		for _, path := range []string{"/v1/versions", "/v1/describe"} {
			if a.get(i, path) == http.StatusOK {
				a.fail("minority", "%s answered %s", roster[i], path)
			}
		}
	}
	a.mustBeUnready(side...)
}

// mustBeUnready requires replicas to turn callers away, and yet not to ask for a restart.
func (a *audit) mustBeUnready(replicas ...int) {
	for _, i := range replicas {
		if !eventually(patience/3, func() bool { return a.get(i, "/readyz") == http.StatusServiceUnavailable }) {
			a.fail("probes", "%s cannot answer, but is ready", roster[i])
		}
		if code := a.get(i, "/livez"); code != http.StatusOK {
			a.fail("probes", "%s says %d at /livez", roster[i], code)
		}
	}
}

// usurp sends valid requests to change the rules to observers, with an operator's key,
// and to a voter, with an observer's. Each must be refused for certain, and change nothing.
func (a *audit) usurp() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	a.upgrade(0) // so that a rollback would succeed
	m, before, operator := a.next(0, "none"), a.active(), filepath.Join(a.home, "operator")
	staged := hashOf(m.code)
	_, _ = a.operator.Rehearse(ctx, m.code, client.UpgradeOptions{}, nil) // only to stage it
	for _, i := range slices.Concat(a.lineup()[:1], observers) {
		key := operator
		if i < mesh.Size {
			key = a.replicas[mesh.Size].Dir
		}
		s := stub(a.Address(i), tlsConfig(operator, key))
		a.did("usurp", i)
		for what, err := range map[string]error{
			"stage":     errorOf(s.Stage(ctx, &api.Chunk{Module: staged, Size: uint32(len(m.code))})),
			"activate":  errorOf(s.Activate(ctx, &api.Activation{Module: staged, Replaces: before.Number})),
			"schedule":  errorOf(s.Activate(ctx, &api.Activation{Module: staged, Replaces: before.Number, At: time.Now().Add(time.Hour).UnixNano()})),
			"roll back": errorOf(s.Rollback(ctx, &api.RollbackRequest{Replaces: before.Number})),
			"steer":     errorOf(s.Steer(ctx, &api.SteerRequest{Action: api.Action_ACTION_CANCEL})),
		} {
			if err == nil || refusal(err).Unknown {
				a.fail("access", "an attempt to %s at %s got %v", what, roster[i], err)
			}
		}
	}
	if o := a.outlook(); o.Active.Number != before.Number || o.Schedule != nil {
		a.fail("access", "version %d became %+v", before.Number, o)
	}
}

// checkAgreement requires every voter to have compared the last digest with every other.
func (a *audit) checkAgreement() {
	last := a.highest.Load() / 10_000 * 10_000
	for _, i := range voters {
		var s client.Status
		if !eventually(patience/2, func() bool {
			s, _ = a.operator.Status(context.Background(), roster[i])
			agreed := 0
			for _, p := range s.Peers {
				if p.Name != s.Name && p.Digests == status.Agreed && p.DigestIndex >= last {
					agreed++
				}
			}
			return agreed == len(voters)-1 || last == 0
		}) {
			a.fail("digest", "%s has not compared the digest at %d with all the others: %+v", roster[i], last, s.Peers)
		}
	}
}
