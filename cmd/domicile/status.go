package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/status"
)

// statusTimeout bounds one attempt to get the status from any node.
const statusTimeout = 15 * time.Second

type statusOptions struct {
	configPath, url, securityDirectory string
	wait                               time.Duration
	isJSON                             bool
}

func newStatusCommand() *cobra.Command {
	var options statusOptions
	command := &cobra.Command{
		Use:   "status (--config FILE | --url URL)",
		Short: "Show the health of a cluster, and exit 1 unless it is healthy",
		Args:  requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			if (options.configPath == "") == (options.url == "") {
				return addUsageHint(command, errors.New("expected exactly one of --config and --url"))
			}
			return options.run(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.configPath, "config", "", "ask the nodes in the cluster's configuration `FILE`, until one answers")
	flags.StringVar(&options.url, "url", "", "ask the node at this `URL` of its HTTP port")
	flags.StringVar(&options.securityDirectory, "security-dir", "", "the `DIRECTORY` with ca.crt and http.token (default: security_dir of --config)")
	flags.DurationVar(&options.wait, "wait", 0, "keep asking for this `DURATION`, until the cluster is healthy")
	flags.BoolVar(&options.isJSON, "json", false, "print the status as JSON")
	return command
}

// findNodes returns the URLs to ask, and a client for them.
func (o statusOptions) findNodes() ([]string, *http.Client, error) {
	urls := []string{o.url}
	if o.configPath != "" {
		cluster, err := config.Load(o.configPath)
		if err != nil {
			return nil, nil, err
		}
		urls, o.securityDirectory = cluster.ListHTTPURLs(), cmp.Or(o.securityDirectory, cluster.SecurityDirectory)
	} else if isSecure := strings.HasPrefix(o.url, "https://"); !isSecure && !strings.HasPrefix(o.url, "http://") {
		return nil, nil, fmt.Errorf("--url is %q, expected http://HOST:PORT or https://HOST:PORT", o.url)
	} else if isSecure != (o.securityDirectory != "") {
		return nil, nil, errors.New("expected either an https --url with --security-dir, or an http --url without it")
	}
	if o.securityDirectory == "" {
		return urls, &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, nil
	}
	client, err := security.Directory(o.securityDirectory).NewHTTPClient()
	if err != nil {
		return nil, nil, fmt.Errorf("%w; --security-dir names the directory with ca.crt and http.token", err)
	}
	return urls, client, nil
}

func (o statusOptions) run(command *cobra.Command) error {
	urls, client, err := o.findNodes()
	if err != nil {
		return err
	}
	var cluster *status.Cluster
	for deadline := time.Now().Add(o.wait); ; time.Sleep(time.Second) {
		ctx, cancel := context.WithTimeout(command.Context(), statusTimeout)
		cluster, err = status.Fetch(ctx, client, urls)
		if cancel(); err == nil && cluster.IsHealthy || time.Now().After(deadline) || command.Context().Err() != nil {
			break
		}
	}
	if err != nil {
		return err
	}
	if o.isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(cluster)
	} else {
		err = cluster.WriteText(command.OutOrStdout())
	}
	if err == nil && !cluster.IsHealthy {
		return fmt.Errorf("the cluster is not healthy, as seen from %s", cluster.CollectedBy)
	}
	return err
}
