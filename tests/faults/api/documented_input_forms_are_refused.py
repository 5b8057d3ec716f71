"""Forms of settings and change files that the documents allow are refused or misread.

Promises: docs/configuration.md (paths are relative to the config file), docs/cli.md, docs/configuration.md (an empty
variable is unset), docs/cli.md (field names in any letter case, `null` for absent), docs/configuration.md (a secret
file that turns invalid leaves the loaded secret in use, with a warning).
--control uses the plain form of each input.
Expected: the result of the plain form. Got: `unix:api.sock` is created in the working directory, the commands exit with
2, and a read token file that gets the write token's content revokes all write access without a warning.
"""

# case: fixed K82

import json
import os
import subprocess
import time

from harness import API_PORT, IS_CONTROL, ZROUTE, Fleet, make_upsert, report_result, wait_until

failures = []
with Fleet(1) as fleet:
    node = fleet.nodes[0]
    for plain, variant in [
        ({"check": {"type": "tcp"}}, {"Check": {"Type": "tcp"}}),
        ({"check": {"type": "tcp"}}, {"check": {"type": "tcp", "interval_seconds": None}}),
        ({"metadata": {}}, {"metadata": {"release": None}}),
    ]:
        if node.run_cli(
            "apply", "-", input=json.dumps(make_upsert("web-1", "web", **(plain if IS_CONTROL else variant)))
        ).returncode:
            failures.append(f"apply refuses {json.dumps(variant)}")

    directory, working_directory = fleet.directory, fleet.directory / "working"
    working_directory.mkdir()
    config_path, socket_path = directory / "zroute.toml", directory / "api.sock"
    (directory / "write.token").write_text("w" * 20)
    (directory / "read.token").write_text("r" * 20)
    config_path.write_text(
        'node = "other"\nregion = "nrt"\ndata-dir = "other"\nkey-file = "cluster.key"\nbootstrap = true\n'
        'gossip-addr = "127.0.0.1:0"\napi-token-file = "write.token"\napi-read-token-file = "read.token"\n'
        f'api-addr = ["unix:{socket_path if IS_CONTROL else socket_path.name}", "127.0.0.1:{API_PORT}"]\n'
    )
    agent = subprocess.Popen(
        [ZROUTE, "agent", "--config", config_path], cwd=working_directory, stderr=subprocess.DEVNULL
    )

    def run_with_token(*arguments):
        return subprocess.run(
            [ZROUTE, *arguments, "--api-token-file", directory / "write.token"], capture_output=True, text=True
        )

    wait_until(lambda: run_with_token("status").returncode == 0, 30)
    if not socket_path.exists():
        failures.append(
            f"the socket is not beside the config file; the working directory has {os.listdir(working_directory)}"
        )
    (directory / "read.token").write_text(("x" if IS_CONTROL else "w") * 20)
    time.sleep(4)
    if run_with_token("undrain").returncode and "token" not in run_with_token("status").stdout:
        failures.append("equal tokens are loaded: writes are refused and status has no warning")
    agent.terminate()
    agent.wait()
    # `config check` must refuse equal tokens, whatever the variables are.
    (directory / "read.token").write_text("r" * 20)

    for variable, arguments in [
        ("ZROUTE_CONFIG", ["config", "check", config_path]),
        ("ZROUTE_API_TOKEN_FILE", ["status", "--api-addr", f"{node.ip}:{API_PORT}"]),
    ]:
        if subprocess.run(
            [ZROUTE, *arguments], env=os.environ | ({} if IS_CONTROL else {variable: ""}), capture_output=True
        ).returncode:
            failures.append(f"an empty {variable} is an error")
report_result(bool(failures), "; ".join(failures) or "every form is accepted")
