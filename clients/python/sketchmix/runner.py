"""The loop of one slot: acquire a task, renew its lease while the trainer works, and return the result."""

import copy
import json
import logging
import threading
import time
from base64 import b64decode, b64encode
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import safetensors.numpy

from sketchmix.agent import PROOF_TIMEOUT_S, Agent, AgentError, Message
from sketchmix.tasks import DrawTask, GeneratorTask, Images, Pairs, RoundTask, TaskCancelledError, Tensors, Trainer

RETRY_INTERVAL_S = 1
# Twice the duration of a RenewLease call.
PROGRESS_INTERVAL_S = 2
# A page of pairs counts as this fraction of a task. All pages together stay far below the fraction of a training step.
PAGE_FRACTION = 1e-12

logger = logging.getLogger("sketchmix")


def run_trainer(trainer: Trainer, model: str, image_size: int, agent: Agent | None = None, *, channel_count: int = 1) -> None:
    """Runs the training tasks of model one at a time, forever, and waits for the agent whenever it is unavailable.

    image_size is the width and height of all images: 16, 32, 64, 128, 256 or 512. channel_count is 3 for color photos.
    A deep copy of trainer draws on a second thread, so that a designer does not wait for training. If trainer cannot be copied,
    it draws between its tasks. Each concurrent call adds one slot.
    Raises AgentError if the agent refuses the trainer, for example because the model is not enabled.
    """
    slot = Slot(trainer, model, image_size, agent or Agent(), channel_count)
    try:
        drawing_slot = replace(slot, trainer=copy.deepcopy(trainer), is_draw_only=True)
    except Exception as error:
        logger.warning("drawings wait for training, because the trainer cannot be copied: %r", error)
        slot.run_tasks()
        return
    threading.Thread(target=drawing_slot.run_tasks, daemon=True).start()
    try:
        slot.run_tasks()
    finally:
        drawing_slot.is_stopped = True


def encode_tensors(tensors: Tensors) -> str:
    # safetensors writes an array's memory as it is, so a transposed view must be copied into row-major order.
    return b64encode(safetensors.numpy.save({name: np.asarray(array, order="C") for name, array in tensors.items()})).decode()


def decode_tensors(encoded: str) -> Tensors:
    return safetensors.numpy.load(b64decode(encoded)) if encoded else {}


def decode_images(pixels: bytes | bytearray, image_size: int, channel_count: int = 1) -> Images:
    images = np.frombuffer(bytearray(pixels), np.uint8).reshape(-1, image_size, image_size, channel_count)
    return images if channel_count > 1 else images[..., 0]


def decode_weights(members: list[Message]) -> dict[str, float]:
    return {"/".join(filter(None, [member["studio"], member.get("style")])): member.get("weight", 0.0) for member in members}


class Lease:
    """Renews one lease from a thread until it has ended."""

    def __init__(self, agent: Agent, lease_id: str) -> None:
        self.agent, self.lease_id = agent, lease_id
        self.completed_fraction = 0.0
        self.sent_fraction, self.sent_time = 0.0, time.monotonic()
        self.is_cancelled = False
        self.unsent_previews: deque[str] = deque(maxlen=1)
        # The trainer may hold the GIL from its start, and the agent takes a lease without any renewal as that of a dead trainer.
        is_sent = threading.Event()
        threading.Thread(target=self.renew_until_ended, args=(is_sent,), daemon=True).start()
        is_sent.wait(PROOF_TIMEOUT_S)

    def renew_lease(self, preview: str, is_sent: threading.Event) -> bool:
        """Sends the current fraction, and returns whether the lease continues. is_sent is also set if the call fails."""
        fraction = self.completed_fraction

        def record_sending() -> None:
            if fraction > self.sent_fraction:
                self.sent_fraction, self.sent_time = fraction, time.monotonic()
            is_sent.set()

        request = {"leaseId": self.lease_id, "progress": {"completedFraction": fraction, "generator": preview}}
        response: Message = {"hasEnded": True}
        with suppress(OSError, AgentError):
            response = self.agent.call_method("ExecutorService/RenewLease", request, on_sent=record_sending)
        if response.get("isCancelled") or response.get("hasEnded"):
            self.is_cancelled = True
        is_sent.set()
        return not response.get("hasEnded")

    def renew_until_ended(self, is_sent: threading.Event) -> None:
        while self.renew_lease(self.unsent_previews.pop() if self.unsent_previews else "", is_sent):
            pass

    def report_progress(self, completed_fraction: float) -> None:
        if self.is_cancelled:
            raise TaskCancelledError
        if not 0 <= completed_fraction <= 1:
            raise ValueError(f"completed_fraction is {completed_fraction}, expected 0 to 1")
        self.completed_fraction = float(completed_fraction)
        # If the trainer's steps hold the GIL, the renewal thread makes one system call per step and sends the fraction too late.
        # So the trainer waits until a further renewal has been sent, but not for its response, which takes a second.
        if self.completed_fraction > self.sent_fraction and time.monotonic() - self.sent_time > PROGRESS_INTERVAL_S:
            is_sent = threading.Event()
            threading.Thread(target=self.renew_lease, args=("", is_sent), daemon=True).start()
            is_sent.wait(PROOF_TIMEOUT_S)

    def report_page(self) -> None:
        """Counts a page of pairs as progress. A cancelled task reads on, because its successor reuses the pairs."""
        self.completed_fraction = min(1.0, max(self.completed_fraction, self.sent_fraction) + PAGE_FRACTION)

    def report_preview(self, tensors: Tensors) -> None:
        self.unsent_previews.append(encode_tensors(tensors))


@dataclass
class Slot:
    """Translates between the agent's messages and one trainer. Proto3 JSON omits every field that has its default value."""

    trainer: Trainer
    model: str
    image_size: int
    agent: Agent
    channel_count: int = 1
    is_draw_only: bool = False
    is_stopped: bool = False
    pairs: Pairs | None = None

    def run_tasks(self) -> None:
        is_connected = True
        while not self.is_stopped:
            try:
                self.run_next_task()
                is_connected = True
            except (OSError, AgentError) as error:
                if not self.is_draw_only and isinstance(error, AgentError):
                    raise
                if not self.is_draw_only and is_connected:
                    logger.warning("the agent in %s is unavailable; retrying every second: %s", self.agent.home, error)
                is_connected = False
                time.sleep(RETRY_INTERVAL_S)

    def get_image_format(self) -> Message:
        return {"imageSize": self.image_size, "channelCount": self.channel_count}

    def run_next_task(self) -> None:
        request = self.get_image_format() | {"model": self.model, "isDrawOnly": self.is_draw_only}
        response = self.agent.call_method("ExecutorService/AcquireTask", request)
        if not (message := response.get("lease")):
            return
        if self.pairs and "task" in message and self.pairs.version != response.get("dataVersion"):
            self.pairs = None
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
            self.agent.call_method(
                "ExecutorService/CompleteTask", identification | {"error": f"the result was not accepted: {error}"}
            )

    def train_task(self, message: Message, lease: Lease) -> Message:
        fields, style = message["task"].get("round") or message["task"]["generator"], message["task"].get("style", "")
        common: dict[str, Any] = {
            "tensors": decode_tensors(message["tensors"]),
            "seed": int(fields.get("seed", 0)),
            "mix_seed": int(fields.get("mixSeed", 0)),
            "style": style,
            "weights": decode_weights(fields.get("members") or fields.get("cohort", [])),
            "local_state": decode_tensors(fields.get("localState", "")),
            "read_pairs": lambda: self.read_pairs(style, lease),
            "report_progress": lease.report_progress,
        }
        if "generator" in message["task"]:
            return {"style": style} | self.train_generator(GeneratorTask(**common, report_preview=lease.report_preview))
        task = RoundTask(
            **common,
            phase=fields.get("phase", 0),
            version=fields.get("version", 0),
            row_count=fields.get("rowCount", 0),
            trainable_names=message["trainableTensors"],
            is_requester=fields.get("isRequester", False),
            round_count=fields.get("roundCount", 0),
            head_seed=int(fields.get("headSeed", 0)),
        )
        result = self.trainer.train_round(task)
        # As strings, because JSON has no NaN.
        losses = {name: json.dumps(float(loss)) for name, loss in result.losses.items()}
        encoded = {"localState": encode_tensors(result.local_state or {}), "losses": losses}
        return {"style": style, "tensors": encode_tensors(result.tensors), "result": {"round": encoded}}

    def train_generator(self, task: GeneratorTask) -> Message:
        result = self.trainer.train_generator(task)
        if len(result.held_out_errors) != len(task.weights) or not np.isfinite(result.held_out_errors).all():
            raise ValueError(f"held_out_errors is {result.held_out_errors}, expected {len(task.weights)} finite values")
        verdicts = zip(result.held_out_errors, result.quality_problems or [""] * len(task.weights), strict=True)
        styles = [{"heldOutError": float(error), "qualityProblem": problem} for error, problem in verdicts]
        generator = {"generator": encode_tensors(result.tensors), "styles": styles, "isConverged": bool(result.is_converged)}
        return {"result": {"generator": generator}}

    def draw_sketches(self, fields: Message) -> Message:
        photos = decode_images(b64decode(fields["photos"]), fields["imageSize"], fields["channelCount"])
        tensors, weights = decode_tensors(fields["generator"]), decode_weights(fields["members"])
        sketches = self.trainer.draw_sketches(DrawTask(tensors, photos, weights, int(fields.get("seed", 0))))
        if sketches.dtype != np.uint8 or sketches.shape != photos.shape[:3]:
            raise ValueError(f"the sketches are {sketches.dtype} of shape {sketches.shape}, expected uint8 of {photos.shape[:3]}")
        return {"sketches": b64encode(sketches.tobytes()).decode()}

    def read_pairs(self, style: str, lease: Lease) -> Pairs:
        version, photos, sketches = None, bytearray(), bytearray()
        while self.pairs is None:
            request = self.get_image_format() | {"style": style, "firstIndex": len(sketches) // self.image_size**2}
            page = self.agent.call_method("ExecutorService/ReadPairs", request | {"dataVersion": version or ""})
            lease.report_page()
            if version not in (None, page["dataVersion"]):
                version, photos, sketches = None, bytearray(), bytearray()
                continue
            version = page["dataVersion"]
            photos += b64decode(page["photos"])
            sketches += b64decode(page["sketches"])
            if len(sketches) == page["pairCount"] * self.image_size**2:
                photo_array = decode_images(photos, self.image_size, self.channel_count)
                self.pairs = Pairs(photo_array, decode_images(sketches, self.image_size), version)
        return self.pairs
