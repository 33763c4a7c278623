"""An external trainer in PyTorch. The cohort averages a discriminator trunk, and then each studio computes its style head."""

import argparse
from dataclasses import dataclass

import safetensors.torch
import torch
from torch import Tensor, nn

import sketchmix
from networks import HEAD_SHAPE, IMAGE_SIZE, Generator, Trunk, compute_regions


def export_tensors(module: nn.Module) -> sketchmix.Tensors:
    return {name: tensor.numpy() for name, tensor in module.state_dict().items()}


def load_tensors(module: nn.Module, tensors: sketchmix.Tensors) -> None:
    module.load_state_dict({name: torch.tensor(tensors[name]) for name in module.state_dict()})


def split_pairs(pairs: sketchmix.Pairs, index: int) -> tuple[sketchmix.Pairs, sketchmix.Pairs]:
    return sketchmix.Pairs(pairs.photos[:index], pairs.sketches[:index]), sketchmix.Pairs(pairs.photos[index:], pairs.sketches[index:])


def sample_batch(pairs: sketchmix.Pairs, size: int) -> tuple[Tensor, Tensor, Tensor]:
    """Returns photos, sketches and regions."""
    indices = torch.randint(len(pairs.photos), (size,)).numpy()
    photos, sketches = (torch.tensor(images[indices, None]) / 255 for images in (pairs.photos, pairs.sketches))
    return photos, sketches, compute_regions(photos)


def compute_energy(fakes: Tensor, statistics: Tensor, heads: Tensor) -> Tensor:
    """Most of the loss is on the batch mean. It is relative to the heads, whose scale grows as the trunk trains."""
    distance = 0.9 * (statistics.mean(0) - heads).square().mean() + 0.1 * (statistics - heads).square().mean()
    return 3 * distance / heads.square().mean() + 10 * (fakes - fakes.clamp(0, 1)).square().mean()


@dataclass
class StyleTrainer:
    trunk_step_count: int = 8
    generator_step_count: int = 500

    def train_round(self, task: sketchmix.RoundTask) -> sketchmix.RoundResult:
        torch.manual_seed(task.seed)
        pairs, trunk, probe = task.read_pairs(), Trunk(task.mix_seed), Generator(1)
        load_tensors(trunk, task.tensors)
        if "head" in task.trainable_names:  # The head is a running mean of the statistics of real sketches.
            mean = trunk(*sample_batch(pairs, 256)[1:]).mean(0).detach().numpy()
            return sketchmix.RoundResult({"head": task.tensors["head"] + (mean - task.tensors["head"]) / (task.row_count + 1)})
        if task.local_state:
            load_tensors(probe, task.local_state)
        optimizer = torch.optim.Adam(probe.parameters(), 8e-3, (0.8, 0.99))
        for weight in trunk.parameters():  # An Adam step changes a filter's output in proportion to its size.
            optimizer.add_param_group({"params": weight, "lr": min(2e-3, 0.1 / weight[0].numel())})
        for step in range(self.trunk_step_count):  # The probe closes the gap to the real statistics, and the trunk widens it.
            task.report_progress(step / self.trunk_step_count)
            photos, sketches, regions = sample_batch(pairs, 16)
            fakes = probe(photos, torch.ones(16, 1))
            real, fake = trunk(sketches, regions), trunk(fakes, regions)
            optimizer.zero_grad()
            compute_energy(fakes, fake, real.detach().mean(0)).backward(inputs=list(probe.parameters()), retain_graph=True)
            gap, variance = (real - fake).mean(0).square().mean(), (real.var(0) + fake.var(0)).mean()
            (variance / gap).log().backward(inputs=list(trunk.parameters()))
            optimizer.step()
        return sketchmix.RoundResult(export_tensors(trunk), local_state=export_tensors(probe))

    def train_generator(self, task: sketchmix.GeneratorTask) -> sketchmix.GeneratorResult:
        torch.manual_seed(task.seed)
        pairs, trunk, generator = task.read_pairs(), Trunk(task.mix_seed).requires_grad_(False), Generator(len(task.weights))
        load_tensors(trunk, task.tensors)
        # Every pure style and the requested blend are trained against the same weighted mean of the heads.
        blends = torch.cat([torch.eye(len(task.weights)), torch.tensor([list(task.weights.values())])])
        targets = torch.tensordot(blends, torch.tensor(task.tensors["head"]), 1)

        def draw_batch(source: sketchmix.Pairs, size: int) -> tuple[Tensor, Tensor, Tensor]:
            photos, sketches, regions = sample_batch(source, size * len(blends))
            fakes = generator(photos, blends.repeat(size, 1))
            return fakes, sketches, trunk(fakes, regions).unflatten(0, (size, -1))

        held_out, training = split_pairs(pairs, min(64, len(pairs.photos) // 4))
        optimizer = torch.optim.Adam(generator.parameters(), 8e-3, (0.8, 0.99))
        for step in range(self.generator_step_count):
            task.report_progress(step / self.generator_step_count)
            optimizer.param_groups[0]["lr"] = 8e-3 * min(1, 2 - 2 * step / self.generator_step_count)
            optimizer.zero_grad()
            fakes, sketches, statistics = draw_batch(training, 5)
            (compute_energy(fakes, statistics, targets) + 0.5 * (fakes - sketches).square().mean()).backward()
            optimizer.step()
        generator.eval()
        errors = (draw_batch(held_out, 64)[2].mean(0) - targets).norm(dim=(1, 2))
        return sketchmix.GeneratorResult(export_tensors(generator), errors[:-1].tolist(), is_converged=False)

    @torch.no_grad()
    def draw_sketches(self, task: sketchmix.DrawTask) -> sketchmix.Images:
        torch.manual_seed(task.seed)
        generator = Generator(len(task.weights)).eval()
        load_tensors(generator, task.tensors)
        weights = torch.tensor(list(task.weights.values())).repeat(len(task.photos), 1)
        sketches: Tensor = generator(torch.tensor(task.photos[:, None]) / 255, weights)
        return (sketches[:, 0].clamp(0, 1) * 255).round().byte().numpy()


def write_initial_weights(path: str) -> None:
    tensors = {name: nn.init.orthogonal_(tensor) for name, tensor in Trunk(0).state_dict().items()}
    safetensors.torch.save_file(tensors | {"head": torch.zeros(HEAD_SHAPE)}, path)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Attach a trainer to the agent in $SKETCHMIX_HOME.")
    parser.add_argument("weights_path", nargs="?", help="only write the initial weights, for `sketchmix admin model register`")
    if weights_path := parser.parse_args().weights_path:
        write_initial_weights(weights_path)
    else:
        sketchmix.run_trainer(StyleTrainer(), "style-gan-v1", IMAGE_SIZE)
