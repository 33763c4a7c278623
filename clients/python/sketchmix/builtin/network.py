"""The networks of internal/model/gan/network and internal/model/gan/unet, as differentiable functions of their weights.

A batch has the shape (image, channel, row, column), and a kernel the shape (row, column, input channel, output channel).
"""

import functools
import math
from collections.abc import Callable

import torch
from torch import Tensor
from torch.nn import functional

from sketchmix.builtin.layout import compute_position_features
from sketchmix.builtin.pcg import PCG
from sketchmix.builtin.plane import compress_values

Weights = dict[str, Tensor]

LEAKY_SLOPE, BIAS_SCALE, POSITION_SCALE = 0.2, 0.2, 0.2
TONE_CHANNEL_COUNT = 3
# The frequencies along x and y in cycles per pixel, and the phases, of the contrast filters.
GABOR_WAVES = [
    (0.15, 0.06, 1.2), (-0.06, 0.15, 1.2), (-0.15, 0.06, 1.2), (-0.06, -0.15, 1.2),
    (0.3, 0, -0.9), (0, 0.3, -0.9), (0.21, 0.21, 0.9), (-0.21, 0.21, 0.9),
    (0.5, 0, math.pi), (0, 0.5, math.pi), (0.34, 0.34, 2), (-0.34, 0.34, -2), (0.5, 0.5, 0),
]  # fmt: skip


def select_weights(weights: Weights, prefix: str) -> Weights:
    """Returns the weights whose names start with prefix, without that prefix."""
    return {name.removeprefix(prefix): tensor for name, tensor in weights.items() if name.startswith(prefix)}


def apply_layer(weights: Weights, name: str, inputs: Tensor, stride: int = 1) -> Tensor:
    """Convolves with a kernel of unit scale. A layer may have a gain per output channel."""
    kernel = weights[f"{name}.weight"] * (1 + weights.get(f"{name}.gain", 0))
    scaled = kernel.permute(3, 2, 0, 1) * math.sqrt(2 / math.prod(kernel.shape[:3]))
    return functional.conv2d(inputs, scaled, BIAS_SCALE * weights[f"{name}.bias"], stride, (len(kernel) - 1) // 2)


def apply_activation(inputs: Tensor) -> Tensor:
    return functional.leaky_relu(inputs, LEAKY_SLOPE)


def compute_features(weights: Weights, photos: Tensor) -> Tensor:
    """Returns one vector per 2x2 pixels, from a U-Net whose layers are named body.INDEX_ROLE."""
    layers = [name.removesuffix(".bias").split("_") for name in select_weights(weights, "body.") if name.endswith(".bias")]
    features, skips = photos, []
    for index, role in sorted((int(index), role) for index, role in layers):
        if role == "down":
            skips.append(features)
        output = apply_layer(weights, f"body.{index}_{role}", features, 2 if role in ("input", "down") else 1)
        if role == "input" and "body.position.weight" in weights:
            kernel = weights["body.position.weight"].permute(3, 2, 0, 1)
            output = output + POSITION_SCALE * functional.conv2d(compute_position_features(photos[:, 4:]), kernel)
        if role == "up":
            features = skips.pop() + 0.5 * functional.interpolate(output, scale_factor=2)
        elif role == "block":
            features = 0.7 * features + 0.7 * apply_activation(output)
        elif role == "gate":
            values, gates = output.chunk(2, 1)
            features = values * (0.5 + 0.5 * compress_values(gates))
        else:
            features = apply_activation(output)
    return features


def generate_ink(weights: Weights, photos: Tensor, seed: int) -> Tensor:
    """Returns unclamped ink. Each image adds its own random crop of each periodic noise plane."""
    gains = apply_layer(weights, "output", compute_features(weights, photos))
    gains = functional.pixel_shuffle(gains.unflatten(1, (4, -1)).transpose(1, 2).flatten(1, 2), 2)
    random, planes, indexes = PCG(seed, seed), weights["planes"][..., 0], torch.arange(photos.shape[-1])

    def sample_indexes() -> Tensor:
        return (indexes + random.generate_uint64() % planes.shape[-1]) % planes.shape[-1]

    noise = torch.stack([torch.stack([plane[sample_indexes()][:, sample_indexes()] for _ in photos]) for plane in planes], 1)
    return 0.45 * (gains[:, :1] + (gains[:, 1:] * noise).sum(1, keepdim=True))


def split_into_blocks(images: Tensor) -> Tensor:
    """Turns each 2x2 pixels into one position, with the channels ordered by row, column and original channel."""
    return torch.unflatten(functional.pixel_unshuffle(images, 2), 1, (-1, 4)).transpose(1, 2).flatten(1, 2)


def apply_deep_unet(
    weights: Weights, blocks: Tensor, convolve: Callable[..., Tensor] = apply_layer, offsets: Tensor | float = 0
) -> Tensor:
    """Runs the network of the garment finder and of a color model's teacher. convolve has the parameters of apply_layer."""

    def apply_levels(skip: Tensor, level: int) -> Tensor:
        if f"down{level}.weight" not in weights:
            return apply_activation(convolve(weights, "middle", apply_activation(skip)))
        coarse = apply_levels(convolve(weights, f"down{level}", apply_activation(skip), 2), level + 1)
        upsampled = functional.interpolate(convolve(weights, f"up{level}", coarse), scale_factor=2)
        merged = (skip + torch.tensor(0.7) * upsampled.double()).float()  # Go rounds once.
        return apply_activation(convolve(weights, f"merge{level}", apply_activation(merged)))

    return functional.pixel_shuffle(convolve(weights, "output", apply_levels(convolve(weights, "input", blocks) + offsets, 0)), 2)


@functools.cache
def build_sketch_filters() -> tuple[Tensor, Tensor]:
    """Returns the fixed kernel and biases of the sketch side of the discriminator's distance branch."""
    y, x = torch.meshgrid(torch.arange(-2.0, 3), torch.arange(-2.0, 3), indexing="ij")
    point, window = (-(x * x + y * y) / 0.4).exp(), (-(x * x + y * y) / 3).exp()
    filters = [2 * point / point.sum()] * TONE_CHANNEL_COUNT
    for frequency_x, frequency_y, phase in GABOR_WAVES:
        taps = window * (2 * math.pi * (frequency_x * x + frequency_y * y) + phase).cos()
        taps = taps - window * taps.sum() / window.sum()
        filters.append(1.25 * taps / taps.norm())
    return torch.stack(filters)[:, None], functional.pad(-0.6 * torch.arange(TONE_CHANNEL_COUNT), [0, len(GABOR_WAVES)])


def compute_filter_responses(sketches: Tensor) -> Tensor:
    return functional.conv2d(sketches, *build_sketch_filters(), padding=2).relu()
