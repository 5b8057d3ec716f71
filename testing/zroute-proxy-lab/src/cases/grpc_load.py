"""Make many gRPC calls at once, or open many channels, through xDS. Prints the number of successful calls."""

import argparse
import asyncio
import contextlib
import sys

import grpc
import grpc.aio

METHOD = "/example.Instance/GetName"
CALL_TIMEOUT_SECONDS = 30.0


async def make_concurrent_calls(app: str, call_count: int) -> int:
    """Serve `app` from a server that answers only after every call has reached it or has failed.

    Prints the server's address, and starts the calls after a line on standard input.
    """
    arrivals = asyncio.Semaphore(0)
    release = asyncio.Event()

    async def hold_call(_request: bytes, _context: object) -> bytes:
        arrivals.release()
        await release.wait()
        return b""

    handler: grpc.RpcMethodHandler[bytes, bytes] = grpc.unary_unary_rpc_method_handler(hold_call)
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler("example.Instance", {"GetName": handler})])
    print(f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}", flush=True)
    await server.start()
    await asyncio.to_thread(sys.stdin.readline)

    async with grpc.aio.insecure_channel(f"xds:///{app}") as channel:
        get_name: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(METHOD)

        async def make_call() -> bool:
            try:
                await get_name(b"", timeout=4 * CALL_TIMEOUT_SECONDS)
            except grpc.RpcError:
                arrivals.release()
                return False
            return True

        calls = []
        for _ in range(call_count):
            calls.append(asyncio.create_task(make_call()))
            await arrivals.acquire()
        release.set()
        success_count = sum(await asyncio.gather(*calls))
    await server.stop(None)
    return success_count


def open_channels(app_prefix: str, channel_count: int) -> int:
    """Call one app after another, and keep every channel open. Stops at the first failure."""
    with contextlib.ExitStack() as channels:
        for index in range(channel_count):
            channel = channels.enter_context(grpc.insecure_channel(f"xds:///{app_prefix}-{index}"))
            get_name: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(METHOD)
            try:
                get_name(b"", timeout=CALL_TIMEOUT_SECONDS)
            except grpc.RpcError:
                return index
    return channel_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["calls", "channels"])
    parser.add_argument("app")
    parser.add_argument("count", type=int)
    arguments = parser.parse_args()
    if arguments.mode == "calls":
        print(asyncio.run(make_concurrent_calls(arguments.app, arguments.count)), flush=True)
    else:
        print(open_channels(arguments.app, arguments.count), flush=True)


if __name__ == "__main__":
    main()
