package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeTableOIDSkipsAnOIDInUse(t *testing.T) {
	c, added := NewEmpty(), &Table{Name: "payments"}
	change, usedOID := c.NewChange(), c.ComputeTableOID(added)
	change.PutTable(&Table{ID: change.AllocateID(), Name: "trips", OID: usedOID})
	require.NotEqual(t, usedOID, change.Preview().ComputeTableOID(added))
}
