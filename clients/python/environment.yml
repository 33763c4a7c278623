# The tools of the example, sketchmix.builtin and the checks. A trainer needs only numpy and safetensors.
channels:
  - conda-forge
dependencies:
  - python=3.11
  - pytorch-cpu=2.13
  - numpy=2.4
  - safetensors=0.8
  - pillow=12.3
  - pytest=9.1
  - ruff=0.16
  - mypy=2.3
