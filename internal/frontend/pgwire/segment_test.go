package pgwire

import "testing"

func TestStatementsWithoutEffectKeepATransactionWhole(t *testing.T) {
	const setToken = "SET domicile.session_token = '010000000100000000000000020000000000000003'"
	for text, tag := range map[string]string{
		"ANALYZE t": "ANALYZE", "DISCARD TEMP": "DISCARD TEMP", "DISCARD PLANS": "DISCARD PLANS", "UNLISTEN *": "UNLISTEN", setToken: "SET",
		"CLOSE ALL": "CLOSE CURSOR ALL",
	} {
		t.Run(tag, func(t *testing.T) {
			server := startTestServer(t)
			runScript(t, "> Query "+setToken+"\n< SET | Ready I"+
				"\n> Query INSERT INTO t VALUES (1); "+text+"\n< INSERT 0 1 | "+tag+" | Ready I\n= execute 1"+
				"\n> Query INSERT INTO t VALUES (13); "+text+"\n< ERROR 23514 | Ready I\n= execute 1", server.url, server.fake)
		})
	}
}

func TestDDLKeepsATransactionWhole(t *testing.T) {
	const create, created = "Parse - CREATE TABLE u (id int) | Bind - - | Execute - | ", "ParseComplete | BindComplete | CREATE TABLE | "
	server := startTestServer(t)
	runScript(t, "> Query CREATE TABLE u (id int); SET lock_timeout = 1; INSERT INTO u VALUES (1)\n< CREATE TABLE | SET | INSERT 0 1 | Ready I\n= execute 2"+
		"\n> "+create+create+"Sync\n< "+created+created+"Ready I\n= execute 2", server.url, server.fake)
}
