"""Computes the garment finder's layers with the float32 roundings of internal/model/nn/kernel.

The finder's mask is rounded to bytes, and a style's network can amplify one different byte to several levels of ink.
"""

import itertools
import math

import torch
from torch import Tensor
from torch.nn import functional

from sketchmix.builtin.network import BIAS_SCALE, Weights

AVX512_LANE_COUNT = 16


def count_partial_sums(output_count: int) -> int:
    """Go sums the even and the odd terms separately if a pixel's outputs fit one register, which takes AVX-512."""
    return 2 if output_count <= AVX512_LANE_COUNT and torch.backends.cpu.get_cpu_capability() == "AVX512" else 1


def apply_ordered_layer(weights: Weights, name: str, inputs: Tensor, stride: int = 1) -> Tensor:
    """Is network.apply_layer for one image, with Go's order of fused multiply-adds on this processor."""
    kernel = weights[f"{name}.weight"]
    kernel = (kernel * math.sqrt(2 / math.prod(kernel.shape[:3]))).double()
    size, padded = inputs.shape[-1], functional.pad(inputs[0], [(len(kernel) - 1) // 2] * 4).double()
    sums = [torch.zeros(1)] * count_partial_sums(kernel.shape[-1])
    sums[0] = BIAS_SCALE * weights[f"{name}.bias"].view(-1, 1, 1)
    sum_indexes = itertools.cycle(range(len(sums)))
    for y, x in itertools.product(range(len(kernel)), repeat=2):
        channels = padded[:, y : y + size : stride, x : x + size : stride].contiguous()
        for taps, channel, index in zip(kernel[y, x], channels, sum_indexes, strict=False):
            # The product of two float32 values is exact in float64.
            sums[index] = torch.addcmul(sums[index].double(), taps.view(-1, 1, 1), channel).float()
    return torch.stack(sums).sum(0, keepdim=True)
