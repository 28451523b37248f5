"""Private, verified lookups and search in a tpir table."""

from typing import TYPE_CHECKING

from . import _copying  # noqa: F401
from ._generated import Client, ClientOptions, LookupResult, SearchHit, SearchResults, TpirError

# UniFFI creates the subclasses of TpirError at run time, where a type checker cannot see them.
if TYPE_CHECKING:

    class RefusalError(TpirError):
        code: str
        reason: str
        retry_after_ms: int | None
        late_result_id: int | None

    class InvalidUsageError(TpirError):
        reason: str

    class UnreadableIndexError(TpirError):
        reason: str

else:
    RefusalError = TpirError.Refused
    InvalidUsageError = TpirError.InvalidUsage
    UnreadableIndexError = TpirError.UnreadableIndex

__all__ = [
    "Client",
    "ClientOptions",
    "InvalidUsageError",
    "LookupResult",
    "RefusalError",
    "SearchHit",
    "SearchResults",
    "TpirError",
    "UnreadableIndexError",
]
