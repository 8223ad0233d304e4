package client

import (
	"cmp"
	"context"
	"encoding/json"
	"strings"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// The cluster remembers the archives and Kafka topics that it is copied to.

// NoteArchive says that a place holds an archive of this cluster.
func (c *Client) NoteArchive(ctx context.Context, place, id string) error {
	_, err := c.voters().outlet(ctx, api.OutletKind_OUTLET_KIND_ARCHIVE, place, &id)
	return err
}

// NoteRetirement has every replica forget the archive in a place, and reports whether one was noted there.
func (c *Client) NoteRetirement(ctx context.Context, place string) (noted bool, err error) {
	reply, err := c.voters().outlet(ctx, api.OutletKind_OUTLET_KIND_RETIRED_ARCHIVE, place, new(""))
	return reply.GetFound(), err
}

// FindArchive asks the named replica, and is linearizable once that has run a command.
func (c *Client) FindArchive(ctx context.Context, replica, place string) (found bool, err error) {
	var reply *api.OutletReply
	err = c.askOnce(ctx, replica, outletRequest(api.OutletKind_OUTLET_KIND_ARCHIVE, place, nil, &reply))
	return reply.GetFound(), err
}

// SignedFrom returns the moment from which the cluster's archives must be signed. It needs no majority: it asks all the replicas,
// and believes the first that names one. It returns nil if those that answer know of none.
func (c *Client) SignedFrom(ctx context.Context) (*protocol.Moment, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	type result struct {
		from *protocol.Moment
		err  error
	}
	replicas := c.Replicas()
	results := make(chan result, len(replicas))
	for _, replica := range replicas {
		go func() {
			var r result
			var reply *api.OutletReply
			if r.err = c.askOnce(ctx, replica.Name, outletRequest(api.OutletKind_OUTLET_KIND_SIGNED_FROM, "", nil, &reply)); r.err == nil {
				r.err = json.Unmarshal([]byte(reply.Note), &r.from)
			}
			results <- r
		}()
	}
	var failure error
	answered := false
	for range replicas {
		r := <-results
		if r.err == nil && r.from != nil {
			return r.from, nil
		}
		answered, failure = answered || r.err == nil, cmp.Or(r.err, failure)
	}
	if answered {
		return nil, nil
	}
	return nil, failure
}

// NoteTopic replaces what these credentials have noted of a topic.
func (c *Client) NoteTopic(ctx context.Context, topic, note string) error {
	_, err := c.voters().outlet(ctx, api.OutletKind_OUTLET_KIND_TOPIC, topic, &note)
	return err
}

// NameExporters says whose notes of a topic count, in place of any earlier list. It needs an operator, and format level 6.
// From that level on, a topic with no list belongs to the first name that notes it. Others get the refusal not_an_exporter.
func (c *Client) NameExporters(ctx context.Context, topic string, names []string) error {
	_, err := c.voters().outlet(ctx, api.OutletKind_OUTLET_KIND_EXPORTERS, topic, new(strings.Join(names, ",")))
	return err
}

// FindTopic is linearizable. It gives another exporter's note if these credentials have made none.
// If they have, and another exporter has made one since, the latest follows theirs on a line of its own.
func (c *Client) FindTopic(ctx context.Context, topic string) (note string, found bool, err error) {
	reply, err := c.outlet(ctx, api.OutletKind_OUTLET_KIND_TOPIC, topic, nil)
	return reply.GetNote(), reply.GetFound(), err
}

func (c *Client) outlet(ctx context.Context, kind api.OutletKind, place string, note *string) (reply *api.OutletReply, err error) {
	err = c.invoke(ctx, note != nil, outletRequest(kind, place, note, &reply))
	return reply, err
}

func outletRequest(kind api.OutletKind, place string, note *string, reply **api.OutletReply) request {
	return func(ctx context.Context, rpc api.RulebookClient) (err error) {
		*reply, err = rpc.Outlet(ctx, &api.OutletRequest{Kind: kind, Place: strings.ToValidUTF8(place, "?"), Note: note})
		return err
	}
}
