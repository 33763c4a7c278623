"""Removes the photos' backdrops with the built-in models' public garment finder."""

import functools
import itertools
import math
from pathlib import Path

import numpy as np
import torch

import sketchmix
from sketchmix.builtin import finder, plane
from sketchmix.builtin.network import Weights

FINDER_PATH = Path(finder.__file__).with_name("finder.bin")
FINDER_INPUT_COUNT, FINDER_WIDTHS = 24, [16, 32, 32, 48, 48]


@functools.cache
def load_public_finder() -> Weights:
    """The file has a version byte, and for each tensor a float32 step and one int8 per weight."""
    layers = {"input": (3, FINDER_INPUT_COUNT, FINDER_WIDTHS[0])}
    for level, (fine, coarse) in enumerate(itertools.pairwise(FINDER_WIDTHS)):
        layers |= {f"down{level}": (3, fine, coarse), f"up{level}": (1, coarse, fine), f"merge{level}": (3, fine, fine)}
    layers |= {"middle": (3, FINDER_WIDTHS[-1], FINDER_WIDTHS[-1]), "output": (3, FINDER_WIDTHS[0], 4)}
    weights = {}
    with FINDER_PATH.open("rb") as file:
        file.seek(1)
        for name, (size, input_count, output_count) in layers.items():
            for kind, shape in (("weight", (size, size, input_count, output_count)), ("bias", (output_count,))):
                values = np.fromfile(file, "<f4", 1) * np.fromfile(file, np.int8, math.prod(shape))
                weights[f"{name}.{kind}"] = torch.tensor(values).view(shape)
    return weights


def prepare_photos(photos: sketchmix.Images) -> sketchmix.Images:
    """Replaces red, green and blue with the four channels of finder.prepare_photo."""
    channels = plane.decode_bytes(torch.tensor(photos)).permute(0, 3, 1, 2)
    return torch.stack([finder.prepare_photo(load_public_finder(), photo) for photo in channels]).permute(0, 2, 3, 1).numpy()
