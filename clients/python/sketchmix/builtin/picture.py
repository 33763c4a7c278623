"""The picture search of the -v3 models, as in internal/model/gan/finder/picture.go. That file explains the constants."""

from collections.abc import Callable

import torch
from torch import Tensor

from sketchmix.builtin import margin, plane
from sketchmix.builtin.margin import Area

MAX_LINE_DEVIATION, MIN_STRAIGHT_SHARE, CORNER_PERCENT, MIN_LEAK_SHARE, MIN_BACKDROP_DEVIATION = 2.5 / 255, 0.8, 14, 0.2, 1 / 255
MIN_OBJECT_SHARE, MAX_OBJECT_LEAK_SHARE, MAX_OBJECT_UNCERTAINTY = 0.04, 0.37, 0.36


def trim_plain_lines(photo: Tensor) -> Area | None:
    """Returns the area inside all outer rows and columns that have one color each, if it has two opposite straight edges."""
    # The bounds are inclusive, in the order left, right, top, bottom.
    bounds, previous = [0, photo.shape[-1] - 1] * 2, None

    def get_line(side: int, offset: int = 0) -> Tensor:
        if side < 2:
            return photo[:, bounds[2] : bounds[3] + 1, min(max(bounds[side] + offset, 0), photo.shape[-1] - 1)]
        return photo[:, min(max(bounds[side] + offset, 0), photo.shape[-1] - 1), bounds[0] : bounds[1] + 1]

    def is_straight(side: int) -> bool:
        differences = (get_line(side) - get_line(side, 2 if side % 2 else -2)).abs().amax(0)
        corner = (len(differences) - 1) * CORNER_PERCENT // 100
        return bool((differences[corner:-corner] > margin.MIN_EDGE_DIFFERENCE).float().mean() >= MIN_STRAIGHT_SHARE)

    while bounds != previous:
        previous = bounds.copy()
        for side in range(4):
            line = get_line(side)
            if (line - line[:, line.shape[1] // 2, None]).abs().amax(0).double().mean() <= MAX_LINE_DEVIATION:
                bounds[side] += -1 if side % 2 else 1
        if min(bounds[1] - bounds[0], bounds[3] - bounds[2]) + 1 < margin.MIN_PICTURE_SIDE:
            return None
    bounds = [bounds[0] + 1, bounds[1] - 1, bounds[2] + 1, bounds[3] - 1]
    has_edges = (is_straight(0) and is_straight(1)) or (is_straight(2) and is_straight(3))
    return (slice(bounds[2], bounds[3] + 1), slice(bounds[0], bounds[1] + 1)) if has_edges else None


def select_rounded_rectangle(area: Area, size: int) -> tuple[Tensor, Tensor]:
    """Returns the mask of area without the corners that may be rounded, and the mask of its border."""
    radius = max(margin.BORDER_WIDTH, int(CORNER_PERCENT / 100 * min(axis.stop - axis.start for axis in area)))
    core = torch.zeros(size, size, dtype=torch.bool)
    core[margin.shrink_area(area, radius)] = True
    distances = plane.compute_distances(core)
    return distances <= radius, (distances <= radius) & (distances > radius - margin.BORDER_WIDTH)


def is_garment(logits: Tensor, inside: Tensor, border: Tensor, leak_share: float) -> bool:
    mask = plane.keep_large_components(logits > 0, 0.2).double()
    if mask[inside].mean() < MIN_OBJECT_SHARE:
        return False
    positions = mask.nonzero()
    return bool(
        mask.sum() / (positions.amax(0) - positions.amin(0) + 1).prod() < margin.MAX_BOUNDS_SHARE
        and mask[border].mean() <= min(leak_share / 2, MAX_OBJECT_LEAK_SHARE)
        and (logits.abs() < margin.UNCERTAIN_LOGIT).sum() / (logits > 0).sum() <= MAX_OBJECT_UNCERTAINTY
    )


def search_picture(photo: Tensor, logits: Tensor, compute_logits: Callable[[Tensor, Tensor], Tensor]) -> Tensor:
    """Returns the logits of the garment in a picture whose edge the given logits follow, or else those logits."""
    size = len(logits)
    reduced = plane.resize_image(photo, size)
    if (picture := trim_plain_lines(reduced)) is None:
        return logits
    inside, border = select_rounded_rectangle(picture, size)
    leak_share = float((logits[border] > 0).double().mean())
    _, deviation = plane.compute_weighted_moments(plane.compute_luminance(reduced), border.float())
    if leak_share < MIN_LEAK_SHARE or deviation < MIN_BACKDROP_DEVIATION:
        return logits
    lengths = torch.tensor([float(axis.stop - axis.start) for axis in picture])
    zoom, scale = torch.tensor(float(size)) / lengths.max(), photo.shape[-1] / size
    centers = [(axis.start + axis.stop) / 2 for axis in picture]
    y, x = (scale * center + (torch.arange(photo.shape[-1]) + 0.5 - scale * size / 2) / zoom - 0.5 for center in centers)
    enlarged = plane.resize_image(plane.sample_bilinear(photo, x[None], y[:, None]), size)
    top, left = (int(size - zoom * length + 1) // 2 for length in lengths)
    enlarged_inside, enlarged_border = select_rounded_rectangle((slice(top, size - top), slice(left, size - left)), size)
    padded = torch.where(enlarged_inside, enlarged, plane.compute_median(enlarged[:, enlarged_border])[:, None, None])
    found = compute_logits(padded, enlarged_border)
    if not is_garment(found, enlarged_inside, enlarged_border, leak_share):
        return logits
    y, x = ((torch.arange(size) + 0.5 - center) * zoom + size / 2 - 0.5 for center in centers)
    return torch.where(inside, plane.sample_bilinear(found, x[None], y[:, None]), -2.0 * margin.UNCERTAIN_LOGIT)
