"""A closed Go table can keep its thread, descriptor and mapping for the life of the process.

Promise: LIB-10 and bindings/go/table.go: "The table is unmapped by the next garbage collection after the last call."
Trigger: a program opens and closes the table 20 times, as on reloads, and each time keeps a short string. No fault.
Expected: after garbage collections, no thread table-watcher is left.
Got: many are left. Each polls the path every 25 ms, and holds 3 GiB of address space.
Cause: bindings/go/table.go:39. `mapping` has 8 bytes and no pointer, so Go's tiny allocator puts it in one block with
other small objects, and runtime.AddCleanup does not run while any of those is reachable.
--control keeps no string.
"""

# case: fixed K1126

import subprocess

from harness import IS_CONTROL, SOURCE_DIRECTORY, Fleet, report_result
from inspection import list_thread_names
from library_client import build_go_program
from polling import is_true_within

SOURCE = """package main

import ("fmt"; "os"; "runtime"; "time"; "zroute")

var names []string

func main() {
    for index := range 20 {
        table, err := zroute.Open(os.Args[1])
        if err != nil { panic(err) }
        if name := fmt.Sprint("app-", index); os.Args[2] == "False" { names = append(names, name) }
        table.Close()
    }
    fmt.Println("closed")
    for range time.Tick(100 * time.Millisecond) { runtime.GC() }
}
"""


def count_watchers() -> int:
    return list(list_thread_names(process.pid).values()).count("table-watcher")


with Fleet(1) as fleet:
    source_directory = fleet.directory / "source"
    source_directory.mkdir()
    (source_directory / "main.go").write_text(SOURCE)
    (source_directory / "go.mod").write_text(
        f"module reloads\ngo 1.24\nrequire zroute v0.0.0\nreplace zroute => {SOURCE_DIRECTORY}/bindings/go\n"
    )
    arguments = [build_go_program(source_directory, fleet.directory), fleet.nodes[0].table_path, str(IS_CONTROL)]
    process = subprocess.Popen(arguments, stdout=subprocess.PIPE)
    assert process.stdout.readline(), "the program has failed"
    has_leak = not is_true_within(lambda: count_watchers() == 0, 10)
    report_result(has_leak, f"{count_watchers()} of 20 closed tables still have their thread")
