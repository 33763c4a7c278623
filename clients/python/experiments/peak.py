"""Times scenarios/peak.json for an external model, with trainers that replay its measured delta size and task durations.

    PYTHONPATH=.:examples python experiments/peak.py SKETCHMIX OUTPUT_DIRECTORY style-gan

The agents, scheduler, codec, coordinator and shaped links are real. A trainer sleeps instead of training, so a few cores suffice.
"""

import argparse
import json
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import safetensors.numpy

import sketchmix
from simulation import ROOT, run_simulation

SCENARIO_PATH = ROOT.parents[1] / "scenarios" / "peak.json"
# A normally distributed delta takes 2 bits per weight at this step.
QUANTIZER_STEP, WEIGHTS_PER_BYTE = 1.13, 4
HEAD_SIZE, IMAGE_SIZE = 640, 16


@dataclass(frozen=True)
class Profile:
    """Means of real training runs. Durations are those of a studio whose compute_slowdown is 1."""

    delta_bytes: int
    round_s: float
    generator_s: float
    head_round_count: int = 0
    head_round_s: float = 0
    round_count: int = 8


PROFILES = {"style-gan": Profile(10_000, 0.62, 13.4, head_round_count=2, head_round_s=0.17), "pix2pix": Profile(118_000, 2.15, 4.1)}


@dataclass(frozen=True)
class ReplayTrainer:
    profile: Profile
    slowdown: float

    def train_round(self, task: sketchmix.RoundTask) -> sketchmix.RoundResult:
        (name,) = task.trainable_names
        time.sleep(self.slowdown * (self.profile.head_round_s if name == "head" else self.profile.round_s))
        delta = 0.01 * np.random.default_rng(task.seed).standard_normal(task.tensors[name].shape, np.float32)
        return sketchmix.RoundResult({name: task.tensors[name] + delta})

    def train_generator(self, task: sketchmix.GeneratorTask) -> sketchmix.GeneratorResult:
        time.sleep(self.slowdown * self.profile.generator_s)
        return sketchmix.GeneratorResult({"unused": np.zeros(1)}, [0.0] * len(task.weights), is_converged=False)

    def draw_sketches(self, task: sketchmix.DrawTask) -> sketchmix.Images:
        return task.photos


def run_replay_trainer(profile_name: str) -> None:
    """The simulator names each agent's home after its studio."""
    agent = sketchmix.Agent()
    studio = next(studio for studio in json.loads(SCENARIO_PATH.read_text())["studios"] if studio["id"] == agent.home.name)
    sketchmix.run_trainer(ReplayTrainer(PROFILES[profile_name], studio["compute_slowdown"]), profile_name, IMAGE_SIZE, agent)


def run_experiment() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executable", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("profile", choices=PROFILES)
    arguments = parser.parse_args()
    profile = PROFILES[arguments.profile]
    phases: list[dict[str, object]] = [{"rounds": profile.round_count, "tensors": ["trunk"]}]
    tensors = {"trunk": np.zeros(WEIGHTS_PER_BYTE * profile.delta_bytes, np.float32)}
    if profile.head_round_count:
        phases.append({"rounds": profile.head_round_count, "tensors": ["head"], "per_member": True})
        tensors["head"] = np.zeros(HEAD_SIZE, np.float32)
    manifest = {"name": arguments.profile, "phases": phases, "options": {"trunk": {"quantizer_step": QUANTIZER_STEP}}}
    trainer_code = f"import peak; peak.run_replay_trainer({arguments.profile!r})"
    scenario = json.loads(SCENARIO_PATH.read_text())
    run_simulation(arguments.executable, arguments.output_directory, scenario, manifest, safetensors.numpy.save(tensors), trainer_code)


if __name__ == "__main__":
    run_experiment()
