"""The exceptions of the package."""


class CapsuleError(Exception):
    """Base class. `code` is the gRPC status name in lowercase, such as "not_found"."""

    code: str = "unknown"


class InvalidArgumentError(CapsuleError, ValueError):
    """An argument or a program is invalid. Nothing changed."""


class NotFoundError(CapsuleError):
    """The profile, allocation or tenant does not exist."""


class AccessDeniedError(CapsuleError):
    """The credential or the token is not valid, or the allocation is deleted."""


class RefusedError(CapsuleError):
    """Memory, quota or packet rate is exhausted. Nothing changed."""


class UnavailableError(CapsuleError):
    """No answer arrived in time. The outcome is unknown unless the message says otherwise."""


class FaultError(CapsuleError):
    """The program faulted, or an index is out of range. Earlier writes remain."""


class StateLostError(CapsuleError):
    """The contents of the allocation are gone. See `Allocation.adopt_epoch`."""


_CLASSES_BY_CODE: dict[str, type[CapsuleError]] = {
    "invalid_argument": InvalidArgumentError,
    "not_found": NotFoundError,
    "permission_denied": AccessDeniedError,
    "unauthenticated": AccessDeniedError,
    "resource_exhausted": RefusedError,
    "unavailable": UnavailableError,
    "deadline_exceeded": UnavailableError,
    "out_of_range": FaultError,
    "data_loss": StateLostError,
}


def make_error(code: str, message: str) -> CapsuleError:
    """Returns the exception for a status of the C++ library."""
    error = _CLASSES_BY_CODE.get(code, CapsuleError)(message)
    error.code = code
    return error
