package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
)

const bucketURL = "s3://" + bucket + "/"

// cliEndpoint runs one command per request. It ignores contexts, because a process can outlast shortTimeout.
type cliEndpoint struct {
	binary      string
	environment []string
}

func (c *cluster) newCLI() *cliEndpoint { return &cliEndpoint{c.binary, c.getClientEnvironment("")} }

// cliEntry is a line of `stat --json` or `ls --json`.
type cliEntry struct {
	Path, ETag string
	Size       int64
	Attributes map[string]string
}

func (e *cliEndpoint) runCommand(input []byte, arguments ...string) ([]byte, error) {
	command := exec.Command(e.binary, arguments...)
	command.Env = e.environment
	return runCommand(command, input)
}

func (e *cliEndpoint) readKey(_ context.Context, name string, _, _ int64) (string, answer, error) {
	operation := []string{"cat", "stat"}[rand.N(2)]
	output, err := e.runCommand(nil, operation, "--json", bucketURL+name)
	switch {
	case hasMessage(err, "NoSuchKey"):
		return operation, answer{}, nil
	case hasMessage(err, "VersionChanged"):
		return operation, answer{}, errOpenFileReplaced
	case err != nil || operation == "cat":
		return operation, newContentAnswer(output), err
	}
	var entry cliEntry
	err = json.Unmarshal(output, &entry)
	return operation, answer{etag: entry.ETag, size: entry.Size, seedText: entry.Attributes[seedHeader], hasAttributes: true}, err
}

// listPages reports the listing as one page, because the command hides its requests.
func (e *cliEndpoint) listPages(_ context.Context, prefix, delimiter string, _ int, visit func(*page)) error {
	p := &page{previousStart: getTime(), delimiter: delimiter, isLast: true}
	output, err := e.runCommand(nil, "ls", "--json", fmt.Sprint("--recursive=", delimiter == ""), bucketURL+prefix)
	for line := range bytes.Lines(output) {
		var entry cliEntry
		err = errors.Join(err, json.Unmarshal(line, &entry))
		p.names = append(p.names, strings.TrimPrefix(entry.Path, bucketURL))
		p.answers = append(p.answers, answer{etag: entry.ETag, size: entry.Size})
	}
	p.interval = interval{p.previousStart, getTime()}
	if err == nil {
		visit(p)
	}
	return err
}

func (e *cliEndpoint) putObject(_ context.Context, name string, data []byte, _ uint64) error {
	_, err := e.runCommand(data, "cp", "-", bucketURL+name)
	return err
}

func (e *cliEndpoint) copyObject(_ context.Context, name, sourceName string) error {
	_, err := e.runCommand(nil, "cp", bucketURL+sourceName, bucketURL+name)
	return err
}

func (e *cliEndpoint) deleteObject(_ context.Context, name string) error {
	_, err := e.runCommand(nil, "rm", bucketURL+name)
	if hasMessage(err, "NoSuchKey") {
		return fmt.Errorf("%w: NoSuchKey", errNotApplied)
	}
	return err
}
