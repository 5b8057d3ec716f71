"""An HTTP/1.1 and gRPC backend that answers every request with the address and port at which it was reached.

It listens on PORTS of every loopback address, so one process stands for any number of instances.
The path /close ends the connection after the response, as a server without keep-alive does. /delay/N waits N ms.
"""

import asyncio
import resource
import socket

PORTS = range(9000, 9040)
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 4, 6, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4


def encode_frame(frame_type, flags, stream_id, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([frame_type, flags]) + stream_id.to_bytes(4, "big") + payload


def encode_header(name, value):
    return bytes([0, len(name)]) + name + bytes([len(value)]) + value


class BackendProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport, self.buffer, self.is_http2 = transport, b"", False
        ip, port = transport.get_extra_info("sockname")[:2]
        self.body = (f"{ip[7:]}:{port}" if ip.startswith("::ffff:") else f"[{ip}]:{port}").encode()

    def data_received(self, data):
        self.buffer += data
        if self.buffer.startswith(HTTP2_PREFACE):
            self.buffer, self.is_http2 = self.buffer[len(HTTP2_PREFACE) :], True
            self.transport.write(encode_frame(SETTINGS, 0, 0))
        while self.is_http2 and len(self.buffer) >= (end := 9 + int.from_bytes(self.buffer[:3], "big")):
            frame, self.buffer = self.buffer[:end], self.buffer[end:]
            self.handle_frame(frame[3], frame[4], int.from_bytes(frame[5:9], "big"), frame[9:])
        while not self.is_http2 and b"\r\n\r\n" in self.buffer:
            head, self.buffer = self.buffer.split(b"\r\n\r\n", 1)
            path = head.split(b" ")[1]
            if path.startswith(b"/delay/"):
                asyncio.get_running_loop().call_later(int(path[7:]) / 1000, self.send_response, False)
            else:
                self.send_response(path == b"/close")

    def handle_frame(self, frame_type, flags, stream_id, payload):
        output = b""
        if frame_type in (SETTINGS, PING) and not flags & ACK:
            output += encode_frame(frame_type, ACK, 0, payload if frame_type == PING else b"")
        if frame_type == DATA and payload:
            output += encode_frame(WINDOW_UPDATE, 0, 0, len(payload).to_bytes(4, "big"))
        if frame_type == DATA and flags & END_STREAM:
            headers = encode_header(b":status", b"200") + encode_header(b"content-type", b"application/grpc")
            output += encode_frame(HEADERS, END_HEADERS, stream_id, headers)
            output += encode_frame(DATA, 0, stream_id, len(self.body).to_bytes(5, "big") + self.body)
            output += encode_frame(HEADERS, END_HEADERS | END_STREAM, stream_id, encode_header(b"grpc-status", b"0"))
        self.transport.write(output)

    def send_response(self, closes_connection):
        header = b"Connection: close\r\n" if closes_connection else b""
        self.transport.write(b"HTTP/1.1 200 OK\r\n%sContent-Length: %d\r\n\r\n%s" % (header, len(self.body), self.body))
        if closes_connection:
            self.transport.close()


class AbortingProtocol(BackendProtocol):
    """Closes the connection on a request for /abort, and appends its local address to `deliveries`."""

    deliveries = []

    def data_received(self, data):
        if b" /abort " in data:
            self.deliveries.append(self.transport.get_extra_info("sockname"))
            self.transport.close()
        else:
            super().data_received(data)


async def serve_ports():
    for port in PORTS:
        listener = socket.create_server(("::", port), family=socket.AF_INET6, dualstack_ipv6=True, backlog=4096)
        await asyncio.get_running_loop().create_server(BackendProtocol, sock=listener, backlog=4096)
    print("listening", flush=True)
    await asyncio.Event().wait()


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(serve_ports())
