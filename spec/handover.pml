/* A live move of one counter from a source switch to a destination switch, under writes.
 *
 * Either switch can crash at any step; spec/leases.pml covers a switch that only seems to have. The
 * allocator can cancel at any step. Its state is the ledger, so its own failover is only a delay.
 * Any chunk or Configure ever sent can arrive at any time, any number of times.
 *
 * Properties:
 *   - At most one side serves, and it holds every acknowledged write exactly once.
 *   - There is no loss notice without a crash.
 *   - Nothing blocks: when no step remains, the allocation serves or is reported lost.
 *
 * Each of these macros removes one safeguard, and must produce a violation:
 *   NO_SEAL               the source serves until the allocator commits the move
 *   NO_DIRTY_TRACKING     writes during the pre-copy are not sent
 *   NO_CHUNK_ORDER        the destination applies chunks in any order
 *   NO_DESTINATION_CANCEL a stalled move resumes on the source without asking the destination
 *   NO_SOURCE_CANCEL      the source resumes after the destination's crash even if it had sealed
 */

#define MAX_WRITES 3
#define MAX_CHUNKS 3

mtype = { MOVING, CANCELLING_AT_DESTINATION, CANCELLING_AT_SOURCE, COMMITTED, RESUMED, LOST,
          COPYING, SEALED, CANCELLED, RECEIVING, SERVING, REMOVED };

mtype ledger = MOVING;
bool sent_cancel_to_source, sent_cancel_to_destination;

mtype source = COPYING, destination = RECEIVING;
bool source_crashed, destination_crashed;
/* The latest phases that the allocator has heard. */
mtype source_report = COPYING, destination_report = RECEIVING;

/* The counter starts at 1, so that a destination that has received nothing differs from it. */
byte acknowledged_count = 1, source_count = 1, destination_count;
bool is_dirty = true;

typedef Chunk { bool has_count; byte count; bool is_last }
Chunk chunks[MAX_CHUNKS];
byte sent_chunk_count, next_chunk_index;

#ifdef NO_SEAL
#define SOURCE_SERVES (!source_crashed && source != REMOVED)
#else
#define SOURCE_SERVES (!source_crashed && source != REMOVED && source != SEALED)
#endif
#define DESTINATION_SERVES (!destination_crashed && destination == SERVING)

inline send_chunk(last) {
  chunks[sent_chunk_count].has_count = is_dirty;
  chunks[sent_chunk_count].count = source_count;
  chunks[sent_chunk_count].is_last = last;
  sent_chunk_count++;
  is_dirty = false
}

inline check_serving_side() {
  assert(!(SOURCE_SERVES && DESTINATION_SERVES));
  assert(!SOURCE_SERVES || source_count == acknowledged_count);
  assert(!DESTINATION_SERVES || destination_count == acknowledged_count)
}

active proctype Client() {
end:
  do
  :: d_step { SOURCE_SERVES && acknowledged_count <= MAX_WRITES ->
       source_count++; acknowledged_count++;
#ifndef NO_DIRTY_TRACKING
       is_dirty = true;
#endif
       check_serving_side() }
  :: d_step { DESTINATION_SERVES && acknowledged_count <= MAX_WRITES ->
       destination_count++; acknowledged_count++; check_serving_side() }
  od
}

active proctype Source() {
end:
  do
  :: d_step { !source_crashed && source == COPYING && sent_chunk_count < MAX_CHUNKS - 1 ->
       send_chunk(false) }
  :: d_step { !source_crashed && source == COPYING -> source = SEALED; send_chunk(true) }
  :: d_step { !source_crashed && source == COPYING && sent_cancel_to_source -> source = CANCELLED }
  :: d_step { !source_crashed && source != SERVING && ledger == RESUMED ->
       source = SERVING; check_serving_side() }
  :: d_step { !source_crashed && source != REMOVED && (ledger == COMMITTED || ledger == LOST) ->
       source = REMOVED }
  :: d_step { !source_crashed && source_report != source -> source_report = source }
  od
}

#ifdef NO_CHUNK_ORDER
#define IS_EXPECTED(index) (next_chunk_index < MAX_CHUNKS)
#else
#define IS_EXPECTED(index) (index == next_chunk_index)
#endif

inline receive_chunk(index) {
  d_step {
    !destination_crashed && destination == RECEIVING && index < sent_chunk_count &&
    IS_EXPECTED(index) ->
    next_chunk_index++;
    destination_count = (chunks[index].has_count -> chunks[index].count : destination_count);
    destination = (chunks[index].is_last -> SERVING : RECEIVING);
    check_serving_side()
  }
}

active proctype Destination() {
end:
  do
  :: receive_chunk(0)
  :: receive_chunk(1)
  :: receive_chunk(2)
  :: d_step { !destination_crashed && destination == RECEIVING && sent_cancel_to_destination ->
       destination = CANCELLED }
  :: d_step { !destination_crashed && destination_report != destination ->
       destination_report = destination }
  od
}

#define IS_UNDECIDED (ledger != COMMITTED && ledger != RESUMED && ledger != LOST)

active proctype Allocator() {
end:
  do
  :: d_step { IS_UNDECIDED && destination_report == SERVING -> ledger = COMMITTED }
  :: d_step { /* The source crashed or the move stalled. */
       ledger == MOVING ->
#ifdef NO_DESTINATION_CANCEL
       ledger = RESUMED
#else
       ledger = CANCELLING_AT_DESTINATION; sent_cancel_to_destination = true
#endif
     }
  :: d_step { ledger == CANCELLING_AT_DESTINATION && destination_report == CANCELLED ->
       ledger = (source_crashed -> LOST : RESUMED) }
  :: d_step { IS_UNDECIDED && ledger != CANCELLING_AT_SOURCE && destination_crashed ->
       ledger = CANCELLING_AT_SOURCE; sent_cancel_to_source = true }
  :: d_step { ledger == CANCELLING_AT_SOURCE && source_report == CANCELLED -> ledger = RESUMED }
  :: d_step { ledger == CANCELLING_AT_SOURCE && source_report == SEALED ->
#ifdef NO_SOURCE_CANCEL
       ledger = RESUMED
#else
       ledger = LOST
#endif
     }
  :: d_step { (ledger == CANCELLING_AT_SOURCE || ledger == RESUMED) && source_crashed ->
       ledger = LOST }
  :: d_step { ledger == COMMITTED && destination_crashed -> ledger = LOST }
  od
}

/* These two may stop without a crash, so that runs without one reach their end too. */
active proctype SourceCrash() { if :: source_crashed = true :: skip fi }
active proctype DestinationCrash() { if :: destination_crashed = true :: skip fi }

active proctype FinalCheck() {
  timeout ->
  assert(ledger != LOST || source_crashed || destination_crashed);
  assert(ledger == LOST || (ledger == RESUMED && SOURCE_SERVES) ||
         (ledger == COMMITTED && DESTINATION_SERVES && !SOURCE_SERVES))
}
