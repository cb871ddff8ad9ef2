// Package capsule runs programs in Capsule's switches, and uses its key cache, load balancer and
// heavy hitters. It wraps the C API, and every type is safe for concurrent use.
//
// A method returns the context's error as soon as the context ends. What it has started may still
// take effect.
package capsule

/*
#cgo pkg-config: capsule
#include <stdlib.h>
#include <capsule/capsule.h>
*/
import "C"

import (
	"math"
	"runtime"
	"strings"
	"sync"
	"time"
	"unsafe"
)

// Program is an assembled, valid program.
type Program struct {
	handle *C.capsule_program
}

// Assemble translates the assembly language of docs/instruction-set.md.
func Assemble(source string) (*Program, error) {
	var handle *C.capsule_program
	text, size := getBytes([]byte(source))
	if err := takeError(C.capsule_program_assemble(text, size, &handle)); err != nil {
		return nil, err
	}
	program := &Program{handle}
	runtime.SetFinalizer(program, func(p *Program) { C.capsule_program_destroy(p.handle) })
	return program, nil
}

// closeGuard keeps a C object from being destroyed while a call uses it.
type closeGuard struct {
	// Never held during a call or the destruction, which may wait for a user of the guard.
	mutex    sync.Mutex
	isClosed bool
	calls    sync.WaitGroup
}

func (g *closeGuard) runIfOpen(call func() error) error {
	g.mutex.Lock()
	if g.isClosed {
		g.mutex.Unlock()
		return ErrClosed
	}
	g.calls.Add(1)
	g.mutex.Unlock()
	defer g.calls.Done()
	return call()
}

// closeOnce refuses new calls, waits for the others, and calls destroy. A repeat returns at once.
func (g *closeGuard) closeOnce(destroy func()) {
	g.mutex.Lock()
	wasClosed := g.isClosed
	g.isClosed = true
	g.mutex.Unlock()
	if !wasClosed {
		g.calls.Wait()
		destroy()
	}
}

// cStrings owns the strings of one C call.
type cStrings struct {
	pointers []*C.char
	err      error
}

func (s *cStrings) add(text string) *C.char {
	if strings.ContainsRune(text, 0) {
		s.err = newError(ErrInvalidArgument, "%q contains a zero byte", text)
	}
	s.pointers = append(s.pointers, C.CString(text))
	return s.pointers[len(s.pointers)-1]
}

func (s *cStrings) free() {
	for _, pointer := range s.pointers {
		C.free(unsafe.Pointer(pointer))
	}
}

// callWithString passes text to a C function, unless C would truncate it.
func callWithString(text string, call func(*C.char) *C.capsule_error) error {
	var texts cStrings
	defer texts.free()
	pointer := texts.add(text)
	if texts.err != nil {
		return texts.err
	}
	return takeError(call(pointer))
}

// toUnits rounds duration up to whole units, because 0 selects a default.
func toUnits(name string, duration, unit time.Duration) (C.uint32_t, error) {
	if duration < 0 || duration > math.MaxUint32*unit {
		return 0, newError(ErrInvalidArgument, "%s is %v; it must be from 0 to %v", name, duration,
			math.MaxUint32*unit)
	}
	return C.uint32_t((duration + unit - 1) / unit), nil
}

func getPointer[T any](values []T) unsafe.Pointer {
	if len(values) == 0 {
		return nil
	}
	return unsafe.Pointer(&values[0])
}

func getBytes(data []byte) (*C.char, C.size_t) {
	return (*C.char)(getPointer(data)), C.size_t(len(data))
}

func getWords(words []uint64) (*C.uint64_t, C.size_t) {
	return (*C.uint64_t)(getPointer(words)), C.size_t(len(words))
}

func cloneSlice[T any](values []T) []T {
	return append([]T(nil), values...)
}

func copyBytes(data *C.char, size C.size_t) []byte {
	return C.GoBytes(unsafe.Pointer(data), C.int(size))
}

func copyWords(words *C.uint64_t, count C.size_t) []uint64 {
	return cloneSlice(unsafe.Slice((*uint64)(unsafe.Pointer(words)), count))
}
