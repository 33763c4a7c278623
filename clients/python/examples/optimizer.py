"""Muon for kernels and Adam for all other weights. Muon needs far fewer steps, which is what a short mix lacks."""

from collections.abc import Callable

import torch
from torch import Tensor

KERNEL_RATE, OTHER_RATE, MOMENTUM = 0.03, 0.04, 0.85


def orthogonalize_update(update: Tensor, iteration_count: int = 4) -> Tensor:
    """Returns a kernel's update with nearly equal singular values and an RMS of 1, by Newton-Schulz iteration."""
    matrix = update.flatten(0, 2) / (update.norm() + 1e-12)
    for _ in range(iteration_count):
        gram = matrix.T @ matrix
        matrix = 3.4445 * matrix + matrix @ (2.0315 * gram @ gram - 4.775 * gram)
    return torch.reshape(matrix / (matrix.square().mean().sqrt() + 1e-12), update.shape)


def minimize_loss(
    weights: list[Tensor], compute_loss: Callable[[], Tensor], step_count: int, report_progress: Callable[[float], None]
) -> float:
    """Trains weights with learning rates that fall to 0, and returns the mean loss."""
    velocities = {weight: torch.zeros_like(weight) for weight in weights if weight.ndim == 4 and weight.shape[-1] > 1}
    adam = torch.optim.Adam([weight for weight in weights if weight not in velocities], betas=(MOMENTUM, 0.99), fused=True)
    loss_sum = 0.0
    for step in range(step_count):
        report_progress(step / step_count)
        for weight in weights:
            weight.requires_grad_().grad = None
        (loss := compute_loss()).backward()
        loss_sum += loss.item()
        rate_factor = min(1, (step + 1) / 5, 1.5 * (1 - step / step_count))
        adam.param_groups[0]["lr"] = OTHER_RATE * rate_factor
        adam.step()
        for weight in weights:
            if weight.requires_grad_(False) in velocities and weight.grad is not None:
                weight.sub_(KERNEL_RATE * rate_factor * orthogonalize_update(velocities[weight].lerp_(weight.grad, 1 - MOMENTUM)))
    return loss_sum / step_count
