package cli

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
)

// A downloadedSheet is one as `rulebook sheets` shows it.
type downloadedSheet struct {
	rows int
	key  string
	csv  []byte
}

// download takes a version's sheets out of its module. Only operators may have that, so a caller asks for each sheet.
func (c *sheetsCommand) download(ctx context.Context, cluster *client.Client) (versionSheets, map[string]downloadedSheet, error) {
	sheets := map[string]downloadedSheet{}
	v, err := fetchSheets(ctx, cluster, c.Version)
	for name, s := range v.Set {
		sheets[name] = downloadedSheet{s.Len(), s.KeyColumn, s.CSV()}
	}
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != api.CodeForbidden || v.description == nil {
		return v, sheets, err
	}
	config, err := c.config()
	if err != nil {
		return v, nil, err
	}
	config.Replicas = cluster.Replicas()
	replicas := &http.Client{Transport: newRelay(config), Timeout: c.Timeout}
	for _, s := range v.description.Sheets {
		if sheets[s.Name], err = getSheet(ctx, replicas, s.Name, v.number); err != nil {
			break
		}
	}
	return v, sheets, err
}

func getSheet(ctx context.Context, replicas *http.Client, name string, version uint32) (s downloadedSheet, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("/v1/sheets/%s?version=%d", name, version), nil)
	if err != nil {
		return s, err
	}
	response, err := replicas.Do(request)
	if err != nil {
		return s, err
	}
	defer response.Body.Close()
	if s.csv, err = io.ReadAll(response.Body); err != nil {
		return s, err
	}
	if response.StatusCode != http.StatusOK {
		refusal := &client.Error{Code: client.CodeBadReply, Message: response.Status}
		json.Unmarshal(s.csv, refusal) // If it is no refusal, the status must do.
		return s, refusal
	}
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(string(s.csv), "\uFEFF"))).ReadAll()
	if len(rows) == 0 {
		return s, &client.Error{Code: client.CodeBadReply, Message: fmt.Sprintf("the sheet %s did not come as CSV: %v", name, err)}
	}
	s.rows, s.key = len(rows)-1, rows[0][0]
	return s, nil
}
