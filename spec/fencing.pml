/* Two allocator leaders, a compare-and-swap store and one switch with one block.
 *
 * A grant is one epoch of one allocation. Leaders take over at any time and a deposed leader keeps
 * running. A leader has up to two transactions in flight. They reach the store in either order or
 * never, and so do their results. Any Configure ever sent can arrive at any time, any number of
 * times, or never. The switch can restart at any time.
 *
 * Properties:
 *   - The block is never granted while the ledger gives it to another grant.
 *   - The block is never granted while the switch may still serve an earlier grant from it.
 *   - A grant is installed at most once, so contents never become zeros without a new epoch.
 *   - The store has applied every transaction that a leader confirms.
 *
 * Each of these macros removes one safeguard, and must produce a violation:
 *   NO_HEAD_COMPARISON   transactions do not compare the term and sequence
 *   NO_HEAD_CHAINING     the second transaction compares the committed head, not the first one's
 *   NO_SEQUENCE_CHECK    the switch applies a Configure with a lower sequence
 *   NO_INCARNATION_CHECK the switch applies a Configure for another incarnation
 *   NO_REVOCATION_WAIT   the block is reused before the switch confirms its revocation
 */

#define MAX_SEQUENCE 6
#define MAX_TERM 2
#define MAX_INCARNATION 2

/* The ledger after each transaction. A grant is named by the sequence that created it. */
typedef Ledger { byte grant; bool retiring; byte incarnation }
Ledger ledger[MAX_SEQUENCE + 1];
byte store_term, store_sequence;

/* The highest term in which the ledger at each sequence was sent as a Configure. 0: never. */
byte sent_term[MAX_SEQUENCE + 1];

byte switch_incarnation, switch_term, switch_sequence, switch_grant;
bool was_installed[MAX_SEQUENCE + 1];
/* The highest sequence that each incarnation has reported. */
byte reported_sequence[MAX_INCARNATION + 1];

mtype = { CREATE, DELETE, FREE_BLOCK, RAISE_EPOCH }
typedef Transaction { mtype change; byte incarnation; byte compared_sequence; bool is_applied }

/* A transaction that the store can never apply equals one that was not started. To save states, a
 * takeover therefore waits until this is 0, and a leader starts none that its term would fail. */
byte unapplied_count;

#ifdef NO_HEAD_COMPARISON
#define TERM_MATCHES true
#define HEAD_MATCHES(transaction) true
#else
#define TERM_MATCHES (term == store_term)
#define HEAD_MATCHES(transaction) (TERM_MATCHES && transaction.compared_sequence == store_sequence)
#endif

/* Of the head that the leader's newest transaction writes. */
#define WORKING_SEQUENCE (sequence + in_flight_count)

#ifdef NO_HEAD_CHAINING
#define COMPARED_SEQUENCE sequence
#else
#define COMPARED_SEQUENCE WORKING_SEQUENCE
#endif

#ifdef NO_REVOCATION_WAIT
#define IS_REVOKED true
#else
#define IS_REVOKED (reported_sequence[working.incarnation] >= WORKING_SEQUENCE)
#endif

#define CAN_START (TERM_MATCHES && in_flight_count < 2 && WORKING_SEQUENCE < MAX_SEQUENCE)

inline copy_ledger(source, destination) {
  destination.grant = source.grant;
  destination.retiring = source.retiring;
  destination.incarnation = source.incarnation
}

inline apply_change(transaction, records, new_sequence) {
  if
  :: transaction.change == CREATE -> records.grant = new_sequence
  :: transaction.change == DELETE -> records.grant = 0; records.retiring = true
  :: transaction.change == FREE_BLOCK -> records.retiring = false
  :: transaction.change == RAISE_EPOCH ->
     records.grant = (records.grant != 0 -> new_sequence : 0);
     records.retiring = false;
     records.incarnation = transaction.incarnation
  fi
}

inline start_transaction(new_change, new_incarnation) {
  in_flight[in_flight_count].change = new_change;
  in_flight[in_flight_count].incarnation = new_incarnation;
  in_flight[in_flight_count].compared_sequence = COMPARED_SEQUENCE;
  apply_change(in_flight[in_flight_count], working, WORKING_SEQUENCE + 1);
  in_flight_count++;
  unapplied_count++
}

/* A copy whose comparison fails changes nothing, so it has no step. */
inline apply_in_store(index) {
  d_step {
    index < in_flight_count && !in_flight[index].is_applied && HEAD_MATCHES(in_flight[index]) ->
    assert(in_flight[index].change != CREATE || ledger[store_sequence].grant == 0);
    assert(in_flight[index].change != CREATE || switch_grant == 0);
    copy_ledger(ledger[store_sequence], ledger[sequence + index + 1]);
    store_sequence = sequence + index + 1;
    apply_change(in_flight[index], ledger[store_sequence], store_sequence);
    in_flight[index].is_applied = true;
    unapplied_count--
  }
}

#define SHIFT(field) in_flight[0].field = in_flight[1].field; in_flight[1].field = 0

/* One process for each term. */
active [MAX_TERM] proctype Leader() {
  byte term = _pid + 1;
  /* As confirmed. */
  byte sequence;
  /* With the changes in flight. */
  Ledger working;
  Transaction in_flight[2];
  byte in_flight_count;
end_follower:
  d_step {
    store_term == term - 1 && unapplied_count == 0 ->
    store_term = term; sequence = store_sequence; copy_ledger(ledger[sequence], working) }
end:
  do
  :: d_step { term > sent_term[sequence] -> sent_term[sequence] = term }
  :: d_step { CAN_START && working.grant == 0 && !working.retiring -> start_transaction(CREATE, 0) }
  :: d_step { CAN_START && working.grant != 0 -> start_transaction(DELETE, 0) }
  :: d_step { CAN_START && working.retiring && IS_REVOKED -> start_transaction(FREE_BLOCK, 0) }
  :: d_step { /* A heartbeat shows a new incarnation. */
       CAN_START && working.incarnation != switch_incarnation ->
       start_transaction(RAISE_EPOCH, switch_incarnation) }
  :: apply_in_store(0)
  :: apply_in_store(1)
  :: d_step { /* The success of either transaction confirms the first. */
       in_flight[0].is_applied || in_flight[1].is_applied ->
       assert(in_flight[0].is_applied);
       SHIFT(change); SHIFT(incarnation); SHIFT(compared_sequence); SHIFT(is_applied);
       in_flight_count--;
       sequence++ }
  od
}

#ifdef NO_SEQUENCE_CHECK
#define IS_CURRENT(sequence) (sent_term[sequence] >= switch_term)
#else
#define IS_CURRENT(sequence) (sent_term[sequence] >= switch_term && sequence >= switch_sequence)
#endif

#ifdef NO_INCARNATION_CHECK
#define IS_ADDRESSED(sequence) true
#else
#define IS_ADDRESSED(sequence) (ledger[sequence].incarnation == switch_incarnation)
#endif

inline receive_configure(sequence) {
  d_step {
    sent_term[sequence] > 0 && IS_CURRENT(sequence) && IS_ADDRESSED(sequence) ->
    switch_term = sent_term[sequence];
    switch_sequence = sequence;
    if
    :: ledger[sequence].grant != 0 && ledger[sequence].grant != switch_grant ->
       assert(!was_installed[ledger[sequence].grant]);
       was_installed[ledger[sequence].grant] = true
    :: else
    fi;
    switch_grant = ledger[sequence].grant
  }
}

active proctype Switch() {
end:
  do
  :: receive_configure(1)
  :: receive_configure(2)
  :: receive_configure(3)
  :: receive_configure(4)
  :: receive_configure(5)
  :: receive_configure(6)
  :: d_step { switch_sequence > reported_sequence[switch_incarnation] ->
       reported_sequence[switch_incarnation] = switch_sequence }
  :: d_step { /* Restart. */
       switch_incarnation < MAX_INCARNATION ->
       switch_incarnation++; switch_term = 0; switch_sequence = 0; switch_grant = 0 }
  od
}
