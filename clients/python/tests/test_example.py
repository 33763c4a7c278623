"""The PyTorch example."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import torch
from PIL import Image

import networks
import sketchmix
import style_gan

ROOT = Path(__file__).parents[1]
SHORT_TRAINER = """
import sketchmix, style_gan
sketchmix.run_trainer(style_gan.StyleTrainer(80, 60, 90), style_gan.MODEL_NAME, style_gan.IMAGE_SIZE, channel_count=3)
"""


def test_example_trains_its_trunk_and_draws_the_partners_style(executable: Path, tmp_path: Path) -> None:
    """The requester outlines a disc, and the partner fills it, so the ink inside a disc is the partner's share."""
    depths = np.linspace(24, 46, 80)[:, None, None] - np.hypot(*np.mgrid[-64:64, -64:64])
    for studio_id, is_ink in (("a", abs(depths) < 2), ("b", depths > 0)):
        sides = {"photos": np.where(depths[..., None] > 0, [180, 40, 60], 235), "sketches": 255 * ~is_ink}
        for side, images in sides.items():
            (directory := tmp_path / "data" / studio_id / side).mkdir(parents=True)
            for index, pixels in enumerate(images):
                Image.fromarray(pixels.astype(np.uint8)).save(directory / f"{index}.png")
    studio = {"pairs": 100, "compute_slots": 1, "compute_slowdown": 1, "uplink_kbps": 1000, "downlink_kbps": 4000}
    mix = {"at_s": 0, "requester": "a", "weights": {"a": 0.2, "b": 0.8}}
    scenario = {"seed": 1, "coordinator_nodes": 1, "studios": [studio | {"id": "a"}, studio | {"id": "b"}], "mixes": [mix]}
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(ROOT), str(ROOT / "examples")])}
    subprocess.run([sys.executable, "-m", "style_gan", "initial.safetensors"], cwd=tmp_path, env=environment, check=True)
    model = ["--manifest", str(ROOT / "examples" / "manifest.json"), "--weights", "initial.safetensors"]
    command = [str(executable), "simulate", "scenario.json", "--output", ".", "--timeout", "10m", *model]
    command += ["--data", "data", "--photos", "data/a/photos"]
    subprocess.run([*command, "--", sys.executable, "-c", SHORT_TRAINER], cwd=tmp_path, env=environment, check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["max_upload_bytes"] > 1000
    assert report["mixes"][0]["state"] == "complete"
    ink = 1 - np.asarray(Image.open(tmp_path / "mixes" / "0" / "40.png").convert("L")) / 255
    assert ink[depths[40] > 6].mean() > 0.5
    assert ink[depths[40] < -6].mean() < 0.1


def test_generator_that_draws_blank_paper_still_gets_a_gradient() -> None:
    generator = networks.create_generator()
    generator["output.bias"] = torch.full_like(generator["output.bias"], -100).requires_grad_()
    generator["planes"] *= 0
    ink = networks.draw_ink(generator, torch.zeros(1, networks.CHANNEL_COUNT, 16, 16))
    assert ink.max() == 0
    assert torch.autograd.grad((1 - ink).square().mean(), generator["output.bias"])[0].abs().max() > 0


def test_example_draws_a_style_that_it_knows_only_from_the_partners_head() -> None:
    """The requester outlines a disc, and the partner fills it."""
    depths = np.arange(30, 54, 2)[:, None, None] - np.hypot(*np.mgrid[-64:64, -64:64])
    photos = np.where(depths[..., None] > 0, [180, 40, 60], 235).astype(np.uint8)
    own, partner = (sketchmix.Pairs(photos, (255 * is_ink).astype(np.uint8)) for is_ink in (abs(depths) < 2, depths > 0))
    torch.manual_seed(1)
    tensors = style_gan.export_weights(networks.create_discriminator(), style_gan.get_manifest_name)
    trainer = style_gan.StyleTrainer(80, 60, 90)
    local_state: sketchmix.Tensors = {}
    for phase in (0, 1):
        task = sketchmix.RoundTask(
            tensors, phase, 0, lambda: partner, lambda _: None, phase, phase, 0, [], local_state, round_count=1
        )
        result = trainer.train_round(task)
        tensors, local_state = tensors | result.tensors, result.local_state or {}
    tensors |= {name: np.stack([np.zeros_like(array), array]) for name, array in result.tensors.items()}
    requester = style_gan.StyleTrainer(80)
    generator = requester.train_generator(
        sketchmix.GeneratorTask(tensors, 2, 0, lambda: own, lambda _: None, {"a": 0.5, "b": 0.5})
    )
    for share in (0.0, 0.5, 1.0):
        sketch = requester.draw_sketches(sketchmix.DrawTask(generator.tensors, photos[:1], {"a": 1 - share, "b": share}, 0))[0]
        assert abs(sketch[depths[0] > 6].mean() / 255 - share) < 0.2
        assert sketch[depths[0] < -6].mean() / 255 < 0.1
