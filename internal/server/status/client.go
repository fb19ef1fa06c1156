package status

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	// fallbackDelay is how long one node is the only one asked, unless it fails sooner.
	fallbackDelay = 500 * time.Millisecond
	// maxAnswerBytes allows 4 KiB for each of the most nodes that a cluster can have.
	maxAnswerBytes = 256 << 20
)

// Fetch returns the status from the first node that answers. It tries baseURLs in order, without waiting for
// a node that hangs.
func Fetch(ctx context.Context, client *http.Client, baseURLs []string) (*Cluster, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		cluster *Cluster
		err     error
	}
	answers := make(chan answer, len(baseURLs))
	var firstError error
	for startedCount, failedCount := 0, 0; failedCount < len(baseURLs); {
		if startedCount < len(baseURLs) {
			go func(baseURL string) {
				cluster, err := fetchFromNode(ctx, client, baseURL)
				answers <- answer{cluster, err}
			}(baseURLs[startedCount])
			startedCount++
		}
		select {
		case received := <-answers:
			if received.err == nil {
				return received.cluster, nil
			}
			if failedCount++; firstError == nil {
				firstError = received.err
			}
		case <-time.After(fallbackDelay):
		}
	}
	return nil, fmt.Errorf("no node answered, of %d: %w", len(baseURLs), firstError)
}

func fetchFromNode(ctx context.Context, client *http.Client, baseURL string) (*Cluster, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(baseURL, "/")+"/status", nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close() //nolint:errcheck // it is only read
	var cluster Cluster
	if response.StatusCode != http.StatusOK {
		explanation, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		err = fmt.Errorf("%s: %q", response.Status, strings.TrimSpace(string(explanation)))
	} else if json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(&cluster) != nil {
		err = errors.New("the answer is not the status of a Domicile cluster")
	} else if cluster.Version != FormatVersion {
		err = fmt.Errorf("the status format is version %d, this release reads version %d", cluster.Version, FormatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", request.URL.Redacted(), err)
	}
	return &cluster, nil
}
