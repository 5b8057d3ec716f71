"""A follower refuses the self-signed certificate that `openssl req -x509` creates, with an internal error name.

Promise: docs/followers.md: `api.pem` has a certificate chain for the upstream's name and its key, and
`upstream-ca-file` the certificates to trust.
Trigger: the agent's certificate is self-signed with OpenSSL's defaults, and is the follower's `upstream-ca-file`.
Expected: the follower connects, as Python's `ssl` does, or its warning says what the certificate needs.
Got: it never becomes ready, and reports `Other(OtherError(CaUsedAsEndEntity))`.
--control adds `basicConstraints=critical,CA:FALSE`.
"""

# case: fixed K1078

import http.client
import ssl
import subprocess

from harness import API_PORT, IS_CONTROL, ZROUTE, Fleet, Node, report_result
from polling import is_true_within

fleet = Fleet(1)
upstream = fleet.nodes[0]
key_path, certificate_path, pem_path = (fleet.directory / name for name in ("api.key", "api.crt", "api.pem"))
command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key_path, "-out", certificate_path]
command += ["-subj", "/CN=agent", "-addext", f"subjectAltName=IP:{upstream.ip}"]
command += ["-addext", "basicConstraints=critical,CA:FALSE"] if IS_CONTROL else []
subprocess.run(command, check=True, capture_output=True)
pem_path.touch(mode=0o600)
pem_path.write_text(certificate_path.read_text() + key_path.read_text())
upstream.extra_arguments += ["--api-tls-file", str(pem_path)]

with fleet:
    context = ssl.create_default_context(cafile=certificate_path)
    connection = http.client.HTTPSConnection(upstream.ip, API_PORT, context=context, timeout=10)
    connection.request("GET", "/v1/ready")
    assert connection.getresponse().status == 200, "the agent does not serve TLS"

    follower = Node(fleet, "follower", "", "127.2.0.1")
    arguments = [f"--upstream={upstream.ip}:{API_PORT}", f"--upstream-ca-file={certificate_path}"]
    arguments += [f"--table-path={follower.table_path}", f"--api-addr={follower.ip}:{API_PORT}"]
    with open(follower.log_path, "ab") as log:
        subprocess.Popen([ZROUTE, "follow", *arguments], stderr=log)
    is_ready = is_true_within(follower.is_ready, 5)
    warnings = follower.get_json("/v1/status")["warnings"]
    assert is_ready or warnings, "the follower is not ready and has no warning"
    report_result(not is_ready and "OtherError" in str(warnings), f"ready {is_ready}, warnings {warnings}")
