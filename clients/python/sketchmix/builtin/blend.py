"""Combines several styles' sketches of one photo, as internal/model/gan/blend does.

inks has the shape (style, size, size) and values from 0 to 1. weights has one positive value per style, with a sum of 1.
"""

import torch
from torch import Tensor
from torch.nn import functional

from sketchmix.builtin.network import compute_filter_responses
from sketchmix.builtin.plane import blur_with_zero_border, count_component_areas, label_components

STEP_COUNT, BIN_COUNT = 16, 6


def compute_weighted_mean(values: Tensor, weights: Tensor) -> Tensor:
    return torch.einsum("s,s...->...", weights, values)


@torch.enable_grad()
def match_features(inks: Tensor, weights: Tensor, guide: Tensor, min_guide: float) -> Tensor:
    """Changes the cross-fade until its filter responses, averaged over pixels of a similar guide, are the styles' mean."""
    mean, target = compute_weighted_mean(inks, weights), compute_weighted_mean(compute_filter_responses(inks[:, None]), weights)
    memberships = (1 - (guide.flatten() * (BIN_COUNT - 1) - torch.arange(BIN_COUNT)[:, None]).abs()).relu()
    ink, velocity = mean.clone(), torch.zeros_like(mean)
    for step in range(STEP_COUNT):
        responses = compute_filter_responses(ink.requires_grad_()[None])
        residuals = responses.detach() - target
        residuals[3:7] *= 0.2
        bin_means = residuals.flatten(1) @ memberships.T / (memberships.sum(1) + 1) @ memberships
        (gradient,) = torch.autograd.grad(responses, ink, bin_means.view_as(target) + 0.2 * blur_with_zero_border(residuals, 1.5))
        velocity = 0.7 * velocity + gradient + 0.2 * (ink.detach() - mean)
        ink = (ink.detach() - 0.12 * min(1, 2 - 2 * step / STEP_COUNT) * velocity).clamp(0, 1)
        ink = ink.where(guide >= min_guide, ink.minimum(mean))
    return ink


def dilate_planes(planes: Tensor, radius: int) -> Tensor:
    rows = functional.max_pool2d(planes, (1, 2 * radius + 1), 1, (0, radius))
    return functional.max_pool2d(rows, (2 * radius + 1, 1), 1, (radius, 0))


def erode_planes(planes: Tensor, radius: int) -> Tensor:
    return -dilate_planes(-planes, radius)


def measure_cross_hatch(ink: Tensor) -> Tensor:
    """Returns the ink of the nearby lines at each pixel of a dense cross-hatch, and 0 elsewhere."""
    line_radius, cell_radius, core_radius, min_line_ink, max_area = 2, 6, 12, 0.35, 160
    areas = count_component_areas(label_components(ink <= min_line_ink))
    is_cell = (areas > 0) & (areas <= max_area)
    if not is_cell.any():
        return torch.zeros_like(ink)
    median = areas[is_cell].median()
    is_similar = is_cell & (2 * areas >= median) & (areas <= 2 * median)
    hatched = dilate_planes(is_similar.float()[None], line_radius)
    has_core = erode_planes(hatched, core_radius).max()
    return has_core * (dilate_planes(hatched, line_radius) * dilate_planes(ink[None], cell_radius))[0]


def measure_fills(inks: Tensor, reaches: Tensor, spreads: Tensor, stroke_scale: int) -> Tensor:
    """Returns the ink of the darkest region at each pixel that is wider than a pen, or is a dense cross-hatch."""
    line_radius, core_radius, spread_radius, outline_depth, growth_radius = (
        (length * stroke_scale + 2) // 4 for length in (2, 3, 4, 10, 12)
    )
    is_inked = (inks.amax(0, keepdim=True) > 0.25).float()
    is_enclosed = torch.ones_like(is_inked)
    for axis in (1, 2):
        is_enclosed *= is_inked.cummax(axis).values * is_inked.flip(axis).cummax(axis).values.flip(axis)
    eroded = erode_planes(reaches * blur_with_zero_border(inks, 0.2 * stroke_scale), line_radius)
    limits = erode_planes(is_enclosed, outline_depth).maximum(erode_planes(spreads[None], spread_radius))
    cores = erode_planes(eroded, core_radius - line_radius).minimum(limits)
    opened = dilate_planes(eroded, line_radius)
    for _ in range(growth_radius):
        cores = dilate_planes(cores, 1).minimum(opened)
    if stroke_scale >= 4:
        cores = cores.maximum(reaches * torch.stack([measure_cross_hatch(ink) for ink in inks]))
    return dilate_planes(cores.amax(0, keepdim=True), line_radius)[0]


def transport_ink(inks: Tensor, weights: Tensor, model_version: int = 2, blend_version: int = 0) -> Tensor:
    """Moves the cross-fade's ink toward darker neighbors, so that a thin and a thick line become one medium line.

    Fills are cross-faded from 256 pixels, or from 128 if blend_version is 1. The default keeps the pixels of stored generators.
    """
    stroke_scale, mean = max(1, inks.shape[-1] // 64), compute_weighted_mean(inks, weights)
    reaches = (weights / 0.2).clamp(max=1)[:, None, None]
    limits = mean + reaches * (inks - mean)
    low = limits.amin(0)
    spreads = (limits.amax(0).minimum(weights @ inks.amax((1, 2))) - low).relu()
    capacities = spreads * ((dilate_planes(spreads[None], 1)[0] - 0.65) / 0.2).clamp(0, 1)
    if stroke_scale >= (2 if blend_version > 0 else 4):
        capacities *= ((0.65 - measure_fills(inks, reaches, spreads, stroke_scale)) / 0.15).clamp(0, 1)
    coverages = (mean - low) / (spreads + 1e-4)

    def sum_neighbors(values: Tensor) -> Tensor:
        cells = functional.avg_pool2d(values[None], stroke_scale, divisor_override=1)[0]
        return blur_with_zero_border(cells, 2.5).repeat_interleave(stroke_scale, 0).repeat_interleave(stroke_scale, 1)

    def average_neighbors(values: Tensor) -> Tensor:
        return sum_neighbors(capacities * values) / (sum_neighbors(capacities) + 1e-3)

    # Go rounds this sigma up to a float32, which adds a pixel to the filter's radius at 128 and 256 pixels.
    darkness = blur_with_zero_border(mean, float(torch.tensor(0.6, dtype=torch.float32) * stroke_scale))
    if model_version >= 3 and stroke_scale >= 4:
        darkness += 0.5 * blur_with_zero_border(mean, 0.19 * stroke_scale)
    priorities = 20 * stroke_scale * (darkness - average_neighbors(darkness)) + coverages.logit(1e-4)
    thresholds = torch.zeros_like(mean)
    threshold_rate, step_count = (4 * stroke_scale, STEP_COUNT) if stroke_scale <= 2 else (6, 8 * stroke_scale)
    for step in range(1, step_count + 1):
        changes = ((1 + step / (2 * step_count)) * priorities - thresholds).sigmoid() - coverages
        thresholds += threshold_rate * average_neighbors(changes)
    return mean.addcmul(capacities, changes)
