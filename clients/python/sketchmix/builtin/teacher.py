"""Draws with the teacher of a color model, as internal/model/gan/teacher does."""

import torch
from torch import Tensor

from sketchmix.builtin.finder import NEUTRAL_VALUE
from sketchmix.builtin.layout import compute_position_features
from sketchmix.builtin.network import Weights, apply_deep_unet, apply_layer, split_into_blocks
from sketchmix.builtin.pcg import PCG

NOISE_COUNT, BYTE_DEVIATION = 4, 73.9
CHANNEL_OFFSETS, CHANNEL_SCALES = [0] + [NEUTRAL_VALUE] * 3, [1.5 / 255, 3 / 127, 1 / 127, 2 / 127]


def generate_ink(weights: Weights, prepared: Tensor, seed: int) -> Tensor:
    """Returns the unclamped ink for the bytes of a prepared photo."""
    photo = (prepared[:4].float() - torch.tensor(CHANNEL_OFFSETS).view(-1, 1, 1)) * torch.tensor(CHANNEL_SCALES).view(-1, 1, 1)
    blocks, random, tile = split_into_blocks(photo[None]), PCG(seed, 0), weights["tile"]
    mask, indexes = blocks[0, 0], torch.arange(blocks.shape[-1])
    top, left = divmod(random.generate_uint64() * len(tile) ** 2 >> 64, len(tile))
    noise = torch.zeros(*mask.shape, NOISE_COUNT)
    noise_bytes = [list(random.generate_uint64().to_bytes(8, "little")[:NOISE_COUNT]) for _ in range(int((mask > 0).sum()))]
    noise[mask > 0] = (torch.tensor(noise_bytes).view(-1, NOISE_COUNT) - 127.5) * (0.3 / BYTE_DEVIATION)
    texture = torch.cat([noise, tile[(indexes + top) % len(tile)][:, (indexes + left) % len(tile)]], 2).permute(2, 0, 1) * mask
    offsets = (
        apply_layer(weights, "position", compute_position_features(prepared[None, 4:] / 128 - 1)) if len(prepared) > 4 else 0
    )
    return apply_deep_unet(weights, torch.cat([blocks, texture[None]], 1), offsets=offsets)[0, 0]
