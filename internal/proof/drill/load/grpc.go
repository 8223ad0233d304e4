package load

import (
	"context"
	"crypto/tls"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
)

// grpcConnection makes one unary Call for each exchange, with the generated client, as a caller in any language could.
type grpcConnection struct{ *grpc.ClientConn }

func dialGRPC(ctx context.Context, address string, config *tls.Config) (connection, error) {
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy())
	if err != nil {
		return nil, err
	}
	conn.Connect()
	conn.WaitForStateChange(ctx, connectivity.Idle)
	conn.WaitForStateChange(ctx, connectivity.Connecting)
	c := grpcConnection{conn}
	if err := c.Err(); err != nil {
		conn.Close()
		return nil, err
	}
	return c, nil
}

func (c grpcConnection) Err() error {
	if state := c.GetState(); state != connectivity.Ready {
		return fmt.Errorf("the gRPC connection to %s is in the state %v", c.Target(), state)
	}
	return nil
}

func (c grpcConnection) start(x *exchange) {
	go func() {
		ctx, cancel := context.WithDeadline(x.ctx, x.deadline)
		defer cancel()
		answer, err := api.NewRulebookClient(c.ClientConn).Call(ctx, x.command)
		x.done(response{answer: answer}, err)
	}()
}

// commandOf puts a request's arguments in the wire format. A read has no id.
func commandOf(r *Request, id client.ID, rules *client.Description) (_ *api.Command, err error) {
	command := &api.Command{Method: r.Args.Method()}
	if id != (client.ID{}) {
		command.Id = id[:]
	}
	command.Arguments, err = rules.Find(command.Method).Args.Marshal(nil, r.Args)
	return command, err
}

var grpcOutcomes = map[api.Outcome]client.Outcome{
	api.Outcome_OUTCOME_OK: client.OK, api.Outcome_OUTCOME_DECLINED: client.Declined, api.Outcome_OUTCOME_FAILED: client.Failed,
}
