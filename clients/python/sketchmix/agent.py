"""Calls of the agent's local API: the Connect protocol with JSON messages."""

import hashlib
import hmac
import http.client
import json
import os
import secrets
import sys
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

Message = dict[str, Any]

# The longest call is the first ReadPairs at a new image size, which decodes the whole data set. A repeated call resumes that.
CALL_TIMEOUT_S = 600
PROOF_TIMEOUT_S = 30


class AgentError(Exception):
    """A call that the agent refused. code is a Connect status code such as "not_found"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


def get_default_home() -> Path:
    """Returns the home that the sketchmix command uses without --home."""
    if home := os.environ.get("SKETCHMIX_HOME"):
        return Path(home)
    if sys.platform == "win32":
        directory = Path(os.environ["APPDATA"])
    elif sys.platform == "darwin":
        directory = Path.home() / "Library" / "Application Support"
    else:
        directory = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config")
    return directory / "sketchmix"


def authenticate_agent(connection: http.client.HTTPConnection, token: str) -> None:
    """Connects, and raises ConnectionError unless the peer knows token. Another program may have taken a dead agent's port."""
    connection.connect()
    connection.auto_open = 0  # A new connection would not be authenticated.
    host, port = connection.sock.getpeername()[:2]
    address = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    key, challenge = hashlib.sha256(token.encode()).digest(), secrets.token_hex(16)
    connection.request("GET", f"/agent-proof?key={hashlib.sha256(key).hexdigest()}&challenge={challenge}")
    expected = hmac.new(key, f"sketchmix agent proof\n{challenge}\n{address}".encode(), "sha256").hexdigest().encode()
    if not hmac.compare_digest(connection.getresponse().read(len(expected) + 1), expected) or not connection.sock:
        raise ConnectionError(f"the program at {address} is not the studio's agent")
    connection.sock.settimeout(CALL_TIMEOUT_S)


class Agent:
    """The agent that runs in a home directory on this machine, or a worker's --trainer-directory. Calls may run concurrently."""

    def __init__(self, home: str | Path | None = None) -> None:
        self.home = Path(home).expanduser() if home else get_default_home()
        if not (self.home / "identity").is_dir() and not (self.home / "agent-address").exists():
            raise FileNotFoundError(
                f"{self.home} is not a studio's home; set SKETCHMIX_HOME to the --home of `sketchmix studio run`, "
                "or to the --trainer-directory of a running `sketchmix studio worker`"
            )

    def call_method(self, method: str, request: Message, *, on_sent: Callable[[], None] = lambda: None) -> Message:
        """Calls a method such as "ExecutorService/AcquireTask". Raises OSError while the agent is unavailable.

        on_sent is called between the request and the response.
        """
        # The URL and the session token change at each start. http.client ignores proxy variables, so no sketch can reach a proxy.
        url, token = (self.home / "agent-address").read_text().split()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        try:
            with closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=PROOF_TIMEOUT_S)) as connection:
                authenticate_agent(connection, token)
                connection.request("POST", f"/sketchmix.v1.{method}", json.dumps(request).encode(), headers)
                on_sent()
                response = connection.getresponse()
                body = response.read()
        except http.client.HTTPException as error:
            raise ConnectionError(f"{method}: {error!r}") from error
        if response.getheader("Content-Type") != "application/json":
            raise AgentError(
                "unimplemented", f"{method} returned HTTP status {response.status}; use the client of the agent's release"
            )
        message: Message = json.loads(body)
        if response.status == http.client.OK:
            return message
        if message["code"] in ("unavailable", "canceled", "unauthenticated"):  # The last follows a restart on the same port.
            raise ConnectionError(message.get("message", ""))
        raise AgentError(message["code"], message.get("message", ""))
