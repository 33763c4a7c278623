"""The built-in models in PyTorch, which must be installed. Each module follows the package of internal/gan that it names."""

from sketchmix.builtin.generator import Generator, load_generator

__all__ = ["Generator", "load_generator"]
