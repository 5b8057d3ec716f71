package library

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"zroute"
)

var longID = strings.Repeat("i", 63)

// startFleet returns an agent in nrt, on which "web" has the instances nrt-v1, nrt-v2 and, in syd, longID.
func startFleet(t testing.TB) (*agent, *zroute.Table) {
	founder := startAgent(t, "nrt-1", nil)
	founder.writeRows(createRow("nrt-v1", "10.0.0.1:8080", "v1"), createRow("nrt-v2", "[fdaa::2]:443", "v2"))
	startAgent(t, "syd-1", founder).writeRows(createRow(longID, "10.0.0.3:80", "v2"))
	return founder, founder.openTable(3)
}

func TestOpenNamesTheProblem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table")
	checkOpen := func(expected error) {
		if _, err := zroute.Open(path); !errors.Is(err, expected) || !strings.Contains(err.Error(), path) {
			t.Errorf("Open returned %q, expected %q and the path", err, expected)
		}
	}
	checkOpen(fs.ErrNotExist)
	checkError(t, os.WriteFile(path, []byte("another file"), 0o600))
	checkOpen(zroute.ErrFormat)
	checkError(t, os.WriteFile(path, []byte("zroutetb\xff\x00\x00\x00\x00\x00\x00\x00"), 0o600))
	checkOpen(zroute.ErrVersion)
}

func TestLibrary(t *testing.T) {
	agent, table := startFleet(t)
	releaseTwo := map[string]string{"release": "v2", "zone": "a"}

	t.Run("C interface", func(t *testing.T) {
		output, err := exec.Command("zroute-interface-test", agent.status.TablePath).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	})

	t.Run("queries select routes with all fields", func(t *testing.T) {
		for expected, query := range map[string]zroute.Query{
			"nrt-v1 nrt-1 nrt 10.0.0.1:8080 7":  {ID: "NRT-v1"},
			"nrt-v2 nrt-1 nrt [fdaa::2]:443 7":  {Metadata: releaseTwo},
			longID + " syd-1 syd 10.0.0.3:80 7": {Region: "syd", Key: "user"},
		} {
			route, err := table.PickNext("web", query, nil)
			checkError(t, err)
			actual := fmt.Sprintf("%s %s %s %s %d", route.ID(), route.Node(), route.Region(), route.Address(), route.Weight())
			if actual != expected || route.Version() == 0 {
				t.Errorf("%+v picked %s at version %d, expected %s", query, actual, route.Version(), expected)
			}
		}
		instances, err := table.Lookup("web", zroute.Query{Metadata: releaseTwo}, 8)
		if err != nil || len(instances) != 2 || instances[1].ID() != longID || !maps.Equal(instances[0].Metadata, releaseTwo) {
			t.Errorf("Lookup returned %v and %v", instances, err)
		}
	})

	t.Run("picks spread over the nearest region", func(t *testing.T) {
		counts := map[string]int{}
		for range 1000 {
			route, err := table.Pick("web")
			checkError(t, err)
			counts[route.ID()]++
		}
		if len(counts) != 2 || counts["nrt-v1"] < 350 || counts["nrt-v2"] < 350 {
			t.Errorf("counts are %v", counts)
		}
	})

	t.Run("retries follow the order of the key", func(t *testing.T) {
		for _, key := range []string{"a", "b", "c", "d", "\xff\x00"} {
			instances, err := table.Lookup("web", zroute.Query{Key: key}, 8)
			checkError(t, err)
			var failed []zroute.Route
			for route, err := table.PickNext("web", zroute.Query{Key: key}, nil); err == nil && len(failed) < 4; {
				failed = append(failed, route)
				route, err = table.PickNext("web", zroute.Query{Key: key}, failed)
			}
			if !slices.EqualFunc(failed, instances, func(a zroute.Route, b zroute.Instance) bool { return a == b.Route }) {
				t.Errorf("key %q picked %v, expected %v", key, failed, instances)
			}
		}
	})

	t.Run("bad arguments and absent routes are errors", func(t *testing.T) {
		manyFilters := map[string]string{}
		for index := range zroute.MaxMetadataFilters + 1 {
			manyFilters[fmt.Sprint(index)] = ""
		}
		pick := func(app string, query zroute.Query, excludedCount int) error {
			_, err := table.PickNext(app, query, make([]zroute.Route, excludedCount))
			return err
		}
		for index, errs := range [][2]error{
			{pick("absent", zroute.Query{}, 0), zroute.ErrNoRoute},
			{pick("", zroute.Query{}, 0), zroute.ErrNoRoute},
			{pick("web", zroute.Query{Metadata: map[string]string{"release": strings.Repeat("v", 5000)}}, 0), zroute.ErrNoRoute},
			{pick("\xff", zroute.Query{}, 0), zroute.ErrArgument},
			{pick("web", zroute.Query{Metadata: manyFilters}, 0), zroute.ErrArgument},
			{pick("web", zroute.Query{}, zroute.MaxExcludedRoutes), nil},
			{pick("web", zroute.Query{}, zroute.MaxExcludedRoutes+1), zroute.ErrArgument},
		} {
			if !errors.Is(errs[0], errs[1]) {
				t.Errorf("case %d returned %v, expected %v", index, errs[0], errs[1])
			}
		}
	})

	t.Run("picks do not allocate", func(t *testing.T) {
		app := []byte("web")
		allocationCount := testing.AllocsPerRun(100, func() {
			first, err := table.Pick(string(app))
			checkError(t, err)
			query := zroute.Query{Key: "user", Metadata: map[string]string{"release": "v2"}}
			second, err := table.PickNext(string(app), query, []zroute.Route{first})
			checkError(t, err)
			if second.Address() == first.Address() {
				t.Fatal("an excluded route was picked")
			}
		})
		if allocationCount != 0 {
			t.Errorf("two picks allocated %v times", allocationCount)
		}
	})

	t.Run("close during picks is safe and unmaps the table", func(t *testing.T) {
		countMappings := func() int {
			text, err := os.ReadFile("/proc/self/maps")
			checkError(t, err)
			return strings.Count(string(text), agent.status.TablePath)
		}
		initialCount := countMappings()
		other := agent.openTable(3)
		var group sync.WaitGroup
		for range 2 {
			group.Add(1)
			go func() {
				defer group.Done()
				for _, err := other.Pick("web"); !errors.Is(err, zroute.ErrClosed); {
					_, err = other.Pick("web")
				}
			}()
		}
		checkError(t, other.Close())
		waitUntil(t, "the table is unmapped", func() bool { runtime.GC(); return countMappings() == initialCount })
		group.Wait()
	})

	t.Run("stale answers carry the last known routes", func(t *testing.T) {
		killProcess(agent.command)
		waitUntil(t, "the table is stale", func() bool { _, err := table.Pick("web"); return err != nil })
		if route, err := table.PickNext("web", zroute.Query{Region: "syd"}, nil); err != zroute.ErrStale || route.ID() != longID {
			t.Errorf("PickNext returned %q and %v", route.ID(), err)
		}
		if instances, err := table.Lookup("web", zroute.Query{}, 8); err != zroute.ErrStale || len(instances) != 3 {
			t.Errorf("Lookup returned %d instances and %v", len(instances), err)
		}
		if _, err := table.Pick("absent"); err != zroute.ErrStaleNoRoute {
			t.Errorf("Pick returned %v", err)
		}
	})
}
