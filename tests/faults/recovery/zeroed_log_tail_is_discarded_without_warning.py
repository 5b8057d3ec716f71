"""A zeroed last block of rows.log discards dozens of acknowledged writes as "the incomplete last record", with no warning.

Promises: docs/storage.md (a dropped last frame was never acknowledged; if an earlier frame is corrupt, the agent keeps the
file as `rows.log.corrupt-HASH` and warns).
Trigger: a fleet's only server acknowledges 100 writes and a stop. The log is zeroed from a frame header near its middle to
its end, and the agent starts without its table. Zeros that begin in a payload are reported correctly.
Expected: `status` warns, so that the operator knows that writes are missing.
--control begins the zeros in that frame's payload.
"""

# case: fixed K143

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

with Fleet(1) as fleet:
    (owner,) = fleet.nodes
    log_path, frame_offsets = owner.data_directory / "rows.log", []
    owner.commit_changes([make_upsert("web-1", "web")])
    for index in range(100):
        frame_offsets.append(log_path.stat().st_size)
        owner.commit_changes([make_upsert(f"job-{index}", "job")])
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    owner.kill()
    owner.table_path.unlink()
    content = log_path.read_bytes()
    log_path.write_bytes(content[: frame_offsets[50] + (30 if IS_CONTROL else 4)].ljust(len(content), b"\0"))
    owner.start(bootstrap=True)
    wait_until(owner.is_ready, 20, "the agent is ready")
    status, routes = owner.get_json("/v1/status"), owner.get_route_ids("web")
has_warning = any("corrupt" in warning for warning in status["warnings"])
report_result(
    not has_warning, f"{status['row_count']} of 101 rows; routes of web: {routes}; warnings: {status['warnings']}"
)
