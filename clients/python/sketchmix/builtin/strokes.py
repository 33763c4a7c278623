"""Varies and aligns the styles' strokes, as variation.go and alignment.go of internal/model/gan do."""

from collections.abc import Callable, Iterator, Sequence

import torch
from torch import Tensor

from sketchmix.builtin import plane
from sketchmix.builtin.pcg import PCG

CANDIDATE_COUNTS = {16: 24, 32: 12}
GRID_SIZE, MAX_OFFSET = 8, 0.012


def displace_photo(prepared: Tensor, seed: int) -> Tensor:
    """Moves the parts of a prepared photo by a smooth random field."""
    random, size = PCG(seed, 1), prepared.shape[-1]
    offsets = torch.tensor([random.generate_uint64() % 257 / 128 - 1 for _ in range(2 * GRID_SIZE**2)])
    x, y = (MAX_OFFSET * size * plane.resize_image(grid, size) for grid in offsets.view(2, GRID_SIZE, GRID_SIZE))
    source_x, source_y = x + torch.arange(size), y + torch.arange(size)[:, None]
    return plane.encode_bytes(plane.sample_bilinear(plane.decode_bytes(prepared), source_x, source_y))


def shift_image(image: Tensor, right: int, down: int) -> Tensor:
    indexes = torch.arange(size := image.shape[-1])
    return image[..., (indexes - down).clamp(0, size - 1), :][..., (indexes - right).clamp(0, size - 1)]


def draw_aligned(drawers: Sequence[Callable[[Tensor, int], Tensor]], prepared: Tensor, seed: int) -> Iterator[Tensor]:
    """Yields, for each style, the one of several sketches whose fine detail is most similar to that of the styles before it."""
    size = prepared.shape[-1]
    strokes = torch.zeros(size * size)
    for index, draw_style in enumerate(drawers):
        sketches = []
        for candidate in range(CANDIDATE_COUNTS[size] if index else 1):
            down, right = divmod(candidate % 4, 2)
            sketch = shift_image(draw_style(shift_image(prepared, right, down), (seed + candidate) % 2**64), -right, -down)
            sketches.append(sketch)
            unshifted = sketches[candidate - candidate % 4]
            sketch[-1], sketch[:, -1] = unshifted[-1], unshifted[:, -1]
        inks = plane.decode_bytes(torch.stack(sketches))
        details = torch.stack([ink - plane.blur_with_replicated_border(ink, 1) for ink in inks]).flatten(1)
        best_index = int((details @ strokes / (details.square().sum(1) + 1e-6).sqrt()).argmax())
        strokes += details[best_index]
        yield sketches[best_index]
