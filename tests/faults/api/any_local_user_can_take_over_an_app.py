"""docs/guarantees.md, Z: with the package's default `api-addr`, a local user outside every zroute group writes routes
for the whole fleet.

Expected: the user `nobody` is refused. Got: its row is a route of another owner's app on every server. The control uses
a Unix socket. The script reads only `api-addr` from packaging/zroute.toml, and moves it to its own address or
directory.
"""

# case: fixed K58

import subprocess
import sys
import time
import tomllib

from harness import API_PORT, SOURCE_DIRECTORY, ZROUTE, Fleet, make_upsert, report_result

setting = tomllib.loads((SOURCE_DIRECTORY / "packaging/zroute.toml").read_text()).get("api-addr", "127.0.0.1:7400")
addresses = ["unix:"] if "--control" in sys.argv else [setting] if isinstance(setting, str) else setting

with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.directory.chmod(0o755)
    host, socket_path = fleet.add_node("n2", "syd"), fleet.directory / "api.sock"
    listeners = [
        f"unix:{socket_path}" if address.startswith("unix:") else f"{host.ip}:{API_PORT}" for address in addresses
    ]
    subprocess.Popen(
        [
            ZROUTE,
            "agent",
            "--node=n2",
            "--region=syd",
            f"--data-dir={host.data_directory}",
            f"--key-file={fleet.key_file}",
            f"--gossip-addr={host.ip}:7401",
            f"--join={owner.ip}:7401",
            *(f"--api-addr={listener}" for listener in listeners),
        ],
        stderr=subprocess.DEVNULL,
    )
    subprocess.run([ZROUTE, "status", "--wait=30", f"--api-addr={listeners[0]}"], stdout=subprocess.DEVNULL, check=True)
    for options in ([], ["--unix-socket", socket_path]):
        subprocess.run(
            [
                "curl",
                "--silent",
                "--noproxy",
                "*",
                "--max-time",
                "5",
                *options,
                "-X",
                "PUT",
                f"http://{host.ip}:{API_PORT}/v1/instances/foreign",
                "-d",
                '{"app": "web", "address": "127.0.0.9:8080", "state": "running"}',
            ],
            user="nobody",
            group="nogroup",
            extra_groups=[],
            stdout=subprocess.DEVNULL,
        )
    time.sleep(2)
    route_ids = observer.get_route_ids("web")
    assert route_ids and "web-1" in route_ids, f"the observer has the routes {route_ids}"
report_result("foreign" in route_ids, f"another server's routes of web: {route_ids}")
