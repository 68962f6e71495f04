package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

var hasAllInterfaces = flag.Bool("all-interfaces", false, "also use a gateway, the CLI and two mounts; needs /dev/fuse")

// minDelays limits the rate of each client, by endpoint, where a request starts a process or blocks a thread, or reaches the store.
var minDelays = map[string]time.Duration{
	"cli": time.Second, "mount": 30 * time.Millisecond, strictNativeName: 30 * time.Millisecond, strictS3Name: 30 * time.Millisecond,
	"cli strict": 2 * time.Second, "mount strict": 200 * time.Millisecond, "gateway strict": 200 * time.Millisecond, "python strict": 200 * time.Millisecond,
}

// errNotApplied marks an error of a program that proves that its write was not applied.
var errNotApplied = errors.New("not applied")

// startProgram starts a ringcache command that runs until stopProcesses, and waits until checkReady succeeds.
func (c *cluster) startProgram(ctx context.Context, name, endpointName string, checkReady func() error, arguments ...string) error {
	logFile, err := os.Create(filepath.Join(c.directory, "logs", name+".log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(c.binary, arguments...)
	command.Env, command.Stderr = c.getClientEnvironment(endpointName), logFile
	if err := command.Start(); err != nil {
		return err
	}
	c.programs = append(c.programs, command)
	for deadline := getTime() + requestTimeout; checkReady() != nil; time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil || getTime() > deadline {
			return fmt.Errorf("%s is not ready: %w", name, checkReady())
		}
	}
	return nil
}

// readyName is an object that shows that a program is ready, and keeps the directory that the mount renames from.
const readyName = "sources/ready"

func (c *cluster) startMount(ctx context.Context, root, endpointName string) error {
	checkMount := func() error { _, err := os.Stat(filepath.Join(root, readyName)); return err }
	return errors.Join(os.Mkdir(root, 0o755), c.startProgram(ctx, filepath.Base(root), endpointName, checkMount, "mount", bucketURL, root))
}

func (w *workload) addProgramEndpoints(ctx context.Context, c *cluster) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	address := listener.Addr().String()
	gateway, err := newS3Endpoint(address, c.getVariable("AWS_ACCESS_KEY_ID"), c.getVariable("AWS_SECRET_ACCESS_KEY"), newTransport())
	err = errors.Join(err, w.store.putObject(ctx, readyName, []byte{0}, 0), listener.Close())
	if err != nil {
		return err
	}
	checkGateway := func() error { _, err := gateway.headObject(ctx, readyName); return err }
	err = c.startProgram(ctx, "gateway", "gateway", checkGateway, "gateway", "--listen", address)
	mount := &mountEndpoint{readRoot: filepath.Join(c.directory, "read-mount"), writeRoot: filepath.Join(c.directory, "write-mount")}
	for _, root := range []string{mount.readRoot, mount.writeRoot} {
		err = errors.Join(err, c.startMount(ctx, root, "mount"))
	}
	w.endpoints["gateway"], w.endpoints["mount"] = gateway, mount
	w.endpoints["cli"] = &cliEndpoint{c.binary, c.getClientEnvironment("cli")}
	return err
}

// runCommand returns the standard output of command, or an error with its standard error.
func runCommand(command *exec.Cmd, input []byte) ([]byte, error) {
	var messages bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(input), &messages
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, bytes.TrimSpace(messages.Bytes()))
	}
	return output, nil
}

func hasMessage(err error, text string) bool {
	return err != nil && strings.Contains(err.Error(), text)
}
