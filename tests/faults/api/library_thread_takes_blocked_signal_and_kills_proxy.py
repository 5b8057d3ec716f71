"""The thread that zroute_open starts accepts all signals, so a reload signal kills a proxy that uses signalfd.

Promise: LIB-7 and docs/libzroute.md: the library can be used in any C proxy. zroute.h names the thread and the rule
for fork, but no rule for signals.
Trigger: a single-threaded C program opens the table, then blocks SIGHUP for signalfd or sigwait, and gets SIGHUP.
No fault.
Expected: the program reads the signal, as it does without the library.
Got: the kernel delivers it to the thread table-watcher, and its default action ends the process.
Cause: crates/zroute-table/src/reader/watcher.rs:31, and waiting.rs:69, start a thread with the caller's signal mask.
--control blocks the signal before zroute_open.
"""

# case: fixed K1124

import signal
import subprocess

from harness import IS_CONTROL, Fleet, report_result
from library_client import build_c_program

SOURCE = """
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <unistd.h>
#include <zroute.h>

int main(int argument_count, char **arguments) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGHUP);
    zroute_table *table;
    if (argument_count > 2) sigprocmask(SIG_BLOCK, &signals, NULL);
    if (zroute_open(arguments[1], &table, NULL, 0) != ZROUTE_OK) return 2;
    sigprocmask(SIG_BLOCK, &signals, NULL);
    const int descriptor = signalfd(-1, &signals, 0);
    sleep(1);
    puts("ready");
    fflush(stdout);
    struct signalfd_siginfo info;
    return read(descriptor, &info, sizeof info) == sizeof info ? 0 : 2;
}
"""

with Fleet(1) as fleet:
    (source_path := fleet.directory / "proxy.c").write_text(SOURCE)
    arguments = [build_c_program(source_path, fleet.directory), fleet.nodes[0].table_path, *["early"] * IS_CONTROL]
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    process = subprocess.Popen(arguments, stdout=subprocess.PIPE)
    assert process.stdout.readline(), "the program did not open the table"
    process.send_signal(signal.SIGHUP)
    status = process.wait(30)

assert status in (0, -signal.SIGHUP), f"the program exits with {status}"
report_result(status != 0, "SIGHUP has killed the program" if status else "the program has read SIGHUP")
