"""Tests of the package against the real agent."""

import ctypes
import multiprocessing
import os
import shutil
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
from conftest import TIMEOUT_S, Consortium, wait_until

import sketchmix
from sketchmix.runner import Slot

IMAGE_SIZE = 64  # The data set then takes several pages.
PHASES = [{"rounds": 2, "tensors": ["trunk"]}, {"rounds": 1, "tensors": ["head"], "per_member": True}]
STEP = np.arange(1, 7, dtype=np.float32).reshape(3, 2).T / 200  # It is not in row-major order.


@dataclass
class FakeTrainer:
    """Adds scale * STEP to the trunk in each round, and sets the head to scale. The generator is the task's tensors."""

    scale: float
    fault: str = ""

    def train_round(self, task: sketchmix.RoundTask) -> sketchmix.RoundResult:
        fault, self.fault = self.fault, ""
        if fault in signal.Signals.__members__:
            os.kill(os.getpid(), signal.Signals[fault])
        while fault == "endless":
            task.report_progress(0)
        if fault == "gil":
            ctypes.PyDLL(None).sleep(12)
        if fault == "exception":
            raise MemoryError
        if task.trainable_names == ["head"]:
            return sketchmix.RoundResult({"head": np.full(2, self.scale, np.float32)}, task.local_state)
        assert (list(task.weights.values()), task.round_count) == ([0.75, 0.25], 2)
        step = self.scale * STEP if not task.local_state else task.local_state["step"]
        tensors = {"trunk": np.asfortranarray(task.tensors["trunk"] + step)}
        faults: dict[str, sketchmix.Tensors] = {"foreign": {"generator.weight": STEP}, "nan": {"trunk": STEP * np.nan}}
        return sketchmix.RoundResult(
            tensors | faults.get(fault, {}), {"step": step, "is_requester": np.array(task.is_requester)}, {"distance": np.nan}
        )

    def train_generator(self, task: sketchmix.GeneratorTask) -> sketchmix.GeneratorResult:
        details: sketchmix.Tensors = {
            "weights": np.array(list(task.weights.values())),
            "is_requester": task.local_state["is_requester"],
            "sketch_shape": np.array(task.read_pairs().sketches.shape),
        }
        return sketchmix.GeneratorResult(task.tensors | details, [0.0, 0.5], is_converged=True)

    def draw_sketches(self, task: sketchmix.DrawTask) -> sketchmix.Images:
        assert list(task.weights.items()) == [("a", 0), ("b", 1)] and "trunk" in task.tensors
        return task.photos


def run_fake_trainer(trainer: FakeTrainer, model: str, home: Path) -> None:
    sketchmix.run_trainer(trainer, model, IMAGE_SIZE, sketchmix.Agent(home))


StartTrainer = Callable[[str, FakeTrainer], BaseProcess]


@pytest.fixture
def model(consortium: Consortium, tmp_path: Path) -> str:
    """A new model that both studios have enabled. Studio a has requested a mix of it, whose ID is the model's name."""
    manifest = {"name": tmp_path.name, "phases": PHASES, "options": {"*": {"quantizer_step": 0.01}}}
    result = consortium.register_model(manifest, {"trunk": np.zeros((2, 3)), "head": np.zeros(2)})
    assert result.returncode == 0, result.stderr
    for studio in "ab":
        assert "sealed to the requester" in consortium.run_command(studio, "studio", "model", "enable", tmp_path.name)
    consortium.run_command("a", "mix", "create", "--id", tmp_path.name, "--model", tmp_path.name, "--with", "b=25%")
    return tmp_path.name


@pytest.fixture
def start_trainer(consortium: Consortium, model: str) -> Iterator[StartTrainer]:
    processes: list[BaseProcess] = []

    def start_process(studio: str, trainer: FakeTrainer) -> BaseProcess:
        arguments = (trainer, model, consortium.directory / studio)
        processes.append(multiprocessing.get_context("spawn").Process(target=run_fake_trainer, args=arguments))
        processes[-1].start()
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.join()


def assert_generator_is_right(consortium: Consortium, model: str) -> None:
    """Requires that studio a trained with scale 1, and studio b with scale 1.5, which the coordinator does not clip."""
    wait_until("the mix has ended", lambda: "endedUnixMs" in consortium.read_mix(model)["mix"]["status"])
    assert consortium.read_mix(model)["explanation"] == "Complete."
    path = consortium.directory / f"{model}.safetensors"
    consortium.run_command("a", "mix", "export", model, str(path))
    generator = safetensors.numpy.load_file(path)
    np.testing.assert_allclose(generator["trunk"], 2.5 * STEP, atol=0.0015)
    np.testing.assert_allclose(generator["head"], [[1.0, 1.0], [1.5, 1.5]], rtol=0.02)
    assert generator["weights"].tolist() == [0.75, 0.25]
    assert generator["is_requester"]
    assert generator["sketch_shape"].tolist() == [2000, IMAGE_SIZE, IMAGE_SIZE]


def test_mix_waits_for_trainers_and_then_draws(consortium: Consortium, model: str, start_trainer: StartTrainer) -> None:
    wait_until("the mix names the cause", lambda: "no trainer of model" in consortium.run_command("a", "mix", "status", model))
    start_trainer("a", FakeTrainer(1))
    start_trainer("b", FakeTrainer(1.5))
    assert_generator_is_right(consortium, model)
    consortium.run_command("a", "draw", model, "pairs-a/photos/000000.png", "--weights", "b=1", "--output", "sketches")
    assert b"sketchmix_shares\x000,1" in (consortium.directory / "sketches" / "000000.png").read_bytes()


def test_trainer_attaches_through_an_allowed_worker(consortium: Consortium, model: str, start_trainer: StartTrainer) -> None:
    token, directory = consortium.run_command("a", "studio", "worker", "add", "rack").strip(), consortium.directory / "rack"
    consortium.start_process("relay", "studio", "worker", "--worker-token", token, "--trainer-directory", str(directory))
    wait_until("the relay listens", (directory / "agent-address").exists)
    agent = sketchmix.Agent(directory)
    with pytest.raises(sketchmix.AgentError, match="allow-sketches rack"):
        agent.call_method("ExecutorService/ReadPairs", {"imageSize": 16})
    consortium.run_command("a", "studio", "worker", "allow-sketches", "rack")
    with pytest.raises(sketchmix.AgentError, match="404"):
        agent.call_method("AgentService/GetStatus", {})
    trainer = start_trainer("rack", FakeTrainer(1))
    start_trainer("b", FakeTrainer(1.5))
    assert_generator_is_right(consortium, model)
    consortium.run_command("a", "draw", model, "pairs-a/photos/000000.png", "--weights", "b=1", "--output", "remote-sketches")
    assert trainer.is_alive()
    consortium.run_command("a", "studio", "worker", "revoke", "rack")
    assert consortium.processes.pop("relay").wait(TIMEOUT_S) == 1


@pytest.mark.parametrize(
    ("fault", "message"),
    [("foreign", '"generator.weight" is not in the manifest'), ("nan", '"trunk" is not finite'), ("exception", "MemoryError")],
)
def test_failed_task_is_explained_and_repeated(
    consortium: Consortium, model: str, start_trainer: StartTrainer, caplog: pytest.LogCaptureFixture, fault: str, message: str
) -> None:
    Slot(FakeTrainer(100, fault), model, IMAGE_SIZE, sketchmix.Agent(consortium.directory / "a")).run_next_task()
    assert message in caplog.text
    start_trainer("a", FakeTrainer(1))
    start_trainer("b", FakeTrainer(1.5))
    assert_generator_is_right(consortium, model)


@pytest.mark.parametrize("fault", ["SIGKILL", "SIGSTOP"])
def test_task_of_a_lost_trainer_runs_on_the_next(
    consortium: Consortium, model: str, start_trainer: StartTrainer, fault: str
) -> None:
    process_id = start_trainer("a", FakeTrainer(1, fault)).pid
    assert process_id
    wait_until("the trainer is lost", lambda: os.waitid(os.P_PID, process_id, os.WEXITED | os.WSTOPPED | os.WNOWAIT | os.WNOHANG))
    start_trainer("a", FakeTrainer(1))
    wait_until("the lease is lost", lambda: "1 lost" in consortium.describe_model(model))
    start_trainer("b", FakeTrainer(1.5))
    assert_generator_is_right(consortium, model)


def test_trainer_that_holds_the_gil_keeps_its_task(consortium: Consortium, model: str, start_trainer: StartTrainer) -> None:
    start_trainer("a", FakeTrainer(1, "gil"))
    start_trainer("b", FakeTrainer(1.5))
    assert_generator_is_right(consortium, model)
    assert "0 failed, 0 lost" in consortium.describe_model(model)


class PreviewingTrainer(FakeTrainer):
    def train_generator(self, task: sketchmix.GeneratorTask) -> sketchmix.GeneratorResult:
        task.report_preview(task.tensors)
        while True:
            task.report_progress(0.5)
            time.sleep(0.05)


def test_preview_is_drawn_while_the_trainer_trains(consortium: Consortium, model: str, start_trainer: StartTrainer) -> None:
    start_trainer("a", PreviewingTrainer(1))
    start_trainer("b", FakeTrainer(1.5))
    arguments = ["draw", model, "pairs-a/photos/000000.png", "--weights", "b=1", "--preview", "--output", "previews"]
    wait_until("the preview is drawn", lambda: consortium.call_command("a", *arguments).returncode == 0)
    consortium.run_command("a", "mix", "cancel", model)


def test_nothing_is_sent_to_another_program_on_the_port_of_the_agent(tmp_path: Path) -> None:
    received = bytearray()

    def imitate_agent(server: socket.socket) -> None:
        with server.accept()[0] as connection:
            while request := connection.recv(1 << 16):
                received.extend(request)
                connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")

    with socket.create_server(("127.0.0.1", 0)) as server:
        (tmp_path / "identity").mkdir()
        (tmp_path / "agent-address").write_text(f"http://127.0.0.1:{server.getsockname()[1]}\nsecret-token\n")
        threading.Thread(target=imitate_agent, args=[server], daemon=True).start()
        with pytest.raises(ConnectionError, match="not the studio's agent"):
            sketchmix.Agent(tmp_path).call_method("ExecutorService/CompleteTask", {"tensors": "secret-weights"})
    assert b"secret" not in received


def test_trainer_outlives_a_wiped_agent(consortium: Consortium, model: str, start_trainer: StartTrainer) -> None:
    start_trainer("a", FakeTrainer(1))
    wait_until("the first task is complete", lambda: "1 completed" in consortium.describe_model(model))
    consortium.kill_process("a")
    shutil.rmtree(consortium.directory / "a" / "state")
    consortium.start_agent("a")
    start_trainer("b", FakeTrainer(1.5))
    assert_generator_is_right(consortium, model)


def test_cancelled_mix_stops_its_task(consortium: Consortium, model: str) -> None:
    trainer, executor = FakeTrainer(1, "endless"), ThreadPoolExecutor()
    task = executor.submit(Slot(trainer, model, IMAGE_SIZE, sketchmix.Agent(consortium.directory / "a")).run_next_task)
    wait_until("the task runs", lambda: not trainer.fault)
    consortium.run_command("a", "mix", "cancel", model)
    task.result(TIMEOUT_S)


def test_trainer_of_a_disabled_model_is_refused(consortium: Consortium, model: str) -> None:
    consortium.run_command("a", "studio", "model", "disable", model)
    with pytest.raises(sketchmix.AgentError, match="studio model enable"):
        run_fake_trainer(FakeTrainer(1), model, consortium.directory / "a")


@pytest.mark.parametrize(
    ("name", "size", "dtype", "message"),
    [
        ("norm.running_mean", 4, np.float32, "normalization buffer"),
        ("norm.num_batches_tracked", 1, np.int64, "without buffers"),
        ("trunk", 26_000_000, np.float16, "needs a budget of at least"),
    ],
)
def test_registration_says_why_it_refuses(consortium: Consortium, name: str, size: int, dtype: type, message: str) -> None:
    result = consortium.register_model(
        {"name": "refused", "phases": [{"rounds": 1, "tensors": ["*"]}]}, {name: np.zeros(size, dtype)}
    )
    assert result.returncode != 0
    assert message in result.stderr
