"""Gives a sketch the proportions of a studio's own style, as package proportion and studio/drawing/proportions.go do."""

import numpy as np
import torch
from numpy.polynomial.legendre import legval
from torch import Tensor

from sketchmix.builtin import plane

TERM_BOUNDS = np.array([0.4, 0.4, 0.4, 0.4, 0.12, 0.12])
MIN_OUTLINE_INK_SHARE, FRAME_MARGIN = 0.4, 2


def apply_proportions(ink: Tensor, terms: np.ndarray) -> Tensor:
    """Warps the ink, and shrinks a garment that would leave the image. Unlike Go's curves, the lines scale with the width."""
    rows, columns = (indexes.numpy() for indexes in torch.where(ink > MIN_OUTLINE_INK_SHARE * ink.max()))
    if not terms.any() or len(rows) == 0:
        return ink
    indexes = np.arange(size := len(ink))
    center_x, center_y, half_height = (columns.min() + columns.max()) / 2, (rows.min() + rows.max()) / 2, max(1, np.ptp(rows) / 2)
    heights = ((indexes - center_y) / half_height).clip(-1, 1)
    width_factors = np.exp(legval(heights, terms[:4]))
    row_offsets = indexes - center_y + half_height * legval(heights, [-terms[4], -terms[5], terms[4], terms[5]])
    column_offsets = (columns - center_x) * width_factors[rows]
    left_space, right_space = center_x - min(columns.min(), FRAME_MARGIN), max(columns.max(), size - 1 - FRAME_MARGIN) - center_x
    scale = min(1, max(left_space, 1) / max(-column_offsets.min(), 1), max(right_space, 1) / max(column_offsets.max(), 1))
    source_y = np.interp((indexes - center_y) / scale, row_offsets, indexes, left=-1, right=size)[:, None].repeat(size, 1)
    source_x = center_x + (indexes - center_x) / scale / np.interp(source_y, indexes, width_factors)
    paper_bordered = torch.nn.functional.pad(ink, (1, 1, 1, 1))
    return plane.sample_bilinear(paper_bordered, torch.from_numpy(source_x + 1).float(), torch.from_numpy(source_y + 1).float())
