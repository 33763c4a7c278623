"""The 70x70 PatchGAN discriminator of pix2pix, with 2,763,713 weights, as a source of real training deltas.

It has no style heads, so its mixes do not blend.
"""

import torch
from torch import Tensor, nn
from torch.nn import functional

import sketchmix
from style_gan import export_tensors, load_tensors

IMAGE_SIZE, BATCH_SIZE, ROUND_STEP_COUNT, GENERATOR_STEP_COUNT = 64, 2, 16, 32
PHASES = [{"rounds": 8, "tensors": ["*"]}]


def create_discriminator() -> nn.Module:
    """Instance normalization has no buffers, so every tensor may leave the studio."""
    layers: list[nn.Module] = [nn.Conv2d(2, 64, 4, 2, 1), nn.LeakyReLU(0.2)]
    for width, stride in (128, 2), (256, 2), (512, 1):
        layers += [nn.Conv2d(width // 2, width, 4, stride, 1), nn.InstanceNorm2d(width), nn.LeakyReLU(0.2)]
    return nn.Sequential(*layers, nn.Conv2d(512, 1, 4, 1, 1))


def create_generator() -> nn.Module:
    hidden = [layer for width in (1, 16, 16) for layer in (nn.Conv2d(width, 16, 3, padding=1), nn.BatchNorm2d(16), nn.ReLU())]
    return nn.Sequential(*hidden, nn.Conv2d(16, 1, 3, padding=1), nn.Sigmoid())


def train_networks(task: sketchmix.RoundTask | sketchmix.GeneratorTask, generator: nn.Module, step_count: int) -> tuple[nn.Module, float]:
    """Runs the pix2pix objective with its usual rates. Returns the discriminator and the last batch's L1 error."""
    pairs, discriminator = task.read_pairs(), create_discriminator()
    load_tensors(discriminator, task.tensors)
    optimizer = torch.optim.Adam([*discriminator.parameters(), *generator.parameters()], 2e-4, (0.5, 0.999))
    for step in range(step_count):
        task.report_progress(step / step_count)
        indices = torch.randint(len(pairs.photos), (BATCH_SIZE,)).numpy()
        photos, sketches = (torch.tensor(images[indices, None]) / 255 for images in (pairs.photos, pairs.sketches))
        fakes = generator(photos)
        real_logits, fake_logits = (discriminator(torch.cat([photos, images], 1)) for images in (sketches, fakes))
        error = functional.l1_loss(fakes, sketches)
        optimizer.zero_grad()
        (functional.softplus(-fake_logits).mean() + 100 * error).backward(inputs=list(generator.parameters()), retain_graph=True)
        (functional.softplus(-real_logits) + functional.softplus(fake_logits)).mean().backward(inputs=list(discriminator.parameters()))
        optimizer.step()
    return discriminator, error.item()


class PatchTrainer:
    def train_round(self, task: sketchmix.RoundTask) -> sketchmix.RoundResult:
        generator = create_generator()
        if task.local_state:
            load_tensors(generator, task.local_state)
        discriminator, _ = train_networks(task, generator, ROUND_STEP_COUNT)
        return sketchmix.RoundResult(export_tensors(discriminator), export_tensors(generator))

    def train_generator(self, task: sketchmix.GeneratorTask) -> sketchmix.GeneratorResult:
        generator = create_generator()
        _, error = train_networks(task, generator, GENERATOR_STEP_COUNT)
        return sketchmix.GeneratorResult(export_tensors(generator), [error] * len(task.weights), is_converged=False)

    @torch.no_grad()
    def draw_sketches(self, task: sketchmix.DrawTask) -> sketchmix.Images:
        generator = create_generator().eval()
        load_tensors(generator, task.tensors)
        sketches: Tensor = generator(torch.tensor(task.photos[:, None]) / 255)
        return (sketches[:, 0] * 255).round().byte().numpy()


def create_initial_weights(seed: int) -> sketchmix.Tensors:
    torch.manual_seed(seed)
    return export_tensors(create_discriminator())


def run_trainer() -> None:
    sketchmix.run_trainer(PatchTrainer(), "pix2pix", IMAGE_SIZE)
