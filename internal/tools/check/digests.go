package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/status"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const pollInterval = 50 * time.Millisecond

func fetchPage(ctx context.Context, node devcluster.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.HTTPURL+path, nil)
	if err != nil {
		return nil, err
	}
	// A kept connection would outlive a restart of the node.
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s: %.200s", path, response.Status, body)
	}
	return body, errors.Join(err, response.Body.Close())
}

// ReadMetric returns the value of a metric of node that has no labels.
func ReadMetric(ctx context.Context, node devcluster.Node, name string) (float64, error) {
	page, err := fetchPage(ctx, node, "/metrics")
	if err != nil {
		return 0, err
	}
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(page)
	if match == nil {
		return 0, fmt.Errorf("%s has no metric %s", node.Name, name)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

// waitForDigest returns node's digest of home once isSufficient accepts it.
func waitForDigest(ctx context.Context, node devcluster.Node, home string, isSufficient func(*status.Digest) bool) (*status.Digest, error) {
	for ; ; time.Sleep(pollInterval) {
		var digests map[string]*status.Digest
		page, err := fetchPage(ctx, node, "/digests")
		if err == nil {
			err = json.Unmarshal(page, &digests)
		}
		if err != nil {
			return nil, fmt.Errorf("wait until %s has executed the log of %s: %w", node.Name, home, err)
		}
		if digest := digests[home]; digest != nil && isSufficient(digest) {
			return digest, nil
		}
	}
}

// CompareDigests waits until every node has executed every log up to the time of the call. It fails
// unless all zones have then made the same writes, and no node has missed a personal value.
func CompareDigests(ctx context.Context, manifest *devcluster.Manifest) error {
	first, now := manifest.Nodes[0], txn.Time(time.Now().UnixMicro())
	reference, err := waitForDigest(ctx, first, first.Region, func(digest *status.Digest) bool { return digest.FinalBelow.Time > now })
	if err != nil {
		return err
	}
	sumsByZone := map[string]map[string]uint64{}
	for _, node := range manifest.Nodes {
		if count, err := ReadMetric(ctx, node, "domicile_missing_personal_values_total"); err != nil {
			return err
		} else if count != 0 {
			return fmt.Errorf("%s has missed %v personal values", node.Name, count)
		}
		if sumsByZone[node.Zone] == nil {
			sumsByZone[node.Zone] = map[string]uint64{}
		}
		for _, home := range append(manifest.ListRegions(), txn.WorldName) {
			var sum uint64
			if _, err := waitForDigest(ctx, node, home, func(digest *status.Digest) (isFinal bool) {
				sum, isFinal = digest.SumBelow(reference.FinalBelow)
				return isFinal
			}); err != nil {
				return err
			}
			sumsByZone[node.Zone][home] += sum
		}
	}
	expected := sumsByZone[first.Zone]
	if expected[first.Region] == 0 {
		return fmt.Errorf("the digest of %s covers no write", first.Region)
	}
	for _, node := range manifest.Nodes {
		if sums := sumsByZone[node.Zone]; !maps.Equal(sums, expected) {
			return fmt.Errorf("zone %s has the digests %v, and zone %s has %v", node.Zone, sums, first.Zone, expected)
		}
	}
	return nil
}
