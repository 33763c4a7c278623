"""A variant of the example whose blend depends on the averaged tensors, so that it can show harm from their compression.

The example sends each style head as a per-member row, at a fine step. Here the row is only a random code, and an averaged layer of
384,000 weights, the embedding, maps the code to the head. The plan trains the trunk as the example does, then the embedding, and then
publishes the codes.
"""

import json
import zlib
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import safetensors.numpy
import torch

import sketchmix
from networks import HEAD_SHAPE, IMAGE_SIZE, Generator, Trunk
from style_gan import StyleTrainer, load_tensors, sample_batch, split_pairs

CODE_SIZE, HELD_OUT_COUNT, REFERENCE_STEP_COUNT = 600, 256, 64
PHASES = [
    {"rounds": 8, "tensors": ["layers.*"]},
    {"rounds": 12, "tensors": ["embedding"]},
    {"rounds": 1, "tensors": ["code"], "per_member": True},
]


def create_initial_weights(seed: int) -> sketchmix.Tensors:
    torch.manual_seed(seed)
    trunk = {name: torch.nn.init.orthogonal_(tensor).numpy() for name, tensor in Trunk(0).state_dict().items()}
    return trunk | {"embedding": 0.01 * torch.randn(*HEAD_SHAPE, CODE_SIZE).numpy(), "code": np.zeros(CODE_SIZE, np.float32)}


def load_trunk(task: sketchmix.RoundTask | sketchmix.GeneratorTask) -> Trunk:
    trunk = Trunk(task.mix_seed).requires_grad_(False)
    load_tensors(trunk, task.tensors)
    return trunk


@dataclass
class ConditionalTrainer(StyleTrainer):
    """Its seeds depend only on the studio's data and the version, so that runs of one scenario differ only in their deltas."""

    sends_zero_deltas: bool = False

    def train_round(self, task: sketchmix.RoundTask) -> sketchmix.RoundResult:
        pairs = task.read_pairs()
        studio_seed = zlib.crc32(pairs.sketches.tobytes())
        _, training = split_pairs(pairs, HELD_OUT_COUNT)
        task = replace(task, seed=studio_seed + task.version, mix_seed=0, read_pairs=lambda: training)
        code = np.random.default_rng(studio_seed).standard_normal(CODE_SIZE, np.float32) / CODE_SIZE**0.5
        if task.trainable_names == ["code"]:
            return sketchmix.RoundResult({"code": code})
        if self.sends_zero_deltas:
            return sketchmix.RoundResult(task.tensors)
        if task.trainable_names != ["embedding"]:
            return super().train_round(task)
        head = task.local_state.get("head")
        if head is None:
            torch.manual_seed(task.seed)
            head = load_trunk(task)(*sample_batch(training, 512)[1:]).mean(0).numpy()
        # Gradient descent on the squared error of this studio's head converges to this value.
        embedding = task.tensors["embedding"] + (head - task.tensors["embedding"] @ code)[..., None] * code / (code @ code)
        return sketchmix.RoundResult({"embedding": embedding}, {"head": head})

    def train_generator(self, task: sketchmix.GeneratorTask) -> sketchmix.GeneratorResult:
        task = replace(task, seed=zlib.crc32(task.read_pairs().sketches.tobytes()), mix_seed=0)
        requester = next(iter(task.weights))
        safetensors.numpy.save_file(task.tensors, f"{requester}.safetensors")
        Path(f"{requester}.json").write_text(json.dumps(measure_discriminator(task)))
        heads = np.stack([task.tensors["embedding"] @ code for code in task.tensors["code"]])
        return super().train_generator(replace(task, tensors=task.tensors | {"head": heads}))

    def draw_sketches(self, task: sketchmix.DrawTask) -> sketchmix.Images:
        return super().draw_sketches(replace(task, seed=0))


def measure_discriminator(task: sketchmix.GeneratorTask) -> dict[str, float]:
    """Returns the trunk's loss and the relative error of the requester's head, on pairs that no round used.

    The fakes come from a probe that the requester trains alone from the initial weights, so they are equal in all variants.
    """
    held_out, training = split_pairs(task.read_pairs(), HELD_OUT_COUNT)
    initial = safetensors.numpy.load_file("initial.safetensors")
    reference_task = sketchmix.RoundTask(initial, task.seed, task.mix_seed, lambda: training, lambda _: None, 0, 0, 0, [], {})
    probe, trunk = Generator(1).requires_grad_(False), load_trunk(task)
    load_tensors(probe, StyleTrainer(REFERENCE_STEP_COUNT).train_round(reference_task).local_state or {})
    photos, sketches, regions = sample_batch(held_out, 512)
    real, fake = trunk(sketches, regions), trunk(probe(photos, torch.ones(len(photos), 1)), regions)
    head = torch.tensor(task.tensors["embedding"] @ task.tensors["code"][0])
    return {
        "trunk_loss": ((real.var(0) + fake.var(0)).mean() / (real - fake).mean(0).square().mean()).log().item(),
        "head_error": ((head - real.mean(0)).norm() / real.mean(0).norm()).item(),
    }


def run_trainer(sends_zero_deltas: bool = False) -> None:
    sketchmix.run_trainer(ConditionalTrainer(sends_zero_deltas=sends_zero_deltas), "conditional", IMAGE_SIZE)
