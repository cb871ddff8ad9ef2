/* One switch, its grantors and the leaders that fence it, in discrete time.
 *
 * The switch is one of its own grantors. The old set is {switch, 0, 1, 2} with a quorum of 3, and the
 * leader may replace it with {switch, 0} and a quorum of 2. The leader may exclude the switch at any
 * time, reverse that once after an answer, and fail. Any message can be lost, and the grants and
 * Configures of grantor 0 can be delayed without limit. The switch's clock can lose one tick, and the others can gain one. A
 * grantor may restart. The switch gets Configures too, those that exclude it included. The leader may
 * instead clear the switch's allocation, which needs no fence. Grantor 2 may be removed from the fleet
 * within the old set: by force after a power-off, or while it runs, as by a leader of release 0.3.0.
 *
 * Properties: a switch that is declared down holds no lease, and no cleared epoch serves after its notice.
 *
 * Each of these macros removes one safeguard, and must produce a violation:
 *   NO_DRIFT_MARGIN        the fence delay equals the lease duration
 *   NO_REQUEST_TIME        a lease counts from the arrival of its grant
 *   NO_OLD_SET             the old set stops counting before the switch confirms the new one
 *   NO_FENCE_QUORUM        one refusal too few is enough
 *   NO_EXCLUSION_SEQUENCE  the confirmation of an earlier exclusion counts
 *   NO_UPTIME              a restarted grantor assumes that its predecessor's grants are old
 *   NO_COMMIT_BEFORE_GRANT a leader grants a request that its successor need not know of
 *   NO_OWN_GRANT           a switch that has confirmed its own exclusion counts as a refusal
 *   NO_CLEAR_CONFIRMATION  the notice of a clear leaves with the commit that begins it
 *   NO_POWER_OFF_MARK      every removed grantor is taken to be powered off
 *   NO_POWER_OFF_DELAY     the last grant of a grantor that is powered off is taken to be old
 */

#define GRANTOR_COUNT 3
#define LEASE_TICKS 2
#define MAX_SEQUENCE 3

#ifdef NO_DRIFT_MARGIN
#define FENCE_TICKS LEASE_TICKS
#else
#define FENCE_TICKS (LEASE_TICKS + 2)
#endif

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)
#define IS_EXCLUDED(sequence) ((sequence) % 2 == 1)

/* The switch. Times are the ticks that remain on its own clock. */
bool uses_new_set, switch_clock_lost_tick, has_ended_epoch;
byte lease_ticks, grant_ticks[GRANTOR_COUNT];

/* One grant of grantor 0 at a time can be delayed; the others arrive at once or never. */
bool has_delayed_grant;
byte delayed_ticks;

/* Each grantor's newest Configure, and what remains of the fence delay since its last grant. */
byte known_sequence[GRANTOR_COUNT], fence_ticks[GRANTOR_COUNT];

/* The ledger. `head_ticks` is the `leader_ticks` that a successor inherits. */
byte sequence, head_ticks;
bool has_new_set, has_dropped_old_set, is_down, is_clearing;
/* Of grantor 2. After its removal, its `fence_ticks` are those of the leader. */
bool is_removed, is_powered_off;

/* The leader. `leader_ticks` remain of the fence delay since the last heartbeat, and `request_ticks`
 * of the lease that it asked for. Refusals are not stored, but read when the leader decides: a grantor
 * that has confirmed the current exclusion grants nothing until the next one. */
byte leader_ticks, request_ticks;
bool has_confirmed_new_set, fence_clock_gained_tick;

#define SECOND_NEWEST \
  MAX(MIN(grant_ticks[1], grant_ticks[2]), MIN(grant_ticks[0], MAX(grant_ticks[1], grant_ticks[2])))

inline receive_grant(grantor, ticks) {
  grant_ticks[grantor] = MAX(grant_ticks[grantor], ticks);
  lease_ticks = MAX(lease_ticks, (uses_new_set -> grant_ticks[0] : SECOND_NEWEST))
}

active [GRANTOR_COUNT] proctype Grantor() {
end:
  do
  :: d_step { known_sequence[_pid] < sequence && !(_pid == 2 && is_removed) -> known_sequence[_pid]++ }
  :: d_step { !IS_EXCLUDED(known_sequence[_pid]) && (_pid == 0 || !uses_new_set) &&
       !(_pid == 2 && is_powered_off) ->
       receive_grant(_pid, LEASE_TICKS);
       fence_ticks[_pid] = (_pid == 2 && is_removed -> fence_ticks[2] : FENCE_TICKS) }
  :: d_step { _pid == 0 && !IS_EXCLUDED(known_sequence[_pid]) && !has_delayed_grant ->
       has_delayed_grant = true; delayed_ticks = LEASE_TICKS; fence_ticks[_pid] = FENCE_TICKS }
  /* A restarted grantor counts from its start, which is like a grant that never arrives. */
#ifdef NO_UPTIME
  :: fence_ticks[_pid] = 0
#endif
  od
}

active proctype Switch() {
end:
  do
  :: d_step { has_new_set && !uses_new_set -> uses_new_set = true;
       grant_ticks[1] = 0; grant_ticks[2] = 0; receive_grant(0, 0) }
  :: d_step { has_delayed_grant ->
#ifdef NO_REQUEST_TIME
       delayed_ticks = LEASE_TICKS;
#endif
       receive_grant(0, delayed_ticks); has_delayed_grant = false; delayed_ticks = 0 }
  :: d_step { is_down -> assert(lease_ticks == 0) }
  :: d_step { is_clearing && !has_ended_epoch -> has_ended_epoch = true }
  od
}

#ifdef NO_EXCLUSION_SEQUENCE
#define REFUSES(grantor) (IS_EXCLUDED(known_sequence[grantor]) && fence_ticks[grantor] == 0)
#else
#define REFUSES(grantor) (known_sequence[grantor] == sequence && fence_ticks[grantor] == 0)
#endif
/* The switch never grants itself a lease, so it could confirm any exclusion with an expired grant. */
#ifdef NO_OWN_GRANT
#define SWITCH_REFUSES IS_EXCLUDED(sequence)
#else
#define SWITCH_REFUSES false
#endif
#ifdef NO_POWER_OFF_MARK
#define LAST_REFUSES (is_removed -> fence_ticks[2] == 0 : REFUSES(2))
#else
#define LAST_REFUSES (is_removed -> is_powered_off && fence_ticks[2] == 0 : REFUSES(2))
#endif
#ifdef NO_POWER_OFF_DELAY
#define POWER_OFF_TICKS 0
#else
#define POWER_OFF_TICKS FENCE_TICKS
#endif
#ifdef NO_FENCE_QUORUM
#define OLD_SET_IS_FENCED (SWITCH_REFUSES + REFUSES(0) + REFUSES(1) + LAST_REFUSES >= 1)
#else
#define OLD_SET_IS_FENCED (SWITCH_REFUSES + REFUSES(0) + REFUSES(1) + LAST_REFUSES >= 2)
#endif
#define NEW_SET_IS_FENCED (SWITCH_REFUSES || REFUSES(0))
#ifdef NO_CLEAR_CONFIRMATION
#define IS_CLEAR_ANNOUNCED is_clearing
#else
#define IS_CLEAR_ANNOUNCED (is_clearing && has_ended_epoch)
#endif
#ifdef NO_OLD_SET
#define OLD_SET_IS_UNUSED has_new_set
#else
#define OLD_SET_IS_UNUSED (has_confirmed_new_set || has_dropped_old_set)
#endif

active proctype Leader() provided (!is_down) {
end:
  do
  /* A heartbeat. */
  :: d_step { leader_ticks = FENCE_TICKS; request_ticks = LEASE_TICKS;
#ifdef NO_COMMIT_BEFORE_GRANT
       lease_ticks = LEASE_TICKS;
#endif
       has_confirmed_new_set = uses_new_set }
  /* A commit, after which the request may be granted. */
  :: d_step { head_ticks = leader_ticks; has_dropped_old_set = OLD_SET_IS_UNUSED;
       lease_ticks = MAX(lease_ticks, request_ticks); request_ticks = 0 }
  /* A failover. */
  :: d_step { leader_ticks = head_ticks; request_ticks = 0; has_confirmed_new_set = false }
  :: d_step { sequence < (is_removed -> 1 : MAX_SEQUENCE) && !is_clearing -> sequence++; known_sequence[1] = sequence;
       known_sequence[2] = (is_removed -> known_sequence[2] : sequence) }
  /* The removals. Nobody hears the grantor afterwards, so only one exclusion is searched with them. */
  :: d_step { !is_removed && sequence <= 1 && !is_clearing -> is_removed = true; fence_ticks[2] = 0 }
  :: d_step { !is_removed && sequence <= 1 && !is_clearing -> is_removed = true; is_powered_off = true;
       fence_ticks[2] = POWER_OFF_TICKS }
  :: d_step { !has_new_set && !is_clearing -> has_new_set = true }
  :: d_step { IS_EXCLUDED(sequence) && leader_ticks == 0 && (OLD_SET_IS_UNUSED || OLD_SET_IS_FENCED) &&
       (!has_new_set || NEW_SET_IS_FENCED) -> is_down = true }
  /* A clear, and its notice. It is independent of exclusions and sets, so only their absence is searched. */
  :: d_step { sequence == 0 && !has_new_set && !is_removed && !is_clearing -> is_clearing = true }
  :: d_step { IS_CLEAR_ANNOUNCED -> assert(has_ended_epoch || lease_ticks == 0) }
  od
}

inline tick_switch_clock() {
  DECREMENT(lease_ticks); DECREMENT(delayed_ticks); DECREMENT(request_ticks);
  DECREMENT(grant_ticks[0]); DECREMENT(grant_ticks[1]); DECREMENT(grant_ticks[2])
}

inline tick_fence_clock() {
  DECREMENT(fence_ticks[0]); DECREMENT(fence_ticks[1]); DECREMENT(fence_ticks[2]);
  DECREMENT(leader_ticks); DECREMENT(head_ticks)
}

active proctype Time() {
end:
  do
  :: d_step { tick_switch_clock(); tick_fence_clock() }
  :: d_step { !switch_clock_lost_tick -> switch_clock_lost_tick = true; tick_fence_clock() }
  :: d_step { !fence_clock_gained_tick -> fence_clock_gained_tick = true; tick_fence_clock() }
  od
}
