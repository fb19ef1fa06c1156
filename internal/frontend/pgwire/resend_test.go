package pgwire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyOfAResendAfterDeallocation(t *testing.T) {
	const (
		setup = `> Parse w INSERT INTO t VALUES ($1) | Parse r SELECT id FROM t | Sync | Query DEALLOCATE w; DEALLOCATE ALL; SET domicile.idempotency_key = 'k'
			< ParseComplete | ParseComplete | Ready I | DEALLOCATE | DEALLOCATE ALL | SET | Ready I` + "\n"
		failure     = " | Execute - | Sync\n< ERROR 26000 | Ready I\n"
		failedWrite = "> Bind - w 1" + failure
		success     = " | Execute - | Sync\n< ParseComplete | BindComplete | "
		inserted    = success + "INSERT 0 1 | Ready I\n"
		resend      = "> Parse - INSERT INTO t VALUES ($1) | Bind - - 1" + inserted
		otherWrite  = "> Parse - INSERT INTO t (id) VALUES ($1) | Bind - - 1" + inserted

		unknownWrite  = "> Bind - x 1" + failure
		refusedResend = "> Parse - INSERT INTO t VALUES ($1) | Bind - - 1" + success + "ERROR 55000 | Ready I\n"
	)
	for name, c := range map[string]struct{ script, expectedKey string }{
		"resend":                {failedWrite + refusedResend, ""},
		"after a read":          {failedWrite + "> Parse - SELECT id FROM t | Bind - -" + success + "SELECT 0 | Ready I\n" + refusedResend, ""},
		"after DEALLOCATE":      {failedWrite + "> Query DEALLOCATE ALL\n< DEALLOCATE ALL | Ready I\n" + refusedResend, ""},
		"failed Describe":       {"> Describe S w | Bind - w 1" + failure + refusedResend, ""},
		"failed read":           {"> Bind - r" + failure + otherWrite, "k"},
		"skipped write":         {"> Bind - r | Execute - | Bind - w 1" + failure + refusedResend, ""},
		"skipped, other write":  {"> Bind - r | Execute - | Bind - w 1" + failure + otherWrite, ""},
		"other statement":       {failedWrite + otherWrite, ""},
		"other argument":        {"> Bind - w 2" + failure + resend, ""},
		"after another write":   {failedWrite + otherWrite + resend, ""},
		"second resend":         {failedWrite + refusedResend + resend, ""},
		"after a simple query":  {failedWrite + "> Query SELECT id FROM t\n< Columns id:20 | SELECT 0 | Ready I\n" + resend, ""},
		"after another error":   {failedWrite + "> Parse - SELECT id FROM v | Sync\n< ERROR 42P01 | Ready I\n" + resend, ""},
		"after RESET ALL":       {failedWrite + "> Parse - RESET ALL | Bind - -" + success + "RESET | Ready I\n" + resend, ""},
		"after SET of a key":    {failedWrite + "> Parse - SET domicile.idempotency_key = 'n' | Bind - -" + success + "SET | Ready I\n" + resend, "n"},
		"unknown name":          {unknownWrite + refusedResend + resend, ""},
		"unknown name, new key": {unknownWrite + "> Query SET domicile.idempotency_key = 'n'\n< SET | Ready I\n" + resend, "n"},
		"unknown name, RESET":   {unknownWrite + "> Query RESET domicile.idempotency_key\n< RESET | Ready I\n" + resend, ""},
		"unknown read":          {unknownWrite + "> Query SELECT id FROM t\n< Columns id:20 | SELECT 0 | Ready I\n> Query INSERT INTO t VALUES (1)\n< ERROR 55000 | Ready I\n", ""},
		"unknown Describe":      {"> Describe S x | Bind - x 1" + failure + refusedResend, ""},
		"skipped Parse":         {"> Bind - r | Execute - | Parse - INSERT INTO t VALUES ($1) | Bind - - 1" + failure + refusedResend, ""},
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t)
			runScript(t, setup+c.script, server.url, nil)
			_, settings := server.fake.takeEvents()
			require.Equal(t, c.expectedKey, settings.IdempotencyKey)
		})
	}
}
