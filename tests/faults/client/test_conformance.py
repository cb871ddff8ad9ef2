"""The same cases through every binding, on UDP, on lanes and through an agent. Go stands for C too.

Each binding has a program, whose argument is the source of the capsule for "call". It reads lines
of an operation, a text and a number, and prints each result, or "error" and the gRPC status code.
"""

import os
import sys
import threading

from harness import get_program_path, start_fleet, start_process, wait_until
from harness.go_programs import build_go_program
from harness.tenant_hosts import has_lane

import capsule

CAPSULE_SOURCE = ".array counts\n.argument index\n.result total\nadd_fetch total, counts[index], 1"
INVALID_ARGUMENT, OUT_OF_RANGE, DATA_LOSS = "error 3", "error 11", "error 15"

# The line and the expected output. "put" writes the text, repeated that many times.
CASES = [
    *[("call - 1", str(total)) for total in range(1, 101)],
    ("call - 16", OUT_OF_RANGE),
    ("call - 1", "101"),
    ("get small 0", "absent"),
    ("put small 2", "ok"),
    *[("get small 0", "=smallsmall")] * 5,
    ("put small 1", "ok"),
    ("get small 0", "=small"),
    ("invalidate small 0", "ok"),
    ("get small 0", "=small"),
    ("delete small 0", "ok"),
    ("get small 0", "absent"),
    ("put empty 0", "ok"),
    ("get empty 0", "="),
    ("put wide 200", "ok"),
    *[("get wide 0", "=" + "wide" * 200)] * 5,
    ("put huge 262144", "ok"),
    ("get huge 0", "=" + "huge" * 262144),
    ("put huge 262145", INVALID_ARGUMENT),
    (f"get {'k' * 2000} 0", INVALID_ARGUMENT),
    ("add key 3", "3"),
    ("add key 4", "7"),
    ("add key 0", "7"),
    (f"add {'k' * 2000} 1", INVALID_ARGUMENT),
    *[("route payload 7", "PAYLOAD")] * 2,
    (f"route {'p' * 1000} 8", "P" * 1000),
    (f"route {'p' * 2000} 8", INVALID_ARGUMENT),
]

PYTHON_SOURCE = """
import asyncio, capsule, grpc, inspect, sys
from capsule import aio
binding = aio if sys.argv[2] == "asyncio" else capsule

async def get_result(value):
    return await value if inspect.isawaitable(value) else value

async def run_operations():
    client, program = binding.Client(timeout=60), capsule.Program(sys.argv[1])
    names = ["counts", "cache", "hitters", "pool"]
    counts, cache, hitters, pool = [await get_result(client.find_allocation(n)) for n in names]
    channel, cache = binding.Channel(timeout=60), binding.Cache(cache, timeout=60)
    hitters = binding.HeavyHitters(hitters, timeout=60)
    open_balancer = aio.LoadBalancer.open if binding is aio else capsule.LoadBalancer
    balancer = await get_result(open_balancer(pool, timeout=60))
    # The call, and the format of its result.
    operations = {
        "call": (lambda: channel.call(counts, program, [number]), lambda reply: reply.results[0]),
        "get": (lambda: cache.get(text), lambda v: "absent" if v is None else "=" + v.decode()),
        "put": (lambda: cache.put(text, text * number), lambda _: "ok"),
        "delete": (lambda: cache.delete(text), lambda _: "ok"),
        "invalidate": (lambda: cache.invalidate(text), lambda _: "ok"),
        "add": (lambda: hitters.add(text, number), str),
        "route": (lambda: balancer.route(number, text), lambda packet: packet.payload.decode()),
    }
    for name, text, number in map(str.split, sys.stdin):
        (call, format_result), number = operations[name], int(number)
        try:
            print(format_result(await get_result(call())))
        except capsule.CapsuleError as error:
            print("error", grpc.StatusCode[error.code.upper()].value[0])

asyncio.run(run_operations())
"""

GO_SOURCE = """
package main

import (
    "bufio"
    "capsule"
    "context"
    "errors"
    "fmt"
    "os"
    "strings"
    "time"
)

func requireValue[T any](value T, err error) T {
    if err != nil {
        panic(err)
    }
    return value
}

func main() {
    ctx, program := context.Background(), requireValue(capsule.Assemble(os.Args[1]))
    client := requireValue(capsule.Connect(capsule.ClientOptions{Timeout: time.Minute}))
    channel := requireValue(capsule.OpenChannel(capsule.ChannelOptions{Timeout: time.Minute}))
    findAllocation := func(name string) *capsule.Allocation {
        return requireValue(client.FindAllocation(ctx, name))
    }
    counts := findAllocation("counts")
    cache := requireValue(channel.OpenCache(findAllocation("cache")))
    hitters := requireValue(channel.OpenHeavyHitters(findAllocation("hitters")))
    balancer := requireValue(channel.OpenLoadBalancer(ctx, findAllocation("pool"), 0))
    runOperation := func(name, text string, number uint64) (string, error) {
        switch name {
        case "call":
            request := capsule.Request{Arguments: []uint64{number}}
            reply, err := channel.Call(ctx, counts, program, request)
            return strings.Trim(fmt.Sprint(reply.Results), "[]"), err
        case "get":
            read, err := cache.Get(ctx, text)
            if !read.IsFound {
                return "absent", err
            }
            return "=" + string(read.Value), err
        case "put":
            return "ok", cache.Put(ctx, text, []byte(strings.Repeat(text, int(number))), 0)
        case "delete":
            return "ok", cache.Delete(ctx, text)
        case "invalidate":
            return "ok", cache.Invalidate(ctx, text)
        case "add":
            count, err := hitters.AddString(ctx, text, uint32(number))
            return fmt.Sprint(count.Estimate), err
        }
        packet, err := balancer.Route(ctx, number, []byte(text))
        return string(packet.Payload), err
    }
    for input := bufio.NewReader(os.Stdin); ; {
        var name, text string
        var number uint64
        requireValue(fmt.Fscan(input, &name, &text, &number))
        result, err := runOperation(name, text, number)
        if code := capsule.Code(0); errors.As(err, &code) {
            result = fmt.Sprint("error ", int(code))
        }
        fmt.Println(result)
    }
}
"""


def answer_packets(backend):
    while True:
        for forward in backend.poll(timeout=1):
            packet = capsule.LoadBalancer.parse_forward(forward)
            capsule.LoadBalancer.reply(backend, forward, packet.payload.upper())


def create_allocations(profile, server, backend):
    client = capsule.Client(profile, timeout=60)
    client.create_allocation([capsule.Table(16)], name="counts")
    client.create_allocation(capsule.HeavyHitters.make_tables(5000, key_bytes=16), name="hitters")
    tables = capsule.Cache.make_tables(20_000)
    server.serve(client.create_allocation(tables, name="cache", endpoints=[server.address]))
    pool = client.create_allocation(capsule.LoadBalancer.make_tables(20_000), name="pool")
    capsule.LoadBalancer(pool, timeout=60).set_backend(backend.address)
    backend.accept(pool)


def run_operation(process, line):
    print(line, file=process.stdin, flush=True)
    output = process.stdout.readline()
    assert output, "the program has ended"
    return output.removesuffix("\n")


def wait_for_lane(process):
    wait_until(lambda: run_operation(process, "call - 0") and has_lane(process), 60, 0.001)


def wait_for_loss(process, line):
    """No operation succeeds in the meantime."""

    def is_lost():
        output = run_operation(process, line)
        assert output.startswith("error "), line
        return output == DATA_LOSS

    wait_until(is_lost, 60)


def test_bindings_give_the_same_results(each_transport):
    commands = {
        "cpp": [get_program_path("conformance_tenant"), CAPSULE_SOURCE],
        "go": [build_go_program(GO_SOURCE), CAPSULE_SOURCE],
        "python": [sys.executable, "-u", "-c", PYTHON_SOURCE, CAPSULE_SOURCE, "blocking"],
        "asyncio": [sys.executable, "-u", "-c", PYTHON_SOURCE, CAPSULE_SOURCE, "asyncio"],
    }
    fleet, server = start_fleet(1, allocator_count=1), capsule.CacheServer()
    backend, processes = capsule.Endpoint(), []
    threading.Thread(target=answer_packets, args=[backend], daemon=True).start()
    uses_lanes = os.environ["CAPSULE_TRANSPORT"] != "udp"
    for binding, command in commands.items():
        profile = fleet.create_tenant(binding)
        create_allocations(profile, server, backend)
        process = start_process(*command, env=os.environ | {"CAPSULE_PROFILE": str(profile)})
        processes.append(process)
        if uses_lanes:
            wait_for_lane(process)
        for line, expected_output in CASES:
            output = run_operation(process, line)
            is_expected = output == expected_output
            assert is_expected, f"{binding}: {line[:40]!r} gave {output[:40]!r}"
        assert uses_lanes or not has_lane(process)

    fleet.kill("s1")
    fleet.start("s1")

    for process in processes:
        for line in ["call - 1", "add key 1"]:
            wait_for_loss(process, line)
