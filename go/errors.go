package capsule

// #include <capsule/capsule.h>
import "C"

import (
	"errors"
	"fmt"
)

// Code is the kind of an Error. Test for one with errors.Is.
type Code int32

// The status codes of gRPC. docs/client.md says which of them leave a call's outcome unknown.
const (
	ErrCancelled          Code = C.CAPSULE_CANCELLED
	ErrUnknown            Code = C.CAPSULE_UNKNOWN
	ErrInvalidArgument    Code = C.CAPSULE_INVALID_ARGUMENT
	ErrDeadlineExceeded   Code = C.CAPSULE_DEADLINE_EXCEEDED
	ErrNotFound           Code = C.CAPSULE_NOT_FOUND
	ErrAlreadyExists      Code = C.CAPSULE_ALREADY_EXISTS
	ErrPermissionDenied   Code = C.CAPSULE_PERMISSION_DENIED
	ErrResourceExhausted  Code = C.CAPSULE_RESOURCE_EXHAUSTED
	ErrFailedPrecondition Code = C.CAPSULE_FAILED_PRECONDITION
	ErrAborted            Code = C.CAPSULE_ABORTED
	ErrOutOfRange         Code = C.CAPSULE_OUT_OF_RANGE
	ErrUnimplemented      Code = C.CAPSULE_UNIMPLEMENTED
	ErrInternal           Code = C.CAPSULE_INTERNAL
	ErrUnavailable        Code = C.CAPSULE_UNAVAILABLE
	ErrDataLoss           Code = C.CAPSULE_DATA_LOSS
	ErrUnauthenticated    Code = C.CAPSULE_UNAUTHENTICATED
)

func (c Code) Error() string { return fmt.Sprintf("capsule: status code %d", int32(c)) }

// ErrClosed is the error of a call that Close preceded or interrupted.
var ErrClosed = errors.New("capsule: the client, channel, endpoint or server is closed")

// Error is a failure that the library reports.
type Error struct {
	Code    Code
	Message string
	// Outcome is that of the last capsule, such as "timeout" or "lost". It is empty without one.
	Outcome string
}

func (e *Error) Error() string { return "capsule: " + e.Message }

// Unwrap returns the code.
func (e *Error) Unwrap() error { return e.Code }

func newError(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func copyError(handle *C.capsule_error) *Error {
	return &Error{
		Code:    Code(C.capsule_error_get_code(handle)),
		Message: C.GoString(C.capsule_error_get_message(handle)),
	}
}

// takeError converts and destroys handle.
func takeError(handle *C.capsule_error) error {
	if handle == nil {
		return nil
	}
	defer C.capsule_error_destroy(handle)
	return copyError(handle)
}
