package linkproxy

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	faultsPath      = "/v1/faults"
	maxRequestBytes = 1 << 20
	controlTimeout  = 10 * time.Second
)

// NewControlHandler returns the HTTP interface that a Client calls. It has no authentication, so
// serve it on loopback only. Every successful request returns the active faults.
func NewControlHandler(proxy *Proxy) http.Handler {
	writeFaults := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(proxy.ListFaults())
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+faultsPath, writeFaults)
	mux.HandleFunc("POST "+faultsPath, func(w http.ResponseWriter, r *http.Request) {
		var fault Fault
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&fault)
		if err == nil {
			err = proxy.AddFault(fault)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		writeFaults(w, r)
	})
	mux.HandleFunc("DELETE "+faultsPath, func(w http.ResponseWriter, r *http.Request) {
		proxy.Heal()
		writeFaults(w, r)
	})
	return http.NewCrossOriginProtection().Handler(mux)
}

// Client controls a proxy in another process.
type Client struct {
	// Address is the host:port on which the proxy serves NewControlHandler.
	Address string
}

// AddFault calls Proxy.AddFault.
func (c Client) AddFault(ctx context.Context, fault Fault) error {
	body, err := json.Marshal(fault)
	if err != nil {
		return err
	}
	_, err = c.sendRequest(ctx, http.MethodPost, body)
	return err
}

// Heal calls Proxy.Heal.
func (c Client) Heal(ctx context.Context) error {
	_, err := c.sendRequest(ctx, http.MethodDelete, nil)
	return err
}

// ListFaults calls Proxy.ListFaults.
func (c Client) ListFaults(ctx context.Context) ([]Fault, error) {
	return c.sendRequest(ctx, http.MethodGet, nil)
}

func (c Client) sendRequest(ctx context.Context, method string, body []byte) ([]Fault, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.Address+faultsPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// An idle connection would outlive a restart of the proxy, and fail the next POST.
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("link proxy: %w", err)
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxRequestBytes))
		return nil, fmt.Errorf("link proxy: %s", bytes.TrimSpace(text))
	}
	var faults []Fault
	if err := json.NewDecoder(response.Body).Decode(&faults); err != nil {
		return nil, fmt.Errorf("link proxy: decode response: %w", err)
	}
	return faults, nil
}
