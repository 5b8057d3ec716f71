"""A first server with an empty disk does not wait for seeds that `join` gives by host name, and serves fresh empty
answers.

Promises: docs/guarantees.md (a node with an empty disk catches up before it answers), docs/guarantees.md,
docs/protocol.md.
Trigger: the first server still has `bootstrap`, loses its disk, and starts on a healthy network. `join` has a host
name, as in configuration.md. --control gives the same seed by its IP address.
Expected: no fresh answer until it has the peer's route.
Got: it founds a cluster at once, and says for about 0.5 s that the running app has no instance.
"""

# case: fixed K120

import subprocess

from disks import lose_disk_and_table
from harness import GOSSIP_PORT, IS_CONTROL, Fleet, make_upsert, report_result
from polling import sample_values

with Fleet(2) as fleet:
    first, peer = fleet.nodes
    hosts_file = fleet.directory / "hosts"
    hosts_file.write_text(f"{peer.ip} seed.test\n")
    subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"], check=True)
    peer.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)

    lose_disk_and_table(first)
    first.extra_arguments = [f"--join={peer.ip if IS_CONTROL else 'seed.test'}:{GOSSIP_PORT}"]
    first.start(seeds=[], bootstrap=True)
    samples = sample_values(lambda: first.get_route_ids("web"), 4, 0.002)
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "the first server joins")
report_result(any(routes == [] for _, routes in samples), f"fresh routes by seconds since the start: {samples}")
