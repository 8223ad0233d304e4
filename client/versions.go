package client

import (
	"context"
	"fmt"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// Version is a module and the range of indexes that it ruled.
type Version = protocol.Version

// Versions lists every version, oldest first. The last is active.
func (c *Client) Versions(ctx context.Context) (versions []Version, err error) {
	list, err := c.versions(ctx)
	for _, v := range list {
		versions = append(versions, v.Plain())
	}
	return versions, err
}

func (c *Client) versions(ctx context.Context) (versions []*api.Version, err error) {
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		list, err := rpc.Versions(ctx, &api.VersionsRequest{})
		versions = list.GetVersions()
		return err
	})
	return versions, err
}

// Download returns the module of any version, checked against its hash.
func (c *Client) Download(ctx context.Context, version uint32) (module []byte, err error) {
	for {
		var chunk *api.Chunk
		err := c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) (err error) {
			chunk, err = rpc.Download(ctx, &api.DownloadRequest{Version: version, Offset: uint32(len(module))})
			return err
		})
		if err != nil {
			return nil, err
		}
		if module = append(module, chunk.Data...); len(chunk.Data) > 0 && len(module) < int(chunk.Size) {
			continue
		}
		if protocol.HashOf(module).String() != chunk.Module {
			return nil, &Error{Code: protocol.BadChunk, Message: fmt.Sprintf("the module of version %d arrived damaged: try another replica", version), Retryable: true}
		}
		return module, nil
	}
}
