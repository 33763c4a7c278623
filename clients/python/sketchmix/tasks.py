"""The tasks that a trainer receives and the results that it returns."""

from collections.abc import Callable
from dataclasses import KW_ONLY, dataclass, field
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

Tensors = dict[str, NDArray[Any]]
"""Arrays by tensor name."""

Images = NDArray[np.uint8]
"""An array of shape (image_count, image_size, image_size). Color photos have a last dimension for red, green and blue."""


class TaskCancelledError(Exception):
    """Raised by report_progress when the agent no longer needs the task. A trainer lets it propagate."""


@dataclass(frozen=True)
class Pairs:
    """The pairs of one style."""

    photos: Images
    """0 is black and 255 is white."""
    sketches: Images
    """0 is paper and 255 is full ink."""
    version: str = ""
    """It changes when the pairs do. Discard what you have cached from another version, because pairs may have been deleted."""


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
    """Returns the current pairs of style, which are cached. A trainer may use its own loader instead."""
    report_progress: Callable[[float], None]
    """Takes the completed fraction, from 0 to 1. A task whose fraction does not grow for the round timeout is lost."""
    _: KW_ONLY
    style: str = ""
    """This studio's style in the mix. It is empty for the default style."""


@dataclass(frozen=True)
class RoundTask(TrainingTask):
    """One round of training. Per-member tensors hold this studio's row.

    If the budget is below one bit per weight of the phase, its tensors include this studio's changes that await upload.
    """

    phase: int
    version: int
    """The number of committed rounds."""
    row_count: int
    """This studio's earlier contributions to the per-member phase."""
    trainable_names: list[str]
    local_state: Tensors
    """That of the mix's previous result. It is empty at first, after repeated failures and after pairs were deleted."""
    weights: dict[str, float] = field(default_factory=dict)
    """The cohort, as in GeneratorTask.weights."""
    is_requester: bool = False
    round_count: int = 0
    """The number of averaged rounds of this mix."""
    head_seed: int = 0
    """Secret, and equal in all of this studio's tasks of the mix."""


@dataclass(frozen=True)
class RoundResult:
    """The outcome of a RoundTask."""

    tensors: Tensors
    """The new values of the trainable tensors. Other tensors of the manifest may be present if they are unchanged."""
    local_state: Tensors | None = None
    """It survives a restart of the agent, and never leaves the studio."""
    losses: dict[str, float] = field(default_factory=dict)
    """The agent logs them. They never leave the studio."""


@dataclass(frozen=True)
class GeneratorTask(TrainingTask):
    """The requester's training against the final version. Per-member tensors have a leading dimension for the members."""

    weights: dict[str, float]
    """The requested blend by STUDIO or STUDIO/STYLE, in the order of the rows. The requester is first. The sum is 1."""
    local_state: Tensors = field(default_factory=dict)
    """That of this studio's last round of the mix. It may be empty."""
    report_preview: Callable[[Tensors], None] = field(default=lambda _: None)
    """Takes an intermediate generator, for `sketchmix draw --preview` and the designer's page."""


@dataclass(frozen=True)
class GeneratorResult:
    """The outcome of a GeneratorTask."""

    tensors: Tensors
    """The generator, which the agent stores and `sketchmix mix export` returns."""
    held_out_errors: list[float]
    """The distance to each member's style, in the order of GeneratorTask.weights. A non-finite value fails the task."""
    is_converged: bool
    quality_problems: list[str] = field(default_factory=list)
    """For each member, "" or a clause that tells the designer why its style came out poorly."""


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
    """The training code of one model. An exception fails the task, and the agent repeats it with a growing delay."""

    def train_round(self, task: RoundTask) -> RoundResult:
        """Trains the tensors of the task's phase."""

    def train_generator(self, task: GeneratorTask) -> GeneratorResult:
        """Trains the generator of a mix that this studio requested."""

    def draw_sketches(self, task: DrawTask) -> Images:
        """Returns the sketches, one value for each pixel of task.photos."""
