package sql

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

var rewritesScripts = flag.Bool("rewrite", false, "replace the expected output in testdata by the actual output")

// TestScripts runs each file of testdata on a new database. Blank lines separate its cases. A case is
// optional directives, the statements of one transaction, the line "----", and the expected output:
//
//	\gateway REGION   use a gateway of REGION from now on
//	\arguments A|B    the values of $1, $2 and so on
//	\user NAME        run as the role NAME from now on
//	\sequenced        dry-run and replay the transaction although it does not write
//	\internal         run the statements as the gateway's own
//	\rides            load the reference workload's schema first
//	\finalize         raise the cluster version to the highest one first
func TestScripts(t *testing.T) { runScripts(t, "testdata/*.txt", clusterversion.Max) }

// TestVersion4Scripts starts each database at cluster version 4. Until \finalize, the outcomes of logged transactions are
// those of release v0.4, and must never change.
func TestVersion4Scripts(t *testing.T) { runScripts(t, "testdata/version4/*.txt", 4) }

// TestVersion5Scripts is TestVersion4Scripts for cluster version 5, that of release v0.5.
func TestVersion5Scripts(t *testing.T) { runScripts(t, "testdata/version5/*.txt", 5) }

func runScripts(t *testing.T, pattern string, version clusterversion.Version) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			database, cases := newTestDatabaseAt(t, version), strings.Split(strings.TrimSpace(string(content)), "\n\n")
			for i, text := range cases {
				input, expected, _ := strings.Cut(text, "\n----\n")
				actual := runCase(database, input)
				if cases[i] = input + "\n----\n" + actual; !*rewritesScripts {
					assert.Equal(t, expected, actual, input)
				}
			}
			if *rewritesScripts {
				require.NoError(t, os.WriteFile(path, []byte(strings.Join(cases, "\n\n")+"\n"), 0o644))
			}
		})
	}
}

func runCase(d *testDatabase, input string) string {
	var arguments []string
	execute := d.executeScript
	d.isInternal = false
	for strings.HasPrefix(input, `\`) {
		var line string
		line, input, _ = strings.Cut(input, "\n")
		switch directive, operand, _ := strings.Cut(line, " "); directive {
		case `\gateway`:
			require.Contains(d.t, testRegions, operand)
			d.home = txn.Home(slices.Index(testRegions, operand))
		case `\arguments`:
			arguments = strings.Split(operand, "|")
		case `\user`:
			d.role = operand
		case `\sequenced`:
			execute = d.sequenceScript
		case `\internal`:
			d.isInternal = true
		case `\rides`:
			d.mustExecute(workload.RidesSQL)
		case `\finalize`:
			d.raiseClusterVersion(clusterversion.Max)
		default:
			d.t.Fatalf("unknown directive %s", directive)
		}
	}
	return execute(input, arguments...)
}
