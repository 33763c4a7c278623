"""Attaches a trainer of an external model to a studio's agent. See docs/external-trainers.md."""

from sketchmix.agent import Agent, AgentError
from sketchmix.runner import run_trainer
from sketchmix.tasks import (
    DrawTask,
    GeneratorResult,
    GeneratorTask,
    Images,
    Pairs,
    RoundResult,
    RoundTask,
    TaskCancelledError,
    Tensors,
    Trainer,
    TrainingTask,
)

__all__ = [
    "Agent",
    "AgentError",
    "DrawTask",
    "GeneratorResult",
    "GeneratorTask",
    "Images",
    "Pairs",
    "RoundResult",
    "RoundTask",
    "TaskCancelledError",
    "Tensors",
    "Trainer",
    "TrainingTask",
    "run_trainer",
]
