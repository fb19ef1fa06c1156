package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestMain(m *testing.M) { devtest.RunTests(m) }
