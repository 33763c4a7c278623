"""The built-in method as an external trainer in PyTorch, for color photos of 128 pixels whose sketches line up with them.

1. A private teacher learns the studio's style, and draws the only sketches on which an uploaded weight is trained.
2. In each round the studio trains the discriminator on those sketches and against a live generator. The trunk is averaged.
3. The studio finishes its head on the final trunk.
4. The requester trains one generator per partner against that partner's discriminator, and blends their sketches.
"""

import argparse
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
import safetensors.numpy
import torch
from torch import Tensor

import networks
import sketchmix
from networks import compute_critic_loss, compute_distance, compute_generator_loss, draw_ink, embed_photos, embed_sketches
from optimizer import minimize_loss
from photos import prepare_photos
from sketchmix.builtin.blend import transport_ink
from sketchmix.builtin.network import Weights, select_weights
from sketchmix.builtin.plane import encode_bytes

MODEL_NAME, IMAGE_SIZE, CROP_SIZE, BATCH_SIZE, MAX_PAIR_COUNT = "style-gan-v2", 128, 48, 4, 512

# A style's relative error is 0 for a perfect match and 1 for blank paper.
MAX_GOOD_ERROR = 0.6


def get_manifest_name(name: str) -> str:
    return f"trunk.{name}" if name in networks.TRUNK_NAMES else f"head.{name}"


def import_weights(tensors: sketchmix.Tensors, prefix: str) -> Weights:
    return select_weights({name: torch.tensor(array) for name, array in tensors.items()}, prefix)


def export_weights(weights: Weights, get_name: Callable[[str], str]) -> sketchmix.Tensors:
    return {get_name(name): weight.detach().numpy() for name, weight in weights.items()}


def convert_photos(photos: sketchmix.Images) -> Tensor:
    return torch.tensor(photos).permute(0, 3, 1, 2) / 128 - 1


def sample_crops(pairs: sketchmix.Pairs) -> tuple[Tensor, Tensor]:
    """Returns photos and sketches. The first BATCH_SIZE pairs are held out."""
    indexes = torch.randint(BATCH_SIZE, len(pairs.photos), (BATCH_SIZE, 1, 1)).numpy()
    tops, lefts = torch.randint(IMAGE_SIZE - CROP_SIZE + 1, (2, BATCH_SIZE, 1, 1)).numpy()
    crops = indexes, tops + np.arange(CROP_SIZE)[:, None], lefts + np.arange(CROP_SIZE)
    return convert_photos(pairs.photos[crops]), torch.tensor(pairs.sketches[crops])[:, None] / 255


def split_progress(task: sketchmix.TrainingTask, stage: int, stage_count: int) -> Callable[[float], None]:
    return lambda fraction: task.report_progress((stage + fraction) / stage_count)


@dataclass
class StyleTrainer:
    generator_step_count: int = 1000
    # A member takes round_step_count steps in all rounds together, and then those that it lacks of head_step_count.
    round_step_count: int = 800
    head_step_count: int = 1000
    # Each style's prepared pairs and teacher. They are replaced when the pairs change, because some may have been deleted.
    styles: dict[str, tuple[sketchmix.Pairs, Weights]] = field(default_factory=dict)

    def prepare_style(
        self, task: sketchmix.TrainingTask, report_progress: Callable[[float], None]
    ) -> tuple[sketchmix.Pairs, Weights]:
        current = task.read_pairs()
        if task.style not in self.styles or self.styles[task.style][0].version != current.version:
            indexes = torch.randperm(len(current.photos))[:MAX_PAIR_COUNT].numpy()
            pairs = sketchmix.Pairs(prepare_photos(current.photos[indexes]), current.sketches[indexes], current.version)
            teacher, critic = networks.create_generator(), networks.create_layers(networks.CRITIC_LAYERS)

            def compute_loss() -> Tensor:
                photos, reals = sample_crops(pairs)
                fakes = draw_ink(teacher, photos)
                critic_loss = compute_critic_loss(critic, reals, fakes, photos)
                return (
                    compute_generator_loss(fakes, embed_sketches(reals), critic, photos)
                    + (fakes - reals).square().mean()
                    + critic_loss
                )

            minimize_loss([*teacher.values(), *critic.values()], compute_loss, self.generator_step_count, report_progress)
            self.styles[task.style] = pairs, teacher
        return self.styles[task.style]

    def train_round(self, task: sketchmix.RoundTask) -> sketchmix.RoundResult:
        torch.manual_seed(task.seed)
        pairs, teacher = self.prepare_style(task, split_progress(task, 0, 2))
        trunk = import_weights(task.tensors, "trunk.")
        # The head stays in local_state until the per-member phase, and starts from this task's secret seed.
        head = import_weights(task.local_state, "head.") or {
            name: weight for name, weight in networks.create_discriminator().items() if name not in trunk
        }
        live = import_weights(task.local_state, "live.") or networks.create_generator()

        def compute_loss() -> Tensor:
            photos, discriminator = sample_crops(pairs)[0], trunk | head
            reals, fakes = draw_ink(teacher, photos), draw_ink(live, photos)
            targets = embed_sketches(reals)
            return (
                compute_distance(embed_photos(discriminator, photos), targets)
                + compute_critic_loss(discriminator, reals, fakes, photos)
                + compute_generator_loss(fakes, targets, discriminator, photos)
            )

        trained, completed_step_count = [*head.values(), *live.values()], int(task.local_state.get("step_count", 0))
        if task.phase == 0:
            trained, step_count = [*trained, *trunk.values()], self.round_step_count // task.round_count
        else:
            step_count = self.head_step_count - min(completed_step_count, self.round_step_count)
        loss = minimize_loss(trained, compute_loss, step_count, split_progress(task, 1, 2))
        local_state = export_weights(head, get_manifest_name) | export_weights(live, "live.{}".format)
        local_state["step_count"] = np.array(completed_step_count + step_count)
        return sketchmix.RoundResult(
            export_weights(head if task.phase else trunk, get_manifest_name), local_state, {"total": loss}
        )

    def learn_style(
        self, discriminator: Weights, pairs: sketchmix.Pairs, report_progress: Callable[[float], None]
    ) -> tuple[Weights, float]:
        """Returns a generator of a partner's style, and its relative error on held-out photos."""
        generator = networks.create_generator()

        def compute_loss() -> Tensor:
            photos = sample_crops(pairs)[0]
            targets = embed_photos(discriminator, photos).relu()
            return compute_generator_loss(draw_ink(generator, photos), targets, discriminator, photos)

        minimize_loss(list(generator.values()), compute_loss, self.generator_step_count, report_progress)
        held_out = convert_photos(pairs.photos[:BATCH_SIZE])
        return generator, measure_error(draw_ink(generator, held_out), embed_photos(discriminator, held_out).relu())

    def train_generator(self, task: sketchmix.GeneratorTask) -> sketchmix.GeneratorResult:
        torch.manual_seed(task.seed)
        member_count = len(task.weights)
        pairs, teacher = self.prepare_style(task, split_progress(task, 0, member_count))
        tensors = export_weights(teacher, "0.{}".format)
        real_embeddings = embed_sketches(torch.tensor(pairs.sketches[:BATCH_SIZE, None]) / 255)
        errors = [measure_error(draw_ink(teacher, convert_photos(pairs.photos[:BATCH_SIZE])), real_embeddings)]
        trunk, heads = import_weights(task.tensors, "trunk."), import_weights(task.tensors, "head.")
        for index in range(1, member_count):
            task.report_preview(tensors)
            discriminator = trunk | {name: rows[index] for name, rows in heads.items()}
            generator, error = self.learn_style(discriminator, pairs, split_progress(task, index, member_count))
            tensors |= export_weights(generator, f"{index}.{{}}".format)
            errors.append(error)
        problems = [f"its relative error is {error:.2f}" if error > MAX_GOOD_ERROR else "" for error in errors]
        return sketchmix.GeneratorResult(tensors, errors, is_converged=not any(problems), quality_problems=problems)

    def draw_sketches(self, task: sketchmix.DrawTask) -> sketchmix.Images:
        photos, weights = convert_photos(prepare_photos(task.photos)), torch.tensor(list(task.weights.values()))
        # A preview draws the styles that it lacks with the requester's.
        generators = [import_weights(task.tensors, f"{index}.") for index in weights.nonzero()[:, 0].tolist()]
        inks = [draw_ink(generator or import_weights(task.tensors, "0."), photos, task.seed) for generator in generators]
        return encode_bytes(torch.stack([transport_ink(ink, weights[weights > 0]) for ink in torch.cat(inks, 1)])).numpy()


def measure_error(sketches: Tensor, targets: Tensor) -> float:
    """Compares means over 8x8 pixels, so that a random stroke need not be at its exact position."""
    actual, expected = (torch.nn.functional.avg_pool2d(values, 4) for values in (embed_sketches(sketches), targets))
    return min(1.0, float(((actual - expected).norm() + 1e-6) / (expected.norm() + 1e-6)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Attach a trainer to the agent in $SKETCHMIX_HOME.")
    parser.add_argument("weights_path", nargs="?", help="only write the initial weights, for `sketchmix admin model register`")
    if weights_path := parser.parse_args().weights_path:
        safetensors.numpy.save_file(export_weights(networks.create_discriminator(), get_manifest_name), weights_path)
    else:
        sketchmix.run_trainer(StyleTrainer(), MODEL_NAME, IMAGE_SIZE, channel_count=3)
