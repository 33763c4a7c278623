"""The networks of the example: a discriminator trunk of 378,144 weights, and a generator with one style vector per member."""

import torch
from torch import Tensor, nn
from torch.nn import functional

IMAGE_SIZE, REGION_COUNT, PROJECTION_SIZE = 16, 5, 32
TRUNK_WIDTHS, TRUNK_STRIDES, FILTER_NORMS = (1, 32, 32, 128, 288), (1, 1, 2, 2), (1.4, 1.4, 0.7, 0.7)
HEAD_SHAPE = (REGION_COUNT, PROJECTION_SIZE * len(TRUNK_STRIDES))
WIDTH, DEPTH, TEXTURE_COUNT, TEXTURE_MARGIN = 16, 3, 3, 4
STYLE_SIZES = [DEPTH * 2 * WIDTH, TEXTURE_COUNT * (IMAGE_SIZE + TEXTURE_MARGIN) ** 2]


def compute_mask(photos: Tensor) -> Tensor:
    """Returns a soft foreground mask from each pixel's contrast with the left and right edges."""
    contrast = (photos - photos[..., [0, -1]].flatten(1).median(1).values.view(-1, 1, 1, 1)).abs()
    typical = contrast.square().sum((2, 3), keepdim=True) / contrast.sum((2, 3), keepdim=True).clamp_min(1e-6)
    return (contrast / typical.clamp_min(1e-6) * 1.6 - 0.3).clamp(0, 1)


def compute_regions(photos: Tensor) -> Tensor:
    """Returns soft masks of the background, the outer and inner contour, and the shallow and deep interior."""
    mask = compute_mask(photos)
    coverage = functional.avg_pool2d(mask, 3, 1, 1)
    background, interior = (1 - 8 * coverage).clamp(0, 1), (5 * coverage - 4).clamp(0, 1)
    deep, contour = interior * (12 * functional.avg_pool2d(coverage, 3, 1, 1) - 10.8).clamp(0, 1), 1 - background - interior
    return torch.cat([background, contour * (1 - mask), contour * mask, interior - deep, deep + 0.05 * interior], 1)


class Trunk(nn.Module):
    """Maps a batch of sketches to each image's projected channel means and deviations per region, in HEAD_SHAPE."""

    def __init__(self, mix_seed: int) -> None:
        super().__init__()
        shapes = zip(TRUNK_WIDTHS, TRUNK_WIDTHS[1:], TRUNK_STRIDES, strict=False)
        self.layers = nn.ModuleList(nn.Conv2d(inputs, outputs, 3, stride, 1, bias=False) for inputs, outputs, stride in shapes)
        # The projections are never uploaded, and keep a head from showing any single channel's statistics.
        random = torch.Generator().manual_seed(mix_seed)
        self.projections = [torch.linalg.qr(torch.randn(2 * width, PROJECTION_SIZE, generator=random)).Q for width in TRUNK_WIDTHS[1:]]

    def forward(self, sketches: Tensor, regions: Tensor) -> Tensor:
        hidden, statistics = sketches, []
        for weight, stride, norm, projection in zip(self.parameters(), TRUNK_STRIDES, FILTER_NORMS, self.projections, strict=True):
            filters = norm * functional.normalize(weight.flatten(1)).view_as(weight)
            hidden = functional.leaky_relu(functional.conv2d(hidden, filters, None, stride, 1), -0.5)
            regions = functional.avg_pool2d(regions, stride)
            pooling, features = functional.normalize(regions.flatten(2) + 1e-4, p=1, dim=2), hidden.flatten(2).mT
            mean = pooling @ features
            deviation = ((pooling @ features.square() - mean.square()).clamp_min(0) + 1e-4).sqrt()
            statistics.append(torch.cat([mean, deviation], 2) @ projection)
        return torch.cat(statistics, 2)


class Generator(nn.Module):
    """Maps photos to sketches. A style holds normalization scales and shifts, and texture planes."""

    def __init__(self, style_count: int) -> None:
        super().__init__()
        self.styles = nn.Parameter(torch.cat([torch.zeros(STYLE_SIZES[0]), 0.025 * torch.randn(STYLE_SIZES[1])]).repeat(style_count, 1))
        widths = [3 + TEXTURE_COUNT] + [WIDTH] * (DEPTH - 1)
        self.layers = nn.ModuleList(
            nn.Sequential(nn.Conv2d(width, WIDTH, 3, padding=1, bias=False), nn.BatchNorm2d(WIDTH, affine=False)) for width in widths
        )
        self.output = nn.Conv2d(WIDTH, 1, 3, padding=1)

    def forward(self, photos: Tensor, weights: Tensor) -> Tensor:
        """weights has one row per photo and one column per style."""
        affine, textures = (4 * weights @ self.styles).split(STYLE_SIZES, 1)
        affine = affine.view(-1, DEPTH, 2, WIDTH, 1, 1)
        crops = textures.view(len(photos), TEXTURE_COUNT, IMAGE_SIZE + TEXTURE_MARGIN, -1).unfold(2, IMAGE_SIZE, 1).unfold(3, IMAGE_SIZE, 1)
        rows, columns = torch.randint(TEXTURE_MARGIN + 1, (2, len(photos)))
        textures = crops[torch.arange(len(photos)), :, rows, columns]
        hidden = torch.cat([photos, compute_mask(photos), 0.2 * torch.randn_like(photos), textures], 1)
        for index, layer in enumerate(self.layers):
            hidden = functional.leaky_relu(layer(hidden) * (1 + affine[:, index, 0]) + affine[:, index, 1], 0.2)
        sketches: Tensor = 0.3 * self.output(hidden)
        return sketches
