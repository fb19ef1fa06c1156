package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/net/security"
)

func TestCertCreatesWhatANodeLoads(t *testing.T) {
	directory, identity := security.Directory(t.TempDir()), security.Identity{Region: "eu", Name: "eu-1"}
	runCert := func(arguments string) error {
		root := newRootCommand()
		root.SetArgs(append(strings.Fields("cert "+arguments), "--dir", string(directory)))
		return root.Execute()
	}
	require.ErrorContains(t, runCert("node --name eu-1 --region eu"), "domicile cert init")
	require.NoError(t, runCert("init"))
	require.ErrorContains(t, runCert("init"), "ca.key already exists")
	require.ErrorContains(t, runCert("node --name ../eu-1 --region eu"), "--name")
	require.ErrorContains(t, runCert("node --name eu-1"), "--region")
	require.ErrorContains(t, runCert("server --name eu-1"), "--host")
	require.NoError(t, runCert("node --name eu-1 --region eu"))
	require.NoError(t, runCert("server --name eu-1 --host db.example,192.0.2.1"))

	require.NoError(t, os.Remove(directory.GetPath(security.AuthorityKeyFile)))
	require.NoError(t, os.Remove(directory.GetPath(security.AdminPasswordFile)))
	credentials, err := directory.LoadCredentials(identity)
	require.NoError(t, err)
	require.NoError(t, credentials.Server.Leaf.VerifyHostname("db.example"))
	require.NoError(t, credentials.Server.Leaf.VerifyHostname("192.0.2.1"))

	require.NoError(t, os.Chmod(directory.GetPath("eu-1.node.key"), 0o644))
	_, err = directory.LoadCredentials(identity)
	require.ErrorContains(t, err, "eu-1.node.key has mode 0644")
}
