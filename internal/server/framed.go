package server

import (
	"context"
	"io"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/framed"
	"example.com/rulebook/internal/server/budget"
)

// farewellWithin is how long a client has to read a framed connection's last messages, and hang up.
const farewellWithin = time.Second

// serveFramed serves a connection that is one stream, in the framed protocol. It returns when that has ended.
func (s *Server) serveFramed(c *conn) {
	s.servingDirectly.RLock()
	defer s.servingDirectly.RUnlock()
	defer context.AfterFunc(s.stopped, func() { c.raw.Close() })()
	defer c.Close()
	c.account.Hold(budget.CallBytes)
	ctx, hungUp := context.WithCancel(context.WithValue(context.Background(), connKey{}, c))
	defer hungUp()

	out := framed.NewWriter(c.plain)
	refusal := s.permit(c, rpcNeed(api.Rulebook_Stream_FullMethodName), framed.Protocol)
	if refusal != nil {
		go func() {
			defer hungUp()
			io.Copy(io.Discard, c.plain)
		}()
	} else {
		st, in := s.newStream(ctx, c), framed.NewReader(c.plain, api.MaxMessageBytes)
		in.Hold = c.account.Hold
		go func() {
			defer hungUp()
			in.Each(st.takeEncoded)
		}()
		refusal = api.RefusalOf(st.answer(func(m *api.Answers) error { return out.Send(m) }))
	}
	if refusal != nil {
		// Closing with commands unread would reset the connection, and might lose the last answers.
		c.raw.SetDeadline(time.Now().Add(farewellWithin))
		out.Send(&api.Answers{End: refusal})
		<-ctx.Done()
	}
}

// takeEncoded is take, for a message that gRPC has not decoded. Once the stream is ending, it only discards them.
func (st *stream) takeEncoded(message []byte) error {
	return framed.DecodeCommands(message, api.MaxMessageCommands+1, func(m *api.Commands) { st.take(m) })
}
