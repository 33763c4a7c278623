"""The PyTorch example, in a simulated consortium behind shaped links."""

import json
import os
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]
SHORT_TRAINER = """
import sketchmix, style_gan
sketchmix.run_trainer(style_gan.StyleTrainer(250, 150, 200), style_gan.MODEL_NAME, style_gan.IMAGE_SIZE, channel_count=3)
"""


def test_example_trains_its_trunk_and_draws_the_partners_style(executable: Path, tmp_path: Path) -> None:
    studio = {"pairs": 100, "compute_slots": 1, "compute_slowdown": 1, "uplink_kbps": 1000, "downlink_kbps": 4000}
    mix = {"at_s": 0, "requester": "a", "weights": {"a": 0.2, "b": 0.8}}
    scenario = {"seed": 1, "coordinator_nodes": 1, "studios": [studio | {"id": "a"}, studio | {"id": "b"}], "mixes": [mix]}
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(ROOT), str(ROOT / "examples")])}
    subprocess.run([sys.executable, "-m", "style_gan", "initial.safetensors"], cwd=tmp_path, env=environment, check=True)
    model = ["--manifest", str(ROOT / "examples" / "manifest.json"), "--weights", "initial.safetensors"]
    command = [str(executable), "simulate", "scenario.json", "--output", ".", "--timeout", "10m", *model]
    subprocess.run([*command, "--", sys.executable, "-c", SHORT_TRAINER], cwd=tmp_path, env=environment, check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["max_upload_bytes"] > 1000
    assert report["mixes"][0]["shares"][1] > 0.5
