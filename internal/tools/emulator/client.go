package emulator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

const faultPollInterval = 5 * time.Millisecond

// controlClient keeps enough connections for hundreds of concurrent WaitForFault calls.
var controlClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, IdleConnTimeout: 10 * time.Second}}

// Client calls the control endpoints of an emulator.
type Client struct {
	endpoint, accessKeyID, secret string
}

// NewClient returns a client of the emulator at the URL endpoint. GetStats needs no credentials.
func NewClient(endpoint, accessKeyID, secret string) *Client {
	return &Client{strings.TrimSuffix(endpoint, "/"), accessKeyID, secret}
}

// call sends input, unless it is nil, and decodes the response into output, unless it is nil.
func (c *Client) call(ctx context.Context, method, path string, input, output any) error {
	var body bytes.Buffer
	if input != nil {
		if err := json.NewEncoder(&body).Encode(input); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.endpoint+controlPath+path, &body)
	if err != nil {
		return err
	}
	if path != "stats" { // Callers request stats to find out whether an endpoint is an emulator at all.
		request.SetBasicAuth(c.accessKeyID, c.secret)
	}
	response, err := controlClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s %s: %s: %.500s", method, request.URL, response.Status, bytes.TrimSpace(content))
	case output == nil:
		return nil
	}
	return json.Unmarshal(content, output)
}

// GetStats returns the counts since the emulator started.
func (c *Client) GetStats(ctx context.Context) (stats Stats, err error) {
	err = c.call(ctx, http.MethodGet, "stats", nil, &stats)
	return stats, err
}

// GetSettings returns the current limits.
func (c *Client) GetSettings(ctx context.Context) (settings Settings, err error) {
	err = c.call(ctx, http.MethodGet, "settings", nil, &settings)
	return settings, err
}

// SetSettings replaces every limit until the emulator restarts. The zero Settings lift them all.
func (c *Client) SetSettings(ctx context.Context, settings Settings) error {
	return c.call(ctx, http.MethodPut, "settings", settings, nil)
}

// AddDataset durably adds a dataset, or replaces the one with the same bucket and prefix. To a cache it is a direct write.
func (c *Client) AddDataset(ctx context.Context, spec dataset.Spec) error {
	return c.call(ctx, http.MethodPost, "datasets", spec, nil)
}

// AddFault installs fault until it is removed or the emulator restarts.
func (c *Client) AddFault(ctx context.Context, fault Fault) (id int64, err error) {
	err = c.call(ctx, http.MethodPost, "faults", fault, &id)
	return id, err
}

// GetFault returns one installed fault.
func (c *Client) GetFault(ctx context.Context, id int64) (fault FaultStatus, err error) {
	err = c.call(ctx, http.MethodGet, fmt.Sprintf("faults/%d", id), nil, &fault)
	return fault, err
}

// WaitForFault returns once the fault has taken effect on triggerCount requests.
func (c *Client) WaitForFault(ctx context.Context, id, triggerCount int64) error {
	for ; ; time.Sleep(faultPollInterval) {
		fault, err := c.GetFault(ctx, id)
		if err != nil {
			return fmt.Errorf("wait for fault %d to trigger %d times: %w", id, triggerCount, err)
		}
		if fault.TriggerCount >= triggerCount {
			return nil
		}
	}
}

// RemoveFault removes a fault and releases what it holds. It returns after the fault's late writes are applied.
func (c *Client) RemoveFault(ctx context.Context, id int64) error {
	return c.call(ctx, http.MethodDelete, fmt.Sprintf("faults/%d", id), nil, nil)
}

// ClearFaults removes every fault, as RemoveFault does.
func (c *Client) ClearFaults(ctx context.Context) error {
	return c.call(ctx, http.MethodDelete, "faults", nil, nil)
}
