package digestcheck

import (
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// AppendGlobalDigest returns the digests that nodes compare: homeDigests, which are indexed by home, and then that of
// home Global. Its sum below the start of an era is the digest of all rows in the previous era.
func AppendGlobalDigest(homeDigests []shard.Digest, history *globallog.History) []shard.Digest {
	oldest, newest := history.GetOldestEra(), history.GetNewestEra()
	digest := shard.Digest{
		Base:       shard.DigestWindow{Start: txn.Seal{Era: oldest + 1}, Sum: history.GetSnapshot(oldest).GetDigest()},
		FinalBelow: txn.Seal{Era: newest + 1},
	}
	for era := oldest + 1; era <= newest; era++ {
		change := history.GetSnapshot(era).GetDigest() - history.GetSnapshot(era-1).GetDigest()
		digest.Windows = append(digest.Windows, shard.DigestWindow{Start: txn.Seal{Era: era}, Sum: change})
	}
	return append(homeDigests, digest)
}

// GetDigestHome returns the home of an index in the result of AppendGlobalDigest.
func GetDigestHome(topology *placement.Topology, index int) txn.Home {
	if index == topology.GetHomes().Count() {
		return txn.Global
	}
	return txn.Home(index)
}
