/* A lane between hosts whose carrier changes. docs/agent.md has the protocol.
 *
 * A carrier is the agent or the tenant's own relay, with a link by TCP or through a tunnel. Each
 * request for one has the next generation, and a stream of its own: a pair of FIFO queues. A carrier
 * may pause between any two steps, and all but the last may stop forever. The tenant asks for the
 * next at any time, as after a watchdog's expiry or when it has found the agent again, and may
 * abandon a request. The model has no timeouts, so the switch keeps a lane without a stream.
 *
 * Properties:
 *   - The switch executes each capsule once, in order.
 *   - The tenant reads each reply once, in order.
 *   - If the last carrier keeps running, every capsule is answered.
 *
 * Each of these macros removes a safeguard, and must produce a violation:
 *   NO_GENERATION_CHECK  the switch follows the request that arrives last
 *   NO_CUTOFF            the switch still takes the frames of an earlier stream
 *   NO_ACCEPT_POSITION   a carrier starts with the first capsule that has no reply
 *   NO_START_POSITION    the switch continues after the last reply that it has sent
 *   NO_MEMORY_COPY       all carriers write to the same memory
 *   NO_ABANDON_RULE      the end of a stream that has not started removes the lane
 */

#define CAPSULE_COUNT 2
/* Generations count from 1. */
#define LAST 3

#ifdef NO_MEMORY_COPY
#define MEMORY(generation) 0
#else
#define MEMORY(generation) (generation)
#endif

mtype = { OPEN, ACCEPT, START, FRAME, END, UNUSED, REQUESTED, OPENING, GRANTED, STARTED, ENDED };

/* By generation. */
chan to_switch[LAST + 1] = [CAPSULE_COUNT + 3] of { mtype, byte };
chan to_relay[LAST + 1] = [CAPSULE_COUNT + 2] of { mtype, byte };
mtype carrier[LAST + 1] = UNUSED;
bool has_hung_up[LAST + 1];

/* The tenant's memory files. The ring to the tenant has one slot, for a reply's number plus 1. */
byte write_count[LAST + 1], reply_slot[LAST + 1];
/* The tenant's read position plus 1, once it has mapped that generation's file. */
byte relay_start[LAST + 1];
byte requested_generation, mapped_generation, read_count;

/* The switch. `stream` is a generation, or 0. */
byte highest_generation, stream, executed_count, sent_count;
bool is_started, is_removed;

active proctype Tenant() {
  do
  :: d_step { requested_generation < LAST && (requested_generation == 0 || mapped_generation != 0) ->
       has_hung_up[requested_generation] = requested_generation != mapped_generation;
       requested_generation++;
       carrier[requested_generation] = REQUESTED }
  :: d_step { requested_generation != mapped_generation && carrier[requested_generation] == GRANTED ->
       write_count[MEMORY(requested_generation)] = write_count[MEMORY(mapped_generation)];
       reply_slot[MEMORY(requested_generation)] = 0;
       relay_start[requested_generation] = read_count + 1;
       has_hung_up[mapped_generation] = true;
       mapped_generation = requested_generation }
  :: d_step { mapped_generation != 0 && write_count[MEMORY(mapped_generation)] < CAPSULE_COUNT ->
       write_count[MEMORY(mapped_generation)]++ }
  :: d_step { reply_slot[MEMORY(mapped_generation)] == read_count + 1 -> read_count++ }
  /* Without a first grant the tenant has sent nothing, and stays on UDP. */
  :: timeout -> assert(mapped_generation == 0 || read_count == CAPSULE_COUNT); break
  od
}

active [LAST] proctype Carrier() {
  byte self = _pid, output_number, input_number, number;
end:
  do
  :: atomic { carrier[self] == REQUESTED -> carrier[self] = OPENING; to_switch[self] ! OPEN, 0 }
  :: atomic { carrier[self] == OPENING && to_relay[self] ? [ACCEPT, _] ->
       to_relay[self] ? ACCEPT, output_number; carrier[self] = GRANTED }
  :: atomic { carrier[self] == GRANTED && relay_start[self] != 0 ->
       carrier[self] = STARTED;
       input_number = relay_start[self] - 1;
#ifdef NO_ACCEPT_POSITION
       output_number = input_number;
#endif
       to_switch[self] ! START, input_number }
  :: atomic { carrier[self] == STARTED && output_number < write_count[MEMORY(self)] ->
       to_switch[self] ! FRAME, output_number; output_number++ }
  :: atomic { carrier[self] == STARTED && to_relay[self] ? [FRAME, _] ->
       to_relay[self] ? FRAME, number;
       assert(number == input_number);
       input_number++; reply_slot[MEMORY(self)] = input_number; number = 0 }
  :: atomic { carrier[self] != ENDED && to_relay[self] ? [END, _] -> carrier[self] = ENDED }
  :: atomic { has_hung_up[self] && (carrier[self] == OPENING || carrier[self] == STARTED ||
                                    (carrier[self] == GRANTED && relay_start[self] == 0)) ->
       carrier[self] = ENDED; to_switch[self] ! END, 0 }
  :: self != LAST && carrier[self] != UNUSED && carrier[self] != ENDED -> break
  od
}

#ifdef NO_GENERATION_CHECK
#define IS_NEWER true
#else
#define IS_NEWER (self > highest_generation)
#endif

#ifdef NO_CUTOFF
#define TAKES_FRAMES true
#else
#define TAKES_FRAMES (stream == self)
#endif

inline Detach() {
  if
  :: stream != 0 -> to_relay[stream] ! END, 0
  :: else -> skip
  fi;
  stream = 0; is_started = false
}

/* The switch's end of each stream. */
active [LAST] proctype Gateway() {
  byte self = _pid - LAST, number;
end:
  do
  :: atomic { to_switch[self] ? OPEN, _ ->
       if
       :: !is_removed && IS_NEWER ->
          Detach();
          highest_generation = self; stream = self;
          to_relay[self] ! ACCEPT, executed_count
       :: else -> to_relay[self] ! END, 0
       fi }
  :: atomic { to_switch[self] ? START, number ->
       if
       :: stream == self ->
#ifndef NO_START_POSITION
          sent_count = number;
#endif
          is_started = true
       :: else -> skip
       fi;
       number = 0 }
  :: atomic { to_switch[self] ? FRAME, number ->
       if
       :: TAKES_FRAMES -> assert(number == executed_count); executed_count++
       :: else -> skip
       fi;
       number = 0 }
  :: atomic { to_switch[self] ? END, _ ->
       if
       :: stream == self ->
#ifdef NO_ABANDON_RULE
          is_removed = true;
#else
          is_removed = is_started || self == 1;
#endif
          Detach()
       :: else -> skip
       fi }
  /* A reply needs the slot, so the tenant must have released the one before it. */
  :: atomic { stream == self && is_started && sent_count < executed_count && sent_count <= read_count ->
       to_relay[self] ! FRAME, sent_count; sent_count++ }
  od
}
