package cli

import (
	"context"
	"path/filepath"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

// An override may lose a revocation, and the replicas that saved it may all be away.
// So the operator's folder keeps the names that were revoked with it.

func (t *target) revokedFile() string { return filepath.Join(t.Credentials, "revoked") }

func (t *target) noteRevoked(name string) error {
	if t.Credentials == "" {
		return nil
	}
	var noted cluster.Revocations
	if err := noted.Load(t.revokedFile()); err != nil {
		return err
	}
	noted.Add(name)
	return noted.Save(t.revokedFile())
}

// awaitOverride waits for the new history to serve, and revokes the noted names in it. One that still is revoked stays as it is.
func (t *target) awaitOverride(ctx context.Context, out *output, config client.Config, connection *client.Client) error {
	var noted cluster.Revocations
	if t.Credentials != "" {
		if err := noted.Load(t.revokedFile()); err != nil {
			out.say("Check the revoked names in `rulebook status`, since your own list cannot be read: %v", err)
		}
	}
	err := awaitService(ctx, out, config)
	for _, name := range noted.Saved() {
		if err == nil {
			_, err = connection.Revoke(ctx, name)
		}
		if err != nil {
			out.say("The revocation of %s may have been lost. Once the cluster serves, run `rulebook revoke %[1]s`.", name)
		}
	}
	return err
}
