/* One switch, its witnesses and the leader that fences it, in discrete time.
 *
 * The leader may replace the witness set {0, 1, 2} with {1, 2, 3}, and may declare the switch down,
 * at any time. Every message can be delayed without limit or lost. The switch's clock can lose one
 * tick and the leader's clock can gain one.
 *
 * Property: the switch holds no lease once the successor epoch serves.
 *
 * Each of these macros removes one safeguard, and must produce a violation:
 *   NO_DRIFT_MARGIN      the fence delay equals the lease duration
 *   NO_OLD_WITNESS_SET   the old set stops counting before the switch confirms the new one
 *   NO_REQUEST_TIME      a lease counts from the arrival of its grant
 *   NO_FENCE_MAJORITY    one witness of a set is enough to fence
 */

#define WITNESS_COUNT 4
#define LEASE_TICKS 2

#ifdef NO_DRIFT_MARGIN
#define FENCE_TICKS LEASE_TICKS
#else
#define FENCE_TICKS (LEASE_TICKS + 2)
#endif

#ifdef NO_FENCE_MAJORITY
#define FENCE_QUORUM 1
#else
#define FENCE_QUORUM 2
#endif

/* The switch. Times are the ticks that remain on its own clock. */
bool uses_new_set;
byte lease_ticks;
byte grant_ticks[WITNESS_COUNT];
bool switch_clock_lost_tick;

/* One grant can be delayed in the network; the others arrive at once or never. */
bool has_delayed_grant;
byte delayed_witness, delayed_ticks;

/* The witness has confirmed a Configure that omits the switch. */
bool refuses[WITNESS_COUNT];

/* The leader. */
bool proposed_new_set, confirmed_new_set, declared_down, is_fencing, successor_serves;
byte fence_ticks;
bool leader_clock_gained_tick;

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)
/* The second newest grant of three, when the other two are from witnesses 1 and 2. */
#define QUORUM_TICKS(third) \
  MAX(MIN(grant_ticks[1], grant_ticks[2]), MIN(third, MAX(grant_ticks[1], grant_ticks[2])))

inline receive_grant(witness, ticks) {
  grant_ticks[witness] = MAX(grant_ticks[witness], ticks);
  lease_ticks = MAX(lease_ticks, QUORUM_TICKS(grant_ticks[(uses_new_set -> 3 : 0)]))
}

active [WITNESS_COUNT] proctype Witness() {
end:
  do
  :: d_step { !refuses[_pid] -> receive_grant(_pid, LEASE_TICKS) }
  :: d_step { !refuses[_pid] ->
       has_delayed_grant = true; delayed_witness = _pid; delayed_ticks = LEASE_TICKS }
  :: d_step { declared_down && !refuses[_pid] -> refuses[_pid] = true }
  od
}

active proctype Switch() {
end:
  do
  :: d_step { proposed_new_set && !uses_new_set -> uses_new_set = true }
#ifdef NO_REQUEST_TIME
  :: d_step { has_delayed_grant -> receive_grant(delayed_witness, LEASE_TICKS) }
#else
  :: d_step { has_delayed_grant -> receive_grant(delayed_witness, delayed_ticks) }
#endif
  :: d_step { successor_serves -> assert(lease_ticks == 0) }
  od
}

#ifdef NO_OLD_WITNESS_SET
#define OLD_SET_IS_RETIRED proposed_new_set
#else
#define OLD_SET_IS_RETIRED confirmed_new_set
#endif
#define OLD_SET_REFUSES (refuses[0] + refuses[1] + refuses[2] >= FENCE_QUORUM)
#define NEW_SET_REFUSES (refuses[1] + refuses[2] + refuses[3] >= FENCE_QUORUM)

active proctype Leader() {
end:
  do
  :: d_step { !declared_down && !proposed_new_set -> proposed_new_set = true }
  :: d_step { uses_new_set && !confirmed_new_set -> confirmed_new_set = true }
  :: d_step { !declared_down -> declared_down = true }
  :: d_step { /* A new leader takes this step again, which restarts the delay. */
       declared_down && (OLD_SET_IS_RETIRED || OLD_SET_REFUSES) &&
       (!proposed_new_set || NEW_SET_REFUSES) ->
       is_fencing = true; fence_ticks = FENCE_TICKS }
  :: d_step { is_fencing && fence_ticks == 0 -> successor_serves = true }
  od
}

inline tick_switch_clock() {
  DECREMENT(lease_ticks); DECREMENT(delayed_ticks);
  DECREMENT(grant_ticks[0]); DECREMENT(grant_ticks[1]);
  DECREMENT(grant_ticks[2]); DECREMENT(grant_ticks[3])
}

active proctype Time() {
end:
  do
  :: d_step { tick_switch_clock(); DECREMENT(fence_ticks) }
  :: d_step { !switch_clock_lost_tick -> switch_clock_lost_tick = true; DECREMENT(fence_ticks) }
  :: d_step { !leader_clock_gained_tick -> leader_clock_gained_tick = true; DECREMENT(fence_ticks) }
  od
}
