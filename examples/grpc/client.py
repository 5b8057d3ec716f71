"""Call the nearest instance of an app once for each line of standard input, and print the result.

The agent runs with --xds-addr 127.0.0.1:18000:

    echo | GRPC_XDS_BOOTSTRAP=bootstrap.json python3 client.py checkout
"""

import argparse
import sys

import grpc

CALL_TIMEOUT_SECONDS = 2.0
# gRPC applies no stop until each pending connection attempt has ended, by default after 20 s.
# An attempt's timeout is the greater of the first value and the current backoff.
CHANNEL_OPTIONS = [
    ("grpc.min_reconnect_backoff_ms", 1000),
    ("grpc.initial_reconnect_backoff_ms", 800),
    ("grpc.max_reconnect_backoff_ms", 800),
]


def main() -> None:
    parser = argparse.ArgumentParser(description="Call an app through xDS once per input line.")
    parser.add_argument("app")
    arguments = parser.parse_args()

    with grpc.insecure_channel(f"xds:///{arguments.app}", CHANNEL_OPTIONS) as channel:
        get_name: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary("/example.Instance/GetName")
        for _ in sys.stdin:
            try:
                print(get_name(b"", timeout=CALL_TIMEOUT_SECONDS).decode(), flush=True)
            except grpc.RpcError as error:
                print(f"error: {error.code().name} {error.details()!r}", flush=True)


if __name__ == "__main__":
    main()
