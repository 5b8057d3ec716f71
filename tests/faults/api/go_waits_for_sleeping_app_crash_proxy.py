"""Requests that are held for one sleeping app, as the recipe prescribes, end a Go proxy with a fatal error.

Promise: docs/recipes.md#scale-to-zero ("hold the request in wait_for_route"), LIB-9, and BRIEF-10 and BRIEF-12: a proxy
has 50,000 requests a second, and one app must not take it down.
Trigger: 10,000 goroutines are in Table.WaitForRoute at once, as after 0.2 s at that rate. No fault. The call takes no
context, so a request whose client has left also keeps its thread until the timeout.
Expected: all return when the instance runs.
Got: "fatal error: thread exhaustion", which cannot be recovered from, and ends the requests of all apps.
Cause: bindings/go/table.go:139 blocks in cgo, which takes one thread for each caller, and Go ends at 10,000 threads.
By default the script scales that limit and the callers by 1/20. --full uses Go's own limit, and 10,000 process ids.
--control has as many goroutines, which wait for one call of WaitForRoute.
"""

# case: fixed K1122

import subprocess
import sys
import time

from harness import IS_CONTROL, SOURCE_DIRECTORY, Fleet, make_upsert, report_result
from library_client import build_go_program

THREAD_LIMIT = 10_000 if "--full" in sys.argv else 500
SOURCE = """package main

import ("fmt"; "os"; "runtime/debug"; "sync"; "time"; "zroute")

func main() {
    debug.SetMaxThreads(THREAD_LIMIT)
    table, err := zroute.Open(os.Args[1])
    if err != nil { panic(err) }
    waitForRoute := func() error { return table.WaitForRoute("web", zroute.Query{}, time.Minute) }
    if os.Args[2] == "True" { waitForRoute = sync.OnceValue(waitForRoute) }
    var started, finished sync.WaitGroup
    for range THREAD_LIMIT + THREAD_LIMIT/10 {
        started.Add(1)
        finished.Add(1)
        go func() {
            started.Done()
            if err := waitForRoute(); err != nil { panic(err) }
            finished.Done()
        }()
    }
    started.Wait()
    fmt.Println("waiting")
    finished.Wait()
}
"""

with Fleet(1) as fleet:
    (node,) = fleet.nodes
    source_directory = fleet.directory / "source"
    source_directory.mkdir()
    (source_directory / "main.go").write_text(SOURCE.replace("THREAD_LIMIT", str(THREAD_LIMIT)))
    (source_directory / "go.mod").write_text(
        f"module waits\ngo 1.24\nrequire zroute v0.0.0\nreplace zroute => {SOURCE_DIRECTORY}/bindings/go\n"
    )
    program, error_path = build_go_program(source_directory, fleet.directory), fleet.directory / "stderr"
    node.commit_changes([make_upsert("a", "web", "suspended")])
    with open(error_path, "w") as error_file:
        arguments = [program, node.table_path, str(IS_CONTROL)]
        process = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=error_file, env={"GOTRACEBACK": "none"})
    process.stdout.readline()
    time.sleep(2)
    node.commit_changes([make_upsert("a", "web")])
    status, errors = process.wait(60), error_path.read_text().splitlines()[:2]

assert status == 0 or "fatal error: thread exhaustion" in errors, errors
report_result(status != 0, f"the program exits with {status} and {errors}")
