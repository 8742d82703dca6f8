"""The client for Tandem clusters. Each input is applied once and each record is seen once, whichever boxes fail."""
from ._client import Client
from ._consumer import ConsumedRecord, Consumer
from ._errors import ErrorKind, SendManyError, TandemError
from ._follower import Position, Record
from ._scan import Mail, State
from ._stream import Stream

__all__ = ["Client", "ConsumedRecord", "Consumer", "ErrorKind", "Mail", "Position", "Record", "SendManyError", "State",
           "Stream", "TandemError"]
