package recovery

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

func (g *group) newExtension() LogExtension {
	return LogExtension{VirtualNode: g.longest.VirtualNode, Stream: g.stream, node: g.longest.Node}
}

// listExtensions returns what the damaged groups of p must still append. decided is the complete plan from before the first extension.
func (p *Plan) listExtensions(decided *Plan) (extensions []LogExtension) {
	for _, log := range p.damagedLogs {
		extension, padding := log.newExtension(), decided.findDamagedLog(log.stream).padding
		if len(log.sources) > 0 {
			source := log.sources[0]
			extension.Source = &logserver.RepairSource{
				Node: source.VirtualNode, Kind: source.Kind, FirstSequence: source.FirstContiguousSequence, LastSequence: source.getLastBatch().Sequence,
			}
		} else if extension.Padding = &padding; padding.LastSequence <= log.getEnd().Sequence {
			continue
		}
		extensions = append(extensions, extension)
	}
	for _, mirror := range filterSlice(p.groups, func(g *group) bool { return g.isMirror() && g.isDamaged() }) {
		extension, promise, stored := mirror.newExtension(), decided.buildPromise(mirror), mirror.longest.Promise
		if stored.FrozenBelow < promise.FrozenBelow || max(stored.EndTime, mirror.longest.getLastBatch().Seal.Time) < promise.EndTime {
			extension.Promise = &promise
			extensions = append(extensions, extension)
		}
	}
	return extensions
}

// buildPromise bounds what the lost replicas of mirror have certified and frozen. No executor repeats a freeze once its fence has closed.
func (p *Plan) buildPromise(mirror *group) (promise batchlog.MirrorPromise) {
	end, _ := p.findEnd(p.findSequencerGroup(mirror.stream))
	promise.EndTime = end.Seal.Time
	if log := p.findDamagedLog(mirror.stream); log != nil {
		// An executor may hold a certificate for lost batches. Only the first batch of the next leader is above those.
		promise.EndTime = max(end.Seal.Time, log.padding.MinSeal.Time) + txn.Time(max(log.padding.LastSequence, end.Sequence)-end.Sequence) + 1
	}
	if slices.Contains(p.cluster.Regions, mirror.longest.Home) {
		promise.FrozenBelow = p.finalViews.GetFreeze(mirror.stream.Home)
	}
	return promise
}

func (p *Plan) hasUnsyncedCopy() bool {
	return slices.ContainsFunc(p.groups, func(g *group) bool { return g.isDamaged() && !g.longest.IsSynced })
}

func (p *Plan) countDamagedGroupEntries() (count uint64) {
	for _, g := range filterSlice(p.groups, (*group).isDamaged) {
		count += g.longest.LastIndex
	}
	return count
}
