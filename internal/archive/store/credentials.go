package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// metadataVariable names another address than the usual one for the service that gives an EC2 machine's role.
const metadataVariable = "AWS_EC2_METADATA_SERVICE_ENDPOINT"

// roleVariables are set by EKS and ECS for a container that has a role.
var roleVariables = []string{"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"}

var errNoKeys = errors.New("there are no credentials for S3: set $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, put them in ~/.aws/credentials, or give the machine a role")

// keyChain takes credentials from the first place that has any. The library's own chain hides each failure, and goes on unsigned.
type keyChain struct {
	credentials.Provider // that gave the last
}

func newKeyChain() *credentials.Credentials {
	return credentials.New(&keyChain{new(credentials.EnvAWS)})
}

func places() []credentials.Provider {
	all := []credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)}
	switch {
	case slices.ContainsFunc(roleVariables, func(name string) bool { return os.Getenv(name) != "" }):
		return append(all, new(credentials.IAM)) // With an endpoint, the library would ask that for a container's role too.
	case strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true"):
		return all
	}
	return append(all, &credentials.IAM{Endpoint: os.Getenv(metadataVariable)})
}

func (c *keyChain) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	failure := errNoKeys
	for _, place := range places() {
		switch keys, err := place.RetrieveWithCredContext(cc); {
		case keys.AccessKeyID != "" && keys.SecretAccessKey != "":
			c.Provider = place
			return keys, nil
		case keys.AccessKeyID != "" || keys.SecretAccessKey != "":
			return credentials.Value{}, errors.New("only one of $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY is set")
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			failure = fmt.Errorf("%w. One place failed: %v", failure, err)
		}
	}
	return credentials.Value{}, failure
}
