package library

import (
	"errors"
	"fmt"
	"runtime/pprof"
	"testing"
	"time"

	"zroute"
)

func TestPolicy(t *testing.T) {
	founder := startAgent(t, "nrt-1", nil)
	canary, sleeper := createRow("canary", "10.0.0.2:80", "v2"), createRow("sleeper", "10.0.0.3:80", "v1")
	canary.Hosts, canary.Ports = []string{"*.example.org", "shared.test"}, map[string]int{"grpc": 9000}
	sleeper.App, sleeper.State, sleeper.Hosts = "blog", "suspended", []string{"shared.test"}
	founder.writeRows(createRow("near", "10.0.0.1:80", "v1"), sleeper)
	startAgent(t, "syd-1", founder).writeRows(canary)
	table := founder.openTable(2)

	t.Run("hosts resolve without allocation", func(t *testing.T) {
		for host, expected := range map[string]error{"example.org": zroute.ErrNoRoute, "shared.test": zroute.ErrHostConflict} {
			if app, err := table.ResolveHost(host); err != expected || app != "" {
				t.Errorf("%s gave %q and %v, expected %v", host, app, err, expected)
			}
		}
		allocationCount := testing.AllocsPerRun(100, func() {
			app, err := table.AppendApp(make([]byte, 0, 63), "WWW.example.org:443")
			checkError(t, err)
			_, err = table.PickNext(string(app), zroute.Query{Regions: []string{"syd"}, Port: "grpc", Split: "release:v2:5"}, nil)
			checkError(t, err)
		})
		if allocationCount != 0 {
			t.Errorf("a resolution and a pick allocated %v times", allocationCount)
		}
	})

	t.Run("queries select regions, ports, pools and sides", func(t *testing.T) {
		for _, test := range []struct {
			query    zroute.Query
			expected string
		}{
			{zroute.Query{Regions: []string{"ams", "syd"}}, "map[10.0.0.2:80:true]"},
			{zroute.Query{Regions: []string{}}, "map[]"},
			{zroute.Query{Port: "grpc", Key: "user", Metadata: map[string]string{"zone": "a"}}, "map[10.0.0.2:9000:true]"},
			{zroute.Query{Split: "release:v2:100"}, "map[10.0.0.2:80:true]"},
			{zroute.Query{AvoidOverdue: true, MinRoutes: 1}, "map[10.0.0.1:80:true]"},
			{zroute.Query{MinRoutes: 2}, "map[10.0.0.1:80:true 10.0.0.2:80:true]"},
		} {
			addresses := map[string]bool{}
			for range 100 {
				if route, err := table.PickNext("web", test.query, nil); err != zroute.ErrNoRoute {
					checkError(t, err)
					addresses[route.Address().String()] = true
				}
			}
			if actual := fmt.Sprint(addresses); actual != test.expected {
				t.Errorf("%+v picked %s, expected %s", test.query, actual, test.expected)
			}
		}
		if _, err := table.PickNext("web", zroute.Query{Split: "release"}, nil); !errors.Is(err, zroute.ErrArgument) {
			t.Errorf("a malformed split returned %v", err)
		}
	})

	t.Run("a wait ends when the suspended instance runs", func(t *testing.T) {
		route, err := table.PickNext("blog", zroute.Query{Startable: true, Key: "blog"}, nil)
		if err != nil || route.ID() != "sleeper" || !route.IsSuspended() {
			t.Errorf("the startable pick returned %q and %v", route.ID(), err)
		}
		if err := table.WaitForRoute("blog", zroute.Query{}, 50*time.Millisecond); err != zroute.ErrNoRoute {
			t.Errorf("the wait for a suspended app returned %v", err)
		}
		result := make(chan error)
		go func() { result <- table.WaitForRoute("blog", zroute.Query{}, timeout) }()
		sleeper.State = "running"
		founder.writeRows(sleeper)
		checkError(t, <-result)
	})

	// K1016: each caller held a thread.
	t.Run("waiting callers share a bounded number of threads", func(t *testing.T) {
		const callerCount, appCount, maxThreadCount = 3000, 300, 500
		results := make(chan error, callerCount)
		var rows []row
		for index := range callerCount {
			app := fmt.Sprintf("late-%d", index%appCount)
			go func() { results <- table.WaitForRoute(app, zroute.Query{}, timeout) }()
			if index < appCount {
				rows = append(rows, createRow(app, "10.0.0.4:80", "v1"))
				rows[index].App = app
			}
		}
		time.Sleep(2 * time.Second)
		if len(results) > 0 {
			t.Errorf("a wait for an app without rows returned %v", <-results)
			return
		}
		founder.writeRows(rows...)
		for range callerCount {
			checkError(t, <-results)
		}
		if count := pprof.Lookup("threadcreate").Count(); count > maxThreadCount {
			t.Errorf("the process has created %d threads, expected at most %d", count, maxThreadCount)
		}
	})
}
