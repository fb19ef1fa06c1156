package pgwire

import (
	"fmt"
	"strings"
	"testing"
)

func TestLongCopyIsSentWhole(t *testing.T) {
	for _, exchange := range []string{
		"> Query COPY t (id) FROM STDIN | CopyData %q | CopyDone\n< CopyInResponse | COPY %d",
		"> Query BEGIN; COPY t (id) FROM STDIN; COMMIT | CopyData %q | CopyDone\n< BEGIN | CopyInResponse | COPY %d | COMMIT",
		"> Parse - COPY t (id) FROM STDIN | Bind - - | Execute - | CopyData %q | CopyDone | Sync\n< ParseComplete | BindComplete | CopyInResponse | COPY %d",
	} {
		server := startTestServer(t)
		runScript(t, fmt.Sprintf(exchange+" | Ready I\n= execute %[2]d", strings.Repeat("1\n", maxPipelineLength+1), maxPipelineLength+1), server.url, server.fake)
	}
}

func TestNoCompletionPrecedesAFailedCommit(t *testing.T) {
	const data = `CopyData "40003\n" | CopyDone`
	for name, script := range map[string]string{
		"simple query": "> Query INSERT INTO t VALUES (1); COPY t (id) FROM STDIN | " + data + "\n< INSERT 0 1 | CopyInResponse",
		"extended query": "> Parse - INSERT INTO t VALUES (1) | Bind - - | Execute - | Parse - COPY t (id) FROM STDIN | Bind - - | Execute - | " + data + " | Sync" +
			"\n< ParseComplete | BindComplete | INSERT 0 1 | ParseComplete | BindComplete | CopyInResponse",
		"full pipeline": "> Query " + strings.Repeat("INSERT INTO t VALUES (40003);", 2*maxPipelineLength) + strings.Repeat("\n< INSERT 0 1", 2*maxPipelineLength-1),
	} {
		t.Run(name, func(t *testing.T) { runScript(t, script+" | ERROR 40003 | Ready I", startTestServer(t).url, nil) })
	}
}

func TestCopyPastTheWriteLimitIsRefusedBeforeItEnds(t *testing.T) {
	row := fmt.Sprintf("\n> CopyData %q", "1\t"+strings.Repeat("x", 1<<20)+"\n")
	runScript(t, "> Query COPY t (id, name) FROM STDIN"+strings.Repeat(row, 73)+"\n< CopyInResponse | ERROR 54000 | Ready I", startTestServer(t).url, nil)
}
