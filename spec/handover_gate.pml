/* The two threads of a move's destination, racing for the last chunk. spec/handover.pml takes the
 * outcome as one step.
 *
 * The packet thread receives handover datagrams and executes capsules. The control thread receives
 * the TLS copy of the chunk, and cancellations. Each can arrive at any time, any number of times.
 *
 * Properties:
 *   - A cancelled destination never serves.
 *   - A serving destination holds every acknowledged write exactly once.
 *
 * This macro removes the safeguard, and must produce a violation:
 *   NO_GATE  the control thread acts without closing the gate
 */

#define MAX_COUNT 3

mtype = { OPEN, CLOSED, ACCEPTED, RECEIVING, ACTIVATED, CANCELLED };

mtype gate = OPEN, control = RECEIVING;
bool is_active;
/* The last chunk holds the value 1. */
byte acknowledged_count = 1, count;

active proctype PacketThread() {
end:
  do
  :: gate == OPEN ->
     if
     :: d_step { gate == OPEN -> gate = ACCEPTED }; count = 1; is_active = true
     :: gate != OPEN
     fi
  :: d_step { is_active && acknowledged_count < MAX_COUNT ->
       assert(control != CANCELLED && count == acknowledged_count);
       count++; acknowledged_count++ }
  od
}

active proctype ControlThread() {
#ifndef NO_GATE
  d_step { gate = (gate == ACCEPTED -> ACCEPTED : CLOSED) };
#endif
  if
  :: gate == ACCEPTED -> is_active = true; control = ACTIVATED
  :: gate != ACCEPTED -> count = 1; is_active = true; control = ACTIVATED
  :: gate != ACCEPTED -> control = CANCELLED
  fi
}
