"""A real consortium on loopback: one coordinator node and the agents of the studios "a" and "b"."""

import json
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
import safetensors.numpy

import sketchmix

TIMEOUT_S = 120
IS_READY = re.compile(r'"is_ready":\s*true')


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.05)


class Consortium:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable, self.directory = executable, directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def call_command(self, home: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.executable), *arguments, "--home", home]
        return subprocess.run(command, cwd=self.directory, capture_output=True, text=True, timeout=TIMEOUT_S)

    def run_command(self, home: str, *arguments: str) -> str:
        result = self.call_command(home, *arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def start_process(self, home: str, *arguments: str) -> None:
        self.processes[home] = subprocess.Popen([self.executable, *arguments, "--home", home], cwd=self.directory)

    def kill_process(self, home: str) -> None:
        self.processes[home].kill()
        self.processes.pop(home).wait()

    def start_agent(self, studio: str) -> None:
        self.start_process(studio, "studio", "run", "--slots", "1", "--worker-listen", "127.0.0.1:0")
        wait_until("the agent is ready", lambda: IS_READY.search(self.call_command(studio, "studio", "status", "--json").stdout))

    def register_model(self, manifest: dict[str, Any], tensors: sketchmix.Tensors) -> subprocess.CompletedProcess[str]:
        (self.directory / "manifest.json").write_text(json.dumps(manifest))
        safetensors.numpy.save_file(tensors, self.directory / "weights.safetensors")
        return self.call_command("cluster/admin", "admin", "model", "register", "manifest.json", "weights.safetensors")

    def describe_model(self, name: str) -> str:
        return next(row for row in self.run_command("a", "studio", "model", "list").splitlines() if row.startswith(name))

    def read_mix(self, mix_id: str) -> dict[str, Any]:
        return sketchmix.Agent(self.directory / "a").call_method("AgentService/GetMix", {"mix": mix_id})


@pytest.fixture(scope="session")
def executable(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("bin") / "sketchmix.exe"
    subprocess.run(["go", "build", "-o", path, "./cmd/sketchmix"], cwd=Path(__file__).parents[3], check=True)
    return path


@pytest.fixture(scope="session")
def consortium(executable: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    consortium = Consortium(executable, tmp_path_factory.mktemp("consortium"))
    with socket.create_server(("127.0.0.1", 0)) as client_socket, socket.create_server(("127.0.0.1", 0)) as peer_socket:
        node = f"node=127.0.0.1:{client_socket.getsockname()[1]}:{peer_socket.getsockname()[1]}"
        consortium.run_command("unused", "cluster", "init", "--output", "cluster", "--node", node)
    try:
        consortium.start_process("cluster/node", "coordinator", "run")
        consortium.run_command("cluster/admin", "cluster", "status", "--wait", "2m")
        for style, studio in enumerate("ab"):
            token = consortium.run_command("cluster/admin", "admin", "invite", studio)
            consortium.run_command(studio, "dataset", "generate", f"pairs-{studio}", "--style", str(style))
            consortium.run_command(studio, "studio", "join", token, "--data", f"pairs-{studio}", "--share-with", "all")
            consortium.start_agent(studio)
        yield consortium
    finally:
        for home in list(consortium.processes):
            consortium.kill_process(home)
