package client

import (
	"context"
	"fmt"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// Version is a module and the range of indexes that it ruled.
type Version struct {
	Number      uint32    `json:"version"`
	Name        string    `json:"name"`
	Label       string    `json:"label"`
	Layout      uint32    `json:"layout"`
	Module      string    `json:"module"` // its SHA-256
	Size        uint32    `json:"size"`
	First       uint64    `json:"first_index"`
	Last        uint64    `json:"last_index"`            // 0 while it is active
	ActivatedAt time.Time `json:"activated_at,omitzero"` // zero for version 1
	By          string    `json:"by"`
	Repair      bool      `json:"repair"`
	// Migrated is the index at which the migration that it started or repaired ended, or 0.
	Migrated uint64 `json:"migrated_index"`
	// Rehearsal is what came of its rehearsal, in a line. It is empty if there was none.
	Rehearsal string `json:"rehearsal"`
	// Why is "genesis", "upgrade", "repair", "schedule", "rollback" or "probation".
	Why       string    `json:"why"`
	Restores  uint32    `json:"restores,omitempty"` // the version whose rules it brought back
	Probation Probation `json:"probation,omitzero"`
}

// Versions lists every version, oldest first. The last is active.
func (c *Client) Versions(ctx context.Context) (versions []Version, err error) {
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		list, err := rpc.Versions(ctx, &api.VersionsRequest{})
		for _, v := range list.GetVersions() {
			versions = append(versions, versionOf(v))
		}
		return err
	})
	return versions, err
}

func versionOf(v *api.Version) Version {
	version := Version{
		Number: v.Number, Name: v.Name, Label: v.Label, Layout: v.Layout, Module: v.Module, Size: v.Size,
		First: v.FirstIndex, Last: v.LastIndex, ActivatedAt: api.Time(v.ActivatedAt), By: v.By,
		Repair: v.Repair, Migrated: v.MigratedIndex, Rehearsal: v.Rehearsal, Why: v.Why, Restores: v.Restores,
	}
	if p := v.Probation.Plain(); p != nil {
		version.Probation = *p
	}
	return version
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
