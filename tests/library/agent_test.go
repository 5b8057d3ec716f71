// Package library tests the installed libzroute on real agents. `tests/library/run` puts the programs on the PATH.
package library

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"zroute"
)

// Only a failing test waits this long.
const timeout = 90 * time.Second

var client = &http.Client{Timeout: timeout, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

func checkError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func startProcess(t testing.TB, command *exec.Cmd) {
	t.Helper()
	checkError(t, command.Start())
	t.Cleanup(func() { killProcess(command) })
}

// The errors mean that the process has already ended, or that it was killed.
func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

type agent struct {
	t         testing.TB
	directory string
	arguments []string
	command   *exec.Cmd
	status    struct {
		ProcessID     int    `json:"process_id"`
		APIAddress    string `json:"api_address"`
		GossipAddress string `json:"gossip_address"`
		TablePath     string `json:"table_path"`
	}
}

// startAgent starts a node named REGION-NUMBER. It founds a fleet if founder is nil.
func startAgent(t testing.TB, node string, founder *agent) *agent {
	a := &agent{t: t, directory: t.TempDir()}
	checkError(t, os.WriteFile(filepath.Join(a.directory, "key"), bytes.Repeat([]byte("6f1c0a4be2d39577"), 4), 0o600))
	region, _, _ := strings.Cut(node, "-")
	a.arguments = []string{"agent", "--node", node, "--region", region, "--data-dir=data", "--key-file=key",
		"--api-addr=127.0.0.1:0", "--table-path", filepath.Join(a.directory, "table")}
	if founder == nil {
		a.arguments = append(a.arguments, "--bootstrap")
	} else {
		a.arguments = append(a.arguments, "--join", founder.status.GossipAddress)
	}
	a.status.GossipAddress = "127.0.0.1:0"
	a.start()
	return a
}

// start returns once the agent is ready.
func (a *agent) start() {
	a.command = exec.Command("zroute", append(a.arguments, "--gossip-addr", a.status.GossipAddress)...)
	a.command.Dir, a.command.Stderr = a.directory, os.Stderr
	startProcess(a.t, a.command)
	waitUntil(a.t, "the agent listens", func() bool {
		text, err := os.ReadFile(filepath.Join(a.directory, "data/agent.json"))
		return err == nil && json.Unmarshal(text, &a.status) == nil && a.status.ProcessID == a.command.Process.Pid
	})
	checkError(a.t, exec.Command("zroute", "status", "--wait=90", "--api-addr", a.status.APIAddress).Run())
}

type row struct {
	Op       string            `json:"op"`
	ID       string            `json:"id"`
	App      string            `json:"app"`
	Address  string            `json:"address"`
	State    string            `json:"state"`
	Weight   int               `json:"weight"`
	Metadata map[string]string `json:"metadata"`
	Hosts    []string          `json:"hosts,omitempty"`
	Ports    map[string]int    `json:"ports,omitempty"`
}

func createRow(id, address, release string) row {
	return row{"upsert", id, "web", address, "running", 7, map[string]string{"release": release, "zone": "a"}, nil, nil}
}

func (a *agent) writeRows(rows ...row) {
	body, err := json.Marshal(map[string]any{"changes": rows})
	checkError(a.t, err)
	response, err := client.Post("http://"+a.status.APIAddress+"/v1/transactions", "application/json", bytes.NewReader(body))
	checkError(a.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		a.t.Fatalf("the write returned %s", response.Status)
	}
}

// openTable returns once the app "web" has routeCount routes.
func (a *agent) openTable(routeCount int) *zroute.Table {
	table, err := zroute.Open(a.status.TablePath)
	checkError(a.t, err)
	waitUntil(a.t, "the routes have arrived", func() bool {
		instances, err := table.Lookup("web", zroute.Query{}, routeCount+1)
		return err == nil && len(instances) == routeCount
	})
	return table
}
