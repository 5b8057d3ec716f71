package library

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// An example makes one request with a key, and returns the instance's id and whether the route was stale.
type example func(key string) (id string, isStale bool, err error)

func startGoProxy(t *testing.T, tablePath string) string {
	command := exec.Command("zroute-go-proxy", "-domain", "example", "-table-path", tablePath, "-listen-addr", "127.0.0.1:0")
	output, err := command.StdoutPipe()
	checkError(t, err)
	startProcess(t, command)
	var address string
	_, err = fmt.Fscanf(output, "listening on %s\n", &address)
	checkError(t, err)
	return address
}

func sendRequest(address string, header http.Header) (id string, isStale bool, err error) {
	// The instance appends the body to its id, so a retry that lost the body fails.
	request, err := http.NewRequest(http.MethodPost, "http://"+address, strings.NewReader(" body"))
	if err != nil {
		return "", false, err
	}
	request.Host, request.Header = "web.example", header
	response, err := client.Do(request)
	if err != nil {
		return "", false, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	id, hasBody := strings.CutSuffix(string(body), " body")
	if err != nil || !hasBody {
		return "", false, fmt.Errorf("%s: %q, %v", response.Status, body, err)
	}
	return id, response.Header.Get("X-Zroute-Stale") == "true", nil
}

func startCProgram(t *testing.T, arguments ...string) example {
	command := exec.Command("zroute-connect", arguments...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	checkError(t, err)
	output, err := command.StdoutPipe()
	checkError(t, err)
	startProcess(t, command)
	var mutex sync.Mutex
	lines := bufio.NewScanner(output)
	return func(key string) (string, bool, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if _, err := fmt.Fprintln(input, key); err != nil || !lines.Scan() || strings.HasPrefix(lines.Text(), "error") {
			return "", false, fmt.Errorf("output %q, %v", lines.Text(), err)
		}
		return strings.Fields(lines.Text())[0], strings.HasSuffix(lines.Text(), "(stale)"), nil
	}
}

func startInstance(t *testing.T, owner *agent, id, release string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		fmt.Fprintf(writer, "%s%s", id, body)
	}))
	t.Cleanup(server.Close)
	owner.writeRows(createRow(id, server.Listener.Addr().String(), release))
}

// runLoad sends requests without pause, with and without a key, until the test ends. Any failure fails the test.
func runLoad(t *testing.T, name string, send example) {
	var isDone atomic.Bool
	result := make(chan error)
	requestCount := 0
	go func() {
		var err error
		for ; err == nil && !isDone.Load(); requestCount++ {
			_, _, err = send([]string{"", fmt.Sprint(requestCount)}[requestCount%2])
		}
		result <- err
	}()
	t.Cleanup(func() {
		isDone.Store(true)
		if err := <-result; err != nil {
			t.Errorf("%s: request %d failed: %v", name, requestCount, err)
		}
		t.Logf("%s sent %d requests", name, requestCount)
	})
}

func TestExamplesLoseNoRequestInARestartAndAFailover(t *testing.T) {
	local := startAgent(t, "nrt-1", nil)
	near, far := startAgent(t, "nrt-2", local), startAgent(t, "syd-1", local)
	startInstance(t, near, "near-a", "v1")
	startInstance(t, near, "near-b", "v2")
	startInstance(t, far, "far", "v1")
	// Port 1 refuses connections, so a third of the requests need a retry.
	near.writeRows(createRow("crashed", "127.0.0.1:1", "v1"))
	local.openTable(4)

	address := startGoProxy(t, local.status.TablePath)
	foreignRequest, err := http.NewRequest(http.MethodGet, "http://"+address, nil)
	checkError(t, err)
	foreignRequest.Host = "web.acme.example"
	response, err := client.Do(foreignRequest)
	checkError(t, err)
	response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("host %s got %s, expected status 400", foreignRequest.Host, response.Status)
	}
	examples := map[string]example{
		"Go": func(key string) (string, bool, error) {
			return sendRequest(address, http.Header{"Cookie": {"session=" + key}})
		},
		"C": startCProgram(t, local.status.TablePath, "web"),
	}
	for name, send := range examples {
		runLoad(t, name, send)
	}
	listAnswers := func(send example) (answers string) {
		for user := range 40 {
			id, isStale, err := send(fmt.Sprint("user-", user))
			checkError(t, err)
			answers += fmt.Sprintf("%s %t, ", id, isStale)
		}
		return answers
	}
	waitForAnswers := func(description, expected string) {
		for name, send := range examples {
			waitUntil(t, name+" routes "+description, func() bool { return listAnswers(send) == expected })
		}
	}

	answers := listAnswers(examples["Go"])
	if !strings.Contains(answers, "near-a false") || !strings.Contains(answers, "near-b false") || strings.Contains(answers, "far") {
		t.Fatalf("the keys went to %s", answers)
	}
	waitForAnswers("each key to the same instance", answers)
	for header, expected := range map[[2]string]string{
		{"X-Zroute-Region", "syd"}: "far", {"X-Zroute-Instance", "near-a"}: "near-a", {"X-Zroute-Release", "v2"}: "near-b",
	} {
		if id, _, err := sendRequest(address, http.Header{header[0]: {header[1]}}); id != expected {
			t.Errorf("%v reached %q (%v), expected %s", header, id, err, expected)
		}
	}
	if id, _, err := startCProgram(t, local.status.TablePath, "web", "v2")(""); id != "near-b" {
		t.Errorf("release v2 reached %q (%v), expected near-b", id, err)
	}

	killProcess(local.command)
	waitForAnswers("by last known routes", strings.ReplaceAll(answers, "false", "true"))
	local.start()
	waitForAnswers("as before the restart", answers)
	killProcess(near.command)
	waitForAnswers("to the next region", strings.Repeat("far false, ", 40))
}
