"""The PCG-DXSM random number generator, which gives the sequence of Go's math/rand/v2.PCG."""

MULTIPLIER, INCREMENT = 0x2360ED051FC65DA44385DF649FCCF645, 0x5851F42D4C957F2D14057B7EF767814F
OUTPUT_MULTIPLIER = 0xDA942042E4DD58B5


class PCG:
    def __init__(self, high_seed: int, low_seed: int) -> None:
        self.state = high_seed << 64 | low_seed

    def generate_uint64(self) -> int:
        self.state = (self.state * MULTIPLIER + INCREMENT) % 2**128
        high, low = divmod(self.state, 2**64)
        high = (high ^ high >> 32) * OUTPUT_MULTIPLIER % 2**64
        return (high ^ high >> 48) * (low | 1) % 2**64
