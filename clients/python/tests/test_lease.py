"""Tests of a lease's renewals, without an agent."""

import threading
from base64 import b64encode
from collections.abc import Callable
from pathlib import Path
from unittest.mock import Mock

from sketchmix.agent import Agent, Message
from sketchmix.runner import PROGRESS_INTERVAL_S, Lease, Slot


class UnresponsiveAgent(Agent):
    """Receives renewals, and answers none before has_ended is set. The renewal thread is then as slow as without the GIL."""

    def __init__(self) -> None:
        self.home = Path()
        self.fractions: list[float] = []
        self.has_received, self.has_ended = threading.Event(), threading.Event()

    def call_method(self, method: str, request: Message, *, on_sent: Callable[[], None] = lambda: None) -> Message:
        self.fractions.append(request["progress"]["completedFraction"])
        on_sent()
        self.has_received.set()
        self.has_ended.wait()
        return {"hasEnded": True}


def test_overdue_fraction_is_sent_before_report_progress_returns() -> None:
    agent = UnresponsiveAgent()
    lease = Lease(agent, "lease")
    try:
        agent.has_received.wait()
        for fraction in (0.25, 0.25, 0.5):
            lease.sent_time -= 2 * PROGRESS_INTERVAL_S
            lease.report_progress(fraction)
        assert agent.fractions == [0, 0.25, 0.5]
    finally:
        agent.has_ended.set()


def test_each_page_of_pairs_counts_as_progress() -> None:
    agent = UnresponsiveAgent()
    agent.has_ended.set()
    lease = Lease(agent, "lease")
    fractions: list[float] = []

    def read_page(method: str, request: Message) -> Message:
        fractions.append(lease.completed_fraction)
        pixels = b64encode(bytes(16 * 16)).decode()
        return {"dataVersion": "1", "pairCount": 3, "photos": pixels, "sketches": pixels}

    Slot(Mock(), "model", 16, Mock(call_method=read_page)).read_pairs("", lease)
    assert fractions[0] < fractions[1] < fractions[2] < lease.completed_fraction < 1e-6


def test_first_renewal_is_sent_before_the_trainer_can_take_the_gil() -> None:
    class SlowAgent(UnresponsiveAgent):
        def call_method(self, method: str, request: Message, *, on_sent: Callable[[], None] = lambda: None) -> Message:
            self.has_ended.wait(0.1)
            return super().call_method(method, request, on_sent=on_sent)

    agent = SlowAgent()
    try:
        Lease(agent, "lease")
        assert agent.fractions == [0]
    finally:
        agent.has_ended.set()
