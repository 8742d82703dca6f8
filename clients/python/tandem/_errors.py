"""Every failure of a call is a TandemError, whose kind says whether an input may have been applied."""
from typing import Any, Literal

ErrorKind = Literal["refused", "denied", "unavailable", "unknown"]


class TandemError(Exception):
    """`kind` is one of these:

    - refused: the request is invalid.
    - denied: the token is unknown, or does not allow this, or the cluster has gone back since this client saw it.
    - unavailable: no box served the call in time, or the client is closed.
    - unknown: an input was given up on after it had left. Only this kind may have been applied.
    """

    def __init__(self, kind: ErrorKind, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.kind: ErrorKind = kind
        self.status = status

    # So that it can be pickled, as when it leaves a worker of `multiprocessing`.
    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.kind, str(self), self.status)


class SendManyError(TandemError):
    """Of the first `taken` inputs, all were saved but those in `failures`, which goes by their places from 0."""

    def __init__(self, taken: int, failures: dict[int, TandemError]) -> None:
        place = min(failures, key=lambda place: (failures[place].kind != "unknown", place))
        worst = failures[place]
        message = f"{len(failures)} of {taken} inputs failed, such as input {place}: {worst}"
        super().__init__(worst.kind, message, worst.status)
        self.taken = taken
        self.failures = failures

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.taken, self.failures)


def error_of_stranger(status: int) -> TandemError:
    """For an answer that is no box's, as a proxy's. It counts as a lost connection, unless it is about the size."""
    return TandemError("refused" if status in (413, 414, 431) else "unavailable", f"HTTP status {status}", status)


def error_of_status(status: int, detail: str) -> TandemError:
    if status in (401, 403, 410):  # The last: the cluster has lost what this client saw.
        return TandemError("denied", detail, status)
    may_pass = status in (408, 429) or status >= 500
    return TandemError("unavailable" if may_pass else "refused", detail, status)
