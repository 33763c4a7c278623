"""Loads the file of `sketchmix mix export`, and draws the model's square image as `sketchmix draw` does."""

import json
import math
import zlib
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np
import safetensors
import safetensors.torch
import torch
from torch import Tensor

from sketchmix.builtin import blend, finder, layout, network, outline, plane, proportion, strokes, teacher
from sketchmix.builtin.pcg import PCG
from sketchmix.tasks import Images

PHOTO_SHAPES = {
    f"sketch{shape[0]}-v{version}": shape for version in (2, 3) for shape in [(16, 16), (32, 32), (128, 128, 3), (256, 256, 3)]
}
MIN_TRANSPORT_SIZE, EXTERIOR_GUIDE = 32, 0.35


@dataclass(frozen=True)
class Generator:
    """The generator of a mix of a built-in model."""

    tensors: network.Weights
    photo_shape: tuple[int, ...]
    """(size, size) for luminance, or (size, size, 3) for red, green and blue."""
    weights: dict[str, float]
    """The exported blend, by STUDIO or STUDIO/STYLE."""
    seed: int
    model_version: int = 2
    """The number at the end of the model's name."""
    proportions: dict[str, list[float]] = field(default_factory=dict)
    """The terms of those of the exporting studio's styles that change a garment's shape."""
    blend_version: int = 0
    """From 1, the blends at 128 pixels exclude fills from the ink transport."""

    def draw_sketch(
        self, photo: Images, weights: dict[str, float] | None = None, seed: int | None = None, *, is_aligned: bool = True
    ) -> Images:
        """Returns the sketch of one photo, in which 0 is paper and 255 is full ink. A style that weights omits counts as 0.

        The sketch keeps the photo's shape, as with `draw --size model`. If is_aligned is false, it has the styles' proportions.
        """
        if photo.dtype != np.uint8 or photo.shape != self.photo_shape:
            raise ValueError(f"photo is {photo.dtype} of shape {photo.shape}, expected uint8 of shape {self.photo_shape}")
        weights = self.weights if weights is None else weights
        if not (weights.keys() <= self.weights.keys() and 0 < sum(weights.values()) < math.inf and min(weights.values()) >= 0):
            raise ValueError(f"weights is {weights}, expected nonnegative numbers with a positive sum for {list(self.weights)}")
        labels = [label for label in self.weights if weights.get(label, 0) > 0]
        shares = torch.tensor([weights[label] / sum(weights.values()) for label in labels])
        sketches = self.draw_styles(photo, self.seed if seed is None else seed)
        inks = plane.decode_bytes(torch.stack([sketches[label] for label in labels]))
        if len(labels) == 1:
            ink = inks[0]
        elif len(photo) < MIN_TRANSPORT_SIZE:
            min_guide = EXTERIOR_GUIDE if self.model_version >= 3 else 0
            ink = blend.match_features(inks, shares, plane.decode_bytes(self.prepare_photo(photo)[0]), min_guide)
        else:
            ink = blend.transport_ink(inks, shares, self.model_version, self.blend_version)
        if not is_aligned:
            terms = [self.proportions.get(label, [0] * len(proportion.TERM_BOUNDS)) for label in labels]
            ink = proportion.apply_proportions(
                ink, shares.numpy() @ np.clip(terms, -proportion.TERM_BOUNDS, proportion.TERM_BOUNDS)
            )
        return plane.encode_bytes(ink).numpy()

    def draw_styles(self, photo: Images, seed: int) -> dict[str, Tensor]:
        prepared, photo_seed = self.prepare_photo(photo), PCG(seed, zlib.crc32(photo.tobytes())).generate_uint64()
        if photo.ndim == 2:
            drawers = [partial(self.draw_style, label) for label in self.weights]
            return dict(zip(self.weights, strokes.draw_aligned(drawers, prepared, photo_seed), strict=True))
        if seed != 0:
            prepared = strokes.displace_photo(prepared, photo_seed)
        if self.model_version >= 3:
            prepared = layout.append_planes(prepared)
        return {label: finder.erase_backdrop(self.draw_style(label, prepared, photo_seed), prepared) for label in self.weights}

    def prepare_photo(self, photo: Images) -> Tensor:
        values = plane.decode_bytes(torch.from_numpy(photo.copy()))
        if photo.ndim == 2:
            return outline.prepare_photo(values)
        weights = network.select_weights(self.tensors, "finder.")
        return finder.prepare_photo(weights, values.permute(2, 0, 1), searches_pictures=self.model_version >= 3)

    def draw_style(self, label: str, prepared: Tensor, seed: int) -> Tensor:
        weights = network.select_weights(self.tensors, f"style.{label}.")
        if "teacher.tile" in weights:
            ink = teacher.generate_ink(network.select_weights(weights, "teacher."), prepared, seed)
        else:
            ink = network.generate_ink(weights, prepared[None] / 128 - 1, PCG(seed, seed).generate_uint64())[0, 0]
        return plane.encode_bytes(ink)


def load_generator(path: str | Path) -> Generator:
    with safetensors.safe_open(path, "pt") as file:
        metadata = file.metadata() or {}
    header = json.loads(metadata.get("sketchmix_generator", "{}"))
    if header.get("model") not in PHOTO_SHAPES:
        raise ValueError(f"{path} holds model {metadata.get('sketchmix_model')!r}, expected an export of {list(PHOTO_SHAPES)}")
    weights = {member["studio"]: member["weight"] for member in header["members"]}
    seed = int(metadata.get("sketchmix_seed", 0))
    proportions = {member["studio"]: member["proportions"] for member in header["members"] if "proportions" in member}
    tensors, model = safetensors.torch.load_file(path), header["model"]
    checksum = 0
    for name in sorted(tensors):
        checksum = zlib.crc32(tensors[name].float().numpy().astype("<f4").tobytes(), checksum)
    if metadata.get("sketchmix_checksum") not in (None, f"{checksum:08x}"):
        raise ValueError(f"{path} is damaged, because its weights differ from its sketchmix_checksum; export it again")
    return Generator(tensors, PHOTO_SHAPES[model], weights, seed, int(model[-1]), proportions, header.get("blend_version", 0))
