"""The example's generator and discriminator. Each is a dictionary of weights for the functions of sketchmix.builtin.network."""

import torch
from torch import Tensor
from torch.nn import functional

from sketchmix.builtin import network
from sketchmix.builtin.network import Weights, apply_activation, apply_layer

CHANNEL_COUNT, WIDTH, CRITIC_WIDTH, EMBEDDING_SIZE, PLANE_SHAPE = 4, 32, 16, 16, (3, 60, 60, 1)

# Each layer's kernel size, input channels and output channels.
BODY_LAYERS = {
    "body.0_input": (4, CHANNEL_COUNT, WIDTH),
    "body.1_down": (3, WIDTH, WIDTH),
    "body.2_block": (3, WIDTH, WIDTH),
    "body.3_up": (1, WIDTH, WIDTH),
    "body.4_block": (3, WIDTH, WIDTH),
    "body.5_gate": (1, WIDTH, 2 * WIDTH),
}
CRITIC_LAYERS = {
    "critic.sketch": (4, 1, CRITIC_WIDTH),
    "critic.condition": (2, CHANNEL_COUNT, CRITIC_WIDTH),
    "critic.down": (3, CRITIC_WIDTH, CRITIC_WIDTH),
    "critic.logit": (3, CRITIC_WIDTH, 1),
}
# The cohort averages these kernels. Every other weight of the discriminator is in a member's head.
TRUNK_NAMES = {f"{name}.weight" for name in [*BODY_LAYERS, "critic.sketch"]}


def create_layers(layers: dict[str, tuple[int, int, int]], deviation: float = 1) -> Weights:
    weights = {}
    for name, (size, input_count, output_count) in layers.items():
        weights[f"{name}.weight"] = deviation * torch.randn(size, size, input_count, output_count)
        weights[f"{name}.bias"] = torch.zeros(output_count)
    return weights


def create_generator() -> Weights:
    output = create_layers({"output": (1, WIDTH, 4 * (1 + PLANE_SHAPE[0]))}, 0.1)
    output["output.bias"] += 2  # A noise plane with a gain of 0 gets no gradient.
    return create_layers(BODY_LAYERS) | output | {"planes": 0.3 * torch.randn(PLANE_SHAPE)}


def create_discriminator() -> Weights:
    gains = {f"{name}.gain": torch.zeros(shape[2]) for name, shape in BODY_LAYERS.items()}
    return create_layers(BODY_LAYERS | CRITIC_LAYERS) | gains | create_layers({"projection": (3, WIDTH, EMBEDDING_SIZE)}, 0.1)


def draw_ink(generator: Weights, photos: Tensor, seed: int | None = None) -> Tensor:
    """Returns ink from 0 to 1."""
    ink = network.generate_ink(generator, photos, int(torch.randint(2**62, ())) if seed is None else seed)
    if not ink.requires_grad:
        return ink.clamp(0, 1)
    # A clamped pixel keeps the gradient that moves it back into the range. Otherwise, blank paper would never recover.
    values = ink.detach()
    clamped = values.clamp(0, 1)
    ink.register_hook(lambda gradient: gradient * (gradient * (values - clamped) >= 0))
    return clamped + (ink - values)


def embed_photos(discriminator: Weights, photos: Tensor) -> Tensor:
    """Returns what embed_sketches gives for a real sketch of each photo. The distance between the two judges a sketch."""
    return 0.2 * apply_layer(discriminator, "projection", network.compute_features(discriminator, photos))


def embed_sketches(sketches: Tensor) -> Tensor:
    """The tone channels are blurred, so that none is a small copy of the sketch."""
    tones, contrasts = functional.avg_pool2d(network.compute_filter_responses(sketches), 2).hsplit([network.TONE_CHANNEL_COUNT])
    return torch.cat([functional.avg_pool2d(tones, 3, 1, 1), contrasts], 1)


def compute_logits(discriminator: Weights, sketches: Tensor, photos: Tensor) -> Tensor:
    """Returns the critic's verdict on each patch. The noise keeps it from using invisible differences."""
    strokes = apply_layer(discriminator, "critic.sketch", sketches + 0.1 * torch.randn_like(sketches), 2)
    features = apply_activation(2 * strokes + apply_layer(discriminator, "critic.condition", photos, 2))
    return apply_layer(discriminator, "critic.logit", apply_activation(apply_layer(discriminator, "critic.down", features, 2)))


def compute_distance(first: Tensor, second: Tensor) -> Tensor:
    return (first - second).square().sum(1).mean()


def compute_generator_loss(fakes: Tensor, targets: Tensor, discriminator: Weights, photos: Tensor) -> Tensor:
    """The distance positions the lines, and the critic keeps them from turning gray. The discriminator gets no gradient."""
    frozen = {name: weight.detach() for name, weight in discriminator.items()}
    adversarial_loss = functional.softplus(-compute_logits(frozen, fakes, photos)).mean()
    embeddings = embed_sketches(fakes)
    # Means over 2x2 positions let a stroke be a pixel off.
    tolerant_distance = compute_distance(functional.avg_pool2d(embeddings, 2, 1), functional.avg_pool2d(targets, 2, 1))
    return tolerant_distance + 0.4 * compute_distance(embeddings, targets) + 0.03 * adversarial_loss


def compute_critic_loss(discriminator: Weights, reals: Tensor, fakes: Tensor, photos: Tensor) -> Tensor:
    logits = compute_logits(discriminator, torch.cat([reals, fakes.detach()]), torch.cat([photos, photos]))
    return functional.softplus(-logits[: len(reals)]).mean() + functional.softplus(logits[len(reals) :]).mean()
