/* A channel that changes between a lane and UDP, while the switch closes lanes, refuses capsules or
 * crashes. docs/lanes.md has the protocol.
 *
 * UDP loses, repeats and delays datagrams, and the switch executes each numbered attempt at most
 * once. A lane is a pair of FIFO queues without numbers. A refusal stands for any status that means
 * "not executed", so it covers `needs_udp` and a move. The lane's steps are separate, so the
 * channel's writes race with the switch's closing.
 *
 * Properties:
 *   - A capsule executes at most once.
 *   - A capsule that the channel regards as unsent has not executed, and never will from an earlier
 *     attempt.
 *   - Unless the switch crashes, a capsule in a lane is answered or known to be unread.
 *   - The switch reads a frame that was published before the channel saw `closing`.
 *
 * Each of these macros removes a safeguard, and must produce a violation:
 *   NO_LANE_AFFINITY  a capsule without an answer leaves its lane for UDP
 *   NO_UDP_AFFINITY   a capsule without an answer leaves UDP for a lane
 *   NO_FINAL_COUNT    after a close frame, the channel sends every unanswered capsule again
 *   NO_CRASH_RULE     after a crash, the channel trusts the released count
 *   NO_ROOM_CHECK     the switch executes a capsule whose answer does not fit
 *   NO_DRAIN          the switch closes a lane without reading its remaining frames
 */

#define CAPSULE_COUNT 2
#define MAX_ATTEMPTS 3
#define MAX_LANES 2
/* Answers that the ring to the tenant holds, besides the close frame. */
#define ROOM 1
#define SLOT(capsule, attempt) ((capsule) * MAX_ATTEMPTS + (attempt))

mtype = { UNSENT, IN_LANE, IN_UDP, DONE, REPLY, FORWARDED, REFUSAL, CLOSE, NONE, OPEN, CLOSING, CLOSED };

/* The channel. */
mtype state[CAPSULE_COUNT] = UNSENT;
byte attempt[CAPSULE_COUNT], frame_number[CAPSULE_COUNT];
/* The channel saw the lane open after it had published the capsule's frame. */
bool is_promised[CAPSULE_COUNT];
byte write_count, lane_count;
bool has_lane;

/* The lane. */
chan to_switch = [CAPSULE_COUNT * MAX_ATTEMPTS] of { byte };
chan to_tenant = [ROOM + 1] of { mtype, byte };
mtype lane = NONE;
byte read_count, released_count;

/* UDP: the attempts that may arrive at any time, and the switch's stored answers, which may too. */
bool is_sent[CAPSULE_COUNT * MAX_ATTEMPTS];
mtype stored_answer[CAPSULE_COUNT * MAX_ATTEMPTS];

/* The capsule stays pending, and its endpoint may reply later by any path. */
bool is_forwarded[CAPSULE_COUNT];
bool has_crashed;
byte execution_count[CAPSULE_COUNT];

inline Execute(capsule) {
  execution_count[capsule]++;
  assert(execution_count[capsule] == 1 && state[capsule] != UNSENT)
}

inline Resend(capsule) {
  assert(execution_count[capsule] == 0);
  attempt[capsule]++;
  is_promised[capsule] = false;
  state[capsule] = (attempt[capsule] < MAX_ATTEMPTS -> UNSENT : DONE)
}

/* The channel has read every frame of a lane that has ended. */
inline EndLane(first_unread, is_final) {
  for (index : 0 .. CAPSULE_COUNT - 1) {
    if
    :: state[index] == IN_LANE && frame_number[index] >= first_unread ->
       assert(!is_final || !is_promised[index]);
       Resend(index)
    :: else -> frame_number[index] = 0; is_promised[index] = false;
       if
       :: state[index] == IN_LANE -> state[index] = DONE
       :: else -> skip
       fi
    fi
  }
  index = 0;
  has_lane = false
}

active [CAPSULE_COUNT] proctype Capsule() {
end:
  do
  :: atomic { state[_pid] == UNSENT && has_lane ->
       state[_pid] = IN_LANE; frame_number[_pid] = write_count; write_count++; to_switch ! _pid };
     atomic { is_promised[_pid] = (state[_pid] == IN_LANE && lane == OPEN) }
  :: d_step { state[_pid] == UNSENT ->
       state[_pid] = IN_UDP; is_sent[SLOT(_pid, attempt[_pid])] = true }
  :: d_step { state[_pid] == IN_UDP && stored_answer[SLOT(_pid, attempt[_pid])] == REPLY ->
       state[_pid] = DONE }
  :: d_step { state[_pid] == IN_UDP && stored_answer[SLOT(_pid, attempt[_pid])] == REFUSAL ->
       Resend(_pid) }
#ifdef NO_LANE_AFFINITY
  :: d_step { state[_pid] == IN_LANE ->
       state[_pid] = IN_UDP; is_sent[SLOT(_pid, attempt[_pid])] = true }
#endif
#ifdef NO_UDP_AFFINITY
  :: atomic { state[_pid] == IN_UDP && has_lane && nfull(to_switch) ->
       state[_pid] = IN_LANE; frame_number[_pid] = write_count; write_count++; to_switch ! _pid }
#endif
  od
}

active proctype Poller() {
  byte value, index;
end:
  do
  :: atomic { !has_lane && !has_crashed && lane_count < MAX_LANES ->
       do
       :: to_switch ? _
       :: empty(to_switch) -> break
       od;
       write_count = 0; read_count = 0; released_count = 0;
       lane_count++; lane = OPEN; has_lane = true }
  :: atomic { to_tenant ? REPLY, value -> state[value] = DONE; value = 0 }
  :: atomic { to_tenant ? REFUSAL, value -> Resend(value); value = 0 }
  :: atomic { to_tenant ? CLOSE, value ->
       for (index : 0 .. CAPSULE_COUNT - 1) {
         /* No answer was dropped. Only a forwarded capsule may be read and unanswered. */
         assert(state[index] != IN_LANE || frame_number[index] >= value || is_forwarded[index])
       }
#ifdef NO_FINAL_COUNT
       value = 0;
#endif
       EndLane(value, true); value = 0 }
#ifdef NO_CRASH_RULE
  :: atomic { has_lane && has_crashed && empty(to_tenant) -> EndLane(released_count, false) }
#else
  :: atomic { has_lane && has_crashed && empty(to_tenant) -> has_lane = false }
#endif
  od
}

#ifdef NO_ROOM_CHECK
#define HAS_ROOM true
#else
#define HAS_ROOM (len(to_tenant) < ROOM)
#endif

#ifdef NO_DRAIN
#define IS_DRAINED true
#else
#define IS_DRAINED (len(to_switch) == 0)
#endif

active proctype Switch() {
  byte capsule, slot;
  mtype answer;
end:
  do
  :: atomic { (lane == OPEN || lane == CLOSING) && HAS_ROOM && nempty(to_switch) ->
       to_switch ? capsule;
       read_count++;
       if
       :: Execute(capsule); answer = REPLY
       :: Execute(capsule); answer = FORWARDED; is_forwarded[capsule] = true
       :: answer = REFUSAL
       fi };
     /* The lease check lies between the execution and its output. */
     atomic {
       if
       :: answer != FORWARDED && len(to_tenant) < ROOM -> to_tenant ! answer, capsule
       :: answer == FORWARDED || len(to_tenant) >= ROOM -> skip
       :: has_crashed = true; break
       fi;
       capsule = 0; answer = 0 }
  :: d_step { released_count != read_count -> released_count = read_count }
  :: d_step { lane == OPEN -> lane = CLOSING }
  :: lane == CLOSING && IS_DRAINED -> atomic { lane = CLOSED; to_tenant ! CLOSE, read_count }
  :: atomic {
       select (slot : 0 .. CAPSULE_COUNT * MAX_ATTEMPTS - 1);
       if
       :: is_sent[slot] && stored_answer[slot] == 0 -> Execute(slot / MAX_ATTEMPTS); stored_answer[slot] = REPLY
       :: is_sent[slot] && stored_answer[slot] == 0 -> stored_answer[slot] = REFUSAL
       :: else -> skip
       fi;
       slot = 0 }
  :: has_crashed = true; break
  od
}
