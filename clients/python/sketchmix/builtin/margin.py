"""Finds a picture inside a plain margin, as internal/model/gan/finder/margin.go does. That file explains the constants."""

import torch
from torch import Tensor

from sketchmix.builtin import plane

BORDER_WIDTH = 3
MAX_MARGIN_DIFFERENCE, MIN_EDGE_SHARE, MIN_EDGE_DIFFERENCE, MIN_PICTURE_SIDE = 4.1 / 255, 0.85, 8.1 / 255, 40
MIN_CORNER_SHARE, MIN_SHARP_CORNER_COUNT = 0.7, 3
MIN_GARMENT_SHARE, MIN_GARMENT_EXTENT, MAX_BOUNDS_SHARE = 0.15, 0.6, 0.93
MAX_BORDER_SHARE, MAX_UNCERTAIN_SHARE, UNCERTAIN_LOGIT = 0.1, 0.45, 2

# The rows and the columns of a rectangle.
Area = tuple[slice, slice]


def find_content(line_differences: Tensor) -> slice | None:
    """Returns the lines between the margins of one axis, or None unless there is a margin at both ends."""
    indexes = (line_differences > MAX_MARGIN_DIFFERENCE).nonzero().flatten().tolist()
    if not indexes or indexes[0] == 0 or indexes[-1] == len(line_differences) - 1:
        return None
    return slice(indexes[0], indexes[-1] + 1) if indexes[-1] + 1 - indexes[0] >= MIN_PICTURE_SIDE else None


def shrink_area(area: Area, width: int) -> Area:
    return slice(area[0].start + width, area[0].stop - width), slice(area[1].start + width, area[1].stop - width)


def count_sharp_corners(differences: Tensor) -> int:
    """Returns the number of corners that are not rounded. differences holds each pixel's difference from the margin."""
    block_size, offset = 2, 4
    count = 0
    for flipped_axes in ((), (0,), (1,), (0, 1)):
        flipped = differences.double().flip(flipped_axes)
        corner, top, left, inner = (
            flipped[y : y + block_size, x : x + block_size].mean() for y in (0, offset) for x in (0, offset)
        )
        count += bool(corner > MAX_MARGIN_DIFFERENCE and corner * inner > MIN_CORNER_SHARE * left * top)
    return count


def find_picture(photo: Tensor) -> Area | None:
    """Returns the rectangle with straight edges that a margin in the color of the first pixel surrounds on all sides."""
    differences = (photo - photo[:, :1, :1]).abs().amax(0)
    columns = find_content(differences.double().mean(0))
    rows = None if columns is None else find_content(differences[:, columns].double().mean(1))
    if rows is None or columns is None or count_sharp_corners(differences[rows, columns]) < MIN_SHARP_CORNER_COUNT:
        return None
    picture = shrink_area((rows, columns), 1)
    is_different = (differences[picture] > MIN_EDGE_DIFFERENCE).double()
    edges = (is_different[0], is_different[-1], is_different[:, 0], is_different[:, -1])
    return picture if all(edge.mean() >= MIN_EDGE_SHARE for edge in edges) else None


def replace_margin(photo: Tensor, picture: Area) -> tuple[Tensor, Tensor]:
    """Returns the picture padded with the median of its border, and the mask of that border."""
    is_inside = torch.zeros(photo.shape[1:], dtype=torch.bool)
    is_inside[picture] = True
    border = is_inside.clone()
    border[shrink_area(picture, BORDER_WIDTH)] = False
    return torch.where(is_inside, photo, plane.compute_median(photo[:, border])[:, None, None]), border


def is_garment_of_picture(logits: Tensor, border: Tensor, picture: Area) -> bool:
    """Returns whether the positive logits are those of a garment in the picture, and not of a motif or a fabric."""
    mask = plane.keep_large_components(logits > 0, 0.2).double()
    share = mask[picture].mean()
    if share < MIN_GARMENT_SHARE:
        return False
    positions = mask.nonzero()
    sides = (positions.amax(0) - positions.amin(0) + 1).double()
    return bool(
        (sides / torch.tensor(mask[picture].shape)).max() >= MIN_GARMENT_EXTENT
        and mask.sum() / sides.prod() < MAX_BOUNDS_SHARE
        and (logits[picture].abs() < UNCERTAIN_LOGIT).double().mean() < MAX_UNCERTAIN_SHARE * share
        and mask[border].mean() < MAX_BORDER_SHARE
    )
