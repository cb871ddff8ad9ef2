"""A plain gRPC client of the control API (docs/control-api.md), which never retries."""

import ctypes
import functools
import random
import subprocess
import time
import tomllib
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import grpc
from google.protobuf import descriptor_pb2, message_factory

PROTO_DIRECTORY = Path(__file__).parents[3] / "proto"
SERVICE_PATH = "/capsule.proto.Control/"
CHANNEL_OPTIONS = [
    ("grpc.ssl_target_name_override", "allocator.capsule"),
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 300),
    ("grpc.use_local_subchannel_pool", 1),
]


# gRPC 1.51 locks a mutex between connect() and its check of errno. The first contended lock of a
# process makes Abseil open a file that does not exist, and the connection then fails with ENOENT.
# This call makes that attempt now.
ctypes.CDLL("libabsl_base.so.20220623")["_ZN4absl7debian313base_internal19NominalCPUFrequencyEv"]()


@functools.cache
def load_method_types():
    """Maps each method's name to the classes of its request and its response."""
    encoding = subprocess.check_output(
        ["protoc", "--include_imports", "-o/dev/stdout", "capsule/control.proto"],
        cwd=PROTO_DIRECTORY,
    )
    files = list(descriptor_pb2.FileDescriptorSet.FromString(encoding).file)
    classes = message_factory.GetMessages(files)
    return {
        method.name: (classes[method.input_type[1:]], classes[method.output_type[1:]])
        for method in files[-1].service[0].method
    }


def make_request_id():
    """Returns a version 7 UUID."""
    time_ms = time.time_ns() // 1_000_000
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def make_spec(row_count=128, array_count=1, **fields):
    """Returns the fields of an AllocationSpec with one table."""
    return {"tables": [{"row_count": row_count, "array_count": array_count}], **fields}


@dataclass
class Result:
    """`code` is the name of a gRPC status, such as "OK" or "NOT_FOUND"."""

    code: str
    message: str = ""
    value: Any = None

    def __repr__(self):
        return f"{self.code} ({self.message})" if self.message else self.code

    @property
    def ok(self):
        return self.code == "OK"

    def get_value(self):
        assert self.ok, f"the call failed: {self}"
        return self.value


class PendingCall:
    # gRPC cancels a call whose future is garbage-collected.
    unfinished_futures = set()

    def __init__(self, future):
        self.future = future
        self.unfinished_futures.add(future)
        future.add_done_callback(self.unfinished_futures.discard)

    def is_done(self):
        return self.future.done()

    def wait_for_result(self):
        try:
            return Result("OK", value=self.future.result())
        except grpc.RpcError as error:
            return Result(error.code().name, error.details())


class ControlApi:
    """One connection to one replica. Keyword arguments are the fields of the request."""

    def __init__(self, address, profile):
        settings = tomllib.loads(Path(profile).read_text())
        self.metadata = [("authorization", f"Bearer {settings['credential']}")]
        credentials = grpc.ssl_channel_credentials(settings["ca_certificate"].encode())
        self.channel = grpc.secure_channel(f"ipv4:{address}", credentials, CHANNEL_OPTIONS)

    def start_call(self, method, timeout_s=30, **fields):
        """Returns a PendingCall. The call continues if the caller discards that."""
        request_type, response_type = load_method_types()[method]
        if "request_id" in request_type.DESCRIPTOR.fields_by_name:
            fields.setdefault("request_id", make_request_id())
        stub = self.channel.unary_unary(SERVICE_PATH + method, None, response_type.FromString)
        request = request_type(**fields).SerializeToString()
        return PendingCall(stub.future(request, timeout_s, self.metadata))

    def try_call(self, method, **fields):
        """Returns a Result."""
        return self.start_call(method, **fields).wait_for_result()

    def call(self, method, **fields):
        """Returns the response. An error fails the test."""
        return self.try_call(method, **fields).get_value()

    def open_watch(self, timeout_s=60, **fields):
        """Returns an iterator of AllocationList messages."""
        method = "WatchAllocations"
        request_type, response_type = load_method_types()[method]
        stub = self.channel.unary_stream(SERVICE_PATH + method, None, response_type.FromString)
        return stub(request_type(**fields).SerializeToString(), timeout_s, self.metadata)

    def create_allocation(self, row_count=128, array_count=1, rack=None, **spec_fields):
        if rack is not None:
            spec_fields["racks"] = {"allowed_racks": [rack]}
        spec = make_spec(row_count, array_count, **spec_fields)
        return self.call("CreateAllocation", spec=spec).allocation

    def get_allocation(self, allocation_id):
        return self.call("GetAllocation", allocation_id=allocation_id)

    def get_state(self, allocation_id):
        """Returns "SERVING", "LOST" and so on."""
        allocation = self.get_allocation(allocation_id)
        states = allocation.DESCRIPTOR.fields_by_name["state"].enum_type.values_by_number
        return states[allocation.state].name.removeprefix("ALLOCATION_STATE_")

    def list_allocations(self, **fields):
        return list(self.call("ListAllocations", **fields).allocations)

    def count_queued_requests(self):
        return sum(cell.queued_request_count for cell in self.call("GetFleetStatus").cells)
