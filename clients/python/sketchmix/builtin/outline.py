"""Prepares gray photos, as internal/model/gan/outline does."""

import functools
import itertools
import math
from importlib import resources

import torch
from torch import Tensor
from torch.nn import functional

from sketchmix.builtin import plane

DETECTOR_SIZE, DETECTOR_WIDTHS, MAX_DISTANCE = 16, [2] + [16] * 8 + [1], 4.5


@functools.cache
def load_detector() -> list[tuple[Tensor, Tensor]]:
    """Returns each layer's kernel and biases. outline.bin is a copy of internal/model/gan/outline/weights.bin."""
    encoded = resources.files("sketchmix.builtin").joinpath("outline.bin").read_bytes()
    values, layers = torch.frombuffer(bytearray(encoded), dtype=torch.float32), []
    for input_count, output_count in itertools.pairwise(DETECTOR_WIDTHS):
        kernel, biases, values = values.tensor_split([9 * input_count * output_count, (9 * input_count + 1) * output_count])
        layers.append((kernel.view(input_count, 3, 3, output_count).permute(3, 0, 1, 2), biases))
    return layers


def measure_contrast(photo: Tensor) -> tuple[Tensor, float, float, bool]:
    """Returns the differences from the backdrop, their typical and largest possible values, and whether the garment is dark."""
    backdrop = float(plane.compute_median(torch.cat([photo[0], photo[-1], photo[:, 0], photo[:, -1]])))
    differences = photo - backdrop
    typical = max(float(differences.square().sum() / (differences.abs().sum() + 1e-6)), 0.02)
    is_dark = bool((differences.abs() * differences).sum() < 0)
    return -differences if is_dark else differences, typical, max(backdrop if is_dark else 1 - backdrop, typical), is_dark


def estimate_distances(photo: Tensor) -> Tensor:
    """Returns each pixel's distance from the garment's outline, which is negative on the garment."""
    differences, typical, _, _ = measure_contrast(plane.resize_image(photo, DETECTOR_SIZE))
    first, *blocks, last = load_detector()
    state = functional.conv2d(torch.stack([differences, differences.abs()]) / typical, *first, padding=1)
    for block in blocks:
        state = state + functional.conv2d(functional.leaky_relu(state, 0.1), *block, padding=1)
    distances = functional.conv2d(functional.leaky_relu(state, 0.1), *last, padding=1)[0]
    return plane.resize_image(distances.clamp(-MAX_DISTANCE, MAX_DISTANCE), len(photo))


def extract_detail(photo: Tensor, distances: Tensor) -> Tensor:
    weights = (-2 * distances).clamp(0.02, 1)
    sums, weight_sums = plane.blur_with_replicated_border(torch.stack([photo * weights, weights]), 1.5).unbind()
    detail = photo - sums / weight_sums
    gain = 1.5 * len(photo) / 16 / math.sqrt(plane.compute_weighted_moments(detail, weights * weights)[1] + 0.005)
    return 0.5 + 0.5 * plane.compress_values(gain * detail) * weights.clamp_min(0.3)


def prepare_photo(photo: Tensor) -> Tensor:
    """Maps luminance of shape (size, size) to the bytes of the networks' six input channels."""
    (differences, typical, limit, is_dark), distances = measure_contrast(photo), estimate_distances(photo)
    depth, detail = 0.5 - 0.55 * plane.compress_values(distances / 2), extract_detail(photo, distances)
    contrast, tone = 0.3 + 0.7 * plane.compress_values(3.5 * differences / typical), 0.15 + 0.85 * differences / limit
    return plane.encode_bytes(torch.stack([depth, contrast, tone, 1 - detail if is_dark else detail, photo, detail]))
