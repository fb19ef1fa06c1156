package clusterid

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// buildSurveys returns one node for each field of disks, in regions of three zones. A field is "_" for an empty
// disk, a letter for that cluster's ID, digits for the fingerprints of a disk without an ID, or "-" for a
// node that is down, which gives nil. The suffix "*" gives it another layout.
func buildSurveys(random *rand.Rand, disks string) []*survey {
	fields := strings.Fields(disks)
	peers, surveys := make([]Peer, len(fields)), make([]*survey, len(fields))
	for i := range peers {
		peers[i] = Peer{Member: membership.Member{ID: txn.NodeID(i + 1), Region: fmt.Sprint(i / 3), Zone: fmt.Sprint(i % 3)}, IsInitial: true}
	}
	for _, i := range random.Perm(len(fields)) {
		own := newRecord(nil)
		disk, hasOtherLayout := strings.CutSuffix(fields[i], "*")
		switch first := disk[0]; {
		case first == '-':
			continue
		case first <= '9':
			var fingerprints []uint64
			for _, digit := range disk {
				fingerprints = append(fingerprints, uint64(digit))
			}
			own = newRecord(fingerprints)
		case first != '_':
			own = record{ID: transport.ClusterID{first}}
		}
		surveys[i] = new(newSurvey(peers[i].Member, slices.Concat(peers[:i], peers[i+1:]), own, fmt.Sprint(hasOtherLayout)))
	}
	return surveys
}

// runCalls makes calls in a random order, and returns one field for each node: "_" if it waits, "!" if it
// was refused, "-" if it is down, and otherwise a letter for its ID, in order of first occurrence.
func runCalls(random *rand.Rand, surveys []*survey) string {
	outcomes := slices.Repeat([]string{"-"}, len(surveys))
	for step := range 3000 {
		index := random.IntN(len(surveys))
		caller, callee := surveys[index], surveys[random.IntN(len(surveys))]
		if caller == nil || callee == nil || caller == callee {
			continue
		}
		caller.storeReply(callee.self.GetKey(), caller.own.ID, callee.buildReply(caller.own.ID))
		caller.allowsRegionalQuorum = step > 1500
		caller.updateRecord()
		if caller.findForeignMajority() != nil || caller.checkLayout() != nil {
			surveys[index], outcomes[index] = nil, "!"
		}
	}
	var ids []transport.ClusterID
	for i, s := range surveys {
		if s != nil && s.own.IsProvisional {
			outcomes[i] = "_"
		} else if s != nil {
			if !slices.Contains(ids, s.own.ID) {
				ids = append(ids, s.own.ID)
			}
			outcomes[i] = string(rune('A' + slices.Index(ids, s.own.ID)))
		}
	}
	return strings.Join(outcomes, " ")
}

func TestNodesAgreeInAnyOrderOfCalls(t *testing.T) {
	for _, test := range []struct{ name, disks, expected string }{
		{"new cluster", "_ _ _ _ _ _", "A A A A A A"},
		{"new cluster needs all nodes", "_ _ _ _ _ -", "_ _ _ _ _ -"},
		{"new cluster with a foreign first disk", "X _ _ _ _ _", "A _ _ _ _ _"},
		{"new cluster with a foreign region", "_ _ _ X X X", "_ _ _ A A A"},
		{"empty first node", "_ X X", "A A A"},
		{"empty disk between two IDs", "_ X Y", "_ A B"},
		{"empty disk in a cut-off region", "X X _ - - -", "A A A - - -"},
		{"empty disk beside a foreign one", "X Y _ X X X", "A ! A A A A"},
		{"empty disk beside two foreign ones", "X X X X X X Y Y _", "A A A A A A ! ! A"},
		{"foreign half", "X X X Y Y Y", "A A A B B B"},
		{"upgrade with indirect common history", "1 12 2 23 34 4", "A A A A A A"},
		{"upgrade with most nodes down", "1 1 - - - -", "A A - - - -"},
		{"upgrade with a foreign and an empty disk", "1 9 _ 1 1 1", "A ! A A A A"},
		{"upgrade while the only related node is down", "1 1 1 1 - 2", "A A A A - B"},
		{"disk without an ID in a cluster that always had one", "X X 1", "A A !"},
		{"empty disk with another layout", "X X _*", "A A !"},
		{"empty disk with another layout in a cut-off region", "X X _* - - -", "A A _ - - -"},
		{"own disk with another layout", "X X X*", "A A !"},
		{"new cluster with two layouts", "_ _ _ _* _* _*", "_ _ _ _ _ _"},
	} {
		t.Run(test.name, func(t *testing.T) {
			for seed := range uint64(20) {
				random := rand.New(rand.NewPCG(seed, 0))
				require.Equal(t, test.expected, runCalls(random, buildSurveys(random, test.disks)), "seed %d", seed)
			}
		})
	}
}

func TestConnectionIDDependsOnTheLayout(t *testing.T) {
	var ids []transport.ClusterID
	directory := t.TempDir()
	for _, layout := range []string{"regions eu,us", "regions us,eu", "regions eu,us"} {
		_, err := Open(Config{
			DataDirectory: directory, Layout: layout,
			ReadFingerprints: func() ([]uint64, error) { return []uint64{1}, nil },
			SetIDs:           func(_, id transport.ClusterID) { ids = append(ids, id) },
		})
		require.NoError(t, err)
	}
	require.NotEqual(t, ids[0], ids[1])
	require.Equal(t, ids[0], ids[2])
}

func TestIDSurvivesTheCorruptionOfEitherFile(t *testing.T) {
	var ids []transport.ClusterID
	config := Config{
		DataDirectory:    t.TempDir(),
		ReadFingerprints: func() ([]uint64, error) { return []uint64{1}, nil },
		SetIDs:           func(_, id transport.ClusterID) { ids = append(ids, id) },
	}
	for _, name := range slices.Repeat(fileNames[:], 2) {
		_, err := Open(config)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(filepath.Join(config.DataDirectory, name), 40))
	}
	require.Len(t, slices.Compact(ids), 1)
}
