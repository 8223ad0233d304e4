package client

import (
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

// SignedFrom returns the moment from which the cluster's archives must be signed, or nil if a replica knows of none yet.
func (c *Client) SignedFrom(ctx context.Context) (from *protocol.Moment, _ error) {
	reply, err := c.outlet(ctx, api.OutletKind_OUTLET_KIND_SIGNED_FROM, "", nil)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal([]byte(reply.Note), &from)
	return from, err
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
