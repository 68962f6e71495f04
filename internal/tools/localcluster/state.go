package localcluster

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"al.essio.dev/pkg/shellescape"
	"github.com/google/renameio/v2"
)

// savedState is what a later cluster on the same data directory reuses.
type savedState struct {
	AccessKeyID string `json:"access_key_id"`
	Secret      string `json:"secret"`
	isNew       bool
}

func (c *Cluster) getStatePath() string {
	return filepath.Join(c.options.DataDirectory, "cluster.json")
}

// EnvironmentPath returns the path of the file that WriteEnvironment writes.
func (c *Cluster) EnvironmentPath() string {
	return filepath.Join(c.options.DataDirectory, "cluster.env")
}

// openDataDirectory creates and locks the data directory, removes a stale cluster.env, and loads the saved state.
func (c *Cluster) openDataDirectory() (state savedState, err error) {
	directory := c.options.DataDirectory
	if err := os.MkdirAll(filepath.Join(directory, "logs"), 0o700); err != nil {
		return state, err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return state, err
	}
	c.locks = append(c.locks, lock)
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return state, fmt.Errorf("--data-dir %s is in use by another cluster: %w", directory, err)
	}
	if err := os.Remove(c.EnvironmentPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return state, err
	}
	data, err := os.ReadFile(c.getStatePath())
	if errors.Is(err, fs.ErrNotExist) {
		return savedState{AccessKeyID: "ringcache", Secret: rand.Text(), isNew: true}, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &state)
	}
	if err != nil {
		return state, fmt.Errorf("%s: %w", c.getStatePath(), err)
	}
	return state, nil
}

func (c *Cluster) saveState(state savedState) error {
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.getStatePath(), data, 0o600)
}

// getCredentialEnvironment returns the variables that every process of the cluster needs.
func (c *Cluster) getCredentialEnvironment() []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + c.AccessKeyID,
		"AWS_SECRET_ACCESS_KEY=" + c.Secret,
		"AWS_SESSION_TOKEN=",
		"AWS_REGION=" + Region,
		"AWS_DEFAULT_REGION=" + Region,
		"AWS_EC2_METADATA_DISABLED=true",
	}
}

// Environment returns the NAME=value pairs with which clients and every subcommand reach the cluster.
func (c *Cluster) Environment() []string {
	join := func(getField func(*Worker) string) string { return strings.Join(c.mapWorkers(getField), ",") }
	environment := append(c.getCredentialEnvironment(),
		"AWS_ENDPOINT_URL="+c.Workers[0].S3Endpoint,
		"RINGCACHE_S3_ENDPOINTS="+strings.Join(c.S3Endpoints(), ","),
		"RINGCACHE_ENDPOINTS="+strings.Join(c.NativeAddresses(), ","),
		"RINGCACHE_ADMIN_ENDPOINTS="+strings.Join(c.AdminEndpoints(), ","),
		"RINGCACHE_STORE_ENDPOINT="+c.StoreEndpoint,
		"RINGCACHE_BUCKET="+c.Bucket,
		"RINGCACHE_WORKER_PIDS="+join(func(w *Worker) string { return strconv.Itoa(w.PID()) }),
	)
	if c.Emulator != nil {
		environment = append(environment, "RINGCACHE_STORE_PID="+strconv.Itoa(c.Emulator.PID()))
	}
	for _, variable := range c.options.ClientEnvironment {
		environment = append(environment, variable, exportedPrefix+variable)
	}
	return environment
}

// exportedPrefix starts the name of the copy of each variable of Options.ClientEnvironment. The copy tells a value that a
// shell has from a cluster.env from one that the user has set. A cluster overrides the other variables for its processes.
const exportedPrefix = "RINGCACHE_EXPORTED_"

// UnsetClientEnvironment removes the Options.ClientEnvironment of earlier clusters from the environment of this process.
// The processes of a new cluster would take those variables for their own settings.
func UnsetClientEnvironment() (err error) {
	for _, variable := range os.Environ() {
		copied, isCopy := strings.CutPrefix(variable, exportedPrefix)
		if name, value, _ := strings.Cut(copied, "="); isCopy && os.Getenv(name) == value {
			err = errors.Join(err, os.Unsetenv(name))
		}
	}
	return err
}

// WriteEnvironment atomically writes Environment as a file that a shell can source.
func (c *Cluster) WriteEnvironment() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var script strings.Builder
	for _, variable := range c.Environment() {
		name, value, _ := strings.Cut(variable, "=")
		if value == "" {
			fmt.Fprintf(&script, "unset %s\n", name)
		} else {
			fmt.Fprintf(&script, "export %s=%s\n", name, shellescape.Quote(value))
		}
	}
	return renameio.WriteFile(c.EnvironmentPath(), []byte(script.String()), 0o600)
}
