"""The planes of internal/model/gan/layout, which give each pixel's position in its garment."""

import math

import torch
from torch import Tensor

from sketchmix.builtin.plane import compute_distances, encode_bytes

PERIOD_COUNTS_BY_PLANE: list[list[float]] = [[1, 2, 4], [1.5, 3, 6], [1, 2, 4], [1, 2], [2, 4], []]


def locate_pixels(indexes: Tensor, start: Tensor, end: Tensor) -> Tensor:
    """Returns positions that are -1 and 1 at the edges of the pixels from start to end - 1."""
    return (2 * indexes + 1 - start - end) / (end - start)


def locate_in_extent(mask: Tensor) -> Tensor:
    """Returns the positions between the outermost set elements of the last axis."""
    size = mask.shape[-1]
    indexes = torch.arange(size)
    return locate_pixels(indexes, indexes.where(mask, size).amin(-1, True), ((indexes + 1) * mask).amax(-1, True))


def append_planes(prepared: Tensor) -> Tensor:
    """Returns the bytes of a prepared photo with the six layout planes."""
    mask, size = prepared[0] >= 128, prepared.shape[-1]
    indexes = torch.arange(size)
    box_x, box_y = 3 * locate_in_extent(mask.any(0))[None], locate_in_extent(mask.any(1))[:, None]
    part_starts = ((indexes + 1) * ~mask).cummax(1).values
    part_ends = indexes.where(~mask, size).flip(1).cummin(1).values.flip(1)
    depth = (compute_distances(~mask) - compute_distances(mask)).clamp(-2 * size, 2 * size) / (0.078 * size)
    phase = 1.5 * box_y.double() - 0.25
    planes = [
        1.25 * (box_x / (1 + box_x.abs())),
        0.9 * box_y,
        locate_in_extent(mask).where(mask, 0),
        locate_pixels(indexes, part_starts, part_ends).where(mask, 0),
        1.3 * (depth / (1 + depth.abs())),
        (1 - 4 * (phase - phase.round()).abs()).float() * mask,
    ]
    return torch.cat([prepared, encode_bytes((1 + torch.stack([signed.expand(size, size) for signed in planes])) / 2)])


def compute_position_features(planes: Tensor) -> Tensor:
    """Returns each plane of a batch, from -1 to 1, at one pixel per block, with its sine and cosine in several octaves."""
    features = []
    for values, counts in zip(planes[..., ::2, ::2].double().unbind(1), PERIOD_COUNTS_BY_PLANE, strict=True):
        features += [3 * values] + [wave(math.pi * count * values) for count in counts for wave in (torch.sin, torch.cos)]
    return torch.stack(features, 1).float()
