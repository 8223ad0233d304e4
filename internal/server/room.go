package server

import (
	"context"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/replica/govern"
)

// wouldOutgrow refuses a call that could add to a state which fills a voter's memory, until a ceiling holds that. Even a read adds to it, if it has an id.
func (s *Server) wouldOutgrow(c *api.Command, catalog *lifecycle.Catalog) *api.Refusal {
	room := s.advice.Room()
	if room.Admits(true) {
		return nil
	}
	if method := catalog.Active().Description.Find(c.Method); room.Admits(len(c.Id) > 0 || method != nil && !method.ReadOnly) {
		return nil
	}
	return noRoom(room)
}

// smallJob is the bytes of arguments with which a job always has room, since it may be what makes more.
const smallJob = 1 << 10

// wouldCrowd refuses a new module or a new job that the voters have no room to keep. One that they have already is a repeat.
func (s *Server) wouldCrowd(cmd []byte) *api.Refusal {
	var c command.Command
	room, catalog := s.advice.Room(), s.backend.Catalog()
	if room.ForCatalog == govern.Plenty || catalog == nil || c.Parse(cmd) != nil {
		return nil
	}
	var crowds bool
	switch c := c.Body.(type) {
	case command.Job:
		crowds = int64(len(c.Args)) > max(room.ForCatalog, smallJob) && catalog.LatestRun(c.JobID) == nil
	case command.Stage:
		crowds = int64(c.Size) > room.ForCatalog && !catalog.Keeps(c.Module)
	}
	if crowds {
		refusal := noRoom(room)
		refusal.Message = "the voters have no room to keep another module or job, so nothing was changed. `rulebook status` says which of them needs more disk or memory"
		return refusal
	}
	return nil
}

// blameMemory says so, if that is why the ceiling has refused a call. The state machine does not know.
func (s *Server) blameMemory(refusal *api.Refusal) {
	if blame := s.advice.Room().MemoryBlame; refusal.Message == settings.UnderCeiling && blame != "" {
		refusal.Code, refusal.Message = protocol.MemoryFull, blame
	}
}

// noRoom does not say state_full, which the state machine gives only after it has found that no earlier copy ran.
// Nor does it say overloaded, at which a client holds back its reads too.
func noRoom(room *govern.Room) *api.Refusal {
	if room.MemoryBlame == "" {
		return disksFull()
	}
	return &api.Refusal{Code: protocol.MemoryFull, Message: room.MemoryBlame, Retryable: true}
}

func disksFull() *api.Refusal {
	const message = "the voters' disks are full, so calls are refused until they have room. `rulebook status` says how much they need"
	return &api.Refusal{Code: protocol.DiskFull, Message: message, Retryable: true}
}

// pingsOnFullDisks is the least time between the commands that callers may then have ordered. A client needs a few to connect and learn why it is refused.
const pingsOnFullDisks = time.Second

// mayUseLog keeps the last room of full disks for operators.
func (s *Server) mayUseLog(from *conn) bool {
	if from.member.Role == cluster.Operator || !s.advice.DisksFull() {
		return true
	}
	now, next := int64(time.Since(s.began)), s.pingAt.Load()
	return now >= next && s.pingAt.CompareAndSwap(next, now+int64(pingsOnFullDisks))
}

// pingInTurn is ping for a reader, who needs no other room. On full disks it waits for a shared one, since callers that poll may take every ping of mayUseLog.
func (s *Server) pingInTurn(ctx context.Context) *api.Refusal {
	if _, _, refusal := s.ping(ctx); refusal.GetCode() != protocol.DiskFull {
		return refusal
	}
	p := s.sharedPing.Load()
	for ; p == nil; p = s.sharedPing.Load() {
		if s.sharedPing.CompareAndSwap(nil, &sharedPing{done: make(chan struct{})}) {
			time.AfterFunc(pingsOnFullDisks, func() { s.sharedPing.Swap(nil).order(s.backend, func() {}) })
		}
	}
	select {
	case <-p.done:
		return toRetry(p.refusal)
	case <-ctx.Done():
	case <-time.After(answerWithin):
	}
	return disksFull()
}
