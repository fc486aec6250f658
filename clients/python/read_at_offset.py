"""Reads one key from outside a job, at an offset or later. It needs only the schema:

    pip install grpcio-tools
    python -m grpc_tools.protoc -I crates/protocol/proto --python_out=. --grpc_python_out=. \\
        tidemark/v1/tidemark.proto
    PYTHONPATH=. python clients/python/read_at_offset.py NODE JOB/STORE/TASK KEY OFFSET

Like the `tidemark` command, it uses TIDEMARK_TOKEN_FILE and TIDEMARK_TLS_CA if they are set, and
sends a token without TLS only to loopback, unless TIDEMARK_INSECURE is true.
"""

import os
import socket
import sys
import time
from ipaddress import ip_address
from pathlib import Path

import grpc
from tidemark.v1 import tidemark_pb2 as wire
from tidemark.v1.tidemark_pb2_grpc import TidemarkStub

TIMEOUT_S = 60
Refusal = wire.Refusal
PASSING = (Refusal.NOT_PRIMARY, Refusal.BEHIND, Refusal.BUSY, Refusal.UNAVAILABLE)


def is_loopback(address: str) -> bool:
    host = address.rpartition(":")[0].strip("[]")
    return all(ip_address(found[4][0]).is_loopback for found in socket.getaddrinfo(host, None))


def call(address, **body):
    ca, token = os.environ.get("TIDEMARK_TLS_CA"), os.environ.get("TIDEMARK_TOKEN_FILE")
    options = [("grpc.max_receive_message_length", 16 << 20)]
    if ca:
        tls = grpc.ssl_channel_credentials(Path(ca).read_bytes())
        channel = grpc.secure_channel(address, tls, options)
    elif token and os.environ.get("TIDEMARK_INSECURE") != "true" and not is_loopback(address):
        sys.exit(f"refusing to send the token unencrypted to {address}: set TIDEMARK_TLS_CA")
    else:
        channel = grpc.insecure_channel(address, [*options, ("grpc.enable_http_proxy", 0)])
    metadata = [("authorization", "Bearer " + Path(token).read_text().strip())] if token else []
    with channel:
        return TidemarkStub(channel).Call(wire.Request(**body), metadata=metadata, timeout=30)


def read(node, job, store, task, key, offset):
    """Returns the offset that was read at, and the value or None. Any node says where to ask."""
    wanted = wire.StoreRead(store=store, at_least=offset, keys=[key])
    request = wire.Read(job=job, task=task, stores=[wanted], wait_ms=5000)
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        primary = call(node, locate=wire.Locate(job=job, task=task)).route.primary
        reply = call(primary or node, read=request)
        if reply.HasField("answers"):
            answer = reply.answers.stores[0]
            lookup = answer.lookups[0]
            return answer.offset, lookup.value if lookup.HasField("value") else None
        if reply.refusal.reason not in PASSING or time.monotonic() > deadline:
            sys.exit(reply.refusal.message)
        time.sleep(0.1)


if __name__ == "__main__":
    node, partition, key, offset = sys.argv[1:]
    job, store, task = partition.split("/")
    offset, value = read(node, job, store, int(task), key.encode(), int(offset))
    print(f"at offset {offset}: {value!r}")
