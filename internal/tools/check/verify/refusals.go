package verify

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

var (
	// refusalCodes are the results that only a fault can explain.
	refusalCodes           = []string{"55R01", "55P03", "53000", "57014", "40003", history.CodeDisconnected}
	unreachableHomePattern = regexp.MustCompile(`^home "(.+)" is unreachable`)
)

// CheckRefusals requires an outage that explains each refusal, timeout and lost connection of h.
func (r Report) CheckRefusals(h *history.History) {
	for _, o := range h.Operations {
		if slices.Contains(refusalCodes, o.Code) {
			r.Check(Refusals, isRefusalExplained(h, o), "no fault explains that %v failed with %s: %s", o, o.Code, o.Message)
		}
	}
}

func isRefusalExplained(h *history.History, o *history.Operation) bool {
	hasOutage, impairedZones, isIsolated := false, map[string]string{}, map[string]bool{}
	for _, outage := range h.Outages {
		if outage.Start <= o.End && o.Start <= outage.End {
			hasOutage = true
			maps.Copy(impairedZones, outage.ImpairedZones)
			for _, region := range outage.IsolatedRegions {
				isIsolated[region] = true
			}
		}
	}
	match := unreachableHomePattern.FindStringSubmatch(o.Message)
	if match == nil || match[1] == history.GlobalHome || match[1] == history.WorldHome {
		return hasOutage
	}
	impairedCounts := map[string]int{}
	for zone, region := range impairedZones {
		if impairedCounts[region]++; strings.HasPrefix(o.Node, zone+"-") {
			return true
		}
	}
	home := match[1]
	return max(impairedCounts[home], impairedCounts[o.Region]) >= 2 || home != o.Region && (isIsolated[home] || isIsolated[o.Region])
}
