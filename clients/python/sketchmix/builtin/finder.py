"""Finds the garment in a color photo of shape (3, size, size) and prepares the photo, as internal/model/gan/finder does."""

from functools import partial

import torch
from torch import Tensor

from sketchmix.builtin import margin, picture, plane, rounding
from sketchmix.builtin.network import Weights, apply_deep_unet, split_into_blocks

FINDER_SIZE, NEUTRAL_VALUE = 128, 128
RGB_TO_XYZ = [[0.4340, 0.3762, 0.1898], [0.2127, 0.7151, 0.0722], [0.0178, 0.1095, 0.8727]]


def interpolate_table(table: Tensor, arguments: Tensor) -> Tensor:
    positions = arguments.clamp(0, 1) * (len(table) - 2)
    lower, upper = table.float()[positions.long()], table.float()[positions.long() + 1]
    return lower + positions.frac() * (upper - lower)


def convert_to_lab(photo: Tensor) -> Tensor:
    grid = torch.arange(1026).double() / 1024
    linear = interpolate_table(torch.where(grid <= 0.04045, grid / 12.92, ((grid + 0.055) / 1.055).pow(2.4)), photo)
    perceived = torch.where(grid <= 0.008856, 7.787 * grid + 16 / 116, grid.pow(1 / 3))
    x, y, z = (interpolate_table(perceived, row[0] * linear[0] + row[1] * linear[1] + row[2] * linear[2]) for row in RGB_TO_XYZ)
    return torch.stack([116 * y - 16, 500 * (x - y), 200 * (y - z)])


def select_border(photo: Tensor) -> Tensor:
    """Returns the mask of the outermost 3 pixels, without the bars that padded the photo to a square."""
    distances, is_content = plane.compute_border_distances(FINDER_SIZE), (photo != photo[:, :1, :1]).any(0)
    padding_x, padding_y = (min([FINDER_SIZE // 3, *distances[is_content.any(axis)].tolist()]) for axis in (0, 1))
    if padding_x > 0 and padding_y > 0:  # Padding has one axis, so this is a plain backdrop.
        padding_x = padding_y = 0
    depths = torch.minimum(distances[None] - padding_x, distances[:, None] - padding_y)
    return (depths >= 0) & (depths < margin.BORDER_WIDTH)


def compute_features(photo: Tensor, border: Tensor) -> tuple[Tensor, Tensor]:
    """Returns the network's input, and each pixel's distance from the border's colors, where 1 is Otsu's threshold."""
    lab = convert_to_lab(photo)
    samples = lab[:, border]
    offsets = lab - plane.compute_median(samples)[:, None, None]
    precision = (samples.double().cov(correction=0) + 4 * torch.eye(3)).inverse()
    distances = torch.einsum("iyx,ij,jyx->yx", offsets.double(), precision, offsets.double()).sqrt().float()
    contrasts = distances / max(plane.compute_otsu_threshold(distances), 0.5)

    def compress_values(values: Tensor, knee: float) -> Tensor:
        return 2 * values / (knee + values.abs())

    channels = [compress_values(offset, knee) for offset, knee in zip(offsets, (20, 10, 10), strict=True)]
    channels += [3 * plane.compute_luminance(photo) - 1.5, compress_values(contrasts - 1, 1)]
    return torch.stack([*channels, 1.5 * compress_values(distances, 3) - 1.5]), contrasts


def compute_logits(weights: Weights, photo: Tensor, border: Tensor) -> Tensor:
    features, contrasts = compute_features(photo, border)
    logits = apply_deep_unet(weights, split_into_blocks(features[None]), rounding.apply_ordered_layer)[0, 0]
    if (logits > 0).float().mean() < 0.01:
        logits = contrasts - 1
    return plane.blur_with_replicated_border(logits, 0.7)


def locate_garment(weights: Weights, photo: Tensor) -> Tensor:
    """Returns the logits with the border of the picture inside a margin, or else with that of the photo."""
    if (area := margin.find_picture(photo)) is not None:
        padded, border = margin.replace_margin(photo, area)
        logits = compute_logits(weights, padded, border)
        if margin.is_garment_of_picture(logits, border, area):
            return logits
    return compute_logits(weights, photo, select_border(photo))


def find_mask(weights: Weights, photo: Tensor, searches_pictures: bool = False) -> Tensor:
    """Returns the share of each pixel that the garment covers."""
    size = photo.shape[-1]
    logits = locate_garment(weights, plane.resize_image(photo, FINDER_SIZE))
    if searches_pictures:
        logits = picture.search_picture(photo, logits, partial(compute_logits, weights))
    logits = plane.resize_image(logits, size)
    mask = plane.fill_holes(plane.keep_large_components(logits > 0, 0.2), int(0.06 * size * size)).float()
    return torch.where(plane.compute_edges(mask) == 0, mask, (0.5 + logits / (plane.compute_edges(logits) + 1e-6)).clamp(0, 1))


def prepare_photo(weights: Weights, photo: Tensor, searches_pictures: bool = False) -> Tensor:
    """Returns the bytes of the networks' four input channels: the mask, the tone, the luminance and the chroma."""
    mask, luminance = find_mask(weights, photo, searches_pictures), plane.compute_luminance(photo)
    core = (3 * plane.blur_with_replicated_border(mask, len(mask) / 180) - 2).clamp(0, 1)
    mean, deviation = plane.compute_weighted_moments(luminance, core)
    red, blue = (chroma - plane.compute_weighted_moments(chroma, core)[0] for chroma in photo[::2] - luminance)
    # These are Go's float32 operations, in its order: the networks amplify a byte that is rounded differently.
    tone_scale = (3 * torch.tensor(deviation) + 0.03).reciprocal()
    channels = torch.stack([(luminance - mean) * tone_scale, 2 * luminance - 1, 2 * (red * red + blue * blue).sqrt()])
    return torch.cat([plane.encode_bytes(mask[None]), (NEUTRAL_VALUE + 127 * core * channels.clamp(-1, 1) + 0.5).byte()])


def erase_backdrop(sketch: Tensor, prepared: Tensor) -> Tensor:
    size, distances = len(sketch), plane.compute_border_distances(len(sketch))
    limits = (size // 64 + torch.minimum(distances[None], distances[:, None]).square() // 4).clamp_max(size // 6)
    return sketch * (plane.compute_distances(prepared[0] > 0) <= limits)
