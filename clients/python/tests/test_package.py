import os
import shutil
import subprocess
import sys
from pathlib import Path


def test_example_prepares_photos_with_an_installed_package(tmp_path: Path) -> None:
    source = shutil.copytree(Path(__file__).parents[1], tmp_path / "source", ignore=shutil.ignore_patterns(".*"))
    options = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation", "--target", tmp_path / "installed"]
    subprocess.run([sys.executable, "-m", "pip", "install", *options, source], check=True)
    program = "import numpy, photos; print(photos.prepare_photos(numpy.zeros((1, 128, 128, 3), numpy.uint8)).shape)"
    environment = os.environ | {"PYTHONPATH": str(tmp_path / "installed")}
    output = subprocess.check_output([sys.executable, "-c", program], cwd=source / "examples", env=environment, text=True)
    assert output == "(1, 128, 128, 4)\n"
