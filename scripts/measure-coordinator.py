#!/usr/bin/env python3
"""Measures three local coordinator nodes of two cores each with `sketchmix bench`.

It needs Linux, 12 cores and the ports from --port.

idle:  the nodes' cost with --studios connected studios.
storm: those studios' reconnections after all nodes, or one, were killed.
flood: the others' latency while one studio floods the nodes, for each kind of request.
age:   the idle cost of one node, on all cores, after at least --mixes completed mixes.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Any

STUDIOS_PER_PROCESS = 2500  # A studio may dial all nodes at once, and a process may be limited to 20,000 descriptors.
ADMIN_FLAGS = ("--home", "cluster/admin")
CORES = sorted(os.sched_getaffinity(0))
processes: dict[str, subprocess.Popen[bytes]] = {}


def run_command(*arguments: object) -> str:
    result = subprocess.run([options.binary, *map(str, arguments)], check=False, capture_output=True, text=True)
    assert result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}"
    return result.stdout


def start_process(name: str, binary: str, cores: list[int], *arguments: object) -> None:
    with open(f"{name}.out", "w") as output, open(f"{name}.log", "a") as log:
        command = ["taskset", "-c", ",".join(map(str, cores)), binary, *map(str, arguments)]
        processes[name] = subprocess.Popen(command, stdout=output, stderr=log)


def kill_processes(names: list[str]) -> None:
    killed = [processes.pop(name) for name in names]
    for process in killed:
        process.kill()
    for process in killed:
        process.wait()


def start_node(name: str) -> None:
    index = int(name[1:])
    cores = CORES if options.measurement == "age" else CORES[2 * index : 2 * index + 2]
    start_process(name, options.binary, cores, "coordinator", "run", "--home", f"cluster/{name}")


def start_cluster(node_count: int) -> list[str]:
    nodes = [f"n{index}" for index in range(node_count)]
    flags = [f"--node={name}=127.0.0.1:{options.port + index}:{options.port + 10 + index}" for index, name in enumerate(nodes)]
    run_command("cluster", "init", "--output", "cluster", *flags)
    for name in nodes:
        start_node(name)
    run_command("cluster", "status", "--wait", "1m", *ADMIN_FLAGS)
    run_command("admin", "settings", "--weight-retention", "2s", *ADMIN_FLAGS)
    return nodes


def start_bench(name: str, *flags: object) -> None:
    start_process(name, options.bench_binary or options.binary, CORES[6:], "bench", "--json", *flags, *ADMIN_FLAGS)


def wait_for_load(name: str) -> None:
    while "apply the load" not in Path(f"{name}.log").read_text():
        assert processes[name].poll() is None, Path(f"{name}.log").read_text()[-1000:]
        time.sleep(0.2)


def read_report(name: str) -> Any:
    assert processes[name].wait() == 0, Path(f"{name}.log").read_text()[-1000:]
    return json.loads(Path(f"{name}.out").read_text())


def read_usage(name: str) -> tuple[float, int, int]:
    """Returns the CPU time in seconds, the bytes written to storage and the resident memory in MiB."""
    directory = Path(f"/proc/{processes[name].pid}")
    fields = (directory / "stat").read_text().split()
    written_bytes = int(re.findall(r"^write_bytes: (\d+)", (directory / "io").read_text(), re.MULTILINE)[0])
    return (
        (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"),
        written_bytes,
        int(fields[23]) * os.sysconf("SC_PAGE_SIZE") >> 20,
    )


def print_usage(label: str, nodes: list[str], duration_s: float) -> None:
    before = [read_usage(name) for name in nodes]
    time.sleep(duration_s)
    usages = [(first, read_usage(name)) for first, name in zip(before, nodes, strict=True)]
    print(
        f"{label}:",
        "; ".join(
            f"{(last[0] - first[0]) / duration_s:.3f} cores, {(last[1] - first[1]) / duration_s / 1000:.0f} KB/s, {last[2]} MiB"
            for first, last in usages
        ),
        flush=True,
    )


def count_sockets(name: str) -> int:
    """Counts the established connections to the node's client port."""
    port = f":{options.port + int(name[1:]):04X}"
    return sum(
        fields[1].endswith(port) and fields[3] == "01"
        for fields in map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    )


def list_terms(nodes: list[str]) -> set[str]:
    """Returns the terms in which a leader was elected."""
    return {
        term
        for name in nodes
        for term in re.findall(r"the leader changed.* leader=n\d term=(\d+)", Path(f"{name}.log").read_text())
    }


def start_studios(uploads_per_s: float) -> list[str]:
    start_time = time.time()
    benches = [f"bench-{index}" for index in range(-(-options.studios // STUDIOS_PER_PROCESS))]
    for name in benches:
        start_bench(
            name,
            "--studios",
            options.studios // len(benches),
            "--mixes",
            100,
            "--rate",
            uploads_per_s / len(benches),
            "--warmup",
            "0s",
            "--duration",
            f"{options.duration + 30}s",
        )
    for name in benches:
        wait_for_load(name)
    print(f"enrollment: {time.time() - start_time:.0f} s")
    return benches


def measure_idle() -> None:
    nodes = start_cluster(3)
    start_studios(0.01)
    time.sleep(5)
    print_usage("idle", nodes, 20)


def measure_storm() -> None:
    nodes, benches = start_cluster(3), start_studios(50)
    time.sleep(10)
    earlier_terms, killed = list_terms(nodes), nodes[: options.killed_nodes]
    kill_processes(killed)
    kill_time = time.time()
    time.sleep(options.downtime)
    for name in killed:
        start_node(name)
    sockets = []
    while time.time() < kill_time + options.duration:
        time.sleep(10)
        sockets.append("/".join(str(count_sockets(name)) for name in nodes))
    print(
        f"connections by node, every 10 s: {' '.join(sockets)}; elections: {len(list_terms(nodes) - earlier_terms)}", flush=True
    )
    for name in nodes:  # The studios' last checks need a cluster that has recovered.
        subprocess.run(["taskset", "-apc", ",".join(map(str, CORES)), str(processes[name].pid)], capture_output=True, check=False)
    seconds: list[list[dict[str, int]]] = [[] for _ in range(options.duration)]
    for report in map(read_report, benches):
        first_index = int(kill_time - datetime.fromisoformat(report["start_time"][:26].rstrip("Z") + "+00:00").timestamp())
        for index, second in enumerate(report["seconds"][first_index : first_index + options.duration]):
            seconds[index].append(second)
    totals = {
        field: [sum(second[field] for second in parts) for parts in seconds]
        for field in ("connected", "acknowledged", "dials", "disconnects")
    }
    print("connected, every 5 s:", totals["connected"][4::5])
    for field in ("acknowledged", "dials", "disconnects"):
        print(f"{field}, per 5 s:", [sum(totals[field][index : index + 5]) for index in range(0, options.duration, 5)])
    print(
        "median latency in ms, every 5 s:",
        [round(max((second["p50_ms"] for second in parts), default=0)) for parts in seconds[4::5]],
    )
    complete_times = [index + 1 for index, count in enumerate(totals["connected"]) if index > 1 and count == options.studios]
    print(f"all connected after {complete_times[0]} s" if complete_times else "not all connected")


def measure_floods() -> None:
    start_cluster(3)
    for kind in options.kinds:
        start_bench(
            kind, "--studios", 1000, "--rate", 500, "--warmup", "2s", "--duration", "10s", "--delta-bytes", 8000, "--flood", kind
        )
        flood = read_report(kind)["flood"]
        latencies = [f"{name} {flood['before'][name]} to {flood['during'][name]}" for name in ("p50_ms", "p99_ms")]
        print(
            f"{kind}: {', '.join(latencies)}; {flood['served']} served, {flood['refused']} refused: {flood['refusal']}",
            flush=True,
        )


def read_status() -> Any:
    return json.loads(run_command("cluster", "status", "--json", *ADMIN_FLAGS))


def measure_age() -> None:
    nodes = start_cluster(1)
    start_bench(
        "bench", "--studios", 1000, "--mixes", 1000, "--inflight", 2000, "--rounds", 1, "--delta-bytes", 64, "--duration", "1h"
    )
    wait_for_load("bench")
    start_time = time.time()
    while read_status()["mix_counts"]["complete"] < options.mixes:
        time.sleep(5)
    kill_processes(["bench"])
    duration_s = time.time() - start_time
    while "still counting" in " ".join((status := read_status())["warnings"]):
        time.sleep(1)
    print(f"{status['mix_counts']['complete']} mixes: {duration_s:.0f} s", flush=True)
    time.sleep(75)  # The node writes the last mixes' holders to its roster within a minute.
    print_usage("without clients", nodes, 20)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("measurement", choices=["idle", "storm", "flood", "age"])
parser.add_argument("binary", type=os.path.abspath)
parser.add_argument("--bench-binary", type=os.path.abspath, help="another build for the studios")
parser.add_argument("--port", type=int, default=24300)
parser.add_argument("--studios", type=int, default=10000)
parser.add_argument("--killed-nodes", type=int, default=3)
parser.add_argument("--downtime", type=int, default=0, help="seconds until the killed nodes start again")
parser.add_argument("--duration", type=int, default=60, help="seconds of the measurement after the kill")
parser.add_argument("--kinds", nargs="+", default=["reads", "commands", "uploads", "offers", "sessions"])
parser.add_argument("--mixes", type=int, default=200000)
options = parser.parse_args()
with tempfile.TemporaryDirectory() as working_directory:
    os.chdir(working_directory)
    try:
        {"idle": measure_idle, "storm": measure_storm, "flood": measure_floods, "age": measure_age}[options.measurement]()
    finally:
        kill_processes(list(processes))
