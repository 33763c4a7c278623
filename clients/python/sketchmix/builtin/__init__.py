"""The built-in models in PyTorch, which must be installed. Each module follows its namesake in internal/model/gan."""

from sketchmix.builtin.generator import Generator, load_generator

__all__ = ["Generator", "load_generator"]
