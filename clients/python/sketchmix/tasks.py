"""The tasks that a trainer receives and the results that it returns."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

Tensors = dict[str, NDArray[Any]]
"""Arrays by tensor name."""

Images = NDArray[np.uint8]
"""An array of shape (image_count, image_size, image_size)."""


class TaskCancelledError(Exception):
    """Raised by report_progress when the agent no longer needs the task. A trainer lets it propagate."""


@dataclass(frozen=True)
class Pairs:
    """The studio's data set."""

    photos: Images
    """0 is black and 255 is white."""
    sketches: Images
    """0 is paper and 255 is full ink."""


@dataclass(frozen=True)
class TrainingTask:
    """The fields that round tasks and generator tasks share."""

    tensors: Tensors
    """Every tensor of the manifest, as float32. The trainer may change the arrays."""
    seed: int
    """Particular to this task, and secret."""
    mix_seed: int
    """Equal for all members of the mix."""
    read_pairs: Callable[[], Pairs]
    """Returns the current data set, which is cached. A trainer may use its own loader instead."""
    report_progress: Callable[[float], None]
    """Takes the completed fraction, from 0 to 1. A task whose fraction does not grow for the round timeout is lost."""


@dataclass(frozen=True)
class RoundTask(TrainingTask):
    """One round of training. Per-member tensors hold this studio's row."""

    phase: int
    version: int
    """The number of committed rounds."""
    row_count: int
    """This studio's earlier contributions to the per-member phase."""
    trainable_names: list[str]
    local_state: Tensors
    """That of the mix's previous result. It is empty in the first round, in a retry and after the agent restarts."""


@dataclass(frozen=True)
class RoundResult:
    """The outcome of a RoundTask."""

    tensors: Tensors
    """The new values of the trainable tensors. Other tensors of the manifest may be present if they are unchanged."""
    local_state: Tensors | None = None
    """It stays in the agent's memory and never leaves the studio."""


@dataclass(frozen=True)
class GeneratorTask(TrainingTask):
    """The requester's training against the final version. Per-member tensors have a leading dimension for the members."""

    weights: dict[str, float]
    """The requested blend by studio, in the order of the rows. The requester is first, and the weights sum to 1."""


@dataclass(frozen=True)
class GeneratorResult:
    """The outcome of a GeneratorTask."""

    tensors: Tensors
    """The generator, which the agent stores and `sketchmix mix export` returns."""
    held_out_errors: list[float]
    """The distance to each member's style, in the order of GeneratorTask.weights. A non-finite value fails the task."""
    is_converged: bool


@dataclass(frozen=True)
class DrawTask:
    """A designer's request for one sketch per photo."""

    tensors: Tensors
    """Those of a GeneratorResult."""
    photos: Images
    weights: dict[str, float]
    """The blend by studio, in the order of GeneratorTask.weights."""
    seed: int


class Trainer(Protocol):
    """The training code of one model. An exception fails the task, and the agent tries it up to three times."""

    def train_round(self, task: RoundTask) -> RoundResult:
        """Trains the tensors of the task's phase."""

    def train_generator(self, task: GeneratorTask) -> GeneratorResult:
        """Trains the generator of a mix that this studio requested."""

    def draw_sketches(self, task: DrawTask) -> Images:
        """Returns the sketches, in the shape of task.photos."""
