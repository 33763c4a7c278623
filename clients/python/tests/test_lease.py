"""Tests of a lease's renewals, without an agent."""

import threading
from collections.abc import Callable
from pathlib import Path

from sketchmix.agent import Agent, Message
from sketchmix.runner import PROGRESS_INTERVAL_S, Lease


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
