package pgw

import (
	"context"
	"net"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
)

type diameterConn struct{ *diameter.Conn }

func dialDiameter(ctx context.Context, address string) (conn, error) {
	socket, err := (&net.Dialer{Timeout: answerTime}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	opened, err := diameter.Open(ctx, socket, Node, watchdog)
	return diameterConn{opened}, err
}

func (d diameterConn) send(c *call) {
	m := c.request.Message(Node)
	m.Header.HopByHopID, m.Header.EndToEndID = c.id, c.id
	if c.again {
		m.Header.CommandFlags |= diam.RetransmittedFlag
	}
	d.Send(m)
}

func (d diameterConn) run(receive func(uint32, *credit.Answer)) {
	d.Run(func(m *diameter.Message) {
		answer := credit.ReadAnswer(m)
		receive(m.Header.HopByHopID, &answer)
	})
}

func (d diameterConn) close()       { d.Close() }
func (d diameterConn) busy() string { return "3004" }
