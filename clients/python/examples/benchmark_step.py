"""Times in PyTorch, on one thread, the step that BenchmarkStep/SIZE/distance of internal/model/gan times in Go.

The networks, batches, loss and optimizers are the same. Only Go also updates the variance, in every fourth step.
"""

import time

import torch
from torch import Tensor

import networks
from optimizer import orthogonalize_update
from sketchmix.builtin.network import Weights

# Each image size's photo channels, fine width, coarse width, batch size and crop size, from internal/model/gan/config.go.
CONFIGS = {
    16: (6, 16, 16, 1, 16),
    32: (6, 32, 16, 2, 32),
    128: (networks.CHANNEL_COUNT, 32, 32, 4, 40),
    256: (networks.CHANNEL_COUNT, 32, 32, 2, 64),
}
SAMPLE_COUNT, STEP_COUNT, RUN_COUNT = 32, 100, 5
RATE, MOMENTUM, NEWTON_SCHULZ_ITERATION_COUNT = 0.03, 0.8, 3


def create_distance_branch(channel_count: int, fine_width: int, coarse_width: int) -> Weights:
    body = {
        "body.0_input": (4, channel_count, fine_width),
        "body.1_down": (3, fine_width, coarse_width),
        "body.2_block": (3, coarse_width, coarse_width),
        "body.3_up": (1, coarse_width, fine_width),
        "body.4_block": (3, fine_width, fine_width),
        "body.5_gate": (1, fine_width, 2 * fine_width),
    }
    gains = {f"{name}.gain": torch.zeros(shape[2]) for name, shape in body.items()}
    projection = networks.create_layers({"projection": (3, fine_width, networks.EMBEDDING_SIZE)}, 0.1)
    return {name: weight.requires_grad_() for name, weight in (networks.create_layers(body) | gains | projection).items()}


def sample_crops(samples: Tensor, batch_size: int, crop_size: int) -> Tensor:
    indexes = torch.randint(len(samples), (batch_size,)).tolist()
    corners = torch.randint(samples.shape[-1] - crop_size + 1, (batch_size, 2)).tolist()
    return torch.stack(
        [samples[index, :, y : y + crop_size, x : x + crop_size] for index, (y, x) in zip(indexes, corners, strict=True)]
    )


def measure_step_seconds(image_size: int, memory_format: torch.memory_format) -> float:
    """Returns the CPU time per step of the fastest run."""
    channel_count, fine_width, coarse_width, batch_size, crop_size = CONFIGS[image_size]
    weights = create_distance_branch(channel_count, fine_width, coarse_width)
    velocities = {weight: torch.zeros_like(weight) for weight in weights.values() if weight.ndim == 4}
    adam = torch.optim.Adam([weight for weight in weights.values() if weight.ndim < 4], RATE, (MOMENTUM, 0.99), fused=True)
    # Channel 0 is the sketch, and the others are the prepared photo.
    samples = torch.rand(SAMPLE_COUNT, 1 + channel_count, image_size, image_size)
    durations = []
    for _ in range(RUN_COUNT):
        start = time.process_time()
        for _ in range(STEP_COUNT):
            sketches, photos = sample_crops(samples, batch_size, crop_size).hsplit([1])
            embeddings = networks.embed_photos(weights, photos.contiguous(memory_format=memory_format)).clamp(0, 4)
            networks.compute_distance(embeddings, networks.embed_sketches(sketches)).backward()
            adam.step()
            with torch.no_grad():
                for weight in weights.values():
                    if weight in velocities and weight.grad is not None:
                        update = weight.grad.lerp_(velocities[weight].lerp_(weight.grad, 1 - MOMENTUM), MOMENTUM)
                        weight.sub_(orthogonalize_update(update, NEWTON_SCHULZ_ITERATION_COUNT), alpha=RATE)
                    weight.grad = None
        durations.append(time.process_time() - start)
    return min(durations) / STEP_COUNT


if __name__ == "__main__":
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    torch.manual_seed(1)
    for size in CONFIGS:
        seconds = min(measure_step_seconds(size, layout) for layout in (torch.contiguous_format, torch.channels_last))
        print(f"{size:3} pixels: {1e6 * seconds:6.0f} µs/step in eager PyTorch {torch.__version__}")
