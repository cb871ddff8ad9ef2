/* One switch, its witnesses and the leader that fences it, in discrete time.
 *
 * The leader may replace the witness set {0, 1, 2} with {1, 2, 3}, and may declare the switch down,
 * at any time. Every message can be delayed without limit or lost. The switch's clock can lose one
 * tick and the leader's clock can gain one. The fence counts from each witness's last grant, first on
 * that witness's clock and then on the leader's, which together gain that tick. A witness may
 * restart, and the switch may exit.
 *
 * The cell lease is left out, because it can only stop the switch earlier.
 *
 * Property: the switch has exited or holds no lease once the successor epoch serves.
 *
 * Each of these macros removes one safeguard, and must produce a violation:
 *   NO_DRIFT_MARGIN      the fence delay equals the lease duration
 *   NO_OLD_WITNESS_SET   the old set stops counting before the switch confirms the new one
 *   NO_REQUEST_TIME      a lease counts from the arrival of its grant
 *   NO_FENCE_MAJORITY    one witness of a set is enough to fence
 *   NO_RETIRED_SET_WAIT  a lease from the old set is ignored once that set is retired
 *   NO_RESTART_AGE       a restarted witness assumes that its predecessor's grants are old
 *   NO_ADDRESS_CHECK     a supervisor reports an exit without holding the switch's address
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
bool uses_new_set, has_exited;
byte lease_ticks;
byte grant_ticks[WITNESS_COUNT];
bool switch_clock_lost_tick;

/* One grant at a time can be delayed in the network; the others arrive at once or never. */
bool has_delayed_grant;
byte delayed_witness, delayed_ticks;

/* The witness has confirmed a Configure that omits the switch, and the fence delay has passed since
 * its last grant. An earlier refusal needs no state, because it is like lost requests. */
bool refuses[WITNESS_COUNT];
/* What remains of the fence delay since the last grant of the witness. */
byte fence_ticks[WITNESS_COUNT];

/* The leader. */
bool proposed_new_set, confirmed_new_set, declared_down, successor_serves;
byte retired_set_ticks;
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

inline receive_delayed_grant(remaining_ticks) {
  receive_grant(delayed_witness, remaining_ticks);
  has_delayed_grant = false; delayed_witness = 0; delayed_ticks = 0
}

active [WITNESS_COUNT] proctype Witness() provided (!has_exited) {
end:
  do
  :: d_step { !refuses[_pid] -> receive_grant(_pid, LEASE_TICKS); fence_ticks[_pid] = FENCE_TICKS }
  :: d_step { !refuses[_pid] && !has_delayed_grant ->
       has_delayed_grant = true; delayed_witness = _pid; delayed_ticks = LEASE_TICKS;
       fence_ticks[_pid] = FENCE_TICKS }
  /* A restarted witness counts from its start, which is like a grant that never arrives. */
#ifdef NO_RESTART_AGE
  :: fence_ticks[_pid] = 0
#endif
  :: d_step { declared_down && fence_ticks[_pid] == 0 -> refuses[_pid] = true }
  od
}

active proctype Switch() {
end:
  do
  :: d_step { proposed_new_set && !uses_new_set -> uses_new_set = true }
#ifdef NO_REQUEST_TIME
  :: d_step { has_delayed_grant -> receive_delayed_grant(LEASE_TICKS) }
#else
  :: d_step { has_delayed_grant -> receive_delayed_grant(delayed_ticks) }
#endif
  :: d_step { successor_serves -> assert(has_exited || lease_ticks == 0) }
  od
}

#ifdef NO_OLD_WITNESS_SET
#define OLD_SET_IS_RETIRED proposed_new_set
#else
#define OLD_SET_IS_RETIRED confirmed_new_set
#endif
#define SET_HAS_EXPIRED(third) (refuses[1] + refuses[2] + refuses[third] >= FENCE_QUORUM)

active proctype Leader() provided (!has_exited) {
end:
  do
  :: d_step { !declared_down && !proposed_new_set -> proposed_new_set = true }
  :: d_step { uses_new_set && !confirmed_new_set -> confirmed_new_set = true;
#ifndef NO_RETIRED_SET_WAIT
       retired_set_ticks = FENCE_TICKS
#endif
     }
  :: d_step { !declared_down -> declared_down = true }
  :: d_step { declared_down && retired_set_ticks == 0 && (OLD_SET_IS_RETIRED || SET_HAS_EXPIRED(0)) &&
       (!proposed_new_set || SET_HAS_EXPIRED(3)) -> successor_serves = true }
#ifdef NO_ADDRESS_CHECK
  :: successor_serves = true
#else
  :: d_step { has_exited = true; successor_serves = true }
#endif
  od
}

inline tick_switch_clock() {
  DECREMENT(lease_ticks); DECREMENT(delayed_ticks);
  DECREMENT(grant_ticks[0]); DECREMENT(grant_ticks[1]);
  DECREMENT(grant_ticks[2]); DECREMENT(grant_ticks[3])
}

inline tick_fence_clock() {
  DECREMENT(fence_ticks[0]); DECREMENT(fence_ticks[1]);
  DECREMENT(fence_ticks[2]); DECREMENT(fence_ticks[3]); DECREMENT(retired_set_ticks)
}

active proctype Time() provided (!has_exited) {
end:
  do
  :: d_step { tick_switch_clock(); tick_fence_clock() }
  :: d_step { !switch_clock_lost_tick -> switch_clock_lost_tick = true; tick_fence_clock() }
  :: d_step { !leader_clock_gained_tick -> leader_clock_gained_tick = true; tick_fence_clock() }
  od
}
