package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
)

// logLevelVariable names the environment variable that selects the least severe level to log.
const logLevelVariable = "DOMICILE_LOG_LEVEL"

// newLogger returns the node's logger. No level logs a statement or a personal value.
func newLogger() (*slog.Logger, error) {
	var level slog.Level
	if text := cmp.Or(os.Getenv(logLevelVariable), "info"); level.UnmarshalText([]byte(text)) != nil {
		return nil, fmt.Errorf("%s is %q, expected debug, info, warn or error", logLevelVariable, text)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})), nil
}
