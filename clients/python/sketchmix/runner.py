"""The loop of one slot: acquire a task, renew its lease while the trainer works, and return the result."""

import logging
import threading
import time
from base64 import b64decode, b64encode
from contextlib import suppress
from typing import Any

import numpy as np
import safetensors.numpy

from sketchmix.agent import Agent, AgentError, Message
from sketchmix.tasks import DrawTask, GeneratorTask, Images, Pairs, RoundTask, TaskCancelledError, Tensors, Trainer

RETRY_INTERVAL_S = 1

logger = logging.getLogger("sketchmix")


def run_trainer(trainer: Trainer, model: str, image_size: int, agent: Agent | None = None) -> None:
    """Runs the tasks of model one at a time, forever, and waits for the agent whenever it is unavailable.

    image_size is the width and height of all images: 16, 32, 64, 128 or 256. Each concurrent call adds one slot.
    Raises AgentError if the agent refuses the trainer, for example because the model is not enabled.
    """
    slot = Slot(trainer, model, image_size, agent or Agent())
    is_connected = True
    while True:
        try:
            slot.run_next_task()
            is_connected = True
        except OSError as error:
            if is_connected:
                logger.warning("the agent in %s is unavailable, and the trainer retries every second: %s", slot.agent.home, error)
            is_connected = False
            time.sleep(RETRY_INTERVAL_S)


def encode_tensors(tensors: Tensors) -> str:
    # safetensors writes an array's memory as it is, so a transposed view must be copied into row-major order.
    return b64encode(safetensors.numpy.save({name: np.asarray(array, order="C") for name, array in tensors.items()})).decode()


def decode_tensors(encoded: str) -> Tensors:
    return safetensors.numpy.load(b64decode(encoded)) if encoded else {}


def decode_images(pixels: bytes | bytearray, image_size: int) -> Images:
    return np.frombuffer(bytearray(pixels), np.uint8).reshape(-1, image_size, image_size)


class Lease:
    """Renews one lease from a thread until it has ended."""

    def __init__(self, agent: Agent, lease_id: str) -> None:
        self.completed_fraction = 0.0
        self.is_cancelled = False
        threading.Thread(target=self.renew_until_ended, args=(agent, lease_id), daemon=True).start()

    def renew_until_ended(self, agent: Agent, lease_id: str) -> None:
        response: Message = {}
        with suppress(OSError, AgentError):
            while not response.get("hasEnded"):
                request = {"leaseId": lease_id, "progress": {"completedFraction": self.completed_fraction}}
                response = agent.call_method("ExecutorService/RenewLease", request)
                self.is_cancelled = response.get("isCancelled", False)
        self.is_cancelled = True

    def report_progress(self, completed_fraction: float) -> None:
        if self.is_cancelled:
            raise TaskCancelledError
        if not 0 <= completed_fraction <= 1:
            raise ValueError(f"completed_fraction is {completed_fraction}, expected 0 to 1")
        self.completed_fraction = float(completed_fraction)


class Slot:
    """Translates between the agent's messages and one trainer. Proto3 JSON omits every field that has its default value."""

    def __init__(self, trainer: Trainer, model: str, image_size: int, agent: Agent) -> None:
        self.trainer, self.model, self.image_size, self.agent = trainer, model, image_size, agent
        self.data_version = ""
        self.pairs: Pairs | None = None

    def run_next_task(self) -> None:
        response = self.agent.call_method("ExecutorService/AcquireTask", {"model": self.model, "imageSize": self.image_size})
        if response.get("dataVersion", "") != self.data_version:
            self.data_version, self.pairs = response.get("dataVersion", ""), None
        if not (message := response.get("lease")):
            return
        lease, start_cpu_s = Lease(self.agent, message["id"]), time.process_time()
        report: Message
        try:
            report = self.draw_sketches(message["draw"]) if "draw" in message else self.train_task(message, lease)
        except TaskCancelledError:
            report = {"error": "the task was cancelled"}
        except Exception as error:
            logger.exception("the task failed")
            report = {"error": ascii(error)}
        self.complete_task({"leaseId": message["id"], "cpuSeconds": time.process_time() - start_cpu_s}, report)

    def complete_task(self, identification: Message, report: Message) -> None:
        try:
            self.agent.call_method("ExecutorService/CompleteTask", identification | report)
        except (AgentError, OSError) as error:
            logger.error("the agent did not accept the result: %s", error)
            # If the agent could not read the result, its lease is still open.
            self.agent.call_method("ExecutorService/CompleteTask", identification | {"error": f"the result was not accepted: {error}"})

    def train_task(self, message: Message, lease: Lease) -> Message:
        fields = message["task"].get("round") or message["task"]["generator"]
        common: dict[str, Any] = {
            "tensors": decode_tensors(message["tensors"]),
            "seed": int(fields.get("seed", 0)),
            "mix_seed": int(fields.get("mixSeed", 0)),
            "read_pairs": self.read_pairs,
            "report_progress": lease.report_progress,
        }
        if "generator" in message["task"]:
            return self.train_generator(GeneratorTask(**common, weights={row["studio"]: row["weight"] for row in fields["members"]}))
        task = RoundTask(
            **common,
            phase=fields.get("phase", 0),
            version=fields.get("version", 0),
            row_count=fields.get("rowCount", 0),
            trainable_names=message["trainableTensors"],
            local_state=decode_tensors(fields.get("localState", "")),
        )
        result = self.trainer.train_round(task)
        return {"tensors": encode_tensors(result.tensors), "result": {"round": {"localState": encode_tensors(result.local_state or {})}}}

    def train_generator(self, task: GeneratorTask) -> Message:
        result = self.trainer.train_generator(task)
        if len(result.held_out_errors) != len(task.weights) or not np.isfinite(result.held_out_errors).all():
            raise ValueError(f"held_out_errors is {result.held_out_errors}, expected {len(task.weights)} finite values")
        styles = [{"studio": studio, "heldOutError": float(result.held_out_errors[index])} for index, studio in enumerate(task.weights)]
        generator = {"generator": encode_tensors(result.tensors), "styles": styles, "isConverged": bool(result.is_converged)}
        return {"result": {"generator": generator}}

    def draw_sketches(self, fields: Message) -> Message:
        photos = decode_images(b64decode(fields["photos"]), fields["imageSize"])
        weights = {row["studio"]: row.get("weight", 0.0) for row in fields["members"]}
        sketches = self.trainer.draw_sketches(DrawTask(decode_tensors(fields["generator"]), photos, weights, int(fields.get("seed", 0))))
        if sketches.dtype != np.uint8 or sketches.shape != photos.shape:
            raise ValueError(f"the sketches are {sketches.dtype} of shape {sketches.shape}, expected uint8 of shape {photos.shape}")
        return {"sketches": b64encode(sketches.tobytes()).decode()}

    def read_pairs(self) -> Pairs:
        photos, sketches = bytearray(), bytearray()
        while self.pairs is None:
            request = {"imageSize": self.image_size, "firstIndex": len(photos) // self.image_size**2}
            page = self.agent.call_method("ExecutorService/ReadPairs", request)
            if page["dataVersion"] != self.data_version:
                self.data_version, photos, sketches = page["dataVersion"], bytearray(), bytearray()
                continue
            photos += b64decode(page["photos"])
            sketches += b64decode(page["sketches"])
            if len(photos) == page["pairCount"] * self.image_size**2:
                self.pairs = Pairs(decode_images(photos, self.image_size), decode_images(sketches, self.image_size))
        return self.pairs
