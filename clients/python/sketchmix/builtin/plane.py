"""Filters and masks on square images of shape (..., size, size), as in internal/model/gan/plane."""

import math

import torch
from torch import Tensor
from torch.nn import functional


def encode_bytes(image: Tensor) -> Tensor:
    return (255 * image.clamp(0, 1) + 0.5).byte()


def decode_bytes(pixels: Tensor) -> Tensor:
    return pixels.float() * (1 / 255)


def compress_values(values: Tensor) -> Tensor:
    """Maps any value to (-1, 1), with a slope of 1 at 0."""
    return values / (1 + values * values).sqrt()


def blur_with_replicated_border(image: Tensor, sigma: float) -> Tensor:
    """Rounds as Go's Plane.Blur does, so that a constant region has the same value in both."""
    indexes = torch.arange(size := image.shape[-1])
    taps = torch.tensor([math.exp(-0.5 * offset**2 / (sigma**2 + 1e-12)) for offset in range(int(3 * sigma + 0.5) + 1)])
    total = sum(2 * taps, torch.tensor(-1.0))
    taps[0] /= 2
    for _ in range(2):
        result = torch.zeros_like(image)
        for offset, tap in enumerate(taps / total):
            above, below = (indexes - offset).clamp(min=0), (indexes + offset).clamp(max=size - 1)
            result += tap * (image[..., above, :] + image[..., below, :])
        image = result.transpose(-1, -2)
    return image


def blur_with_zero_border(image: Tensor, sigma: float) -> Tensor:
    radius = math.ceil(2.5 * sigma)
    taps = (-0.5 * torch.arange(-radius, radius + 1).square() / sigma**2).softmax(0)
    padded = functional.pad(image.reshape(-1, 1, *image.shape[-2:]), [radius] * 4)
    return functional.conv2d(functional.conv2d(padded, taps.view(1, 1, -1, 1)), taps.view(1, 1, 1, -1)).view(image.shape)


def resize_image(image: Tensor, size: int) -> Tensor:
    """Averages areas when it shrinks by an integer factor, and interpolates bilinearly otherwise, in Go's order."""
    source_size = image.shape[-1]
    if size <= source_size:
        for _ in range(2):
            image = torch.unflatten(image, -2, (size, -1)).mean(-2).transpose(-1, -2)
        return image
    positions = ((torch.arange(size) + 0.5) * (source_size / size) - 0.5).clamp(0, source_size - 1)
    for _ in range(2):
        lower, upper = image[..., positions.long()], image[..., (positions.long() + 1).clamp(max=source_size - 1)]
        image = (lower + positions.frac() * (upper - lower)).transpose(-1, -2)
    return image


def sample_bilinear(image: Tensor, x: Tensor, y: Tensor) -> Tensor:
    """Interpolates image at the pixel coordinates x and y, and rounds as Go's Plane.SampleBilinear does."""
    last_index = image.shape[-1] - 1
    x, y = x.clamp(0, last_index), y.clamp(0, last_index)
    left, top = x.long(), y.long()
    right, bottom = (left + 1).clamp(max=last_index), (top + 1).clamp(max=last_index)
    upper, lower = (image[..., row, left] + x.frac() * (image[..., row, right] - image[..., row, left]) for row in (top, bottom))
    return upper + y.frac() * (lower - upper)


def compute_luminance(photo: Tensor) -> Tensor:
    return 0.299 * photo[0] + 0.587 * photo[1] + 0.114 * photo[2]


def compute_median(values: Tensor) -> Tensor:
    """Returns the upper median along the last dimension."""
    return values.sort().values[..., values.shape[-1] // 2]


def compute_weighted_moments(image: Tensor, weights: Tensor) -> tuple[float, float]:
    """Returns the mean and the standard deviation."""
    weighted = (weights * image).double() / (weights.double().sum() + 1e-9)
    mean = float(weighted.sum())
    return mean, math.sqrt(max(0, float((weighted * image).sum()) - mean * mean))


def compute_edges(image: Tensor) -> Tensor:
    """Returns the norm of the central differences."""
    padded = functional.pad(image[None], [1] * 4, "replicate")[0]
    slope_x, slope_y = (padded[1:-1, 2:] - padded[1:-1, :-2]) / 2, (padded[2:, 1:-1] - padded[:-2, 1:-1]) / 2
    return (slope_x * slope_x + slope_y * slope_y).double().sqrt().float()


def compute_border_distances(size: int) -> Tensor:
    """Returns each index's distance from the nearer end of an axis."""
    return torch.minimum(torch.arange(size), torch.arange(size).flip(0))


def compute_distances(mask: Tensor) -> Tensor:
    """Returns each pixel's Euclidean distance to a Boolean mask."""
    indexes = torch.arange(len(mask)).float()
    squared_offsets = (indexes[:, None] - indexes).square()[:, :, None]
    squares = torch.where(mask, 0.0, math.inf)
    for _ in range(2):
        squares = (squared_offsets + squares).amin(1).T
    return squares.sqrt()


def label_components(mask: Tensor) -> Tensor:
    """Returns one positive label per 4-connected component of a Boolean mask, and 0 outside it."""
    labels = torch.arange(1, mask.numel() + 1).view(mask.shape) * mask
    while True:
        padded = functional.pad(labels, [1] * 4)
        neighbors = [labels, padded[1:-1, 2:], padded[1:-1, :-2], padded[2:, 1:-1], padded[:-2, 1:-1]]
        spread = torch.stack(neighbors).amax(0) * mask
        if spread.equal(labels):
            return labels
        labels = spread.flatten()[spread - 1] * mask  # A label is the index of a pixel whose own label may be greater.


def count_component_areas(labels: Tensor) -> Tensor:
    return labels.flatten().bincount()[labels] * (labels > 0)


def keep_large_components(mask: Tensor, min_ratio: float) -> Tensor:
    areas = count_component_areas(label_components(mask))
    return mask & (areas >= min_ratio * int(areas.max()))


def fill_holes(mask: Tensor, max_area: int) -> Tensor:
    labels = label_components(~mask)
    is_open = torch.isin(labels, torch.cat([labels[0], labels[-1], labels[:, 0], labels[:, -1]]))
    return mask | (~is_open & (count_component_areas(labels) <= max_area))


def compute_otsu_threshold(image: Tensor) -> float:
    bin_count = 256
    bin_width = (image.max() + 1e-9) / bin_count
    counts = (image / bin_width).clamp(0, bin_count - 1).long().flatten().bincount(minlength=bin_count).double()
    low_counts, low_sums = counts.cumsum(0), (counts * torch.arange(bin_count)).cumsum(0)
    high_counts = image.numel() - low_counts
    variances = low_counts * high_counts * ((low_sums[-1] - low_sums) / high_counts - low_sums / low_counts).square()
    return float((variances.nan_to_num(0).argmax() + 1) * bin_width)
